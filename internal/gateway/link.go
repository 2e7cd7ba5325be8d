package gateway

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/admission"
)

const (
	// A copy or a source also waits for the gateway's CPU this many times, which is not the link's doing.
	cpuWaits = 4
	// A source may be this late for its sender's own reasons.
	arrivalSlack = 200 * time.Millisecond
	// A link with this much delay is full.
	fullAfter = 500 * time.Millisecond
	// The time of a smaller copy is mostly its round trip, and says nothing of the link's speed.
	largeCopy = 128 << 10
	// Channels can have this many times the speed of a copy. A copy never has the whole link, and a channel's bytes go both ways.
	linkShare = 1.15
	// The ease of copies is averaged over about this many readings.
	easeOver = 6
	// The least time of a copy follows a rise over about this many readings.
	leastFollowsOver = 1000
)

// A linkMeter shows how full the gateway's link is. Copies to other gateways are the finer sign, and no client can slow them.
// But a link that is far too full lets no segment get as far as its copy, and then nearly every source comes late.
type linkMeter struct {
	mu sync.Mutex
	// copies and arrivals have the times since the last reading, and copying has when each copy in flight began.
	copies, arrivals []time.Duration
	speeds           []float64
	copying          map[*time.Time]struct{}
	// least is about the least that a typical copy has taken lately. It is the distance to other gateways, and no queue.
	least time.Duration
	// speed is about the most bytes a second that a large copy has had lately, and ease how near to that they come now.
	speed, ease float64
	// last stands until there has been no sample for a segment's time. idle counts those readings.
	last admission.Reading
	idle int
	// fullAt is when the delay was last over fullAfter.
	fullAt time.Time
}

// beginCopy times a copy until end is called.
func (m *linkMeter) beginCopy(bytes int) (end func(ok bool)) {
	began := new(time.Now())
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.copying == nil {
		m.copying = map[*time.Time]struct{}{}
	}
	m.copying[began] = struct{}{}
	return func(ok bool) {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.copying, began)
		took := max(time.Since(*began), 1)
		if m.copies = append(m.copies, took); ok && bytes >= largeCopy {
			speed := float64(bytes) / took.Seconds()
			m.speed = max(m.speed, speed)
			m.speeds = append(m.speeds, speed)
		}
	}
}

// arrived takes how late a source's last byte was.
func (m *linkMeter) arrived(late time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.arrivals = append(m.arrivals, late)
}

// read covers the time since it was last called. While other gateways are silent, slow copies say nothing of the link.
func (m *linkMeter) read(lag time.Duration, peersSilent bool) admission.Reading {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies, arrivals := m.copies, m.arrivals
	m.copies, m.arrivals = nil, nil
	for began := range m.copying {
		if age := time.Since(*began); age > admission.ObserveEvery {
			copies = append(copies, age)
		}
	}
	if peersSilent {
		copies = nil
	}
	if m.idle++; len(copies)+len(arrivals) == 0 && m.idle <= int(segmentTime/admission.ObserveEvery) {
		return m.last
	}
	m.last = m.readSpeed()
	if len(arrivals) > 0 {
		m.idle, m.last.Delay = 0, quantile(arrivals, 0.25)-arrivalSlack
	}
	if len(copies) > 0 {
		typical := quantile(copies, 0.5)
		if m.least == 0 || typical < m.least {
			m.least = typical
		}
		m.least += (typical - m.least) / leastFollowsOver
		m.idle, m.last.Delay = 0, max(m.last.Delay, typical-m.least)
	}
	if m.last.Delay = max(m.last.Delay-cpuWaits*lag, 0); m.last.Delay > fullAfter && m.speed > 0 && !peersSilent {
		m.fullAt = time.Now()
	}
	return m.last
}

// full reports whether the link has been far behind in the last few seconds.
func (m *linkMeter) full() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.fullAt) < segmentTime
}

// readSpeed takes the fastest copy for the least that the link can carry. The more that others are slowed, the less room there is beyond the demand.
func (m *linkMeter) readSpeed() admission.Reading {
	if m.speed == 0 {
		return admission.Reading{}
	}
	if len(m.speeds) > 0 {
		ease := quantile(m.speeds, 0.5) / m.speed
		m.ease = cmp.Or(m.ease, ease) + (ease-cmp.Or(m.ease, ease))/easeOver
		m.speed, m.speeds = m.speed*(1-1.0/leastFollowsOver), nil
	}
	return admission.Reading{Estimate: linkShare * m.speed, Busy: 1 / (1.05 + 0.95*math.Pow(m.ease, 4))}
}

func quantile[T cmp.Ordered](samples []T, share float64) T {
	slices.Sort(samples)
	return samples[int(share*float64(len(samples)))]
}
