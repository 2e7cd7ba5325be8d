package engine

import (
	"errors"
	"fmt"
	"os"

	"github.com/landlock-lsm/go-landlock/landlock"
	landlockcall "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

var (
	// programFolders have what a wrapper script runs.
	programFolders = []string{
		"/bin", "/sbin", "/lib", "/lib64", "/usr/bin", "/usr/sbin", "/usr/lib", "/usr/lib64", "/usr/libexec", "/usr/local/bin", "/usr/local/lib", "/nix/store",
	}
	// machineFiles are read by the loader, and by libraries that choose their code or a seed.
	machineFiles = []string{"/etc/ld.so.cache", "/proc/cpuinfo", "/dev/urandom"}
)

// A sandbox keeps an ffmpeg that a source has taken over from this node's keys. It is a Landlock ruleset, which needs no privilege.
// A process in it can read and run programs and libraries, and open nothing else. Newer kernels also deny it sockets and signals.
type sandbox struct {
	ruleset *os.File
	flags   uint32
}

// HasSandbox reports whether this kernel can confine ffmpeg.
func HasSandbox() bool {
	abi, err := landlockcall.LandlockGetABIVersion()
	return err == nil && abi > 0
}

// newSandbox allows these files too. It returns nil if the kernel has no Landlock.
func newSandbox(ffmpegFiles []string) (*sandbox, error) {
	fd, flags, err := landlock.V11.BestEffort().NewRulesetFD(
		landlock.RODirs(programFolders...).IgnoreIfMissing(),
		landlock.RODirs("/sys/devices/system/cpu").IgnoreIfMissing(),
		landlock.ROFiles(machineFiles...).IgnoreIfMissing(),
		landlock.ROFiles(ffmpegFiles...),
		landlock.RWFiles(os.DevNull),
	)
	if err != nil {
		return nil, fmt.Errorf("make ffmpeg's sandbox: %w", err)
	}
	if fd < 0 {
		return nil, nil
	}
	box := &sandbox{os.NewFile(uintptr(fd), "landlock"), flags}
	// Landlock would let ffmpeg read this process's memory through the thread that started it, since that is in the sandbox too.
	return box, unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
}

// enter puts the calling thread, and each process that it starts, in the sandbox. The caller must have locked the thread, and never unlock it.
func (s *sandbox) enter() error {
	return errors.Join(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), landlockcall.LandlockRestrictSelf(int(s.ruleset.Fd()), s.flags))
}
