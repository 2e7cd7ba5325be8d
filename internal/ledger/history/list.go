package history

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"time"

	"go.etcd.io/bbolt"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// abandonedAfter is how long a broadcast that seems on air may go without news, before its end is taken for lost with the nodes that knew it.
// It outlasts the longest reconnect window.
const abandonedAfter = 45 * time.Minute

// ErrCopying says that the store may still lack what its peers have.
var ErrCopying = errors.New("this ledger node is copying the history of broadcasts from the others")

// isOf tells a channel's own broadcasts from those of earlier channels of its name.
func isOf(c *pb.Channel, r *pb.BroadcastRecord) bool {
	return r.Start.GetCreationId() == c.CreationId || r.Start.GetCreationId() == 0 && !c.Recreated
}

// List returns a page of a channel's broadcasts, as users count them: one that an encoder continued within a reconnect window is one.
func (s *Store) List(channel *pb.Channel, before uint64, limit int, now time.Time) (*pb.ListBroadcastsResponse, error) {
	if !s.isWhole() {
		return nil, ErrCopying
	}
	_ = s.flush(func(r *pb.BroadcastRecord) bool { return r.Channel == channel.Name }) // Run logs a failure, and older broadcasts can still be read.
	page, prefix := new(pb.ListBroadcastsResponse), prefixOf(channel.Name)
	err := s.scan(func(c *bbolt.Cursor) {
		for key, value := seekBefore(c, channel.Name, cmp.Or(before, math.MaxUint64)); bytes.HasPrefix(key, prefix); key, value = c.Prev() {
			r, n := decode(value), len(page.Broadcasts)-1
			switch number := cmp.Or(r.Start.GetContinues(), r.Number); {
			case r.Start == nil || !isOf(channel, r) || before != 0 && number >= before:
			case n >= 0 && page.Broadcasts[n].Number == number:
				page.Broadcasts[n] = withEarlierPart(page.Broadcasts[n], r)
				page.Reconnects[n]++
			case isExpired(r, now):
				return
			case len(page.Broadcasts) == limit:
				page.Next = page.Broadcasts[n].Number
				return
			default:
				if superseded := n >= 0 || before != 0; r.State.GetEndReason() == "" && (superseded || now.Sub(time.UnixMilli(r.ChangedUnixMs)) > abandonedAfter) {
					r.State = lostState(r)
				}
				r.Number = number
				page.Broadcasts, page.Reconnects = append(page.Broadcasts, r), append(page.Reconnects, 0)
			}
		}
	})
	return page, err
}

// seekBefore may find another channel's.
func seekBefore(c *bbolt.Cursor, channel string, number uint64) (key, value []byte) {
	if later, _ := c.Seek(keyOf(channel, number)); later == nil {
		return c.Last()
	}
	return c.Prev()
}

// withEarlierPart keeps the end and the format of the last part.
func withEarlierPart(later, earlier *pb.BroadcastRecord) *pb.BroadcastRecord {
	whole := merge(later, earlier)
	whole.Start, whole.State, whole.Format = earlier.Start, later.State, cmp.Or(later.Format, earlier.Format)
	return whole
}
