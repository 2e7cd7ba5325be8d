package admission

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// A copy that shares the link takes twice as long as one alone, with no queue. That is allowed, up to longestShare.
	longestShare = 500 * time.Millisecond
	// The time of a smaller copy is mostly its round trip, and says nothing of the link's speed.
	largeCopy = 128 << 10
	// Channels can surely have this share of the speed of a copy. Their bytes go both ways, but come in bursts.
	linkShare = 0.9
	// A delay is judged by the last second's copies, or else the last fewestCopies within oldestSample.
	fewestCopies, oldestSample = 2, 8 * time.Second
	// A full link drops packets well before its copies are late, and a link that is far too full drops so many that every peer seems silent.
	// The share that the machine sends again stays under 3% on one that copes. At harmfulLoss it counts as a harmful delay, and by its square.
	// It is not the channels' doing while they need under leastBlamed bytes a second, or under half of the estimate.
	harmfulLoss, leastBlamed = 0.1, 1.5e6
	// The share of fewer packets than this, in about a second, is chance.
	fewestPackets = 200
	// usualChannel is what one is taken to cost, in bytes a second, until one has been seen.
	usualChannel = 3e6
	// The best copy fades by this share at each reading, which halves it in three minutes.
	fade = 0.001
)

// A LinkMeter shows how full the gateway's link is, each way. Its zero value is ready, and any goroutine may call it.
type LinkMeter struct {
	mu      sync.Mutex
	out, in way
	// cutAt is when the gateway was last cut off from most nodes.
	cutAt time.Time
	// clear says that other traffic crosses the link with no wait. Only Watch uses it.
	clear bool
}

// A way has the copies that go in one direction, oldest first.
type way struct {
	copies []*timed
	// quickest is the distance to other gateways, in seconds. perByte is the time that the last few took, and speed the most that it has shown.
	// sureSpeed is the most that it has shown since it last had a queue.
	quickest, perByte, speed, sureSpeed float64
}

type timed struct {
	began, ended time.Time
	bytes        float64
}

// BeginCopy times a copy to another gateway, until end is called.
func (l *LinkMeter) BeginCopy(bytes int) (end func(ok bool)) { return l.begin(&l.out, bytes) }

// Receiving times a copy from another. It has a fair share of a link that is full only inwards, which those that leave never show.
func (l *LinkMeter) Receiving(bytes int) (end func(ok bool)) { return l.begin(&l.in, bytes) }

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
			// A mean of times is not moved much by one copy that lay ready in a buffer.
			w.perByte = (2*cmp.Or(w.perByte, took/c.bytes) + took/c.bytes) / 3
			w.speed, w.sureSpeed = max(w.speed, 1/w.perByte), max(w.sureSpeed, 1/w.perByte)
		}
	}
}

// NoteCut says that most nodes are out of reach, or only just back. The copies that this holds up are not taken for a full link.
func (l *LinkMeter) NoteCut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cutAt = time.Now()
}

// read returns the link's state, less what a copy waits for the CPU. While other gateways are silent, slow copies say nothing of the link.
func (l *LinkMeter) read(forCPU time.Duration, peersSilent bool, resent, demand float64) (r Reading) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	peersSilent = peersSilent || now.Sub(l.cutAt) < 2*ObserveEvery
	out, in := l.out.delay(now, peersSilent), l.in.delay(now, peersSilent)
	// A copy that arrives slowly over a clear link is held up at its sender's end. One that leaves slowly delays a segment, wherever that is.
	if l.clear && in >= tunings[Link].calm {
		in = 0
	}
	if l.clear && !peersSilent {
		resent = 0 // Those packets were lost further on, or are another program's.
	}
	if r.Delay = max(out-forCPU, in-forCPU, 0); demand > max(linkShare*max(l.out.speed, l.in.speed)/2, leastBlamed) {
		r.Delay = max(r.Delay, time.Duration(resent*resent/(harmfulLoss*harmfulLoss)*float64(tunings[Link].harmful)))
	}
	for _, w := range []*way{&l.out, &l.in} {
		if r.Delay >= tunings[Link].late && w.perByte > 0 {
			w.sureSpeed = 1 / w.perByte
		}
		// A copy that arrives is timed with no round trip, so a distant link does not seem slow.
		r.Estimate = max(r.Estimate, linkShare*min(w.speed, w.sureSpeed))
	}
	return r
}

// delay returns how much longer the quicker copies take than they would with no queue, and forgets those that it will not need again.
func (w *way) delay(now time.Time, peersSilent bool) time.Duration {
	if w.quickest *= 1 + fade; w.perByte > 0 {
		w.speed = max(w.speed*(1-fade), 1/w.perByte)
	}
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
			waits = append(waits, wait)
		}
	}
	if w.copies = slices.DeleteFunc(w.copies, func(c *timed) bool { return c == nil }); len(waits) < fewestCopies {
		return 0
	}
	return quantile(waits, 0.4)
}

// packets has the kernel's counts of TCP segments at the last few readings.
type packets struct{ sent, resent [standing]float64 }

// resentShare leaves out the one packet that each timeout sends, which is all that goes to a machine that is cut off. It is 0 if the system does not tell.
func (p *packets) resentShare() float64 {
	self, _ := procfs.Self()
	all, _ := self.Snmp()
	if more, _ := self.Netstat(); all.OutSegs != nil && all.RetransSegs != nil && more.TCPTimeouts != nil {
		push(p.sent[:], *all.OutSegs)
		push(p.resent[:], *all.RetransSegs-*more.TCPTimeouts)
	}
	if sent := p.sent[standing-1] - p.sent[0]; p.sent[0] > 0 && sent >= fewestPackets {
		return max(p.resent[standing-1]-p.resent[0], 0) / sent
	}
	return 0
}

// quantile returns the value that a share of the values are under, or zero if there are none.
func quantile[T cmp.Ordered](values []T, share float64) (at T) {
	if len(values) > 0 {
		at = slices.Sorted(slices.Values(values))[int(share*float64(len(values)-1))]
	}
	return at
}
