package library

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	recordingv1 "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/internal/recording"
)

// referenceLife is how long a repeat of a request finds its clip. Each request with a reference reads the heads of that time.
const referenceLife = time.Hour

// asText has all that a repeat must share with the request.
func (r ClipRequest) asText() string {
	if r.OfChannel {
		r.ID = ""
	}
	text, _ := json.Marshal([]any{r.ID, r.Start, r.End}) // They came as JSON.
	return string(text)
}

func (r ClipRequest) planOf(clip *recording.Head, order *recordingv1.ClipOrder) clipPlan {
	return clipPlan{Recording{r.Channel, order.Source, r.Adopted}, clip.Manifest.ID, int(order.First), int(order.Last), int(order.Withdrawn)}
}

// claimClip takes the number after the newest. So of two requests with one reference, one finds the other's claim.
func (l *Library) claimClip(ctx context.Context, r ClipRequest) (clipPlan, error) {
	retention, err := l.retentionOf(ctx, r.Channel)
	if err != nil {
		return clipPlan{}, err
	}
	now, next := uint64(retention.NowUnixMs), recording.Ref{Channel: r.Channel, Number: recording.FirstClip}
	for searched := uint32(0); ; next.Number++ {
		newest, earlier, err := l.findClaim(ctx, r, now, searched)
		switch {
		case err != nil:
			return clipPlan{}, err
		case earlier != nil && earlier.Order.Request != r.asText():
			return clipPlan{}, invalid("the reference %q was given with another range, for the clip %s; use a new one", r.Reference, earlier.Manifest.ID)
		case earlier != nil:
			return r.planOf(earlier, earlier.Order), nil
		}
		searched = max(searched, newest)
		next.Number = max(next.Number, newest+1)
		if plan, err := l.writeClaim(ctx, r, next, now); !errors.Is(err, recording.ErrExists) {
			return plan, err
		}
	}
}

// findClaim returns the number of a channel's newest clip, and the clip that has the request's reference, or nil.
// It passes over those up to the number searched.
func (l *Library) findClaim(ctx context.Context, r ClipRequest, now uint64, searched uint32) (newest uint32, _ *recording.Head, _ error) {
	refs, err := l.refsOf(ctx, r.Channel, true)
	refs = slices.DeleteFunc(refs, func(ref recording.Ref) bool { return ref.Number <= searched })
	if err != nil || len(refs) == 0 {
		return 0, nil, err
	}
	if r.Reference == "" {
		return refs[0].Number, nil, nil
	}
	for batch := range slices.Chunk(refs, readsAtOnce) {
		heads, err := l.readHeads(ctx, batch)
		if err != nil {
			return 0, nil, err
		}
		for _, head := range heads {
			newest = max(newest, head.Ref.Number) // A folder is listed before the claim in it is.
			age := time.Duration(int64(now-head.Written)) * time.Millisecond
			if age > referenceLife && head.Written != 0 {
				return newest, nil, nil
			}
			if tooLateToFill := isUnfinishedClip(head) && age > fillLimit/2; head.Order.GetReference() == r.Reference && !tooLateToFill {
				return newest, head, nil
			}
		}
	}
	return newest, nil, nil
}

func (l *Library) writeClaim(ctx context.Context, r ClipRequest, ref recording.Ref, now uint64) (clipPlan, error) {
	source, err := l.headToClip(ctx, r)
	if err != nil {
		return clipPlan{}, err
	}
	first, last, err := l.clipEntries(ctx, source, r)
	if err != nil {
		return clipPlan{}, err
	}
	order := &recordingv1.ClipOrder{
		Reference: r.Reference, Request: r.asText(), Source: r.ID, First: uint32(first), Last: uint32(last), Withdrawn: uint32(len(source.Manifest.Withdrawn)),
	}
	tip := recording.Begin(ref, source.Private)
	if r.Reference != "" {
		tip.Order = order
	}
	draft := tip.Draft()
	draft.AddRungs(source.Ladder)
	draft.NoteDate(now)
	pack := draft.Sign(l.network, l.recorder, false)
	return r.planOf(pack.Head, order), l.store.Write(ctx, pack)
}

// headToClip has all that was listed before the request. For one that names a channel, currentToClip has seen to that.
func (l *Library) headToClip(ctx context.Context, r ClipRequest) (*recording.Head, error) {
	head, err := l.presentHead(ctx, r.Recording, 0)
	if err != nil || head.Closed() || r.OfChannel {
		return head, err
	}
	if err := l.reader.CatchUp(ctx, r.Channel); err != nil {
		return nil, err
	}
	return l.presentHead(ctx, r.Recording, 0)
}
