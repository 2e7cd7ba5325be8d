package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const refileWait = 250 * time.Millisecond

// settle decides a dispute. Damage in the source convicts nobody, and the referee's output is listed all the same.
// A fault of this machine's decides nothing: the dispute is declined, so that it is tried again.
func (t *task) settle(source *validate.Expectation) {
	l, w := t.attempt.link, t.attempt.link.w
	searching, stop := context.WithCancel(w.alive)
	defer stop()
	search := sync.OnceValue(func() error { return w.cfg.search(searching, l.engine.installed, source) })
	if claims := t.Task.Claims; slices.ContainsFunc(claims, func(c proof.Receipt) bool { return c.Output != claims[0].Output }) {
		go search() //nolint:errcheck // One of them is wrong, so the answer will be asked for.
	}
	doubt := func(output []byte) error {
		if validate.Concealed(output) {
			return fmt.Errorf("%w: its decoder says so", engine.ErrDamaged)
		}
		return search()
	}
	var finding proof.Receipt
	output, err := t.runTwice(source, doubt)
	if err == nil {
		finding, err = t.sign(output)
	}
	for _, claim := range t.Task.Claims {
		if err != nil || claim.Job != finding.Job || claim.Output == finding.Output || !claim.Worker.Signs(w.network.Key, &claim) {
			continue
		}
		switch reason := doubt(output); {
		case errors.Is(reason, engine.ErrDamaged):
			slog.Warn("an output differs, but honest runs may differ on its source, so nobody is convicted",
				"worker", claim.Worker, "channel", claim.Job.Channel, "position", claim.Job.Position, "reason", reason)
		case reason != nil:
			err = fmt.Errorf("the search for damage failed: %w", reason)
		default:
			w.announce(&work.Verdict{Claim: claim, Finding: finding, Referee: *w.id.Certificate},
				&pb.Evidence{SourceStatement: canon.Marshal(&source.Source), Source: source.Data, RefereeOutput: output})
		}
	}
	t.conclude(finding, output, err)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.settling -= t.cost; t.settling {
		l.release(t.cost)
		w.offerCredit()
	}
}

// runTwice makes the rendition alone, and beside those that the accused made with it.
func (t *task) runTwice(source *validate.Expectation, doubt func(output []byte) error) ([]byte, error) {
	l := t.attempt.link
	var outputs [2][]byte
	runs, ctx := errgroup.WithContext(t.into(l.w.alive))
	for i, beside := range [][]proof.Profile{nil, t.Task.Beside} {
		runs.Go(func() (err error) {
			outputs[i], err = engine.Run(ctx, l.engine, source, t.Job.Profile, beside...)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	if !bytes.Equal(outputs[0], outputs[1]) && !errors.Is(doubt(outputs[0]), engine.ErrDamaged) {
		return nil, errors.New("the referee's two runs differ")
	}
	if _, err := source.Check(t.Job.Profile, outputs[0]); err != nil {
		return nil, fmt.Errorf("%w: %w", engine.ErrBadSource, err)
	}
	return outputs[0], nil
}

// announce tells every gateway of a verdict, and the ledger. Any of them that hears it is enough for a conviction.
func (w *worker) announce(verdict *work.Verdict, evidence *pb.Evidence) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unfiled[verdict] = struct{}{}
	for l := range w.links {
		l.sendVerdict(verdict)
	}
	w.background.Go(func() {
		conviction := w.convict(verdict)
		w.mu.Lock()
		delete(w.unfiled, verdict)
		w.mu.Unlock()
		// A worker that is banned already has a conviction for another job.
		if bytes.Equal(conviction.GetVerdict(), canon.Marshal(&verdict.Finding)) {
			evidence.Conviction = conviction.Id
			w.ledger.Deposit(w.alive, evidence)
		}
	})
}

func (l *link) sendVerdict(verdict *work.Verdict) {
	_ = l.conn.Send(work.KindVerdict, verdict) // The link that replaces a broken one is told again.
}

// convict asks until the ledger answers, or the referee has stopped.
func (w *worker) convict(verdict *work.Verdict) *pb.Conviction {
	claim := &verdict.Claim
	for {
		ctx, cancel := context.WithTimeout(w.alive, callTimeout)
		conviction, err := w.ledger.Convict(ctx, verdict.Request())
		cancel()
		switch {
		case err == nil:
			if w.isNewConviction(claim.Worker, conviction) {
				slog.Info("convicted a worker", "worker", claim.Worker, "channel", claim.Job.Channel, "position", claim.Job.Position)
				convictions.Inc()
			}
			return conviction
		case refused(err) || !pace.Sleep(w.alive, refileWait):
			slog.Error("could not convict a worker of a wrong output", "worker", claim.Worker, "error", err)
			return nil
		}
	}
}

// isNewConviction reports whether the ledger's answer is this referee's, and new. Each further verdict on a convict gets the same answer.
func (w *worker) isNewConviction(convict proof.Key, c *pb.Conviction) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	last, known := w.convicted[convict]
	w.convicted[convict] = c.Id
	return c.Referee == w.id.Certificate.Name && (!known || !bytes.Equal(last, c.Id))
}
