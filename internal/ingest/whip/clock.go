package whip

import (
	"time"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

type ticks = mpegts.Ticks

const ms = mpegts.Millisecond

func ticksOf(d time.Duration) ticks { return ticks(d.Microseconds()) * ms / 1000 }

// A trackClock puts one track's RTP timestamps, which begin anywhere, on the broadcast's timeline.
type trackClock struct {
	rate int64

	begun bool
	// last is the newest timestamp, and elapsed how far that is from the first.
	last    uint32
	elapsed int64
	// start is where the first is on the timeline.
	start ticks
}

// begin takes a track's first timestamp. It does nothing for any other.
func (c *trackClock) begin(stamp uint32) {
	if !c.begun {
		c.begun, c.last = true, stamp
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

// An arrivalClock says when a track's first timestamp was, going by when its packets come. The least delayed of the last second's counts.
type arrivalClock struct {
	// current is the earliest start that the packets since a time have given, and before that of the half second before.
	since, current, before ticks
	// newest is when the last packet came.
	newest ticks
}

func (c *arrivalClock) note(came, start ticks) {
	if came-c.since > mpegts.Second/2 {
		c.since, c.before, c.current = came, c.current, start
	}
	c.current, c.newest = min(c.current, start), came
}

// restart forgets the packets before this one.
func (c *arrivalClock) restart(came, start ticks) { *c = arrivalClock{came, start, start, came} }

func (c *arrivalClock) start() ticks { return min(c.current, c.before) }

// Reports agree if they differ by no more than this. Some senders date them loosely.
const reportsWithin = 40 * ms

// A wallClock says when a track's first timestamp was, going by the sender's reports.
type wallClock struct {
	// start is believed, and latest is what the last report gave.
	start, latest ticks
	// confirmed says that two reports have agreed. Some senders' never do.
	reported, confirmed bool
}

// report says whether this one is believed. A leap is if it was expected, or once two in a row agree on it.
func (c *wallClock) report(ntp uint64, sinceFirst, expected ticks) (believed bool) {
	const weight = 4
	start, before := ticks(ntp>>32)*mpegts.Second+ticks(ntp&(1<<32-1))*mpegts.Second>>32-sinceFirst, c.latest
	switch c.latest = start; {
	case !c.reported:
		c.start, c.reported = start, true
	case mpegts.Apart(start, c.start) <= reportsWithin:
		c.start, c.confirmed = c.start+(start-c.start)/weight, true
	case mpegts.Apart(start, before) <= reportsWithin, mpegts.Apart(start, c.start+expected) <= reportsWithin:
		c.start, c.confirmed = start, true
	default:
		return false
	}
	return true
}
