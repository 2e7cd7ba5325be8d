//go:build !linux

package engine

import (
	"os"
	"regexp"
	"syscall"
	"time"
)

// childAttributes has nothing to set here: an orphaned ffmpeg ends when it finds its pipes closed.
func childAttributes() *syscall.SysProcAttr { return nil }

func blockStopSignals() {}

func dataPipe() (r, w *os.File, err error) { return os.Pipe() }

// confine does nothing, since only Linux can set the limits of another process.
func confine(int, uint64) error { return nil }

func heapBytes(int) uint64 { return 0 }

// machineBytes is a guess.
func machineBytes() uint64 { return 8 << 30 }

func checkAllocations() error { return nil }

func killGroup(leader *os.Process) error { return leader.Kill() }

// pauseGroup does nothing, since a stopped orphan would never end.
func pauseGroup(int, bool) {}

// cpuTime returns 0, so a process's time counts only once it has exited.
func cpuTime(int) time.Duration { return 0 }

// allRead counts input as read once the pipe has it.
func allRead(*os.File) bool { return true }

func preloadFor([]string) ([]*os.File, error) { return nil, nil }

// Only Linux has a sandbox.
type sandbox struct{}

// HasSandbox reports false, since only Linux can confine ffmpeg.
func HasSandbox() bool { return false }

func newSandbox([]string) (*sandbox, error) { return nil, nil }

func (*sandbox) enter() error { return nil }

func endInput(input *os.File) { input.Close() }

// loadedFiles returns none, since only Linux lists the files of another process.
func loadedFiles(int, *regexp.Regexp) []string { return nil }

func lowerPriority(int) {}
