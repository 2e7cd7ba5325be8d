package network

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// A line is one direction of a node's link. Times count from the start of the shaper.
type line struct {
	bitsPerSecond float64
	queue         time.Duration
	// limitedFrom is when the rate begins to apply.
	limitedFrom time.Duration
	// free is when the last packet in the queue will have left.
	free time.Duration
	// busy is how long it carried packets, in each second.
	busy []time.Duration
}

// carry returns when a packet's last bit has crossed the line, or false if the queue is full.
func (l *line) carry(at time.Duration, bytes int) (time.Duration, bool) {
	if l.bitsPerSecond == 0 || at < l.limitedFrom {
		return at, true
	}
	if l.free-at > l.queue {
		return at, false
	}
	takes := time.Duration(float64(8*bytes) / l.bitsPerSecond * float64(time.Second))
	l.free = max(l.free, at) + takes
	for len(l.busy) <= int(l.free/time.Second) {
		l.busy = append(l.busy, 0)
	}
	l.busy[l.free/time.Second] += takes
	return l.free, true
}

// full reports whether the line had little room left in a second.
func (l *line) full(second int) bool {
	return second < len(l.busy) && l.busy[second] > 800*time.Millisecond
}

// A station is the state of one node's link.
type station struct {
	scenario.Link
	up, down line
	role     string
	// everywhere puts it in the site of whoever it talks to.
	everywhere bool
}

func newStation(s scenario.Link) *station {
	made := &station{Link: s, up: line{bitsPerSecond: s.Up, queue: s.Queue}, down: line{bitsPerSecond: s.Down, queue: s.Queue}}
	if s.RatesFrom > 0 {
		made.limitFrom(math.MaxInt64)
	}
	return made
}

func (s *station) limitFrom(at time.Duration) { s.up.limitedFrom, s.down.limitedFrom = at, at }

func (s *station) loses() bool { return s.Loss > 0 && rand.Float64() < s.Loss }

func (s *station) farFrom(other *station) bool {
	return s.Site != other.Site && !s.everywhere && !other.everywhere
}

func (s *station) delayTo(other *station) time.Duration {
	roundTrip := s.RoundTrip + other.RoundTrip
	if s.farFrom(other) {
		roundTrip += max(s.SiteRoundTrip, other.SiteRoundTrip)
	}
	return roundTrip / 2
}

// fullSpans returns the stretches of whole seconds in which either direction was full.
func (s *station) fullSpans() (spans [][2]time.Duration) {
	for second := range max(len(s.up.busy), len(s.down.busy)) {
		switch at, last := time.Duration(second)*time.Second, len(spans)-1; {
		case !s.up.full(second) && !s.down.full(second):
		case last >= 0 && spans[last][1] == at:
			spans[last][1] += time.Second
		default:
			spans = append(spans, [2]time.Duration{at, at + time.Second})
		}
	}
	return spans
}

// A packet crosses its sender's uplink, the distance, and its receiver's downlink. The kernel holds its bytes.
type packet struct {
	id    uint32
	bytes int
	// unread is the longest that it can have waited for the lab to see it.
	unread time.Duration
	// at is when it is sent, then when it reaches the downlink, and, once that is nil, when its fate is due.
	at       time.Duration
	downlink *line
	dropped  bool
}

// A model holds the packets in flight, with the earliest on top. It does no I/O and reads no clock.
type model []packet

func (m *model) send(p packet, from, to *station) {
	p.dropped = true
	if left, ok := from.up.carry(p.at, p.bytes); ok && !from.loses() && !to.loses() {
		p.at, p.downlink, p.dropped = left+from.delayTo(to), &to.down, false
	}
	heap.Push(m, p)
}

// due appends the packets that have arrived or been dropped by now, in that order.
func (m *model) due(now time.Duration, done []packet) []packet {
	for len(*m) > 0 && (*m)[0].at <= now {
		if p := &(*m)[0]; p.downlink != nil {
			at, ok := p.downlink.carry(p.at, p.bytes)
			p.at, p.downlink, p.dropped = at, nil, !ok
			heap.Fix(m, 0)
		} else {
			done = append(done, heap.Pop(m).(packet))
		}
	}
	return done
}

func (m *model) Len() int { return len(*m) }

// Less keeps packets that are due together in the order of their sending. Ids wrap around.
func (m *model) Less(i, j int) bool {
	a, b := &(*m)[i], &(*m)[j]
	return a.at < b.at || a.at == b.at && int32(a.id-b.id) < 0
}

func (m *model) Swap(i, j int) { (*m)[i], (*m)[j] = (*m)[j], (*m)[i] }

func (m *model) Push(p any) { *m = append(*m, p.(packet)) }

func (m *model) Pop() any {
	p := (*m)[len(*m)-1]
	*m = (*m)[:len(*m)-1]
	return p
}
