package whip

import (
	"time"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

type ticks = mpegts.Ticks

const ms = mpegts.Millisecond

// A trackClock puts one track's RTP timestamps, which begin anywhere, on the broadcast's timeline.
type trackClock struct {
	rate int64

	begun bool
	// last is the newest timestamp, and elapsed how far that is from the first.
	last    uint32
	elapsed int64
	// start is where the first is on the timeline.
	start ticks
	// wall is when the first was by the sender's wall clock, once it has reported that.
	wall     ticks
	reported bool
}

func ticksOf(d time.Duration) ticks { return ticks(d.Microseconds()) * ms / 1000 }

// begin places a track's first packet by when it came. It does nothing for any other.
func (c *trackClock) begin(stamp uint32, came ticks) {
	if !c.begun {
		c.begun, c.last, c.start = true, stamp, came
	}
}

func (c *trackClock) sinceFirst(stamp uint32) ticks {
	return ticks((c.elapsed + int64(int32(stamp-c.last))) * int64(mpegts.Second) / c.rate)
}

// place returns a timestamp's time, and follows the wrap.
func (c *trackClock) place(stamp uint32) ticks {
	c.elapsed, c.last = c.elapsed+int64(int32(stamp-c.last)), stamp
	return c.start + c.sinceFirst(stamp)
}

// report takes a sender report of a track that has begun. Some senders date them loosely, so each moves the estimate only a little.
func (c *trackClock) report(ntp uint64, stamp uint32) {
	const weight, wallWasSet = 4, mpegts.Second
	wall := ticks(ntp>>32)*mpegts.Second + ticks(ntp&(1<<32-1))*mpegts.Second>>32 - c.sinceFirst(stamp)
	if !c.reported || mpegts.Apart(wall, c.wall) > wallWasSet {
		c.wall, c.reported = wall, true
	}
	c.wall += (wall - c.wall) / weight
}

// follow moves a track to where the sender's reports put it beside another. A leap of one report alone is not believed.
func (c *trackClock) follow(other *trackClock) {
	const believable = mpegts.Second
	if start := other.start + c.wall - other.wall; c.reported && other.reported && mpegts.Apart(start, c.start) <= believable {
		c.start = start
	}
}
