package audience

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// convalescence is how long after a fault was to end its gateway still does not count as healthy.
const convalescence = 5 * time.Second

// An observer times listings. It is an instrument, and stands for no viewer.
//
// It stays at a gateway that a fault is about to hit, since the audit wants those reads. Its witness then
// makes the same request at a gateway that the plan spares. So a run without such faults pays nothing for it.
type observer struct {
	*reader
	// busy guards witness.
	busy    pace.LongMutex
	witness *reader
}

// await makes one blocking reload.
func (o *observer) await(position proof.Position, deadline record.Time) (status int) {
	if now := o.Clock.Now(); !o.healthy(o.gateway, now, deadline) {
		var answered atomic.Bool
		defer answered.Store(true)
		from := o.gateway + 1 + o.channel.Index
		o.witnesses.Go(func() { o.standIn(from, position, deadline, &answered) })
	}
	return o.playlist(&position, deadline)
}

// standIn follows the playlist at the first healthy gateway from the given one on, until the observer has its answer.
func (o *observer) standIn(from int, position proof.Position, deadline record.Time, answered *atomic.Bool) {
	o.busy.Lock()
	defer o.busy.Unlock()
	w := o.witness
	for w.gateway = from; w.gateway < from+len(w.gateways) && !answered.Load(); {
		wait := max(position, w.end)
		if !w.healthy(w.gateway, w.Clock.Now(), deadline) || w.playlist(&wait, deadline) != http.StatusOK || w.end <= wait {
			w.gateway++
		}
		if w.Clock.Now() >= deadline {
			return
		}
	}
}

// healthy reports whether the plan spares a gateway between two times.
func (a *audience) healthy(gateway int, from, to record.Time) bool {
	return !slices.ContainsFunc(a.gateways[gateway%len(a.gateways)].faults, func(s scenario.Span) bool {
		return s.From <= to && from <= s.To+convalescence
	})
}

// faultsOf returns when a plan hits a node.
func faultsOf(plan *scenario.Plan, node string) (spans []scenario.Span) {
	for _, f := range plan.Faults {
		if slices.Contains(f.Nodes, node) || slices.Contains(f.From, node) {
			spans = append(spans, scenario.Span{From: f.At, To: f.At + f.For})
		}
	}
	return spans
}
