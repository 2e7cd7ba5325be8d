package library

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
)

// A Summary describes a recording or a clip to its owner.
type Summary struct {
	ID           string    `json:"id"`
	Channel      string    `json:"channel"`
	Account      string    `json:"account"`
	State        string    `json:"state" enum:"live,ready" doc:"It is ready once its channel has listed nothing for a minute."`
	StartedAt    time.Time `json:"started_at"`
	EndedAt      time.Time `json:"ended_at,omitzero" required:"false" doc:"Absent while it is live."`
	Seconds      float64   `json:"duration_seconds" doc:"The length of its playlist, with its gaps."`
	Bytes        uint64    `json:"bytes" doc:"The size of its segments and proofs, and of a clip's MP4."`
	Renditions   []string  `json:"renditions"`
	Segments     uint32    `json:"segments" doc:"With its gaps."`
	Gaps         uint32    `json:"gaps" doc:"The segments that have nothing to play."`
	LostSegments uint32    `json:"lost_segments" doc:"The gaps at which the live channel may have had video."`
	Private      bool      `json:"private" doc:"It was recorded while its channel was private, so it always needs a playback token."`
	MP4Withdrawn bool      `json:"mp4_withdrawn,omitempty" doc:"It is a clip with no MP4, because a referee found its video wrong."`
}

func summarize(head *recording.Head) Summary {
	ended := cmp.Or(head.Ended, head.Written) // Lost segments have no dates.
	started := cmp.Or(head.Started, ended-head.DurationMs)
	s := Summary{
		ID: head.Manifest.ID, Channel: head.Ref.Channel.Name, Account: head.Ref.Channel.Account, State: "live",
		StartedAt: time.UnixMilli(int64(started)).UTC(), Seconds: float64(head.DurationMs) / 1000, Bytes: head.Bytes, Renditions: []string{},
		Segments: head.Manifest.Entries, Gaps: head.ListedGaps + head.LostGaps, LostSegments: head.LostGaps, Private: head.Private,
	}
	if head.Manifest.Ready {
		s.State, s.EndedAt = "ready", time.UnixMilli(int64(ended)).UTC()
	}
	for _, rung := range head.Ladder {
		s.Renditions = append(s.Renditions, rung.Name)
	}
	return s
}

func (l *Library) summarizeWithMP4(ctx context.Context, head *recording.Head) Summary {
	s := summarize(head)
	s.MP4Withdrawn = l.lostMP4(ctx, head)
	return s
}

// Live reports whether the recording may still grow.
func (s Summary) Live() bool { return s.State == "live" }

// unreadableState is that of a Summary which says only that a recording is there, and is archived or damaged.
const unreadableState = "unreadable"

// Unreadable reports whether the summary stands for a recording that cannot be described.
func (s Summary) Unreadable() bool { return s.State == unreadableState }

// A ListRequest asks for a channel's newest recordings, or for those that are older than the one with the ID After.
type ListRequest struct {
	Channel recording.Channel `json:"channel"`
	After   string            `json:"after"`
	Limit   int               `json:"limit"`
	// Adopted is as in a Recording. Theirs follow the channel's own.
	Adopted []uint64 `json:"adopted,omitempty"`
	// Clips asks for those in place of recordings.
	Clips bool `json:"clips"`
	// WithUnreadable asks for Unreadable summaries too. They do not count toward the limit.
	WithUnreadable bool `json:"with_unreadable"`
}

func (l *Library) list(ctx context.Context, r ListRequest) (summaries []Summary, _ error) {
	if err := l.store.CheckAge(ctx); err != nil {
		return nil, err
	}
	refs, err := l.refsToList(ctx, r)
	for wanted := r.Limit; err == nil && len(refs) > 0 && wanted > 0; {
		count := min(wanted, len(refs))
		err = l.eachHead(ctx, refs[:count], func(head *recording.Head) error {
			if isVisible(head) {
				summaries, wanted = append(summaries, l.summarizeWithMP4(ctx, asSeenFrom(r.Channel, head))), wanted-1
			} else if head.Unreadable() && r.WithUnreadable {
				summaries = append(summaries, Summary{State: unreadableState})
			}
			return nil
		})
		refs = refs[count:]
	}
	return summaries, err
}

func (l *Library) refsToList(ctx context.Context, r ListRequest) (all []recording.Ref, _ error) {
	channels := withAdopted(r.Channel, r.Adopted)
	_, after, hasAfter := recording.ParseID(r.After)
	if hasAfter && len(r.Adopted) > 0 {
		last, err := l.headOrTombstone(ctx, Recording{r.Channel, r.After, r.Adopted}, entryHeadAge)
		if err == nil {
			channels = channels[slices.Index(channels, last.Ref.Channel):]
		} else if !errors.Is(err, recording.ErrNotFound) { // If it has been erased, the list may repeat some, and misses none.
			return nil, err
		}
	}
	for i, channel := range channels {
		refs, err := l.refsOf(ctx, channel, r.Clips)
		if err != nil {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(refs, func(ref recording.Ref) bool { return hasAfter && i == 0 && !isListedAfter(ref, after) })...)
	}
	return all, nil
}

// isListedAfter goes by the order of refsOf.
func isListedAfter(ref recording.Ref, number uint32) bool {
	if ref.IsLate() != (recording.Ref{Number: number}).IsLate() {
		return ref.IsLate()
	}
	return ref.Number < number
}

// current returns a channel's live recording. Only its owner is sure that no later one is due.
func (l *Library) current(ctx context.Context, channel recording.Channel) (Summary, error) {
	if l.reader.NextIsDue(channel) {
		return Summary{}, errBehind
	}
	switch head, err := l.newestHead(ctx, channel); {
	case err != nil:
		return Summary{}, err
	case head.Closed():
		return Summary{}, recording.ErrNotFound
	case !l.reader.MayShow(head):
		return Summary{}, errBehind
	default:
		return summarize(head), nil
	}
}

// currentToClip is current, once the recorder has all that the caller may have seen listed.
func (l *Library) currentToClip(ctx context.Context, channel recording.Channel) (Summary, error) {
	if err := l.reader.CatchUp(ctx, channel); err != nil {
		return Summary{}, err
	}
	return l.current(ctx, channel)
}

// newestHead needs no store for a recording that the recorder knows to be live.
func (l *Library) newestHead(ctx context.Context, channel recording.Channel) (*recording.Head, error) {
	if ref, known := l.reader.Newest(channel); known {
		if head, err := l.reader.Head(ctx, ref); err == nil && !head.Closed() {
			return head, nil
		}
	}
	switch tip, err := l.store.Newest(ctx, channel); {
	case err != nil:
		return nil, err
	case tip.Head == nil, tip.Inaccessible:
		return nil, recording.ErrNotFound
	default:
		return l.reader.Head(ctx, tip.Ref)
	}
}

// refsOf returns a channel's recordings or its clips, with their tombstones, newest first. Late recordings follow the others.
func (l *Library) refsOf(ctx context.Context, channel recording.Channel, clips bool) (refs []recording.Ref, _ error) {
	lists := []listNewestFirst{l.store.Recordings, l.store.LateRecordings}
	if clips {
		lists = []listNewestFirst{l.store.Clips}
	}
	for _, list := range lists {
		for ref, err := range list(ctx, channel) {
			if err != nil {
				return nil, err
			}
			refs = append(refs, ref)
		}
	}
	return refs, nil
}

// eachHead visits them in order, and reads several at once. It goes on past one that fails, unless no head of a batch can be read.
func (l *Library) eachHead(ctx context.Context, refs []recording.Ref, visit func(*recording.Head) error) (failure error) {
	for batch := range slices.Chunk(refs, readsAtOnce) {
		heads, err := l.readHeads(ctx, batch)
		if failure = cmp.Or(failure, err); err != nil && len(heads) == 0 {
			break
		}
		for _, head := range heads {
			failure = cmp.Or(failure, visit(head))
		}
	}
	return failure
}

// everyHead visits a channel's recordings and then its clips. newest is set for the first of each.
func (l *Library) everyHead(ctx context.Context, channel recording.Channel, visit func(head *recording.Head, newest bool) error) (failure error) {
	for _, clips := range []bool{false, true} {
		refs, err := l.refsOf(ctx, channel, clips)
		visited := 0
		failure = cmp.Or(failure, err, l.eachHead(ctx, refs, func(head *recording.Head) error {
			visited++
			return visit(head, visited == 1)
		}))
	}
	return failure
}

// readHeads returns all that it could read, even if it fails, with placeholders for those that are inaccessible.
// It leaves out any recording that has been forgotten since it was listed.
func (l *Library) readHeads(ctx context.Context, refs []recording.Ref) ([]*recording.Head, error) {
	failures := make([]error, len(refs))
	heads, _ := readAll(ctx, len(refs), func(ctx context.Context, i int) (*recording.Head, error) {
		head, err := recording.OrPlaceholder(l.reader.Head(ctx, refs[i]))
		if !errors.Is(err, recording.ErrNotFound) {
			failures[i] = err
		}
		return head, nil
	})
	return slices.DeleteFunc(heads, func(h *recording.Head) bool { return h == nil }), cmp.Or(failures...)
}

func (l *Library) describe(ctx context.Context, r Recording) (Summary, error) {
	head, err := l.head(ctx, r, 0)
	if err != nil {
		return Summary{}, err
	}
	return l.summarizeWithMP4(ctx, head), nil
}
