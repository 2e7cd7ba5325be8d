package engine

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	firstOutputFD = 3

	// A shell exits so if it may not run a program, and the loader if it cannot open a library.
	exitNotAllowed, exitNotLoaded = 126, 127

	watchMemoryEvery = 250 * time.Millisecond
	// unseenBytes is how far a process may pass its allowance while nobody watches. No source that is accepted can take it so far.
	unseenBytes = 4 << 30
)

// plainMath keeps glibc from choosing, by the processor, versions of pow and others that round differently.
const plainMath = "GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4"

func (f *ffmpeg) environment() []string {
	return []string{"LD_LIBRARY_PATH=" + os.Getenv("LD_LIBRARY_PATH"), plainMath + f.tunables}
}

// A process is one ffmpeg. It has only pipes.
type process struct {
	pid   int
	stdin *os.File
	log   *processLog
	// It has finished when it says that it has written all, with no complaint, or else when it has exited. To free its memory takes 20 ms more.
	finished, exited chan struct{}
	// These may be read once it has exited, and sound once it has finished. That says that it did so by its own word.
	exit  error
	sound bool
	// spent is the most CPU time that it has been seen to have had.
	spent atomic.Int64
}

// startProcess returns a process and that many outputs. It also gets the extra files, after those. It is killed when ctx ends.
func (f *ffmpeg) startProcess(ctx context.Context, kill context.CancelCauseFunc, args []string, count int, extra []*os.File) (*process, []*os.File, error) {
	// The last two pipes are its log and its input.
	var ours, theirs []*os.File
	defer func() { closeAll(theirs) }()
	for i := range count + 2 {
		open := os.Pipe
		if i != count {
			open = dataPipe
		}
		r, w, err := open()
		if err != nil {
			closeAll(ours)
			return nil, nil, err
		}
		if i == count+1 {
			r, w = w, r
		}
		ours, theirs = append(ours, r), append(theirs, w)
	}
	cmd := exec.CommandContext(ctx, f.path, args...)
	cmd.ExtraFiles, cmd.Stderr, cmd.Stdin = slices.Concat(theirs[:count], extra, f.preload), theirs[count], theirs[count+1]
	cmd.Env, cmd.SysProcAttr = append(f.environment(), preloadSetting(firstOutputFD+count+len(extra), len(f.preload))), childAttributes()
	p, started := &process{stdin: ours[count+1], finished: make(chan struct{}), exited: make(chan struct{})}, make(chan error)
	p.log = newProcessLog(ours[count], kill, p.finishSoundly)
	go p.live(f, cmd, ours[count], started)
	if err := <-started; err != nil {
		closeAll(ours)
		return nil, nil, err
	}
	allowed := f.memoryBytes * uint64(1+count+len(extra))
	if err := confine(p.pid, allowed+unseenBytes); err != nil {
		kill(fmt.Errorf("limit ffmpeg's memory: %w", err))
	}
	go p.watchMemory(allowed, kill)
	return p, ours[:count], nil
}

// preloadSetting names the stubs by the process's own descriptors. A sandbox hides its parent's.
func preloadSetting(firstFD, count int) string {
	paths := make([]string, count)
	for i := range paths {
		paths[i] = "/proc/self/fd/" + strconv.Itoa(firstFD+i)
	}
	return "LD_PRELOAD=" + strings.Join(paths, ":")
}

// watchMemory ends a run that takes too much. A limit of the kernel's would refuse an allocation instead,
// and a decoder treats that as it does damage: it leaves a picture out, and goes on.
func (p *process) watchMemory(allowed uint64, kill context.CancelCauseFunc) {
	ticker := time.NewTicker(watchMemoryEvery)
	defer ticker.Stop()
	for {
		select {
		case <-p.exited:
			return
		case <-ticker.C:
		}
		p.note(cpuTime(p.pid))
		if heapBytes(p.pid) > allowed {
			kill(fmt.Errorf("ffmpeg took more than %d MiB of memory", allowed>>20))
			return
		}
	}
}

func closeAll(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}

func (p *process) live(f *ffmpeg, cmd *exec.Cmd, log *os.File, started chan<- error) {
	// The child is killed when the thread that started it ends, so that thread must outlive it.
	// It stays locked, so that it ends with this function: no other goroutine may run in its sandbox.
	runtime.LockOSThread()
	blockStopSignals()
	if f.sandbox != nil {
		if err := f.sandbox.enter(); err != nil {
			started <- fmt.Errorf("enter ffmpeg's sandbox: %w", err)
			return
		}
	}
	cmd.Cancel = func() error { return killGroup(cmd.Process) }
	if err := cmd.Start(); err != nil {
		started <- err
		return
	}
	p.pid = cmd.Process.Pid
	started <- nil
	p.log.follow()
	log.Close()
	if p.exit = cmd.Wait(); cmd.ProcessState != nil {
		p.note(cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime())
	}
	if code := cmd.ProcessState.ExitCode(); (code == exitNotAllowed || code == exitNotLoaded) && f.cannotLoad != nil {
		f.cannotLoad()
	}
	if close(p.exited); !p.sound {
		close(p.finished)
	}
}

func (p *process) finishSoundly() {
	p.note(cpuTime(p.pid))
	p.sound = true
	close(p.finished)
}

func (p *process) pause(paused bool) {
	select {
	case <-p.exited:
	default:
		pauseGroup(p.pid, paused)
	}
}

func (p *process) yield() {
	select {
	case <-p.exited:
	default:
		lowerPriority(p.pid)
	}
}

func (p *process) used() time.Duration {
	select {
	case <-p.exited:
	default:
		p.note(cpuTime(p.pid))
	}
	return time.Duration(p.spent.Load())
}

func (p *process) note(spent time.Duration) {
	for seen := p.spent.Load(); int64(spent) > seen; seen = p.spent.Load() {
		if p.spent.CompareAndSwap(seen, int64(spent)) {
			spentByAll.Add(int64(spent) - seen)
		}
	}
}

var spentByAll atomic.Int64

// CPUTime returns what every ffmpeg that this program has started has had. Those that still run count up to a moment ago.
func CPUTime() time.Duration { return time.Duration(spentByAll.Load()) }

// trusted reports whether the pictures that have been read so far may be used before the process has ended.
func (p *process) trusted(decodes bool) bool {
	select {
	case <-p.exited:
		if p.exit != nil {
			return false // An encoder may have had half a picture from it.
		}
	default:
	}
	return !p.log.catchUp().faulty(decodes)
}

// complaint is for a process that has exited. It reads the log, since ffmpeg conceals damage and still exits with 0.
func (p *process) complaint(decodes bool) (concealed bool, err error) {
	found := p.log.catchUp()
	switch {
	case p.exit != nil && found.concealed(decodes):
		return false, fmt.Errorf("%w: it cannot be decoded: %q", ErrBadSource, found.first)
	case p.exit != nil:
		return false, fmt.Errorf("ffmpeg failed: %w: %q", p.exit, found.first)
	case found.faulty(decodes):
		return false, fmt.Errorf("ffmpeg reported an error: %q", found.first)
	}
	return found.concealed(decodes), nil
}
