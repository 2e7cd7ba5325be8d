package pipeline

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// This file copies each part while the scheduler holds it, and commits it once that has released it.
// Whatever goes wrong here, the segment's listing brings the parts that are left. See journal/decisions/ledger/committed-parts.md.

var (
	partWait = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "tombola_gateway_part_wait_seconds", Help: "From the end of a part, by its sender's timestamps, until it is committed.",
		Buckets: prometheus.ExponentialBucketsRange(0.05, 4, 24),
	})
	partsRefused = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_gateway_parts_refused_total", Help: "Segments whose later parts had to wait for the listing, because one could not be committed.",
	})
)

var errPartInDoubt = errors.New("its worker has come under suspicion while the ledger did not answer")

// partState is what a transcoding knows of its parts. One goroutine has it from commitParts until finishParts.
type partState struct {
	// checked says that every part is checked before its release.
	checked bool
	// released has those that the scheduler has released, whether or not they could be committed.
	released []madePart
	// firstJobs made the first of those. Every later part of a rung must come from the same job as that did.
	firstJobs []proof.Profile
	sealed    [proof.MaxParts]*sealedPart
	audio     [proof.MaxParts]rendition
	// disputed has the renditions whose replay has differed from a part that an earlier pass committed.
	disputed []string
}

type partEvent struct {
	outputs  []*scheduler.Output
	released bool
}

// A partWatcher passes a segment's parts from the scheduler's goroutine to that of commitParts.
type partWatcher struct {
	pipeline *Pipeline
	header   *proof.Header
	events   chan partEvent
}

func (p *Pipeline) newPartWatcher(h *proof.Header) *partWatcher {
	return &partWatcher{p, new(*h), make(chan partEvent, 2*proof.MaxParts)} // The header's owner holds the segment's media.
}

func (w *partWatcher) OnPart(outputs []*scheduler.Output) { w.events <- partEvent{outputs, false} }

func (w *partWatcher) OnRelease(outputs []*scheduler.Output) { w.events <- partEvent{outputs, true} }

func (w *partWatcher) OnWrong(outputs []*scheduler.Output) {
	w.pipeline.withdraw(w.header, resultIDsOf(outputs))
}

// commitParts starts the goroutine that copies and commits a segment's parts.
// finishParts ends that. It waits for the answer to a commit that is under way, so that the listing knows of all parts.
func (p *Pipeline) commitParts(ctx context.Context, t *transcoding, events <-chan partEvent) (finishParts func()) {
	done := make(chan struct{})
	wanted, stop := context.WithCancel(ctx)
	go func() {
		defer close(done)
		for {
			select {
			case <-wanted.Done():
				return
			case e := <-events:
				if err := p.takePart(ctx, wanted, t, e); err != nil {
					if wanted.Err() == nil {
						partsRefused.Inc()
						slog.Debug("a part was not committed", "channel", t.Header.Channel, "position", t.Header.Position, "cause", err)
					}
					return
				}
			}
		}
	}()
	return func() { stop(); <-done }
}

// takePart seals and copies a part, unless that was done before its release. It commits one that is released.
func (p *Pipeline) takePart(ctx, wanted context.Context, t *transcoding, e partEvent) error {
	part, committed := e.outputs[0].Part, t.claim.Committed()
	if e.released && t.parts.firstJobs == nil {
		t.parts.firstJobs = jobsOf(e.outputs)
	}
	made := t.makePart(part, e.outputs)
	alreadyShown := int(part.Index) < len(committed.Parts)
	switch {
	case wanted.Err() != nil:
		return wanted.Err()
	case e.released:
		t.parts.released = append(t.parts.released, made)
		p.disputeEarlierParts(t, committed, t.parts.released, part.Expect.Data)
		made = continuing(committed.Parts, t.parts.released)
		if len(made) == 0 && alreadyShown {
			return nil // The later parts that were shown must be compared too.
		}
		if len(made) == 0 {
			return playview.ErrOtherParts
		}
	case part.Mark == nil:
		return nil // The listing is about to copy it.
	}
	sealed := p.sealPart(t, part, made)
	if err := p.holdPart(wanted, t, sealed); err != nil {
		return err
	}
	if !e.released || alreadyShown {
		return nil
	}
	if err := p.Fleet.AwaitRegistered(wanted, t.ticketsOf(e.outputs)); err != nil {
		return err
	}
	return p.commitPart(ctx, wanted, t, sealed, e.outputs)
}

func (p *Pipeline) holdPart(ctx context.Context, t *transcoding, sealed *sealedPart) (err error) {
	blobs, _ := sealed.appendBlobs(nil, nil)
	for !sealed.held() {
		sealed.Holders, err = p.Store.HoldPart(ctx, t.Header.Channel, t.Header.Position, blobs)
		if err != nil && !pace.Sleep(ctx, retryEvery) {
			return err
		}
	}
	return nil
}

// ticketsOf returns the IDs by which tickets name the jobs that made these parts.
func (t *transcoding) ticketsOf(outputs []*scheduler.Output) []proof.Hash {
	ids := make([]proof.Hash, len(outputs))
	for i, out := range outputs {
		ids[i] = new(work.JobOf(t.Header, t.Digest, out.Receipt.Job.Profile, out.Receipt.Job.Engine)).ID()
	}
	return ids
}

// commitPart rides out a change of leader. As with a listing, a part that the ledger has not taken up soon is reviewed again.
func (p *Pipeline) commitPart(ctx, wanted context.Context, t *transcoding, sealed *sealedPart, outputs []*scheduler.Output) error {
	part := outputs[0].Part
	offer := &playlink.PartOffer{Part: sealed.Part, Checked: t.parts.checked, Input: playview.PartInput{Bytes: uint32(len(part.Expect.Data)), Hash: part.Input().Hash}}
	offer.Price = price(sealed.made)
	for _, r := range sealed.made {
		offer.Input.Engines = append(offer.Input.Engines, r.engine)
	}
	for lasts := p.Playlists.TimeToTakeUp(t.Header.Channel); ; {
		offer.Expires = time.Now().Add(lasts)
		switch err := t.claim.AddPart(ctx, offer); {
		case err == nil:
			partWait.Observe((time.Since(t.expectedEnd) + milliseconds(t.Header.NominalMs) - milliseconds(validate.PartEndMs(sealed.Index))).Seconds())
			return nil
		case errors.Is(err, playview.ErrStale) && wanted.Err() == nil:
			lasts *= 2
		case !errors.Is(err, playlink.ErrUnavailable) || !pace.Sleep(wanted, retryEvery):
			return err
		}
		if !p.Fleet.ReviewPart(t.work, outputs) {
			return errPartInDoubt
		}
	}
}
