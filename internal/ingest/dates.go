package ingest

const (
	// A segment that arrives up to jitterMs after its timestamps say is dated by its arrival.
	jitterMs = 500
	// One that is later is a backlog, until settledAfter segments have failed to make up gainMs each.
	settledAfter, gainMs = 4, 20
	// A clock that seems to be back by less than bunchedMs shows segments that came together.
	bunchedMs = 3000
)

// A captureClock estimates when each segment was captured, in Unix ms. Arrival bounds that, and timestamps say
// how much of a delay is backlog. So neither a stall nor a moment's wrong clock dates a segment in the future.
type captureClock struct {
	// last is the newest date, and next is where that segment ended, or 0 if the timestamps do not say.
	last, next int64
	// lag is how late it arrived, and late counts the segments in a row that were late and made no gain.
	lag  int64
	late int
}

// date takes the time at which a segment's first frame came. It reports whether the clock has been set back since the last.
func (c *captureClock) date(arrived int64, continuous bool) (ms uint64, setBack bool) {
	lag, date := arrived-c.next, arrived
	if lag > c.lag-gainMs {
		c.late++
	}
	if continuous && c.next != 0 && lag > jitterMs && c.late < settledAfter {
		date = c.next
	} else {
		lag, c.late = 0, 0
	}
	// A position that is used again must get another header.
	if setBack = date < c.last-bunchedMs; !setBack {
		date = max(date, c.last+1)
	}
	c.last, c.next, c.lag = date, 0, lag
	return uint64(date), setBack
}

// end takes the duration of the segment that was dated last.
func (c *captureClock) end(ms uint32) { c.next = c.last + int64(ms) }
