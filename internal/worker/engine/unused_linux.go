package engine

import (
	"debug/elf"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A distribution's ffmpeg is linked to one or two hundred libraries, for codecs, devices and protocols that no job may use.
// To load them takes up to a seventh of a segment's CPU. So the loader is given stubs of their names first, and then never opens them.

// stubsFor returns what stands in for the other libraries that a program and its used ones name.
func stubsFor(used []string) (stubs []stub) {
	defined, wanted := map[string]bool{}, []string(nil)
	at := func(name string) *stub {
		if !slices.ContainsFunc(stubs, func(s stub) bool { return s.name == name }) {
			stubs = append(stubs, stub{name: name})
		}
		return &stubs[slices.IndexFunc(stubs, func(s stub) bool { return s.name == name })]
	}
	for _, path := range used {
		file, err := elf.Open(path)
		if err != nil {
			return nil
		}
		defer file.Close()
		if file.Machine != elf.EM_X86_64 || file.Class != elf.ELFCLASS64 {
			return nil
		}
		// A file that is linked statically has none of these.
		symbols, _ := file.DynamicSymbols()
		libraries, _ := file.ImportedLibraries()
		needs, _ := file.DynamicVersionNeeds()
		for _, s := range symbols {
			if s.Section != elf.SHN_UNDEF {
				defined[s.Name] = true
			} else if elf.ST_BIND(s.Info) != elf.STB_WEAK {
				wanted = append(wanted, s.Name)
			}
		}
		for _, name := range slices.DeleteFunc(libraries, usedLibrary.MatchString) {
			at(name)
		}
		for _, need := range needs {
			for _, dependency := range need.Needs {
				if !usedLibrary.MatchString(need.Name) {
					at(need.Name).versions = append(at(need.Name).versions, dependency.Dep)
				}
			}
		}
	}
	if len(stubs) == 0 {
		return nil
	}
	slices.Sort(wanted)
	return append(stubs, stub{name: "unused.so", symbols: slices.DeleteFunc(slices.Compact(wanted), func(name string) bool { return defined[name] })})
}

// stubPaths has the file of each stub that has been made, by its bytes. They are small and few, and last as long as this process.
var (
	stubPaths     = map[string]string{}
	stubPathsLock sync.Mutex
)

// preloadFor returns the value of LD_PRELOAD that spares a program all libraries but the used ones.
func preloadFor(used []string) (string, error) {
	stubPathsLock.Lock()
	defer stubPathsLock.Unlock()
	var paths []string
	for _, s := range stubsFor(used) {
		data := s.bytes()
		if stubPaths[string(data)] == "" {
			fd, err := unix.MemfdCreate("stub", unix.MFD_CLOEXEC)
			if err == nil {
				_, err = unix.Write(fd, data)
			}
			if err != nil {
				return "", err
			}
			stubPaths[string(data)] = fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd)
		}
		paths = append(paths, stubPaths[string(data)])
	}
	return strings.Join(paths, ":"), nil
}
