package worker

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A dispute is left to its gateway for adoptAfter. One that fails here waits twice as long each time, up to longestAdjournment.
	adoptAfter, longestAdjournment = 4 * time.Second, 10 * time.Minute
	adoptEvery                     = 250 * time.Millisecond
	// By lapseAfter a gateway has let go of its own copy of the evidence.
	lapseAfter = 40 * time.Second
	// After a doubt, a referee leaves the next for restFactor times as long as that took. Live checks need it more.
	restFactor = 3
	// A doubt whose evidence no node has is looked at again after lapsedDoubtWait.
	lapsedDoubtWait = time.Hour
)

// hearDisputes rules, one at a time, on the disputes that no gateway has brought: it may have stopped, or have had no referee.
func (w *worker) hearDisputes(ctx context.Context) {
	w.background.Go(func() { w.disputes.Run(ctx, func(*disputes.View) {}) })
	type adjournment struct {
		until time.Time
		tries int
	}
	adjourned := map[proof.Receipt]adjournment{}
	var accusations, doubts disputes.Turns
	var restUntil time.Time
	pace.Repeat(ctx, adoptEvery, func() {
		maps.DeleteFunc(adjourned, func(_ proof.Receipt, a adjournment) bool { return time.Since(a.until) > longestAdjournment })
		for ctx.Err() == nil {
			e, view, began := w.engine.Load(), w.disputes.View(), time.Now()
			ready := func(c *disputes.Claim) bool {
				return c.Job.Engine == e.ID && !c.EvidenceFollows && began.Sub(c.FiledAt) >= adoptAfter && !began.Before(adjourned[c.Receipt].until) && !w.isHearing(c.Receipt)
			}
			c := accusations.Next(view.Open, ready)
			doubted := c == nil && began.After(restUntil) && w.isHalfIdle()
			if doubted {
				c = doubts.Next(view.Doubted, ready)
			}
			if c == nil {
				return
			}
			claim := c.Receipt
			err := w.adopt(ctx, e, &claim)
			if doubted {
				restUntil = time.Now().Add(restFactor * time.Since(began))
			}
			// A ruling too takes a moment to show in the view.
			tries := adjourned[claim].tries
			wait := min(time.Second<<min(tries, 10), longestAdjournment)
			adjourned[claim] = adjournment{time.Now().Add(wait), tries + 1}
			switch lapsed := errors.Is(err, disputes.ErrNoEvidence) && time.Since(c.FiledAt) > lapseAfter; {
			case ctx.Err() != nil:
			case lapsed && doubted:
				// A rejection would bar bytes that failed no check, and a clearance would outrank an accusation that is on its way.
				slog.Info("a doubt is left unheard", "worker", claim.Worker, "channel", claim.Job.Channel, "position", claim.Job.Position, "error", err)
				adjourned[claim] = adjournment{until: time.Now().Add(lapsedDoubtWait)}
			case lapsed:
				// Its bytes stay barred. Left open, it would have an honest party's work bought twice for a day.
				slog.Warn("a dispute is closed unheard", "worker", claim.Worker, "channel", claim.Job.Channel, "position", claim.Job.Position, "error", err)
				w.disputes.Rule(&claim, disputes.Rejected)
			case err != nil:
				slog.Warn("could not rule on a dispute", "worker", claim.Worker, "channel", claim.Job.Channel, "position", claim.Job.Position, "again_in", wait, "error", err)
				return // The next may well fail alike.
			}
		}
	})
}

func (w *worker) isHalfIdle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.held <= w.capacity/2
}

func (w *worker) adopt(ctx context.Context, e *localEngine, claim *proof.Receipt) error {
	evidence, beside, err := w.disputes.Evidence(ctx, claim)
	if err != nil {
		return err
	}
	source, part, err := engine.ExpectEvidence(w.network, &claim.Job, evidence.SourceStatement, evidence.Source)
	if err != nil {
		return err
	}
	offer := &Offer{Header: new(source.Source.Header()), Job: claim.Job, Part: part, Task: &work.Task{Profile: claim.Job.Profile, Claims: []proof.Receipt{*claim}, Beside: beside}}
	finding, _, err := w.hear(ctx, e, offer, source, evidence.WorkerOutput)
	return w.rule(claim, &finding, err)
}

// rule files the outcome of a hearing, or returns its error if that decided nothing.
func (w *worker) rule(claim, finding *proof.Receipt, err error) error {
	switch {
	case errors.Is(err, engine.ErrBadSource), err == nil && finding.Output == claim.Output:
		w.disputes.Rule(claim, disputes.Cleared)
	case err == nil:
		w.disputes.Rule(claim, disputes.Rejected)
	default:
		return err
	}
	return nil
}

// noteHearing keeps claims from being adopted until done is called.
func (w *worker) noteHearing(claims []proof.Receipt) (done func()) {
	count := func(change int) {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, claim := range claims {
			if w.hearing[claim] += change; w.hearing[claim] == 0 {
				delete(w.hearing, claim)
			}
		}
	}
	count(1)
	return func() { count(-1) }
}

func (w *worker) isHearing(claim proof.Receipt) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.hearing[claim] > 0
}
