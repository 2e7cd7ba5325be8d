// Package takedowns is the money group's log of the recorded video that has been deleted or withdrawn.
//
// The store has the same, but a backup of it can be put back. Each recorder keeps a copy of this log, and applies it to all that it reads.
// The ledger never looks anything up in it, so it is only bytes. See journal/decisions/recording/takedowns-in-the-ledger.md.
package takedowns

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A deletion takes 16 bytes. So the log has the newest two million, or four months of 6,000 channels that each lose three recordings a day.
	batchBytes, keptBatches = 1 << 20, 32
	// recentBytes are searched for a repeat. A whole batch would take 0.7 ms for each takedown.
	recentBytes = 4 << 10
	// MostAtOnce bounds one command.
	MostAtOnce       = 1000
	maxRenditionName = 64
)

// A Key stands for a recording's ID.
type Key [12]byte

// KeyOf returns the start of the ID's hash.
func KeyOf(id string) Key {
	hash := proof.Sum([]byte(id))
	return Key(hash[:])
}

// Check says what is wrong with a request, if anything is.
func Check(r *pb.CommitTakedownsRequest) error {
	if len(r.Takedowns) == 0 || len(r.Takedowns) > MostAtOnce {
		return fmt.Errorf("a request has %d takedowns; it must have 1 to %d", len(r.Takedowns), MostAtOnce)
	}
	for _, t := range r.Takedowns {
		if len(t.Recording) != len(Key{}) || len(t.Rendition) > maxRenditionName {
			return fmt.Errorf("a takedown must name its recording by %d bytes, and its rendition by at most %d", len(Key{}), maxRenditionName)
		}
	}
	return nil
}

// A Log is a run of batches, each of which is an encoded request. Bytes are never overwritten, so snapshots and feeds can share them.
type Log struct {
	Batches [][]byte
	// Oldest is the number of the first. Those before it are forgotten.
	Oldest uint64
}

// Add takes a request that has passed Check. It leaves out what has just been added, since two recorders often commit the same.
func (l *Log) Add(r *pb.CommitTakedownsRequest) {
	for _, t := range r.Takedowns {
		known := &pb.Takedown{Recording: t.Recording, Entry: t.Entry, Rendition: t.Rendition}
		encoded, _ := proto.Marshal(&pb.CommitTakedownsRequest{Takedowns: []*pb.Takedown{known}}) // Its text was decoded from protobuf.
		switch last := len(l.Batches) - 1; {
		case last >= 0 && bytes.Contains(l.Batches[last][max(len(l.Batches[last])-recentBytes, 0):], encoded):
		case last >= 0 && len(l.Batches[last])+len(encoded) <= batchBytes:
			l.Batches[last] = append(l.Batches[last], encoded...)
		default:
			l.Batches = append(l.Batches, append(make([]byte, 0, batchBytes), encoded...))
		}
	}
	l.forgetOldest()
}

func (l *Log) forgetOldest() {
	if surplus := len(l.Batches) - keptBatches; surplus > 0 {
		l.Batches, l.Oldest = slices.Delete(l.Batches, 0, surplus), l.Oldest+uint64(surplus)
	}
}

// Feed returns what follows a recorder's copy, up to the end of one batch. epoch is the ledger's restore epoch.
func (l *Log) Feed(epoch uint64, copied *pb.TakedownCursor) *pb.TakedownFeed {
	from := &pb.TakedownCursor{RestoreEpoch: epoch, Batch: copied.GetBatch(), Offset: copied.GetOffset()}
	if copied.GetRestoreEpoch() != epoch || from.Batch < l.Oldest {
		from.Batch, from.Offset = l.Oldest, 0
	}
	feed := &pb.TakedownFeed{From: from, OldestBatch: l.Oldest, NewestBatch: l.Oldest + uint64(max(len(l.Batches)-1, 0))}
	if from.Batch < feed.NewestBatch && int(from.Offset) >= len(l.Batches[from.Batch-l.Oldest]) {
		from.Batch, from.Offset = from.Batch+1, 0
	}
	if index := from.Batch - l.Oldest; index < uint64(len(l.Batches)) { // This replica may be behind the one that the recorder last asked.
		batch := l.Batches[index]
		feed.Takedowns = batch[min(int(from.Offset), len(batch)):]
	}
	return feed
}

// HasMore reports whether a later batch follows a feed, which may be nil.
func HasMore(feed *pb.TakedownFeed) bool { return feed.GetFrom().GetBatch() < feed.GetNewestBatch() }

// End returns the cursor of a log that is a copy of the money group's.
func (l *Log) End(epoch uint64) *pb.TakedownCursor {
	end := &pb.TakedownCursor{RestoreEpoch: epoch, Batch: l.Oldest}
	if last := len(l.Batches) - 1; last >= 0 {
		end.Batch, end.Offset = l.Oldest+uint64(last), uint32(len(l.Batches[last]))
	}
	return end
}

// Extend adds to such a copy the feed that followed its End. It ignores a repeat.
func (l *Log) Extend(feed *pb.TakedownFeed) {
	from, next := feed.GetFrom(), l.Oldest+uint64(len(l.Batches))
	switch {
	case len(feed.GetTakedowns()) == 0:
		return
	case from.Batch > next: // The money group has forgotten the batches between.
		l.Batches, l.Oldest = [][]byte{feed.Takedowns}, from.Batch
	case from.Batch == next:
		l.Batches = append(l.Batches, feed.Takedowns)
	case from.Batch == next-1 && int(from.Offset) == len(l.Batches[len(l.Batches)-1]):
		l.Batches[len(l.Batches)-1] = append(l.Batches[len(l.Batches)-1], feed.Takedowns...)
	}
	l.forgetOldest()
}
