package push

import (
	"strconv"
	"strings"
	"time"
)

// A Reading is a moment on one gateway's monotonic clock. An age alone cannot show how long a
// request lay in the socket of a paused gateway; a moment on the gateway's own clock does.
type Reading struct {
	// Run tells the clocks of two processes apart.
	Run   string
	Since time.Duration
}

func (r Reading) String() string { return r.Run + ":" + strconv.FormatInt(r.Since.Milliseconds(), 10) }

// ParseReading reads the value of HeaderClock.
func ParseReading(header string) (r Reading, ok bool) {
	run, number, _ := strings.Cut(header, ":")
	ms, err := strconv.ParseInt(number, 10, 43) // more bits would overflow a Duration
	return Reading{run, time.Duration(ms) * time.Millisecond}, err == nil
}

// A RemoteClock places a sender's moments on a gateway's clock, never later than they were.
type RemoteClock struct {
	reading Reading
	heard   time.Time
}

// Observe takes a reading that had arrived by now. One that was slow to arrive
// does not replace a better one.
func (c *RemoteClock) Observe(r Reading, now time.Time) {
	if known, ok := c.At(now); !ok || known.Run != r.Run || r.Since >= known.Since {
		c.reading, c.heard = r, now
	}
}

// At returns the earliest that the gateway's clock can have shown at t.
func (c *RemoteClock) At(t time.Time) (r Reading, ok bool) {
	const driftOneIn = 1000
	elapsed := t.Sub(c.heard)
	// An old reading has gathered more allowance for drift than it is worth.
	if c.heard.IsZero() || elapsed > time.Minute {
		return Reading{}, false
	}
	return Reading{c.reading.Run, c.reading.Since + elapsed - elapsed.Abs()/driftOneIn}, true
}
