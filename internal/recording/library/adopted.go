package library

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
)

// Recordings are filed under their channel's creation ID. If a restore loses a creation, the channel that is entered again has another.
// Staff can have it adopt the lost one's recordings. They stay where they are, and are private, since their channel may have been.

// withAdopted returns a channel, and then the lost ones whose recordings it has.
func withAdopted(channel recording.Channel, adopted []uint64) []recording.Channel {
	all := []recording.Channel{channel}
	for _, channel.CreationID = range adopted {
		all = append(all, channel)
	}
	return all
}

// asSeenFrom makes a head private if it is an adopted one.
func asSeenFrom(channel recording.Channel, head *recording.Head) *recording.Head {
	if head.Ref.Channel == channel {
		return head
	}
	adopted := *head
	adopted.Private = true
	return &adopted
}

// headOrTombstone returns the head of a recording, deleted or not, as it was at most maxAge ago.
// Each of a channel's creations may have a recording with the ID's number.
func (l *Library) headOrTombstone(ctx context.Context, r Recording, maxAge time.Duration) (*recording.Head, error) {
	_, number, ok := recording.ParseID(r.ID)
	if !ok {
		return nil, recording.ErrNotFound
	}
	if err := l.store.CheckAge(ctx); err != nil {
		return nil, err
	}
	channels := withAdopted(r.Channel, r.Adopted)
	wasThere := func(channel recording.Channel) bool {
		cached, ok := l.heads.Peek(recording.Ref{Channel: channel, Number: number})
		return ok && cached.Manifest.ID == r.ID
	}
	if i := slices.IndexFunc(channels, wasThere); i >= 0 {
		channels = channels[i : i+1]
	}
	doubtful := outcome[*recording.Head]{err: recording.ErrNotFound}
	for _, channel := range channels {
		head, err := l.cachedHead(ctx, recording.Ref{Channel: channel, Number: number}, maxAge)
		switch {
		case err == nil && head.Manifest.ID == r.ID:
			return asSeenFrom(r.Channel, head), nil
		case errors.Is(err, recording.ErrNotFound), err == nil && !head.Unreadable():
		case errors.Is(doubtful.err, recording.ErrNotFound):
			doubtful = outcome[*recording.Head]{head, err}
		default: // A deletion must not guess.
			doubtful = outcome[*recording.Head]{err: fmt.Errorf("two recordings that may have the ID %s cannot be read", r.ID)}
		}
	}
	return doubtful.value, doubtful.err
}

// Namesakes lists the store's channels that have this one's account and name, itself among them.
func (l *Library) Namesakes(ctx context.Context, of recording.Channel) iter.Seq2[recording.Channel, error] {
	return l.store.Namesakes(ctx, of)
}

// An Orphan is a channel that has recordings in the store, and that the ledger has never heard of.
type Orphan struct {
	CreationID string    `json:"creation_id"`
	Recordings int       `json:"recordings"`
	Clips      int       `json:"clips"`
	Bytes      uint64    `json:"bytes"`
	First      time.Time `json:"first_started_at"`
	Last       time.Time `json:"last_started_at"`
}

// orphans returns those with a channel's account and name.
func (l *Library) orphans(ctx context.Context, namesake recording.Channel) (orphans []Orphan, _ error) {
	for channel, err := range l.store.Namesakes(ctx, namesake) {
		if err != nil {
			return nil, err
		}
		retention, err := l.retentionOf(ctx, channel)
		if err != nil {
			return nil, err
		}
		if retention.State != pb.GetRetentionResponse_STATE_UNSPECIFIED {
			continue
		}
		orphan, err := l.describeOrphan(ctx, channel)
		if err != nil {
			return nil, err
		}
		orphans = append(orphans, orphan)
	}
	return orphans, nil
}

func (l *Library) describeOrphan(ctx context.Context, channel recording.Channel) (Orphan, error) {
	var total Storage
	var starts []time.Time
	err := l.everyHead(ctx, channel, func(head *recording.Head, _ bool) error {
		if isVisible(head) {
			total.add(head)
			starts = append(starts, summarize(head).StartedAt)
		}
		return nil
	})
	orphan := Orphan{CreationID: fmt.Sprintf("%016x", channel.CreationID), Recordings: total.Recordings, Clips: total.Clips, Bytes: total.Bytes}
	if len(starts) > 0 {
		orphan.First, orphan.Last = slices.MinFunc(starts, time.Time.Compare), slices.MaxFunc(starts, time.Time.Compare)
	}
	return orphan, err
}
