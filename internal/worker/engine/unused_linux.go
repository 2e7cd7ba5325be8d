package engine

import (
	"debug/elf"
	"os"
	"slices"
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

// stubFiles has the file of each stub that has been made, by its bytes. They are small and few, and last as long as this process.
var (
	stubFiles     = map[string]*os.File{}
	stubFilesLock sync.Mutex
)

// preloadFor returns the files for LD_PRELOAD that spare a program all libraries but the used ones.
func preloadFor(used []string) (files []*os.File, err error) {
	stubFilesLock.Lock()
	defer stubFilesLock.Unlock()
	for _, s := range stubsFor(used) {
		data := s.bytes()
		if stubFiles[string(data)] == nil {
			if stubFiles[string(data)], err = sealedFile(data); err != nil {
				return nil, err
			}
		}
		files = append(files, stubFiles[string(data)])
	}
	return files, nil
}

// sealedFile returns a file in memory that nobody can change, so that one ffmpeg cannot plant code in the next.
func sealedFile(data []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate("stub", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "stub")
	if _, err = file.Write(data); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
