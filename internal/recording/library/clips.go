package library

import (
	"cmp"
	"context"
	"errors"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// A clip is made in two calls, each of which may reach several recorders. The first claims an ID. The second fills it, and is
// safe to repeat. Nobody sees a clip until it is ready, and a sweep removes any that was never filled.

const clipsAtOnce, clipPackBytes = 2, 16 << 20

// A clipPlan says which entries of a recording go into which clip.
type clipPlan struct {
	Source Recording `json:"source"`
	ID     string    `json:"id"`
	First  int       `json:"first"`
	Last   int       `json:"last"`
	// Withdrawn counts what the source had withdrawn when the clip was claimed.
	Withdrawn int `json:"withdrawn"`
}

func (l *Library) fillClip(ctx context.Context, plan clipPlan) (Summary, error) {
	if err := l.clipping.Acquire(ctx, 1); err != nil {
		return Summary{}, err
	}
	defer l.clipping.Release(1)
	_, number, _ := recording.ParseID(plan.ID)
	clip, err := l.store.Tip(ctx, recording.Ref{Channel: plan.Source.Channel, Number: number})
	if err == nil && !clip.Closed() {
		clip, err = l.copyToClip(ctx, clip, plan)
	}
	if errors.As(err, new(InvalidError)) {
		_ = l.store.AbandonClip(ctx, *clip.Head) // If that fails, the claim lapses in a minute.
	}
	if err != nil {
		return Summary{}, err
	}
	if clip.Deleted {
		return Summary{}, l.whyGone(ctx, plan)
	}
	of := plan.Source.Channel
	_, err = l.ledger.AnnounceRecording(ctx, &pb.AnnounceRecordingRequest{Id: plan.ID, Account: of.Account, CreationId: of.CreationID})
	return summarize(clip.Head), err
}

// whyGone tells a clip that was deleted from one that a repeat of its request refused.
func (l *Library) whyGone(ctx context.Context, plan clipPlan) error {
	source, entries, err := l.plannedEntries(ctx, plan)
	if err == nil {
		_, err = l.makeMP4(ctx, source, entries)
	}
	return cmp.Or(err, recording.ErrNotFound)
}

func (l *Library) plannedEntries(ctx context.Context, plan clipPlan) (*recording.Head, []recording.Entry, error) {
	source, err := l.head(ctx, plan.Source, 0)
	if err != nil {
		return nil, nil, err
	}
	entries, err := l.entries(ctx, source, plan.First, plan.Last)
	return source, entries, err
}

// copyToClip writes the MP4 and then the packs that the clip lacks. The last makes it ready.
func (l *Library) copyToClip(ctx context.Context, clip recording.Tip, plan clipPlan) (recording.Tip, error) {
	source, entries, err := l.plannedEntries(ctx, plan)
	if err != nil {
		return clip, err
	}
	if len(source.Manifest.Withdrawn) > plan.Withdrawn {
		// An earlier try's MP4 may have video that these entries lack, and that no withdrawal would then find.
		if err := l.store.RemoveMP4(ctx, clip.Head); err != nil {
			return clip, err
		}
	}
	mp4Bytes, err := l.storeMP4(ctx, source, entries, clip.Head)
	if err != nil {
		return clip, err
	}
	for rest := entries[clip.Manifest.Entries:]; len(rest) > 0; rest = entries[clip.Manifest.Entries:] {
		count, blobs, err := l.readPackful(ctx, source, rest)
		if err != nil {
			return clip, err
		}
		draft := clip.Draft()
		for _, e := range rest[:count] {
			draft.Add(e, 0, blobs)
		}
		ready := count == len(rest)
		if ready {
			draft.CountBytes(mp4Bytes)
		}
		pack := draft.Sign(l.network, l.recorder, ready)
		if err := l.store.Write(ctx, pack); err != nil {
			return clip, err
		}
		clip = pack.Tip
	}
	return clip, nil
}

// readPackful reads the proofs and the renditions of as many entries as fill a pack.
func (l *Library) readPackful(ctx context.Context, source *recording.Head, entries []recording.Entry) (count int, _ map[proof.Hash][]byte, _ error) {
	var wanted []recording.Blob
	for size := 0; count < len(entries) && size < clipPackBytes; count++ {
		e := &entries[count]
		if blob, ok := e.Proof(); ok {
			wanted = append(wanted, blob)
		}
		for _, r := range e.Listing.Renditions {
			if blob, _ := e.Rendition(r.Name); !slices.Contains(wanted, blob) {
				wanted, size = append(wanted, blob), size+int(r.Bytes)
			}
		}
	}
	read, err := readAll(ctx, len(wanted), func(ctx context.Context, i int) ([]byte, error) { return l.readBlob(ctx, source, wanted[i]) })
	blobs := map[proof.Hash][]byte{}
	for i, blob := range wanted {
		blobs[blob.Hash] = read[i]
	}
	return count, blobs, err
}
