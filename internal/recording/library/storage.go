package library

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
)

const (
	// A caller waits for a new count if the last took less than quickCount. Otherwise it gets the last one.
	quickCount   = time.Second
	countTimeout = time.Hour
)

// Storage sums up the recordings and clips of an account's channels.
type Storage struct {
	Account    string    `json:"account"`
	Recordings int       `json:"recordings"`
	Clips      int       `json:"clips"`
	Unreadable int       `json:"unreadable,omitempty" doc:"The recordings and clips that are archived or damaged, and that the other figures leave out."`
	Seconds    float64   `json:"duration_seconds"`
	Bytes      uint64    `json:"bytes" doc:"The size of their segments, proofs, MP4s and kept sources."`
	CountedAt  time.Time `json:"counted_at" doc:"An account that takes over a second to count gets the last count, while the next is made."`
}

type storageMeter struct {
	counting singleflight.Group
	last     atomic.Pointer[storageCount]
}

type storageCount struct {
	Storage
	took time.Duration
}

// storage counts from the recordings' heads, so there is no running total that a crash could leave wrong.
func (l *Library) storage(ctx context.Context, account string) (Storage, error) {
	stored, _ := l.meters.LoadOrStore(account, new(storageMeter))
	meter := stored.(*storageMeter)
	count := func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), countTimeout)
		defer cancel()
		began := time.Now()
		total, err := l.countAccount(ctx, account)
		if err == nil {
			meter.last.Store(&storageCount{total, time.Since(began)})
		}
		return total, err
	}
	if last := meter.last.Load(); last != nil && last.took >= quickCount {
		if time.Since(last.CountedAt) > min(restFactor*last.took, longestRest) {
			meter.counting.DoChan("", count)
		}
		return last.Storage, nil
	}
	select {
	case result := <-meter.counting.DoChan("", count):
		return result.Val.(Storage), result.Err
	case <-ctx.Done():
		return Storage{}, ctx.Err()
	}
}

func (l *Library) countAccount(ctx context.Context, account string) (Storage, error) {
	total := Storage{Account: account, CountedAt: time.Now().UTC()}
	for channel, err := range l.store.Channels(ctx, account) {
		if err == nil {
			err = l.countChannel(ctx, channel, &total)
		}
		if err != nil {
			return Storage{}, err
		}
	}
	return total, nil
}

// countChannel adds nothing for a deleted channel, whose recordings are about to go.
func (l *Library) countChannel(ctx context.Context, channel recording.Channel, total *Storage) error {
	retention, err := l.retentionOf(ctx, channel)
	if err != nil || retention.State != pb.GetRetentionResponse_STATE_CURRENT {
		return err
	}
	return l.everyHead(ctx, channel, func(head *recording.Head, _ bool) error {
		if isVisible(head) {
			total.add(head)
			return l.countSources(ctx, head, total)
		} else if head.Unreadable() {
			total.Unreadable++
		}
		return nil
	})
}

func (l *Library) countSources(ctx context.Context, head *recording.Head, total *Storage) error {
	if head.Ref.IsClip() {
		return nil
	}
	kept, _, err := l.store.Sources(ctx, head.Ref)
	for _, source := range kept {
		total.Bytes += uint64(source.Bytes)
	}
	return err
}

func (s *Storage) add(head *recording.Head) {
	if head.Ref.IsClip() {
		s.Clips++
	} else {
		s.Recordings++
	}
	s.Bytes += head.Bytes
	s.Seconds += float64(head.DurationMs) / 1000
}
