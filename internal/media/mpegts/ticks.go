package mpegts

// Ticks count at 90 kHz, for a length or a place on a timeline. Unlike a Time, they do not wrap.
type Ticks int64

// Lengths in Ticks.
const (
	Millisecond Ticks = TicksPerMs
	Second            = 1000 * Millisecond
)

// Stamp returns the timestamp of t.
func (t Ticks) Stamp() Time { return Time(0).Add(int64(t)) }

// Near returns the time with this timestamp that is nearest to t.
func (t Ticks) Near(stamp Time) Ticks { return t + Ticks(stamp.Sub(t.Stamp())) }

// Apart returns the distance between two times.
func Apart(a, b Ticks) Ticks { return max(a-b, b-a) }
