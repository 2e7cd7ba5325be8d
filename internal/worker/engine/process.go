package engine

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	firstOutputFD = 3
	maxLogBytes   = 1 << 20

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
	// It has finished when it says that it has written all, with no complaint, or else when it has exited. To free its memory takes 20 ms more.
	finished, exited chan struct{}
	// These may be read once it has exited, and sound once it has finished. That says that it did so by its own word.
	log   []byte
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
	go p.live(f, cmd, ours[count], kill, started)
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

func (p *process) live(f *ffmpeg, cmd *exec.Cmd, log *os.File, kill context.CancelCauseFunc, started chan<- error) {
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
	if p.readLog(io.LimitReader(log, maxLogBytes+1), kill); len(p.log) > maxLogBytes {
		kill(fmt.Errorf("%w: ffmpeg wrote more than %d bytes of errors for it", ErrBadSource, maxLogBytes))
	}
	log.Close()
	p.log = reportLines.ReplaceAll(p.log, nil)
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

// readLog returns at the log's end. Before that, it may find that the process has finished.
// A run that lacks memory is ended at once: it would go on with wrong pictures, and its parts are signed as they come.
func (p *process) readLog(log io.Reader, kill context.CancelCauseFunc) {
	for buffer, judged := make([]byte, 4096), 0; ; {
		n, err := log.Read(buffer)
		if p.log = append(p.log, buffer[:n]...); err != nil {
			return
		}
		newLines := p.log[judged : bytes.LastIndexByte(p.log, '\n')+1]
		judged += len(newLines)
		for _, line := range complaints(newLines) {
			if shortageLine.Match(line) {
				kill(fmt.Errorf("ffmpeg reported an error: %.200q", line))
			}
		}
		if !p.sound && bytes.HasSuffix(p.log, []byte(lastReportLine)) && len(complaints(reportLines.ReplaceAll(p.log, nil))) == 0 {
			p.note(cpuTime(p.pid))
			p.sound = true
			close(p.finished)
		}
	}
}

func (p *process) pause(paused bool) {
	select {
	case <-p.exited:
	default:
		pauseGroup(p.pid, paused)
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
	for seen := p.spent.Load(); int64(spent) > seen && !p.spent.CompareAndSwap(seen, int64(spent)); {
		seen = p.spent.Load()
	}
}

const lastReportLine = "progress=end\n"

var (
	// A report of progress is written at once, and may fall inside another thread's line.
	reportLines = regexp.MustCompile(`frame=\d+\n(\w+=.*\n)*?progress=\w+\n`)
	decoderLine = regexp.MustCompile(`\[(h264|hevc|NULL|extract_extradata) @|while decoding|corrupt decoded frame|Invalid data found`)
	// shortageLine is about the machine, whatever else the decoder made of it.
	shortageLine = regexp.MustCompile(`(?i)allocat|out of memory|get_buffer\(\) failed`)
	// harmlessLine is about something that no picture depends on. A source that begins with an open group of pictures drops references that it never had.
	harmlessLine = regexp.MustCompile(`mmco: unref short failure|Last message repeated|^If you want to help|\bSEI\b|\bVUI\b`)
)

func complaints(log []byte) (lines [][]byte) {
	for line := range bytes.Lines(log) {
		// A decoder that has concealed whole slices says so only in a warning.
		warning := bytes.Contains(line, []byte("[warning]")) && !bytes.Contains(line, []byte("corrupt decoded frame"))
		if line = bytes.TrimSpace(line); len(line) > 0 && !warning && !harmlessLine.Match(line) {
			lines = append(lines, line)
		}
	}
	return lines
}

// complaint reads the log, since ffmpeg conceals damage and still exits with 0. Only the decoder can fault the source.
func (p *process) complaint(decodes bool) (concealed bool, err error) {
	var first []byte
	if lines := complaints(p.log); len(lines) > 0 {
		first, concealed = lines[0][:min(len(lines[0]), 200)], decodes && slices.ContainsFunc(lines, decoderLine.Match)
	}
	concealed = concealed && !shortageLine.Match(p.log)
	switch {
	case concealed && p.exit != nil:
		return false, fmt.Errorf("%w: it cannot be decoded: %q", ErrBadSource, first)
	case p.exit != nil:
		return false, fmt.Errorf("ffmpeg failed: %w: %q", p.exit, first)
	case first != nil && !concealed:
		return false, fmt.Errorf("ffmpeg reported an error: %q", first)
	}
	return concealed, nil
}
