package worker

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// A worker is idle once it has had no job for idleAfter. It looks for the cause every diagnoseEvery.
	idleAfter     = 5 * time.Second
	diagnoseEvery = time.Second
)

// standingCauses are those that the ledger's record of a worker shows.
var standingCauses = map[pb.Worker_Standing]string{
	pb.Worker_STANDING_BANNED:  "it was convicted of a wrong output; see `tombola conviction list --operator NAME` and `conviction replay ID --operator NAME`, and ask the network's staff to overturn a mistake",
	pb.Worker_STANDING_RETIRED: "it has been retired; run `tombola worker join` to bring it back",
}

// causeInRecord returns one of those, or another that the record shows, or nothing.
func causeInRecord(record *pb.Worker) string {
	if cause := standingCauses[record.GetStanding()]; cause != "" || record == nil || record.NextCell == nil {
		return cause
	}
	return fmt.Sprintf("staff are moving it to cell %d, which takes half a minute, or until its disputes are settled", *record.NextCell)
}

// A trouble is what the worker last heard that may keep it idle. The worker's lock guards it.
type trouble struct {
	// These are empty if all is well.
	standing, engine string
	// noLedger says that the last poll failed.
	noLedger bool
	// links has why each gateway last failed or refused it.
	links map[string]string
	// workedAt is when it started, or last had a task.
	workedAt time.Time
}

// watchIdleness keeps the folder's state current, and logs each new cause, until ctx ends.
func (w *worker) watchIdleness(ctx context.Context, file *stateFile) {
	for logged, more := "", true; ; more = pace.Sleep(ctx, diagnoseEvery) {
		state := State{Engine: w.engine.Load().Build}
		w.mu.Lock()
		state.IdleCause, state.Cancelled = w.idleCause(), w.cancelled
		w.mu.Unlock()
		if file.update(state); !more {
			return
		}
		if state.IdleCause != logged && state.IdleCause != "" {
			slog.Info("this worker is idle", "cause", state.IdleCause)
		} else if state.IdleCause != logged {
			slog.Info("this worker is no longer idle for that cause")
		}
		logged = state.IdleCause
	}
}

// idleCause says why the worker gets no jobs and what to do, or nothing. It needs the worker's lock.
func (w *worker) idleCause() string {
	t := &w.trouble
	if w.held > 0 {
		t.workedAt = time.Now()
	}
	if w.engine.Load().current.Err() != nil {
		return "ffmpeg has been replaced, and the new build has not passed its test; the worker's log has the error"
	}
	if cause := cmp.Or(t.standing, t.engine); cause != "" || time.Since(t.workedAt) < idleAfter {
		return cause
	}
	if len(w.links) > 0 && t.noLedger {
		return "it cannot reach the ledger, though it reaches its gateways; if they cannot either, they have no jobs, so tell the network's staff"
	}
	if len(w.links) > 0 {
		return w.marketCause()
	}
	if len(t.links) > 0 {
		gateway := slices.Min(slices.Collect(maps.Keys(t.links)))
		return fmt.Sprintf("it has no link to any gateway; %s: %s", gateway, t.links[gateway])
	}
	if t.noLedger {
		return "it cannot reach the ledger, which names its gateways; check the addresses in network.json, and that `tombola worker join` finished"
	}
	return "the network has no gateway running; tell its staff"
}

// marketCause goes by the gateways that have channels on air, or else by all.
func (w *worker) marketCause() string {
	var markets, onAir []work.Market
	for l := range w.links {
		if markets = append(markets, l.market); l.market.OnAir {
			onAir = append(onAir, l.market)
		}
	}
	if len(onAir) > 0 {
		markets = onAir
	}
	best, rate := markets[0], w.terms.rate
	for _, m := range markets[1:] {
		best.Unrefereed, best.TopCap, best.LowestRate = best.Unrefereed && m.Unrefereed, max(best.TopCap, m.TopCap), max(best.LowestRate, m.LowestRate)
	}
	const reprice = "lower it with `tombola worker join --rate N`, and the same --home"
	switch {
	case best.TopCap > 0 && rate > best.TopCap:
		return fmt.Sprintf("its rate of %d is above every broadcaster's cap, of which the highest is %d; %s", rate, best.TopCap, reprice)
	case best.Unrefereed:
		return fmt.Sprintf("no referee runs its engine, %s, so workers on an engine that has one come first, and so do all others while it awaits a ruling; "+
			"install another that `tombola engine list --operator NAME` shows, or ask staff for a referee on yours", w.engine.Load().ID)
	case !best.OnAir:
		return "no channel is on air at its gateways; there is nothing to do but wait"
	case rate > best.LowestRate:
		return fmt.Sprintf("workers that ask from %d have room, and come before its rate of %d; for more jobs, %s", best.LowestRate, rate, reprice)
	}
	return "its gateways have had no job for it, though channels are on air; they prefer workers that are near, fast and reliable, so check its link and its other load"
}
