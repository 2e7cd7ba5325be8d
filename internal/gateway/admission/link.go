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
	// A source may be this late for its sender's own reasons.
	arrivalSlack = 200 * time.Millisecond
	// A copy that shares the link takes twice as long as one alone, with no queue. That is allowed, up to longestShare.
	longestShare = 500 * time.Millisecond
	// The time of a smaller copy is mostly its round trip, and says nothing of the link's speed.
	largeCopy = 128 << 10
	// Channels can have this many times the speed of a copy. A copy never has the whole link, and a channel's bytes go both ways.
	linkShare = 1.15
	// A delay is judged by the last second's copies, or else the last fewestCopies, or by fewestAccounts, within oldestSample.
	fewestCopies, fewestAccounts, oldestSample = 2, 3, 8 * time.Second
	// A copy that was on time proves the link for this long, however late sources come.
	proofLasts = 3 * time.Second
	// The best copy fades by this share at each reading, which halves it in a minute.
	fade = 0.003
)

// A LinkMeter shows how full the gateway's link is, each way. Its zero value is ready, and any goroutine may call it.
//
// Copies are the finer sign, and no client can slow them.
// But a link that is far too full lets no segment get as far as its copy, and then nearly every source comes late.
type LinkMeter struct {
	mu       sync.Mutex
	out, in  way
	arrivals map[string]timed // each account's last
}

// A way has the copies that go in one direction, oldest first.
type way struct {
	copies []*timed
	// quickest is the distance to other gateways, in seconds. speed is the best, in bytes a second, and ease how near copies come to it.
	quickest, speed, ease float64
	speeds                [3]float64
	// provenAt is when a copy last ended on time.
	provenAt time.Time
}

type timed struct {
	began, ended time.Time
	bytes        float64
}

// BeginCopy times a copy to another gateway, until end is called.
func (l *LinkMeter) BeginCopy(bytes int) (end func(ok bool)) { return l.begin(&l.out, bytes) }

// Receiving times a copy from another. It has a fair share of a link that is full only inwards, which those that leave never show.
func (l *LinkMeter) Receiving(bytes int) (end func(ok bool)) { return l.begin(&l.in, bytes) }

// Arrived takes how late the last byte was of a source that was sent as it was made.
func (l *LinkMeter) Arrived(account string, late time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.arrivals == nil {
		l.arrivals = map[string]timed{}
	}
	l.arrivals[account] = timed{began: time.Now().Add(arrivalSlack - late), ended: time.Now()}
}

func (l *LinkMeter) begin(w *way, bytes int) (end func(ok bool)) {
	c := &timed{began: time.Now(), bytes: float64(bytes)}
	l.mu.Lock()
	defer l.mu.Unlock()
	w.copies = append(w.copies, c)
	return func(ok bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		c.ended = time.Now()
		took := max(c.ended.Sub(c.began), 1).Seconds()
		if !ok && took < ObserveEvery.Seconds() {
			c.ended = c.ended.Add(-oldestSample) // A quick refusal says nothing.
		} else if ok {
			w.quickest = min(cmp.Or(w.quickest, took), took)
		}
		if ok && bytes >= largeCopy {
			// The middle of three leaves out one that a burst has let through.
			push(w.speeds[:], c.bytes/took)
			w.speed = max(w.speed, quantile(w.speeds[:], 0.5))
			w.ease += (min(c.bytes/took/w.speed, 1) - w.ease) / 8
		}
	}
}

// read returns the link's state, less what a copy waits for the CPU. While other gateways are silent, slow copies say nothing of the link.
func (l *LinkMeter) read(forCPU time.Duration, peersSilent bool) (r Reading) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if r.Delay = max(l.out.delay(now, peersSilent), l.in.delay(now, peersSilent)); l.out.speed > 0 {
		r.Estimate, r.Busy = linkShare*l.out.speed, 1/(1.05+0.95*math.Pow(l.out.ease, 4))
	}
	// Senders' own lines must not be taken for the gateway's.
	maps.DeleteFunc(l.arrivals, func(_ string, a timed) bool { return now.Sub(a.ended) > oldestSample })
	if now.Sub(l.out.provenAt) > proofLasts && len(l.arrivals) >= fewestAccounts {
		var waits []time.Duration
		for _, a := range l.arrivals {
			waits = append(waits, a.ended.Sub(a.began))
		}
		r.Delay = max(r.Delay, quantile(waits, 0.25))
	}
	r.Delay = max(r.Delay-forCPU, 0)
	return r
}

// delay returns how much longer the quicker copies take than they would with no queue, and forgets those that it will not need again.
func (w *way) delay(now time.Time, peersSilent bool) time.Duration {
	w.quickest, w.speed = w.quickest*(1+fade), w.speed*(1-fade)
	var waits []time.Duration
	for i, c := range slices.Backward(w.copies) {
		if peersSilent {
			c.began = now
		}
		ended := cmp.Or(c.ended, now)
		unqueued := max(w.quickest, 2*c.bytes/cmp.Or(w.speed, math.Inf(1)))
		wait := ended.Sub(c.began) - min(time.Duration(unqueued*float64(time.Second)), longestShare)
		switch age := now.Sub(ended); {
		case c.ended.IsZero() && now.Sub(c.began) <= tunings[Link].harmful: // It is too soon to tell.
		case !c.ended.IsZero() && (peersSilent || age >= oldestSample || age > time.Second && len(waits) >= fewestCopies):
			w.copies[i] = nil
		default:
			if waits = append(waits, wait); wait < tunings[Link].late && c.ended.After(w.provenAt) {
				w.provenAt = c.ended
			}
		}
	}
	if w.copies = slices.DeleteFunc(w.copies, func(c *timed) bool { return c == nil }); len(waits) < fewestCopies {
		return 0
	}
	return quantile(waits, 0.4)
}

// quantile returns the value that a share of the values are under, or zero if there are none.
func quantile[T cmp.Ordered](values []T, share float64) (at T) {
	if len(values) > 0 {
		at = slices.Sorted(slices.Values(values))[int(share*float64(len(values)-1))]
	}
	return at
}
