package publisher

import (
	"context"
	"fmt"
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

// An uplink is what all of a sender's segments have shown of the way out.
type uplink struct {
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
func (r *race) watchPath(ctx context.Context, i, received int) {
	l := &r.lanes[i]
	if r.request.segment == nil || r.arriving != nil || l.dropped {
		return
	} else if received == 0 {
		l.path.arrival = time.Time{}
		return
	}
	whole := r.request.segment.stream.Snapshot()
	measured := l.path.measure(received, len(whole.Data))
	fastest := r.noteArrival(&l.path)
	for k := range r.lanes {
		switch other := &r.lanes[k]; {
		case k == i || other.cancel == nil || other.dropped:
		case r.left == i+1 && r.slow == 0 && (!other.spoke || other.path.received > 0): // Its silence was only this queue.
			r.keep(i, other)
		case !measured || other.path.arrival.IsZero() || time.Since(other.path.since) > 2*rateWindow:
		case other.path.arrival.Before(l.path.arrival):
			r.keep(k, l)
			return
		default:
			r.keep(i, other)
		}
	}
	if !measured {
		return
	}
	// A path that carries more than the stream is catching up after a dip.
	losing := fastest*float64(r.sending.Load())*float64(whole.Trailer.Source.DurationMs)/1000 < float64(len(whole.Data))
	if losing && r.running == 1 && len(r.lanes) > 1 && r.age() < deadlines.Gap && l.path.arrival.Sub(r.since) > deadlines.Late && r.beginTrial() {
		r.slow = i + 1
		r.launchNext(ctx)
	}
}

// keep drops another lane for this one.
func (r *race) keep(i int, other *lane) {
	r.latest, other.dropped = i, true
	other.cancel()
	r.settle(i)
}

// noteArrival returns the best recent rate.
func (r *race) noteArrival(w *pathWatch) (perSecond float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	u := &r.uplink
	if r.age() > push.TrailerQuiet {
		u.behind = time.Now()
	}
	if w.perSecond > u.fastest.perSecond || time.Since(u.fastest.since) > 2*rateWindow {
		u.fastest = *w
	}
	return u.fastest.perSecond
}

func (s *Sender) beginTrial() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().Before(s.uplink.nextTrial) {
		return false
	}
	s.uplink.nextTrial = time.Now().Add(trialEvery)
	return true
}

func (s *Sender) putOffTrial() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.uplink.nextTrial = time.Now().Add(rateWindow)
}

// uplinkIsFree times a small request, after one that makes the connection. A gateway that refuses is left for the copy to find.
func (s *Sender) uplinkIsFree(ctx context.Context, g *gateway) bool {
	for _, limit := range []time.Duration{3 * freeTrip, freeTrip} {
		asking, cancel := context.WithTimeout(ctx, limit)
		_, err := s.exchange(asking, g, &request{path: push.PathClock}, func(sign) {})
		late := asking.Err() != nil
		if cancel(); err != nil {
			return !late
		}
	}
	return true
}

// endTrial takes the gateway that has answered. If the copy has won, the next segment on that path may have one too.
func (r *race) endTrial(winner int) {
	if r.slow != 0 && r.slow != winner+1 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.uplink = uplink{}
	}
}

// queued reports whether a request may be silent only because it waits behind this sender's earlier bytes. So do the ACKs that a gateway's signs need.
func (s *Sender) queued() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.uplink.behind) < maxQuiet
}
