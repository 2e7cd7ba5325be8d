package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// settle answers a gateway's dispute. A fault of this machine's decides nothing: the dispute is declined, so that it is tried again.
func (t *task) settle(source *validate.Expectation) {
	l, w := t.attempt.link, t.attempt.link.w
	finding, output, err := w.hear(w.alive, l.engine, &t.Offer, source, nil)
	if t.ctx.Err() != nil && w.disputes != nil { // Its gateway may be lost, and the ledger has no evidence from which to hear it again.
		for i := range t.Task.Claims {
			_ = w.rule(&t.Task.Claims[i], &finding, err)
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

// hear makes a disputed job's output, and convicts whoever signed another. Damage in the source convicts nobody.
// If the claims are for a part, source is that part's input, and the output is its media.
// claimed is the output of a dispute's only claim, if the referee has it.
func (w *worker) hear(ctx context.Context, e *localEngine, offer *Offer, source *validate.Expectation, claimed []byte) (proof.Receipt, []byte, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	claims, finding := offer.Task.Claims, proof.Receipt{Job: offer.Job, Worker: w.id.Key()}
	defer w.noteHearing(claims)()
	search := sync.OnceValue(func() error { return w.cfg.search(ctx, e.installed, source) })
	if slices.ContainsFunc(claims, func(c proof.Receipt) bool { return c.Output != claims[0].Output }) {
		go search() //nolint:errcheck // One of them is wrong, so the answer will be asked for.
	}
	doubt := func(output []byte) error {
		if validate.Concealed(output) {
			return fmt.Errorf("%w: its decoder says so", engine.ErrDamaged)
		}
		return search()
	}
	whole, err := runTwice(ctx, e, offer, source, doubt)
	if err != nil {
		return finding, nil, err
	}
	evidence := &pb.Evidence{SourceStatement: canon.Marshal(&source.Source), Source: source.Data, RefereeOutput: whole, WorkerOutput: claimed}
	finding.Job.Source = proof.Digest(w.network.Key, &source.Source)
	if part := offer.Part; part != nil {
		finding.Job.Source = part.ID(w.network.Key)
		evidence.SourceStatement, evidence.RefereeOutput = canon.Marshal(part), part.Media(offer.Job.Profile, whole)
	}
	output := evidence.RefereeOutput
	finding.Output = proof.Sum(output)
	w.id.Sign(w.network.Key, &finding)
	for _, claim := range claims {
		if claim.Job != finding.Job || claim.Output == finding.Output || !claim.Worker.Signs(w.network.Key, &claim) {
			continue
		}
		reason := doubt(whole)
		if reason == nil && offer.Part != nil && offer.Part.Mark != nil {
			reason = w.doubtMark(ctx, e, offer, output)
		}
		switch {
		case errors.Is(reason, engine.ErrDamaged):
			slog.Warn("an output differs, but honest runs may differ on its source, so nobody is convicted",
				"worker", claim.Worker, "channel", claim.Job.Channel, "position", claim.Job.Position, "reason", reason)
		case reason != nil:
			return finding, nil, fmt.Errorf("the search for damage failed: %w", reason)
		default:
			w.deliverVerdict(&work.Verdict{Claim: claim, Finding: finding, Referee: *w.id.Certificate}, proto.CloneOf(evidence))
		}
	}
	return finding, output, nil
}

// doubtMark returns ErrDamaged unless an engine makes a part's media from its mark's bytes while it still waits for more.
// One that wants more could make another part of whatever the accused was sent next, and a sender could frame it so.
func (w *worker) doubtMark(ctx context.Context, e *localEngine, offer *Offer, media []byte) error {
	part := offer.Part
	dependent := fmt.Errorf("%w: its part %d depends on what follows its mark", engine.ErrDamaged, part.Index)
	if !part.Expect.Finishes(offer.Job.Profile, int(part.Index)) {
		return dependent
	}
	ctx, cancel := context.WithTimeoutCause(offer.into(ctx), w.cfg.patience.mark, dependent)
	defer cancel()
	made, err := engine.RunToMark(ctx, e, part, offer.Job.Profile, offer.Task.Beside...)
	if err == nil && !bytes.Equal(made, media) {
		return dependent
	}
	return err
}

// runTwice makes the rendition alone, and beside those that the accused made with it.
func runTwice(ctx context.Context, e *localEngine, offer *Offer, source *validate.Expectation, doubt func(output []byte) error) ([]byte, error) {
	var outputs [2][]byte
	runs, ctx := errgroup.WithContext(offer.into(ctx))
	for i, beside := range [][]proof.Profile{nil, offer.Task.Beside} {
		runs.Go(func() (err error) {
			outputs[i], err = engine.Run(ctx, e, source, offer.Job.Profile, beside...)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	if !bytes.Equal(outputs[0], outputs[1]) && !errors.Is(doubt(outputs[0]), engine.ErrDamaged) {
		return nil, errors.New("the referee's two runs differ")
	}
	if _, err := source.Check(offer.Job.Profile, outputs[0]); err != nil {
		return nil, fmt.Errorf("%w: %w", engine.ErrBadSource, err)
	}
	return outputs[0], nil
}
