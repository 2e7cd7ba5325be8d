package upload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// This file tells a sender what became of its upload. Whatever this gateway did not see for itself comes from the playlist group's record.

const (
	// recordEvery is how often the record of an upload that is on its way is read, for up to recordFor.
	recordEvery, recordFor = 200 * time.Millisecond, 2 * deadlines.Gap
)

var (
	errNotShown = fmt.Errorf("%w: the upload was taken, but the playlist does not show it yet; send it again to learn what became of it", ingest.ErrUnavailable)
)

// A reply is one request's share of an upload that was taken.
type reply struct {
	serial uint64
	// answer is nil if another owner took it. Call close when its renditions have been sent.
	answer *answer
	close  func()
	// retry says that an earlier request brought it.
	retry bool
	// lacksStart says that an earlier owner cut the start of it.
	lacksStart bool
}

func (e *entry) reply(retry bool) reply {
	r := reply{serial: e.Serial, answer: e.answer, retry: retry, lacksStart: e.inherited && e.Placed.Parts > 0, close: func() {}}
	if e.answer != nil {
		r.close = e.answer.use()
	}
	return r
}

// respond waits until viewers can see all of an upload, or never will.
func (c *channel) respond(w http.ResponseWriter, f *file, r reply) error {
	listed, err := c.awaitOutcome(f, r)
	if err != nil {
		return err
	}
	held := c.server.Memory.Hold(c.name)
	defer held.Release()
	var outputs [][]ingest.Output
	if f.wantsRenditions() && !f.leftover {
		if outputs, err = c.renditionsOf(f, r, listed, held); err != nil {
			return err
		}
	}
	w.Header().Set(push.HeaderOutcome, string(ingest.Result{Partial: listed.partial}.Outcome()))
	if len(outputs) > 0 {
		writeRenditions(w, f.named.Number, outputs)
	} else if f.wantsRenditions() {
		http.Error(w, fmt.Sprintf("upload %d was listed, but its renditions are no longer held; go on with the next", f.named.Number), http.StatusNotAcceptable)
	}
	return nil
}

// awaitOutcome fails unless all of the upload is listed.
func (c *channel) awaitOutcome(f *file, r reply) (_ outcome, err error) {
	own := outcome{err: errMoved, inDoubt: true}
	if r.answer != nil {
		if own, err = r.answer.await(); err != nil {
			return outcome{}, err
		}
	}
	switch {
	case own.err == nil:
		return own, c.awaitShown(f.ctx, own.last)
	case errors.Is(own.err, ingest.ErrSentAway), !own.inDoubt && (!r.retry || errors.Is(own.err, ingest.ErrGap)):
		return outcome{}, own.err
	}
	if ingest.LostPosition(own.err) {
		c.claimFirstTry(r.serial, f.described.Hash, f.arrival.at.Add(-f.arrival.doubt)) // A retry may have taken it.
	}
	record, passed, err := c.awaitRecord(f, r.serial)
	switch {
	case err != nil:
		return outcome{}, err
	case (record == nil || record.Parts == 0 && !passed) && ingest.LostPosition(own.err):
		return outcome{}, errMoved // It is routed again, as if its sender had retried.
	case record == nil && passed && r.retry:
		return outcome{}, errTooLate(f, fmt.Sprintf("failed before (%s)", own.err))
	case record == nil:
		return outcome{}, own.err
	case record.Whole() && record.Next == 0:
		return outcome{partial: record.Partial}, nil
	case record.Whole():
		return outcome{partial: record.Partial, segments: int(record.Parts), last: record.Next - 1}, nil
	case record.Gap:
		return outcome{}, ingest.Gap("the upload was not listed within 6 s of its first arrival, and stays a gap; go on with the next")
	case record.Parts == 0 && !passed:
		return outcome{}, errNotShown // A retry may yet list its rest.
	}
	return outcome{}, errTooLate(f, "is not listed whole")
}

// awaitShown returns once the playlist has reached a position, which it does only when all before it are decided too.
func (c *channel) awaitShown(ctx context.Context, position proof.Position) error {
	var view *playview.View
	err := ingest.Persist(ctx, func(ctx context.Context) (err error) {
		view, err = c.server.gateway.AwaitListed(ctx, c.name, position)
		return err
	})
	if err != nil || view.Next() <= position {
		return errNotShown
	}
	return nil
}

// awaitRecord returns an upload's record once viewers can see all of its positions, or nil if it has none. passed says that a later upload has one.
func (c *channel) awaitRecord(f *file, serial uint64) (_ *playlist.UploadRecord, passed bool, _ error) {
	for began := c.server.Awake(); c.server.Awake().Sub(began) < recordFor; time.Sleep(recordEvery) {
		uploads, err := c.claim(playlist.UploadClaim{})
		if err != nil {
			if _, err := c.server.Pipeline.Authorize(f.ctx, f.Request); err != nil {
				return nil, false, err
			}
			continue
		}
		records := uploads.Records
		i := slices.IndexFunc(records, func(r playlist.UploadRecord) bool { return r.Serial == serial && sameFile(&r.File, &f.described) })
		if passed = len(records) > 0 && records[len(records)-1].Serial > serial; i < 0 {
			return nil, passed, nil
		} else if !records[i].Pending {
			return &records[i], passed || !uploads.OnAir, nil
		}
	}
	return nil, false, errNotShown
}
