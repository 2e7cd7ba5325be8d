package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/pace"
	"github.com/tombola-live/tombola/internal/transcode"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const refileWait = 250 * time.Millisecond

// settle decides a dispute, or fails it with the source's error. Any doubt convicts nobody.
// It answers only once the convictions are filed, so that the gateway asks again if this referee dies first.
func (t *task) settle(source *transcode.Expectation, err error) {
	w := t.link.w
	defer w.background.Done()
	var output []byte
	if err == nil {
		output, err = t.runTwice(source)
	}
	if err == nil {
		verdict := t.receipt(output)
		for _, claim := range t.Task.Claims {
			if claim.Job == t.Job && claim.Output != verdict.Output && claim.Worker.Signs(w.network.Key, &claim) {
				err = errors.Join(err, w.convict(&claim, &verdict))
			}
		}
	}
	t.finish(output, err)
	w.mu.Lock()
	defer w.mu.Unlock()
	if t.settling {
		w.freeSlot()
		w.offerRoom()
	}
}

func (t *task) runTwice(source *transcode.Expectation) ([]byte, error) {
	w := t.link.w
	var outputs [2][]byte
	runs, ctx := errgroup.WithContext(context.WithValue(w.alive, offerKey{}, &t.Offer))
	for i := range outputs {
		runs.Go(func() (err error) {
			outputs[i], err = transcode.Run(ctx, w.cfg.Engine, source, t.Job.Profile)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	if !bytes.Equal(outputs[0], outputs[1]) {
		return nil, errors.New("the referee's two runs differ")
	}
	if _, err := source.Check(t.Job.Profile, outputs[0]); err != nil {
		return nil, fmt.Errorf("%w: %w", transcode.ErrBadSource, err)
	}
	return outputs[0], nil
}

// convict asks until the ledger answers. It fails only if the referee has stopped.
func (w *worker) convict(claim, verdict *proof.Receipt) error {
	request := &pb.ConvictRequest{Receipt: canon.Marshal(claim), Verdict: canon.Marshal(verdict)}
	for {
		ctx, cancel := context.WithTimeout(w.alive, callTimeout)
		_, err := w.ledger.Convict(ctx, request)
		cancel()
		switch {
		case err == nil:
			slog.Info("convicted a worker", "worker", claim.Worker, "channel", claim.Job.Channel, "position", claim.Job.Position)
			convictions.Inc()
			return nil
		case refused(err):
			slog.Error("could not convict a worker of a wrong output", "worker", claim.Worker, "error", err)
			return nil
		case !pace.Sleep(w.alive, refileWait):
			return fmt.Errorf("file a conviction: %w", err)
		}
	}
}
