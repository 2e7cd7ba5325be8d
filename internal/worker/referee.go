package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

const refileWait = 250 * time.Millisecond

// settle decides a dispute. Any doubt convicts nobody, and damage in the source is one. The referee's output is listed all the same.
func (t *task) settle(source *validate.Expectation) {
	l, w := t.attempt.link, t.attempt.link.w
	var finding proof.Receipt
	mayDiffer := sync.OnceValue(func() bool { return engine.MayDiffer(w.alive, l.engine.installed, source) })
	damaged := func(output []byte) bool { return validate.Concealed(output) || mayDiffer() }
	output, err := t.runTwice(source, damaged)
	if err == nil {
		finding, err = t.sign(output)
	}
	for _, claim := range t.Task.Claims {
		if err == nil && claim.Job == finding.Job && claim.Output != finding.Output && claim.Worker.Signs(w.network.Key, &claim) && !damaged(output) {
			w.announce(&work.Verdict{Claim: claim, Finding: finding, Referee: *w.id.Certificate})
		}
	}
	t.conclude(finding, output, err)
	w.mu.Lock()
	defer w.mu.Unlock()
	if t.settling {
		l.release(t.cost)
		w.offerCredit()
	}
}

func (t *task) runTwice(source *validate.Expectation, damaged func(output []byte) bool) ([]byte, error) {
	l := t.attempt.link
	var outputs [2][]byte
	runs, ctx := errgroup.WithContext(t.into(l.w.alive))
	for i := range outputs {
		runs.Go(func() (err error) {
			outputs[i], err = engine.Run(ctx, l.engine, source, t.Job.Profile)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	if !bytes.Equal(outputs[0], outputs[1]) && !damaged(outputs[0]) {
		return nil, errors.New("the referee's two runs differ")
	}
	if _, err := source.Check(t.Job.Profile, outputs[0]); err != nil {
		return nil, fmt.Errorf("%w: %w", engine.ErrBadSource, err)
	}
	return outputs[0], nil
}

// announce tells every gateway of a verdict, and the ledger. Any of them that hears it is enough for a conviction.
func (w *worker) announce(verdict *work.Verdict) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unfiled[verdict] = struct{}{}
	for l := range w.links {
		l.sendVerdict(verdict)
	}
	w.background.Go(func() {
		w.convict(verdict)
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.unfiled, verdict)
	})
}

func (l *link) sendVerdict(verdict *work.Verdict) {
	_ = l.conn.Send(work.KindVerdict, verdict) // The link that replaces a broken one is told again.
}

// convict asks until the ledger answers, or the referee has stopped.
func (w *worker) convict(verdict *work.Verdict) {
	claim := &verdict.Claim
	for {
		ctx, cancel := context.WithTimeout(w.alive, callTimeout)
		_, err := w.ledger.Convict(ctx, verdict.Request())
		cancel()
		switch {
		case err == nil:
			slog.Info("convicted a worker", "worker", claim.Worker, "channel", claim.Job.Channel, "position", claim.Job.Position)
			convictions.Inc()
			return
		case refused(err) || !pace.Sleep(w.alive, refileWait):
			slog.Error("could not convict a worker of a wrong output", "worker", claim.Worker, "error", err)
			return
		}
	}
}
