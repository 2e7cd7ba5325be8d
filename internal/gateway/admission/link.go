package admission

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A copy or a source also waits for the gateway's CPU this many times, which is not the link's doing.
	cpuWaits = 4
	// A source may be this late for its sender's own reasons.
	arrivalSlack = 200 * time.Millisecond
	// A copy that shares the link takes twice as long as one alone, with no queue. That is allowed, up to longestShare.
	longestShare = 500 * time.Millisecond
	// The time of a smaller copy is mostly its round trip, and says nothing of the link's speed.
	largeCopy = 128 << 10
	// Channels can have this many times the speed of a copy. A copy never has the whole link, and a channel's bytes go both ways.
	linkShare = 1.15
	// A delay is judged by the last second's samples, and by no fewer than fewestSamples within oldestSample.
	fewestSamples, oldestSample = 3, 8 * time.Second
	// The best copy is remembered for one to two of these.
	bestLasts = 20 * time.Second
)

// A LinkMeter shows how full the gateway's link is. Copies to other gateways are the finer sign, and no client can slow them.
// But a link that is far too full lets no segment get as far as its copy, and then nearly every source comes late.
// Its zero value is ready, and any goroutine may call it.
type LinkMeter struct {
	mu               sync.Mutex
	copies, arrivals []sample
	copying          map[*sample]struct{}
	// best has the best of the copies since turned, and of those in the stretch before.
	best   [2]bestCopy
	turned time.Time
	// ease is how near copies come to the best speed.
	ease float64
}

type sample struct {
	at      time.Time
	took    time.Duration
	bytes   int
	channel string
}

type bestCopy struct {
	// quickest is the distance to other gateways, and speed is in bytes a second.
	quickest time.Duration
	speed    float64
}

// BeginCopy times a copy until end is called.
func (m *LinkMeter) BeginCopy(bytes int) (end func(ok bool)) {
	s := &sample{at: time.Now(), bytes: bytes}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.copying == nil {
		m.copying = map[*sample]struct{}{}
	}
	m.copying[s] = struct{}{}
	return func(ok bool) {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.copying, s)
		took, best := max(time.Since(s.at), 1), &m.best[0]
		if ok || took > ObserveEvery {
			m.copies = append(m.copies, sample{at: time.Now(), took: took, bytes: bytes})
		}
		if ok {
			best.quickest = min(cmp.Or(best.quickest, took), took)
		}
		if speed := float64(bytes) / took.Seconds(); ok && bytes >= largeCopy {
			best.speed = max(best.speed, speed)
			ease := speed / max(best.speed, m.best[1].speed)
			m.ease = cmp.Or(m.ease, ease) + (ease-cmp.Or(m.ease, ease))/8
		}
	}
}

// Arrived takes how late the last byte was of a source that was sent as it was made.
func (m *LinkMeter) Arrived(channel string, late time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.arrivals = append(m.arrivals, sample{at: time.Now(), took: late, channel: channel})
}

// read returns the link's state. While other gateways are silent, slow copies say nothing of the link.
func (m *LinkMeter) read(lag time.Duration, peersSilent bool) (r Reading) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if now.Sub(m.turned) > bestLasts && m.best[0].quickest > 0 {
		m.best, m.turned = [2]bestCopy{1: m.best[0]}, now
	}
	quickest := min(cmp.Or(m.best[0].quickest, m.best[1].quickest), cmp.Or(m.best[1].quickest, m.best[0].quickest), longestShare)
	speed := max(m.best[0].speed, m.best[1].speed)
	if speed > 0 {
		r.Estimate, r.Busy = linkShare*speed, 1/(1.05+0.95*math.Pow(m.ease, 4))
	}
	if peersSilent {
		m.copies = nil
		for s := range m.copying {
			s.at = now
		}
	}
	m.copies, m.arrivals = recent(m.copies, now), recent(m.arrivals, now)

	var waits []time.Duration
	add := func(took time.Duration, bytes int) {
		shared := quickest
		if speed > 0 {
			shared = max(shared, min(time.Duration(2*float64(bytes)/speed*float64(time.Second)), longestShare))
		}
		waits = append(waits, took-shared)
	}
	for s := range m.copying {
		if age := now.Sub(s.at); age > tunings[Link].harmful {
			add(age, s.bytes)
		}
	}
	for _, s := range slices.Backward(m.copies) {
		if len(waits) < fewestSamples || now.Sub(s.at) <= time.Second {
			add(s.took, s.bytes)
		}
	}
	r.Delay = typicalWait(waits, 0.4)

	// One sender's own line must not be taken for the gateway's.
	latest := map[string]time.Duration{}
	for _, s := range m.arrivals {
		latest[s.channel] = s.took - arrivalSlack
	}
	r.Delay = max(max(r.Delay, typicalWait(slices.Collect(maps.Values(latest)), 0.25))-cpuWaits*lag, 0)
	return r
}

// recent drops the samples that are not needed.
func recent(samples []sample, now time.Time) []sample {
	i := 0
	for i < len(samples) && (now.Sub(samples[i].at) > oldestSample || now.Sub(samples[i].at) > time.Second && len(samples)-i > fewestSamples) {
		i++
	}
	return slices.Delete(samples, 0, i)
}

func typicalWait(waits []time.Duration, share float64) time.Duration {
	if len(waits) < fewestSamples {
		return 0
	}
	slices.Sort(waits)
	return waits[int(share*float64(len(waits)-1))]
}
