package upload

import (
	"context"
	"errors"
	"fmt"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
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
}

func (e *entry) reply(retry bool) reply {
	r := reply{serial: e.Serial, answer: e.answer, retry: retry, close: func() {}}
	if e.answer != nil {
		r.close = e.answer.use()
	}
	return r
}

// respond waits until viewers can see all of an upload, or never will.
func (c *channel) respond(w http.ResponseWriter, f *file, r reply) error {
	partial, err := c.awaitOutcome(f, r)
	if err != nil {
		return err
	}
	w.Header().Set(push.HeaderOutcome, string(ingest.Result{Partial: partial}.Outcome()))
	if f.wantsRenditions() {
		var outputs [][]ingest.Output
		if r.answer != nil {
			outputs = r.answer.outputs()
		}
		writeRenditions(w, f.named.Number, outputs)
	}
	return nil
}

func (c *channel) awaitOutcome(f *file, r reply) (partial bool, err error) {
	own := outcome{err: errMoved, inDoubt: true}
	if r.answer != nil {
		if own, err = r.answer.await(); err != nil {
			return false, err
		}
	}
	switch {
	case own.err == nil:
		return own.partial, c.awaitShown(f.ctx, own.last)
	case errors.Is(own.err, ingest.ErrSentAway), !own.inDoubt && (!r.retry || errors.Is(own.err, ingest.ErrGap)):
		return false, own.err
	}
	record, passed, err := c.awaitRecord(f, r.serial)
	switch {
	case err != nil:
		return false, err
	case record == nil && ingest.LostPosition(own.err):
		return false, errMoved // It is routed again, as if its sender had retried.
	case record == nil && passed && r.retry:
		return false, errTooLate(f, fmt.Sprintf("failed before (%s)", own.err))
	case record == nil:
		return false, own.err
	case record.Whole():
		return record.Partial, nil
	case record.Gap:
		return false, ingest.Gap("the upload was not listed within 6 s of its first arrival, and stays a gap; go on with the next")
	}
	return false, errTooLate(f, "is not listed whole")
}

// awaitShown returns once the playlist has reached a position, which it does only when all before it are decided too.
func (c *channel) awaitShown(ctx context.Context, position proof.Position) error {
	var view *playlist.View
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
		if i < 0 {
			return nil, len(records) > 0 && records[len(records)-1].Serial > serial, nil
		} else if !records[i].Pending {
			return &records[i], false, nil
		}
	}
	return nil, false, errNotShown
}

// wholeRendition returns a rendition's piece of each segment, or nil if one is missing.
func wholeRendition(name string, segments [][]ingest.Output) (pieces [][]byte, size int) {
	for _, outputs := range segments {
		i := slices.IndexFunc(outputs, func(o ingest.Output) bool { return o.Name == name && o.Data != nil })
		if i < 0 {
			return nil, 0
		}
		pieces, size = append(pieces, outputs[i].Data), size+len(outputs[i].Data)
	}
	return pieces, size
}

func writeRenditions(w http.ResponseWriter, number uint64, segments [][]ingest.Output) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(uploadTimeout))
	parts := multipart.NewWriter(w)
	defer parts.Close()
	w.Header().Set("Content-Type", "multipart/mixed; boundary="+parts.Boundary())
	if len(segments) == 0 {
		return
	}
	for _, o := range segments[0] {
		pieces, size := wholeRendition(o.Name, segments)
		if pieces == nil {
			continue
		}
		part, err := parts.CreatePart(textproto.MIMEHeader{
			"Content-Type":        {"video/MP2T"},
			"Content-Length":      {strconv.Itoa(size)},
			"Content-Disposition": {fmt.Sprintf("attachment; filename=%q", fmt.Sprintf("%s_%d.ts", o.Name, number))},
			"Rendition-Name":      {o.Name},
		})
		if err != nil {
			return
		}
		for _, piece := range pieces {
			_, _ = part.Write(piece)
		}
	}
}
