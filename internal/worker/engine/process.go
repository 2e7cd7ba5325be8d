package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/media/mpegts"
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

// run gives ffmpeg its input and returns an output for each limit, all through pipes.
// It returns them only if the process ended by itself, without a complaint.
func (f *ffmpeg) run(ctx context.Context, args []string, input []byte, limits []int, starved func(Starvation)) ([][]byte, error) {
	// The child is killed when the thread that started it ends, so that thread must outlive it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	running, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	cmd := exec.CommandContext(running, f.path, args...)
	cmd.Env, cmd.SysProcAttr = environment(), childAttributes()

	limits = append(limits, maxLogBytes)
	outputs, writers := make([][]byte, len(limits)), make([]*os.File, 0, len(limits))
	var readers errgroup.Group
	closeWriters := func() {
		for _, w := range writers {
			w.Close()
		}
	}
	defer closeWriters()
	for i, limit := range limits {
		r, w, err := os.Pipe()
		if err != nil {
			return nil, fmt.Errorf("start ffmpeg: %w", err)
		}
		writers = append(writers, w)
		readers.Go(func() (err error) {
			defer r.Close()
			if outputs[i], err = io.ReadAll(io.LimitReader(r, int64(limit)+1)); len(outputs[i]) > limit {
				kill(fmt.Errorf("%w: ffmpeg wrote more than %d bytes for it", ErrBadSource, limit))
			}
			return err
		})
	}
	last := len(limits) - 1
	cmd.ExtraFiles, cmd.Stderr = writers[:last], writers[last]
	stdin, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start ffmpeg: %w", err)
	}
	closeWriters()
	go watchCPU(running, cmd.Process.Pid, starved)
	if err := confine(cmd.Process.Pid, f.memoryBytes*uint64(len(limits))); err != nil {
		kill(fmt.Errorf("limit ffmpeg's memory: %w", err))
	} else if err := f.feed(running, cmd.Process.Pid, stdin, input); err != nil {
		kill(err)
	}
	stdin.Close()
	exit := errors.Join(cmd.Wait(), readers.Wait())
	if err := context.Cause(running); err != nil {
		return nil, err
	}
	return outputs[:last], complaint(outputs[last], exit)
}

// feed writes the input, and has the process inspected after the first packet. If it stops reading early, its exit or its outputs say why.
func (f *ffmpeg) feed(ctx context.Context, pid int, stdin io.Writer, input []byte) error {
	if f.inspect != nil {
		if _, _ = stdin.Write(input[:mpegts.PacketBytes]); !awaitRead(ctx, stdin) {
			return nil
		}
		if err := f.inspect(pid); err != nil {
			return err
		}
		input = input[mpegts.PacketBytes:]
	}
	_, _ = stdin.Write(input)
	return nil
}

var (
	decoderLine = regexp.MustCompile(`\[(h264|hevc|NULL|extract_extradata) @|while decoding|corrupt decoded frame|Invalid data found`)
	// A source that begins with an open group of pictures drops references that it never had.
	harmlessLine = regexp.MustCompile(`(?m)^.*(mmco: unref short failure|Last message repeated).*\n`)
)

// complaint reads ffmpeg's log, since ffmpeg can conceal damage and still exit with 0.
func complaint(log []byte, exit error) error {
	log = bytes.TrimSpace(harmlessLine.ReplaceAll(log, nil))
	first, _, _ := strings.Cut(string(log[:min(len(log), 200)]), "\n")
	switch {
	case decoderLine.Match(log) && !bytes.Contains(log, []byte("allocate")):
		return fmt.Errorf("%w: it does not decode cleanly: %q", ErrBadSource, first)
	case exit != nil:
		return fmt.Errorf("ffmpeg failed: %w: %q", exit, first)
	case len(log) > 0:
		return fmt.Errorf("ffmpeg reported an error: %q", first)
	}
	return nil
}
