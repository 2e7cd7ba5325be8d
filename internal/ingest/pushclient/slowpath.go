package pushclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// A segment that arrives too slowly is on a slow path, which a copy for another gateway gets round, or on a full uplink, which a copy fills further.
// A small request often tells which, and otherwise only a trial does. So there is one at a time, the slower of the two is dropped, and one that fails is not repeated for long.

const (
	// A path's rate is taken over at least rateWindow, which two heartbeats span.
	rateWindow = 900 * time.Millisecond
	trialEvery = 30 * time.Second
	// A round trip of more than freeTrip has waited in a queue.
	freeTrip = 300 * time.Millisecond
)

var errNoTrial = fmt.Errorf("%w: the way to it is slow too", ingest.ErrUnavailable)

// An uplink is what all of a sender's segments have shown of the way out. It is safe for concurrent use.
type uplink struct {
	mu sync.Mutex
	// behind is when a gateway last lacked bytes of a segment that had ended well before. No other path is tried before nextTrial.
	behind, nextTrial time.Time
	// fastest is the best rate that a segment has had lately. Connections do not share a full link evenly.
	fastest pathWatch
}

// A pathWatch tells from a gateway's signs when a segment that has ended will have reached it.
type pathWatch struct {
	// The gateway had so many bytes then.
	since    time.Time
	received int
	// arrival is zero while it is unknown.
	arrival   time.Time
	perSecond float64
}

// measure reports whether it has a new estimate.
func (w *pathWatch) measure(received, total int) bool {
	took, came := time.Since(w.since), max(received-w.received, 1)
	known := !w.since.IsZero()
	if known && took < rateWindow {
		return false
	}
	if w.since, w.received = time.Now(), received; known {
		w.perSecond = float64(came) / took.Seconds()
		w.arrival = w.since.Add(time.Duration(float64(total-received) / w.perSecond * float64(time.Second)))
	}
	return known
}

// watchPath takes the count of bytes in a gateway's sign, which is 0 once it has them all.
func (r *race) watchPath(ctx context.Context, a *attempt, received int) {
	if r.request.segment == nil || r.arriving != nil || !a.isWanted() {
		return
	} else if received == 0 {
		a.path.arrival = time.Time{}
		return
	}
	s, whole := r.sender, r.request.segment.stream.Snapshot()
	measured := a.path.measure(received, len(whole.Data))
	fastest := s.uplink.observe(&a.path, r.age())
	if r.dropSlower(a, measured); !measured || !a.isWanted() {
		return
	}
	// A path that carries more than the stream is catching up after a dip.
	losing := fastest*float64(s.sending.Load())*float64(whole.Trailer.Source.DurationMs)/1000 < float64(len(whole.Data))
	if losing && r.running() == 1 && len(r.lanes) > 1 && r.inTime() && a.path.arrival.Sub(r.since) > deadlines.Late && s.uplink.beginTrial() {
		r.slow = a.gateway
		r.launchNext(ctx)
	}
}

// dropSlower compares an attempt that still lacks bytes with each other one. measured says that its path has a new estimate.
func (r *race) dropSlower(a *attempt, measured bool) {
	for _, l := range r.lanes {
		switch other := l.attempt; {
		case other == nil || other == a || !other.isWanted():
		case r.suspicion.gateway == a.gateway && r.slow == none && other != r.holder && (other.state == sent || other.path.received > 0):
			r.keep(a, other) // Its silence was only this queue.
		case !measured || other.path.arrival.IsZero() || time.Since(other.path.since) > 2*rateWindow:
		case other.path.arrival.Before(a.path.arrival):
			r.keep(other, a)
			return
		default:
			r.keep(a, other)
		}
	}
}

// keep drops another attempt for this one.
func (r *race) keep(a, other *attempt) {
	other.cancel()
	r.latest = a.gateway
	r.sender.route.settle(a.gateway)
}

// endTrial takes the gateway that has answered. If the copy has won, the next segment on that path may have one too.
func (r *race) endTrial(winner int) {
	if r.slow != none && r.slow != winner {
		r.sender.uplink.forget()
	}
}

// observe takes the path of a segment of that age, and returns the best recent rate.
func (u *uplink) observe(w *pathWatch, age time.Duration) (perSecond float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if age > push.TrailerQuiet {
		u.behind = time.Now()
	}
	if w.perSecond > u.fastest.perSecond || time.Since(u.fastest.since) > 2*rateWindow {
		u.fastest = *w
	}
	return u.fastest.perSecond
}

func (u *uplink) beginTrial() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Now().Before(u.nextTrial) {
		return false
	}
	u.nextTrial = time.Now().Add(trialEvery)
	return true
}

func (u *uplink) putOffTrial() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.nextTrial = time.Now().Add(rateWindow)
}

func (u *uplink) forget() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.behind, u.nextTrial, u.fastest = time.Time{}, time.Time{}, pathWatch{}
}

// isQueued reports whether a request may be silent only because it waits behind this sender's earlier bytes. So do the ACKs that a gateway's signs need.
func (u *uplink) isQueued() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Since(u.behind) < maxQuiet
}

// uplinkIsFree times a small request, after one that makes the connection. A gateway that refuses is left for the copy to find.
func (s *Sender) uplinkIsFree(ctx context.Context, g *gateway) bool {
	for _, limit := range []time.Duration{3 * freeTrip, freeTrip} {
		asking, cancel := context.WithTimeout(ctx, limit)
		_, err := s.exchange(asking, g, &request{path: push.PathClock, authorization: s.bearer}, func(sign) {})
		late := asking.Err() != nil
		if cancel(); err != nil {
			return !late
		}
	}
	return true
}
