package engine

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// awaitRead waits until a process has read all of its input. It reports false if its reader or ctx has ended first.
func awaitRead(ctx context.Context, pipe io.Writer) (read bool) {
	const pollMs = 2
	raw, err := pipe.(*os.File).SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) {
		ended := []unix.PollFd{{Fd: int32(fd)}}
		for !read && ctx.Err() == nil {
			if n, _ := unix.Poll(ended, pollMs); n > 0 {
				return
			}
			unread, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			read = err == nil && unread == 0
		}
	})
	return read
}

// loadedFiles returns a process's executable and media libraries, sorted. For a wrapper that waits, they are its children's.
func loadedFiles(pid int) (paths []string) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			id, _ := strconv.Atoi(child)
			paths = append(paths, loadedFiles(id)...)
		}
	}
	if len(paths) == 0 {
		if program, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); err == nil {
			paths = append(paths, program)
		}
		mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
		for line := range strings.Lines(string(mappings)) {
			if _, path, ok := strings.Cut(line, " /"); ok && mediaLibrary.MatchString(filepath.Base(path)) {
				paths = append(paths, "/"+strings.TrimSpace(path))
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
