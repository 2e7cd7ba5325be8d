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
	// A delay is judged by the last second's samples, and by those of no fewer copies or accounts than this within oldestSample.
	fewestCopies, fewestAccounts, oldestSample = 2, 3, 8 * time.Second
	// A copy that was on time proves the link for this long, however late sources come.
	proofLasts = 3 * time.Second
	// The best copy is remembered for one to two of these.
	bestLasts = 20 * time.Second
)

// A LinkMeter shows how full the gateway's link is, each way. Its zero value is ready, and any goroutine may call it.
type LinkMeter struct{ out, in meter }

// BeginCopy times a copy to another gateway, until end is called.
func (l *LinkMeter) BeginCopy(bytes int) (end func(ok bool)) { return l.out.begin(bytes) }

// Receiving times a copy from another. It has a fair share of a link that is full only inwards, which those that leave never show.
func (l *LinkMeter) Receiving(bytes int) (end func(ok bool)) { return l.in.begin(bytes) }

// Arrived takes how late the last byte was of a source that was sent as it was made.
func (l *LinkMeter) Arrived(account string, late time.Duration) {
	l.out.mu.Lock()
	defer l.out.mu.Unlock()
	l.out.arrivals = append(l.out.arrivals, sample{at: time.Now(), took: late, account: account})
}

// read returns the link's state. While other gateways are silent, slow copies say nothing of the link.
func (l *LinkMeter) read(lag time.Duration, peersSilent bool) Reading {
	r := l.out.read(peersSilent)
	r.Delay = max(max(r.Delay, l.in.read(peersSilent).Delay)-cpuWaits*lag, 0)
	return r
}

// A meter is one way of a link. Copies are the finer sign, and no client can slow them.
// But a link that is far too full lets no segment get as far as its copy, and then nearly every source comes late.
type meter struct {
	mu               sync.Mutex
	copies, arrivals []sample
	copying          map[*sample]struct{}
	// best has the best of the copies since turned, and of those in the stretch before.
	best   [2]bestCopy
	turned time.Time
	// provenAt is when a copy last ended on time.
	provenAt time.Time
	// speeds has the last few, and ease is how near they come to the best.
	speeds [3]float64
	ease   float64
}

type sample struct {
	at      time.Time
	took    time.Duration
	bytes   int
	account string
}

type bestCopy struct {
	// quickest is the distance to other gateways, and speed is in bytes a second.
	quickest time.Duration
	speed    float64
}

func (m *meter) begin(bytes int) (end func(ok bool)) {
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
			// The middle of three leaves out one that a burst has let through.
			push(m.speeds[:], speed)
			sorted := slices.Sorted(slices.Values(m.speeds[:]))
			best.speed = max(best.speed, sorted[1])
			ease := min(speed/max(best.speed, m.best[1].speed), 1)
			m.ease += (ease - m.ease) / 8
		}
	}
}

func (m *meter) read(peersSilent bool) (r Reading) {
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
	m.copies, m.arrivals = recent(m.copies, now, fewestCopies), recent(m.arrivals, now, fewestAccounts)

	var waits []time.Duration
	wait := func(took time.Duration, bytes int) time.Duration {
		shared := quickest
		if speed > 0 {
			shared = max(shared, min(time.Duration(2*float64(bytes)/speed*float64(time.Second)), longestShare))
		}
		return took - shared
	}
	for s := range m.copying {
		if age := now.Sub(s.at); age > tunings[Link].harmful {
			waits = append(waits, wait(age, s.bytes))
		}
	}
	for _, s := range slices.Backward(m.copies) {
		if len(waits) < fewestCopies || now.Sub(s.at) <= time.Second {
			waits = append(waits, wait(s.took, s.bytes))
		}
		if wait(s.took, s.bytes) < tunings[Link].late && s.at.After(m.provenAt) {
			m.provenAt = s.at
		}
	}
	// Senders' own lines must not be taken for the gateway's.
	if r.Delay = typicalWait(waits, fewestCopies, 0.4); now.Sub(m.provenAt) > proofLasts {
		latest := map[string]time.Duration{}
		for _, s := range m.arrivals {
			latest[s.account] = s.took - arrivalSlack
		}
		r.Delay = max(r.Delay, typicalWait(slices.Collect(maps.Values(latest)), fewestAccounts, 0.25))
	}
	return r
}

// recent drops the samples that are not needed.
func recent(samples []sample, now time.Time, fewest int) []sample {
	i := 0
	for i < len(samples) && (now.Sub(samples[i].at) > oldestSample || now.Sub(samples[i].at) > time.Second && len(samples)-i > fewest) {
		i++
	}
	return slices.Delete(samples, 0, i)
}

func typicalWait(waits []time.Duration, fewest int, share float64) time.Duration {
	if len(waits) < fewest {
		return 0
	}
	slices.Sort(waits)
	return waits[int(share*float64(len(waits)-1))]
}
