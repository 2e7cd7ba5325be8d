// Package sound converts a broadcast's Opus, MP3, MP2 or AC-3 to AAC, in one process that lasts as long as the broadcast.
// The AAC keeps the sender's timestamps, so the segmenter treats it as it would the sender's own.
package sound

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// ProcessBytes is about the memory of a process.
	ProcessBytes = 16 << 20
	// Input waits while the process is more than mostBehind behind, or a burst's video would leave its sound behind.
	mostBehind = 500 * time.Millisecond
	// A process is given up once it has been waited for that long. Its first frame may take twice as long.
	patience = 1500 * time.Millisecond
	// After a failure, so much sound is dropped before the next process starts. That doubles with each that fails early.
	firstPause, lastPause = 250 * time.Millisecond, 16 * time.Second
	// maxNoise is how many bytes in a row may be no frame.
	maxNoise = 32 << 10
	// Damage can look like a new format, so one is believed once agreeing frames in a row have it.
	agreeing = 3
	// A new format also waits until shortestRun of sound has come since the last began, which bounds how often processes start.
	shortestRun = 500 * time.Millisecond
)

// Why sound is dropped.
var (
	ErrFailed = errors.New("the process that converts the sound to AAC ended or hung; viewers get silence until the next has started")
	ErrOdd    = errors.New("a moment of sound had another sample rate or layout than the sound around it, as damaged frames do")
)

// A Launcher starts processes. See engine.SoundConverter for what each takes and gives.
type Launcher interface {
	Start(ctx context.Context, opus bool) (input io.WriteCloser, output io.ReadCloser, err error)
}

// A Converter is for one goroutine at a time, on which it calls its functions.
type Converter struct {
	Launcher Launcher
	// OnFrame gets each frame of AAC.
	OnFrame func(mpegts.Frame) error
	// OnDropped is told of each frame of input that no process takes.
	OnDropped func(cause error)

	// run is nil before the first frame, and after a failure.
	run      *run
	hasBegun bool
	// resting is how much sound is still to be dropped, and pause how much that was.
	resting, pause time.Duration
	// odd has the latest frames, while they agree on another format than the run's.
	odd []inputFrame

	// rest is the start of a frame that goes on in the next message. due is the timestamp of the next frame.
	rest  []byte
	due   mpegts.Time
	noise int
}

type inputFrame struct {
	header
	pts  mpegts.Time
	data []byte
}

// Add takes a message: one packet of Opus, or any part of a stream in another codec. It does not keep the data.
// It fails if the sound is not what it is said to be, or if no first process can be started.
func (c *Converter) Add(codec mpegts.Codec, message mpegts.Frame) error {
	data, carried := slices.Concat(c.rest, message.Data), len(c.rest)
	for stamped := !message.Untimed; len(data) >= headerBytes || codec == mpegts.Opus && len(data) > 0; {
		h := readHeader(codec, data)
		if h.size > len(data) {
			break
		}
		if h.size == 0 {
			skipped := 1
			if codec == mpegts.Opus {
				skipped = len(data)
			}
			if data, carried, c.noise = data[skipped:], carried-skipped, c.noise+skipped; c.noise > maxNoise {
				return fmt.Errorf("the audio is labelled %s, but no frame of that can be read in it; send AAC", codec)
			}
			continue
		}
		if stamped && carried <= 0 { // A timestamp belongs to the first frame that starts in its message.
			c.due, stamped = message.PTS, false
		}
		if !c.hasBegun {
			var err error
			if c.run, err = startRun(c.Launcher, h.format); err != nil {
				return fmt.Errorf("%s cannot be converted here, so send AAC: %w", codec, err)
			}
			c.hasBegun = true
		}
		if err := c.take(inputFrame{h, c.due, data[:h.size]}); err != nil {
			return err
		}
		data, carried, c.noise, c.due = data[h.size:], carried-h.size, 0, c.due.Add(ticks(h.length))
	}
	c.rest = data
	return nil
}

func (c *Converter) take(f inputFrame) error {
	if len(c.odd) > 0 && c.odd[0].format != f.format {
		c.dropOdd()
	}
	if len(c.odd) == 0 && (c.run == nil || c.run.format == f.format) {
		return c.convert(f)
	}
	c.odd = append(c.odd, f)
	if len(c.odd) < agreeing || c.run != nil && c.run.in+time.Duration(len(c.odd))*f.length < shortestRun {
		return nil
	}
	return c.changeFormat()
}

func (c *Converter) dropOdd() {
	for range c.odd {
		c.OnDropped(ErrOdd)
	}
	c.odd = nil
}

// changeFormat has a new process go on with the odd frames, where the last one ends.
func (c *Converter) changeFormat() error {
	frames, err := c.odd, c.finishRun()
	c.odd = nil
	for i := 0; i < len(frames) && err == nil; i++ {
		err = c.convert(frames[i])
	}
	return err
}

func (c *Converter) convert(f inputFrame) error {
	if c.run == nil && c.resting <= 0 {
		var err error
		if c.run, err = startRun(c.Launcher, f.format); err != nil {
			c.fail()
		}
	}
	if c.run == nil {
		c.resting -= f.length
		c.OnDropped(ErrFailed)
	} else if !c.run.give(f.pts, f.length, f.data) {
		c.fail()
	}
	return c.collect(mostBehind)
}

// Collect passes on the frames that are ready.
func (c *Converter) Collect() error { return c.collect(time.Duration(1<<63 - 1)) }

// collect also waits for more, while the process is further behind than that. With none allowed, it stops before the output's end.
func (c *Converter) collect(allowed time.Duration) error {
	for c.run != nil && (allowed > 0 || c.run.next() < c.run.in) {
		r := c.run
		data, more, came := r.receive(r.in-r.next() > allowed)
		if !came {
			return nil
		}
		frame, dated := r.date(data)
		if !more || r.next() > r.in+mostBehind {
			c.fail()
		} else if dated {
			if err := c.OnFrame(frame); err != nil {
				return err
			}
		}
	}
	return nil
}

// receive returns a frame if one has come. If it waits and none does, the output counts as ended.
func (r *run) receive(waits bool) (data []byte, more, came bool) {
	select {
	case data, more = <-r.frames:
		return data, more, true
	default:
		if !waits {
			return nil, false, false
		}
	}
	// Short waits are counted, so that a pause of this whole machine is not taken for the process's.
	const looks = 15
	ticker := time.NewTicker(patience / looks)
	defer ticker.Stop()
	for left := looks * (2 - min(r.out, 1)); left > 0; left-- {
		select {
		case data, more = <-r.frames:
			return data, more, true
		case <-ticker.C:
		}
	}
	return nil, false, true
}

func (c *Converter) fail() {
	if c.run != nil && c.run.in > lastPause {
		c.pause = 0
	}
	c.Close()
	c.pause = min(max(2*c.pause, firstPause), lastPause)
	c.resting = c.pause
}

// Flush passes on all the sound that has been added, and ends the process.
func (c *Converter) Flush() error {
	if len(c.odd) < agreeing {
		c.dropOdd()
	} else if err := c.changeFormat(); err != nil {
		return err
	}
	return c.finishRun()
}

func (c *Converter) finishRun() error {
	defer c.Close()
	if c.run == nil || !c.run.flush() {
		return nil
	}
	close(c.run.writes)
	return c.collect(0)
}

// Close ends the process at once.
func (c *Converter) Close() {
	if c.run != nil {
		c.run.kill()
		c.run = nil
	}
}
