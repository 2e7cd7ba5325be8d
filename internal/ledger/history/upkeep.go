package history

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/time/rate"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file writes a store's news, drops what has expired, and copies what the store has missed.

const (
	// KeptFor counts from the last news of a broadcast.
	KeptFor = 30 * 24 * time.Hour
	// maxPerChannel keeps an encoder that connects all day from filling the disk.
	maxPerChannel = 10_000

	flushEvery, sweepEvery = 5 * time.Second, time.Hour
	// archiveEvery is within the hour of entries that an archive has at the least.
	archiveEvery = 50 * time.Minute
	pageTimeout  = 10 * time.Second
	// awayLimit is longer than any election. Senders hold their news for a node that is away, but only until they restart.
	awayLimit = 30 * time.Second
)

func isExpired(r *pb.BroadcastRecord, now time.Time) bool {
	return now.Sub(time.UnixMilli(r.ChangedUnixMs)) > KeptFor
}

// Upkeep is what a store needs of its node.
type Upkeep struct {
	// Date is the one that the network agrees on, so that a wrong clock expires nothing.
	Date func() time.Time
	// Channel returns a name's record, or nil.
	Channel func(name string) *pb.Channel
	// Peers returns the other nodes' addresses, or false while this one cannot know them.
	Peers func() ([]string, bool)
	Nodes Nodes
}

// Run keeps the store until ctx ends.
func (s *Store) Run(ctx context.Context, node Upkeep) {
	warn, swept := rate.Sometimes{Interval: time.Minute}, time.Now()
	pace.Repeat(ctx, flushEvery, func() {
		err := s.Flush()
		if err == nil && time.Since(swept) >= sweepEvery {
			swept, err = time.Now(), s.sweep(node.Channel, node.Date())
		}
		if err != nil {
			warn.Do(func() { slog.Warn("the history of broadcasts cannot be written", "file", s.path, "error", err) })
		}
	})
}

// KeepArchived has archive replace the copy that a restore reads, until ctx ends. That reports false to be asked again soon.
func (s *Store) KeepArchived(ctx context.Context, archive func(pages iter.Seq2[[]*pb.BroadcastRecord, error]) bool) {
	var archived time.Time
	pace.Repeat(ctx, flushEvery, func() {
		if time.Since(archived) >= archiveEvery && s.isWhole() && archive(s.Pages) {
			archived = time.Now()
		}
	})
}

// sweep drops the records that have expired, those of deleted channels, and each channel's oldest if it has too many.
func (s *Store) sweep(channelNamed func(string) *pb.Channel, now time.Time) error {
	var last *pb.BroadcastRecord
	var kept []uint64 // of last's channel
	for page, err := range s.Pages {
		if err != nil {
			return err
		}
		var dropped [][]byte
		for _, r := range page {
			if r.Channel != last.GetChannel() {
				kept = nil
			}
			last = r
			if c := channelNamed(r.Channel); isExpired(r, now) || c != nil && (c.Deleted || r.Start != nil && !isOf(c, r)) {
				dropped = append(dropped, keyOf(r.Channel, r.Number))
			} else if kept = append(kept, r.Number); len(kept) > maxPerChannel {
				dropped, kept = append(dropped, keyOf(r.Channel, kept[0])), kept[1:]
			}
		}
		if err := s.drop(dropped); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) drop(keys [][]byte) error {
	s.file.Lock()
	defer s.file.Unlock()
	return s.transact(true, func(bucket *bbolt.Bucket) (bool, error) {
		for _, key := range keys {
			if err := bucket.Delete(key); err != nil {
				return false, err
			}
		}
		return len(keys) > 0, nil
	})
}

func (s *Store) isWhole() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.whole
}

func (s *Store) setWhole(whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.whole = whole
}

// Copy merges each peer's history into the store, after its start, after its node was away, and if its file is replaced. It returns when ctx ends.
// The store answers once it has one peer's: the others may be down for good.
func (s *Store) Copy(ctx context.Context, node Upkeep) {
	var copied []string
	inTouch := time.Now()
	pace.Repeat(ctx, time.Second, func() {
		peers, known := node.Peers()
		if time.Since(inTouch) > awayLimit {
			s.setWhole(false)
		}
		if !s.isWhole() {
			copied = nil
			s.setWhole(known && len(peers) == 0)
		}
		for _, address := range peers {
			if !slices.Contains(copied, address) && s.copyFrom(ctx, node.Nodes.AudienceNode(address), node.Date) == nil {
				copied = append(copied, address)
				s.setWhole(true)
			}
		}
		if known {
			inTouch = time.Now()
		}
	})
}

func (s *Store) copyFrom(ctx context.Context, peer tombolav1connect.AudienceServiceClient, date func() time.Time) error {
	for request := new(pb.CopyBroadcastsRequest); ; {
		attempt, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := peer.CopyBroadcasts(attempt, request)
		cancel()
		if err != nil || len(page.Records) == 0 {
			return err
		}
		last := page.Records[len(page.Records)-1]
		request.AfterChannel, request.AfterNumber = last.Channel, last.Number
		if err := s.Save(page.Records, date()); err != nil {
			return err
		}
	}
}
