package ingest

import (
	"cmp"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/crash"
)

// A cutter turns a broadcast's frames into dated chunks. It counts their memory, and contains a panic of its parsers.
type cutter struct {
	encoder *encoder
	// segmenter blocks while the encoder is ahead of the network.
	segmenter *segmenter.Segmenter
	// held is its memory. A whole segment takes its part along when it leaves.
	held  *budget.Hold
	clock captureClock
	uncut uncutVideo
	out   cutterOutput

	conversion conversion
}

// A cutterOutput takes what a cutter makes.
type cutterOutput struct {
	emit func(segmenter.Chunk) error
	// room is a Segmenter's Room.
	room func() []byte
	// isStandby keeps a stream out of the channel's health, which describes what its viewers get.
	isStandby func() bool
}

// A datedChunk is one whose header has its channel and its date.
type datedChunk struct {
	segmenter.Chunk
	// due is when a whole segment's first frame was.
	due time.Time
	// left is how much of its segment is still to come.
	left time.Duration
	// ingested is when a whole segment's 6 s began, or zero if they have not. unread is how long it had lain unread by then.
	ingested time.Time
	unread   time.Duration
	// overlaps says that it must be a gap, since another gateway has listed its first frames.
	overlaps bool
}

func (c *datedChunk) length() time.Duration { return millis(c.Ms) }

func newCutter(e *encoder, held *budget.Hold, out cutterOutput) *cutter {
	c := &cutter{encoder: e, held: held, out: out}
	c.segmenter = c.newSegmenter()
	return c
}

// newSegmenter returns one whose segments leave the parser, and with it the place where a panic is contained.
func (c *cutter) newSegmenter() *segmenter.Segmenter {
	server, channel := c.encoder.server, c.encoder.channel
	s := segmenter.New(func(chunk segmenter.Chunk) error {
		defer crash.OnPanic()
		return c.out.emit(chunk)
	})
	// Rounding keeps the hold still for most frames.
	s.Charge = func(bytes int) error { return c.held.Resize(broadcastBytes + bytes/PieceBytes*PieceBytes + PieceBytes) }
	s.Room, s.TracksOnAir = c.out.room, c.encoder.tracksOnAir
	report := func(cause error) {
		if !c.out.isStandby() {
			server.Report(channel, cause)
		}
	}
	s.GroupsAudio = func() bool { return !server.Pipeline.LowLatency(channel) }
	s.OnDroppedCue = c.noteDroppedCue
	s.OnDamage = func() { report(ErrDamage) }
	s.OnLate = func(audio bool) { report(lateTrack(audio)) }
	s.OnTally = func(t segmenter.Tally) {
		if !c.out.isStandby() {
			server.Troubles.Frames.add(channel, t)
		}
	}
	return s
}

// feed runs read, which hands frames to the segmenter, and stops the broadcast for any cause that it returns.
func (c *cutter) feed(read func() error) {
	err := Parse(read)
	if errors.Is(err, crash.ErrParser) {
		c.dropFrames()
	}
	if err != nil {
		c.encoder.stop(err)
	}
}

func (c *cutter) add(codec mpegts.Codec, frame mpegts.Frame) error {
	if err := c.route(codec, frame); err != nil {
		return err
	}
	c.uncut.grow(time.Now(), millis(c.segmenter.RemainderMs()))
	return nil
}

func (c *cutter) route(codec mpegts.Codec, frame mpegts.Frame) (err error) {
	switch {
	case codec == mpegts.AAC:
		err = c.conversion.finish()
	case codec.IsAudio():
		return c.convert(codec, frame)
	default:
		err = c.conversion.collect()
	}
	if err != nil {
		return err
	}
	return c.segmenter.Add(codec, frame)
}

// end cuts all that is left of a stream that is over.
func (c *cutter) end() error {
	if err := c.conversion.finish(); err != nil {
		return err
	}
	return c.segmenter.End()
}

// date dates a segment at its first chunk.
func (c *cutter) date(chunk segmenter.Chunk) datedChunk {
	if chunk.Header != nil {
		header := *chunk.Header
		date, setBack := c.clock.date(time.Now().UnixMilli()-int64(chunk.Ms), !header.Discontinuity)
		// A playlist's dates can go back only at a discontinuity.
		header.Channel, header.Time, header.Discontinuity = c.encoder.channel, date, header.Discontinuity || setBack
		chunk.Header = &header
	}
	dated := datedChunk{Chunk: chunk}
	if chunk.Last {
		dated.due = c.uncut.cut(time.Now(), dated.length())
		c.clock.end(chunk.Ms)
	} else {
		dated.left = c.segmenter.Left()
	}
	return dated
}

// endSegment ends the one in the making with what it has.
func (c *cutter) endSegment() {
	c.feed(func() error { return Malformed(cmp.Or(c.conversion.flush(), c.segmenter.Interrupt())) })
}

// flawOf returns ErrNoKeyframe if none of the video so far can be decoded.
func flawOf(s *segmenter.Segmenter) error {
	if s.Undecodable() != nil {
		return ErrNoKeyframe
	}
	return nil
}

// dropFrames gives up those that are in no segment.
func (c *cutter) dropFrames() {
	c.conversion.abandon()
	c.segmenter.Abandon()
	c.segmenter = c.newSegmenter()
}
