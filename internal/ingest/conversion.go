package ingest

import (
	"fmt"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/sound"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A conversion makes AAC of a broadcast's other sound, for its cutter. Its zero value has had none.
type conversion struct {
	converter *sound.Converter
	held      *budget.Hold
}

// convert takes sound that is not AAC.
func (c *cutter) convert(codec mpegts.Codec, frame mpegts.Frame) error {
	server, channel := c.encoder.server, c.encoder.channel
	if server.Sound == nil {
		return fmt.Errorf("%s is not supported here; send AAC", codec)
	}
	if c.conversion.converter == nil {
		held := server.Memory.Hold(channel)
		if err := held.Resize(sound.ProcessBytes); err != nil {
			return err
		}
		c.conversion = conversion{held: held, converter: &sound.Converter{
			Launcher:  server.Sound,
			OnFrame:   func(converted mpegts.Frame) error { return c.segmenter.Add(mpegts.AAC, converted) },
			OnDropped: func(cause error) { server.Troubles.Frames.Drop(channel, DroppedAudio, cause.Error(), 1) },
		}}
	}
	return c.conversion.converter.Add(codec, frame)
}

// collect passes on the AAC that is ready.
func (c *conversion) collect() error {
	if c.converter == nil {
		return nil
	}
	return c.converter.Collect()
}

// flush passes on the rest of it. Any more sound gets a new process.
func (c *conversion) flush() error {
	if c.converter == nil {
		return nil
	}
	return c.converter.Flush()
}

func (c *conversion) finish() error {
	defer c.abandon()
	return c.flush()
}

func (c *conversion) abandon() {
	if c.converter != nil {
		c.converter.Close()
		c.held.Release()
		*c = conversion{}
	}
}
