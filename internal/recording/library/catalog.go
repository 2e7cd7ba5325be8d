package library

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
)

// deletePoll is how often a deletion that takes long looks whether it can answer.
const deletePoll = 200 * time.Millisecond

// A Summary describes a recording to its owner.
type Summary struct {
	ID           string    `json:"id"`
	Channel      string    `json:"channel"`
	Account      string    `json:"account"`
	State        string    `json:"state" enum:"live,ready" doc:"It is ready once its channel has listed nothing for a minute."`
	StartedAt    time.Time `json:"started_at"`
	EndedAt      time.Time `json:"ended_at,omitzero" required:"false" doc:"Absent while it is live."`
	Seconds      float64   `json:"duration_seconds" doc:"The length of its playlist, with its gaps."`
	Bytes        uint64    `json:"bytes" doc:"The size of its segments and proofs."`
	Renditions   []string  `json:"renditions"`
	Segments     uint32    `json:"segments" doc:"With its gaps."`
	Gaps         uint32    `json:"gaps" doc:"The segments that have nothing to play."`
	LostSegments uint32    `json:"lost_segments" doc:"The gaps at which the live channel may have had video."`
	Private      bool      `json:"private" doc:"It was recorded while its channel was private, so it always needs a playback token."`
}

func summarize(head *recording.Head) Summary {
	s := Summary{
		ID: head.Manifest.ID, Channel: head.Ref.Channel.Name, Account: head.Ref.Channel.Account, State: "live",
		StartedAt: time.UnixMilli(int64(head.Started)).UTC(), Seconds: float64(head.DurationMs) / 1000, Bytes: head.Bytes, Renditions: []string{},
		Segments: head.Manifest.Entries, Gaps: head.ListedGaps + head.LostGaps, LostSegments: head.LostGaps, Private: head.Private,
	}
	if head.Manifest.Ready {
		s.State, s.EndedAt = "ready", time.UnixMilli(int64(head.Ended)).UTC()
	}
	for _, rung := range head.Ladder {
		s.Renditions = append(s.Renditions, rung.Name)
	}
	return s
}

// Live reports whether the recording may still grow.
func (s Summary) Live() bool { return s.State == "live" }

// A ListRequest asks for a channel's newest recordings, or for those that are older than the one with the ID After.
type ListRequest struct {
	Channel recording.Channel `json:"channel"`
	After   string            `json:"after"`
	Limit   int               `json:"limit"`
}

func (l *Library) list(ctx context.Context, r ListRequest) (summaries []Summary, err error) {
	_, below, ok := recording.ParseID(r.After)
	if !ok {
		below = math.MaxUint32
	}
	for head, err := range l.headsBelow(ctx, r.Channel, below, min(r.Limit, readsAtOnce)) {
		if err != nil {
			return nil, err
		}
		if !head.Deleted {
			summaries = append(summaries, summarize(head))
		}
		if len(summaries) == r.Limit {
			break
		}
	}
	return summaries, nil
}

// allHeads returns those of a channel's recordings and tombstones, newest first.
func (l *Library) allHeads(ctx context.Context, channel recording.Channel) iter.Seq2[*recording.Head, error] {
	return l.headsBelow(ctx, channel, math.MaxUint32, readsAtOnce)
}

// headsBelow is allHeads for the recordings with a lower number. It reads a batch of them at a time.
func (l *Library) headsBelow(ctx context.Context, channel recording.Channel, below uint32, batch int) iter.Seq2[*recording.Head, error] {
	return func(yield func(*recording.Head, error) bool) {
		var refs []recording.Ref
		flush := func() (more bool) {
			heads, err := l.readHeads(ctx, refs)
			if refs = nil; err != nil {
				yield(nil, err)
				return false
			}
			for _, head := range heads {
				if !yield(head, nil) {
					return false
				}
			}
			return true
		}
		for ref, err := range l.store.Recordings(ctx, channel) {
			if err != nil {
				yield(nil, err)
				return
			}
			if ref.Number < below {
				refs = append(refs, ref)
			}
			if len(refs) >= batch && !flush() {
				return
			}
		}
		flush()
	}
}

// readHeads leaves out any recording that has been forgotten since it was listed.
func (l *Library) readHeads(ctx context.Context, refs []recording.Ref) ([]*recording.Head, error) {
	heads, err := readAll(ctx, len(refs), func(ctx context.Context, i int) (*recording.Head, error) {
		head, err := l.reader.Head(ctx, refs[i])
		if errors.Is(err, recording.ErrNotFound) {
			return nil, nil
		}
		return head, err
	})
	return slices.DeleteFunc(heads, func(h *recording.Head) bool { return h == nil }), err
}

func (l *Library) describe(ctx context.Context, r Recording) (Summary, error) {
	head, err := l.head(ctx, r.Channel, r.ID, 0)
	if err != nil {
		return Summary{}, err
	}
	return summarize(head), nil
}

// delete returns once the recording can no longer be read. Its packs may take longer to go, and a sweep removes any that are left.
func (l *Library) delete(ctx context.Context, r Recording) (none struct{}, _ error) {
	head, err := l.headOrTombstone(ctx, r.Channel, r.ID, 0)
	if err != nil || head.Deleted {
		return none, err
	}
	done, ref := make(chan error, 1), head.Ref
	go func() { done <- l.store.Delete(context.WithoutCancel(ctx), ref) }()
	for err == nil && !head.Deleted {
		select {
		case err = <-done:
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(deletePoll):
		}
		if err == nil {
			head, err = l.headOrTombstone(ctx, r.Channel, r.ID, 0)
		}
	}
	return none, err
}
