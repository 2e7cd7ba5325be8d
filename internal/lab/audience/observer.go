package audience

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/proof"
)

// watchFor is how long after it was due the observer still looks for a segment.
const watchFor = 12 * time.Second

// A schedule tells a channel's observers which positions to expect, and when.
type schedule struct {
	mu      sync.Mutex
	changed sync.Cond
	items   []expected
	closed  bool
}

type expected struct {
	position proof.Position
	due      record.Time
}

func newSchedule() *schedule {
	a := new(schedule)
	a.changed.L = &a.mu
	return a
}

func (a *schedule) add(position proof.Position, due record.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	// A new broadcast takes over the positions that the last one never opened.
	a.items = slices.DeleteFunc(a.items, func(e expected) bool { return e.position >= position || e.due < due-2*watchFor })
	a.items = append(a.items, expected{position, due})
	a.changed.Broadcast()
}

func (a *schedule) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	a.changed.Broadcast()
}

// next waits for the first position, from the given one on, that is still worth looking for.
func (a *schedule) next(from proof.Position, now record.Time) (expected, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for {
		for _, e := range a.items {
			if e.position >= from && now < e.due+watchFor {
				return e, true
			}
		}
		if a.closed {
			return expected{}, false
		}
		a.changed.Wait()
	}
}

// nextInSite returns the first gateway after this one that is in its site, if there is one.
func (a *audience) nextInSite(gateway int) (int, bool) {
	siteOf := func(i int) string { return a.Plan.Links[a.Cluster.Gateways[i%len(a.gateways)].Name].Site }
	for i := gateway + 1; i < gateway+len(a.gateways); i++ {
		if siteOf(i) == siteOf(gateway) {
			return i, true
		}
	}
	return 0, false
}

// newObserver starts at a gateway other than the entry.
func (a *audience) newObserver(c *scenario.Channel, rendition int) *observer {
	r := a.newReader(0, c, rendition)
	r.moves = true
	others := len(a.gateways) - 1
	r.gateway = c.Gateway + 1 + a.Plan.Rand("observer", c.Index).IntN(others)
	if a.Plan.Network.LocalAudience {
		if near, ok := a.nextInSite(c.Gateway); ok {
			r.gateway = near
		}
	}
	if a.Plan.Observer.Scatter {
		r.gateway += rendition
	}
	return &observer{reader: r, witness: a.newReader(record.Witness, c, rendition)}
}

// observe follows one media playlist with blocking reloads.
// It moves on from a gateway that fails, or that is silent for as long as a player would bear.
func (a *audience) observe(ctx context.Context, c *scenario.Channel, rendition int, schedule *schedule) {
	r := a.newObserver(c, rendition)
	patience, redial := max(requestSilence, 2*a.Plan.Service.Median(0, c.Cost, c.Period)), scenario.Seconds(a.Plan.Observer.RedialS)
	var next proof.Position
	for failures := 0; ctx.Err() == nil; {
		want, ok := schedule.next(next, a.Clock.Now())
		if !ok {
			return
		}
		// Its patience grows, or a network that is slow everywhere would also face a storm of new connections.
		deadline := max(want.due, a.Clock.Now()) + cmp.Or(redial, patience<<min(failures/2, 1))
		if r.await(min(next, want.position), deadline) == http.StatusOK && r.end > next {
			next, failures = r.end, 0
			continue
		}
		r.gateway++
		if failures++; failures > 2 {
			a.Clock.Sleep(ctx, a.Clock.Now()+min(time.Duration(failures)*10*time.Millisecond, 250*time.Millisecond))
		}
	}
}
