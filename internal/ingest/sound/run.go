package sound

import (
	"bufio"
	"context"
	"io"
	"time"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	outputRate = 48000
	// writeEvery is how much sound gathers before the process is woken, which costs more than a frame does.
	writeEvery = 25 * time.Millisecond
	// The queues hold more than mostBehind, so neither is ever waited for while the process keeps up.
	queuedWrites, queuedFrames = 64, 128
)

// A run is one process. Its time counts the sound that it has been given, with no holes.
type run struct {
	format format
	kill   context.CancelFunc
	writes chan []byte
	// frames is closed at the end of its output.
	frames chan []byte

	gathered []byte
	// in is how much it has been given, and written how much of that has left gathered.
	in, written time.Duration
	// out counts its frames, with the first, which only primes the encoder.
	out int
	// stamps has the sender's timestamps from that of its next frame on.
	stamps []stamp
}

type stamp struct {
	at  time.Duration
	pts mpegts.Time
}

func startRun(launcher Launcher, f format) (*run, error) {
	ctx, kill := context.WithCancel(context.Background())
	input, output, err := launcher.Start(ctx, f.codec == opusCodec)
	if err != nil {
		kill()
		return nil, err
	}
	r := &run{format: f, kill: kill, writes: make(chan []byte, queuedWrites), frames: make(chan []byte, queuedFrames), gathered: matroskaHead(f)}
	go r.write(ctx, input)
	go r.read(ctx, output)
	return r, nil
}

func (r *run) write(ctx context.Context, input io.WriteCloser) {
	defer input.Close()
	for {
		select {
		case data, more := <-r.writes:
			if !more {
				return
			}
			_, _ = input.Write(data) // A process that has ended has closed its output too.
		case <-ctx.Done():
			return
		}
	}
}

// read trusts the process with nothing but the bytes of well-formed frames.
func (r *run) read(ctx context.Context, output io.ReadCloser) {
	defer close(r.frames)
	defer output.Close()
	for in := bufio.NewReader(output); ; {
		head, _ := in.Peek(aac.HeaderBytes)
		h := aac.ReadHeader(head)
		if h.Size == 0 || h.Blocks != 1 || h.Format.SampleRate() != outputRate {
			return
		}
		frame := make([]byte, h.Size)
		if _, err := io.ReadFull(in, frame); err != nil {
			return
		}
		select {
		case r.frames <- frame:
		case <-ctx.Done():
			return
		}
	}
}

// give reports false if the process has stopped reading.
func (r *run) give(pts mpegts.Time, length time.Duration, data []byte) bool {
	r.stamps, r.gathered = append(r.stamps, stamp{r.in, pts}), append(r.gathered, matroskaFrame(r.in, data)...)
	r.in += length
	return r.in-r.written < writeEvery || r.flush()
}

func (r *run) flush() bool {
	select {
	case r.writes <- r.gathered:
		r.gathered, r.written = nil, r.in
		return true
	default:
		return false
	}
}

// next returns the time at which its next frame begins.
func (r *run) next() time.Duration {
	const framesInEight, ofEight = outputRate * 8 / aac.BlockSamples, 8 * time.Second // A whole number of frames, so nothing is rounded twice.
	n := max(r.out-1, 0)
	return time.Duration(n/framesInEight)*ofEight + time.Duration(n%framesInEight)*ofEight/framesInEight
}

// date gives a frame of output the sender's timestamp of its first sample. It reports false for one that has none of the input.
func (r *run) date(data []byte) (mpegts.Frame, bool) {
	at := r.next()
	if r.out++; r.out == 1 || at >= r.in {
		return mpegts.Frame{}, false
	}
	for len(r.stamps) > 1 && r.stamps[1].at <= at {
		r.stamps = r.stamps[1:]
	}
	pts := r.stamps[0].pts.Add(ticks(at - r.stamps[0].at))
	return mpegts.Frame{PTS: pts, DTS: pts, Data: data}, true
}

func ticks(d time.Duration) int64 {
	return int64((d*mpegts.TicksPerMs + time.Millisecond/2) / time.Millisecond)
}
