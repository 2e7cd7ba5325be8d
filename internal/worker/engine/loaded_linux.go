package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// allRead reports whether a process has read all that was written to its input.
func allRead(input *os.File) (read bool) {
	if raw, err := input.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			unread, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			// The kernel also empties the queue of a process that has ended, but hangs up first.
			state := []unix.PollFd{{Fd: int32(fd)}}
			_, stateErr := unix.Poll(state, 0)
			read = err == nil && unread == 0 && stateErr == nil && state[0].Revents&unix.POLLHUP == 0
		})
	}
	return read
}

// loadedFiles returns a process's executable and the libraries whose names match, sorted. For a wrapper that waits, they are its children's.
func loadedFiles(pid int, library *regexp.Regexp) (paths []string) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			id, _ := strconv.Atoi(child)
			paths = append(paths, loadedFiles(id, library)...)
		}
	}
	if len(paths) == 0 {
		if program, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); err == nil {
			paths = append(paths, program)
		}
		mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
		for line := range strings.Lines(string(mappings)) {
			if _, path, ok := strings.Cut(line, " /"); ok && library.MatchString(filepath.Base(path)) {
				paths = append(paths, "/"+strings.TrimSpace(path))
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
