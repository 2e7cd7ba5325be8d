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
	"strings"
	"sync/atomic"
	"time"
)

const (
	firstOutputFD = 3
	maxLogBytes   = 64 << 10
)

// plainMath keeps glibc from choosing, by the processor, versions of pow and others that round differently.
const plainMath = "GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4"

func environment() []string {
	return []string{"LD_LIBRARY_PATH=" + os.Getenv("LD_LIBRARY_PATH"), plainMath}
}

// A process is one ffmpeg. It has only pipes.
type process struct {
	pid    int
	stdin  *os.File
	exited chan struct{}
	// log and exit may be read once it has exited.
	log  []byte
	exit error
	// spent is the most CPU time that it has been seen to have had.
	spent atomic.Int64
}

// startProcess returns a process and that many outputs. It also gets the extra files, after those. It is killed when ctx ends.
func (f *ffmpeg) startProcess(ctx context.Context, kill context.CancelCauseFunc, args []string, count int, extra []*os.File) (*process, []*os.File, error) {
	// The last two pipes are its log and its input.
	var ours, theirs []*os.File
	defer func() { closeAll(theirs) }()
	for i := range count + 2 {
		r, w, err := os.Pipe()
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
	cmd.Env, cmd.SysProcAttr = environment(), childAttributes()
	cmd.ExtraFiles, cmd.Stderr, cmd.Stdin = slices.Concat(theirs[:count], extra), theirs[count], theirs[count+1]
	p, started := &process{stdin: ours[count+1], exited: make(chan struct{})}, make(chan error)
	go p.live(cmd, ours[count], kill, started)
	if err := <-started; err != nil {
		closeAll(ours)
		return nil, nil, err
	}
	if err := confine(p.pid, f.memoryBytes*uint64(1+count)); err != nil {
		kill(fmt.Errorf("limit ffmpeg's memory: %w", err))
	}
	return p, ours[:count], nil
}

func closeAll(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}

func (p *process) live(cmd *exec.Cmd, log *os.File, kill context.CancelCauseFunc, started chan<- error) {
	// The child is killed when the thread that started it ends, so that thread must outlive it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd.Cancel = func() error { return killGroup(cmd.Process) }
	if err := cmd.Start(); err != nil {
		started <- err
		return
	}
	p.pid = cmd.Process.Pid
	started <- nil
	defer close(p.exited)
	if p.log, _ = io.ReadAll(io.LimitReader(log, maxLogBytes+1)); len(p.log) > maxLogBytes {
		kill(fmt.Errorf("%w: ffmpeg wrote more than %d bytes of errors for it", ErrBadSource, maxLogBytes))
	}
	log.Close()
	if p.exit = cmd.Wait(); cmd.ProcessState != nil {
		p.note(cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime())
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

var (
	decoderLine = regexp.MustCompile(`\[(h264|hevc|NULL|extract_extradata) @|while decoding|corrupt decoded frame|Invalid data found`)
	// A source that begins with an open group of pictures drops references that it never had.
	harmlessLine = regexp.MustCompile(`(?m)^.*(mmco: unref short failure|Last message repeated).*\n`)
)

// complaint reads the log, since ffmpeg can conceal damage and still exit with 0. Only the decoder can fault the source.
func (p *process) complaint(decodes bool) error {
	log, exit := bytes.TrimSpace(harmlessLine.ReplaceAll(p.log, nil)), p.exit
	first, _, _ := strings.Cut(string(log[:min(len(log), 200)]), "\n")
	switch {
	case decodes && decoderLine.Match(log) && !bytes.Contains(log, []byte("allocate")):
		return fmt.Errorf("%w: it does not decode cleanly: %q", ErrBadSource, first)
	case exit != nil:
		return fmt.Errorf("ffmpeg failed: %w: %q", exit, first)
	case len(log) > 0:
		return fmt.Errorf("ffmpeg reported an error: %q", first)
	}
	return nil
}
