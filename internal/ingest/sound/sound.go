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
)

// ErrFailed is why sound is dropped.
var ErrFailed = errors.New("the process that converts the sound to AAC ended or hung; viewers get silence until the next has started")

// A Launcher starts processes. See engine.SoundConverter for what each takes and gives.
type Launcher interface {
	Start(context.Context) (input io.WriteCloser, output io.ReadCloser, err error)
}

// A Converter is for one goroutine at a time, on which it calls its functions.
type Converter struct {
	Launcher Launcher
	// OnFrame gets each frame of AAC.
	OnFrame func(mpegts.Frame) error
	// OnDropped is told of each frame of input that no process takes.
	OnDropped func()

	// run is nil before the first frame, and after a failure.
	run      *run
	hasBegun bool
	// resting is how much sound is still to be dropped, and pause how much that was.
	resting, pause time.Duration

	// rest is the start of a frame that goes on in the next message. due is the timestamp of the next frame.
	rest  []byte
	due   mpegts.Time
	noise int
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
		if err := c.convert(h, data[:h.size]); err != nil {
			return fmt.Errorf("%s cannot be converted here, so send AAC: %w", codec, err)
		}
		if err := c.collect(mostBehind); err != nil {
			return err
		}
		data, carried, c.noise, c.due = data[h.size:], carried-h.size, 0, c.due.Add(ticks(h.length))
	}
	c.rest = data
	return nil
}

func (c *Converter) convert(h header, frame []byte) (err error) {
	if c.run != nil && c.run.format != h.format {
		c.fail() // Damage can look like a new format at every frame, so each change costs a pause.
	}
	if c.run == nil && c.resting <= 0 {
		if c.run, err = startRun(c.Launcher, h.format); err != nil && !c.hasBegun {
			return err
		} else if c.hasBegun = true; err != nil {
			c.fail()
		}
	}
	if c.run == nil {
		c.resting -= h.length
		c.OnDropped()
	} else if !c.run.give(c.due, h.length, frame) {
		c.fail()
	}
	return nil
}

// Collect passes on the frames that are ready.
func (c *Converter) Collect() error { return c.collect(time.Duration(1<<63 - 1)) }

// collect also waits for more, while the process is further behind than that.
func (c *Converter) collect(allowed time.Duration) error {
	for c.run != nil {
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

// Flush passes on all the sound that the process has been given, and ends it.
func (c *Converter) Flush() error {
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
