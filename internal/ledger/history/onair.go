package history

import (
	"bytes"
	"math"
	"slices"

	"go.etcd.io/bbolt"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// mostOnAir bounds the answer of OnAir.
const mostOnAir = 1000

// OnAir says when a channel's newest broadcasts were on air, back to a number. They are in order, and each reconnection counts as one.
// stopped is when an order last ended one of them before a date, or 0.
func (s *Store) OnAir(channel *pb.Channel, from uint64, before int64) (broadcasts []*pb.ChannelOrders_Broadcast, stopped int64, _ error) {
	if !s.isWhole() {
		return nil, 0, ErrCopying
	}
	if err := s.flush(func(r *pb.BroadcastRecord) bool {
		return r.Channel == channel.Name && (r.Start != nil || r.State != nil)
	}); err != nil {
		return nil, 0, err
	}
	prefix := prefixOf(channel.Name)
	err := s.scan(func(c *bbolt.Cursor) {
		for key, value := seekBefore(c, channel.Name, math.MaxUint64); bytes.HasPrefix(key, prefix) && len(broadcasts) < mostOnAir; key, value = c.Prev() {
			r := decode(value)
			if r.Number < from {
				return
			} else if r.Start == nil || !isOf(channel, r) {
				continue
			}
			onAir := &pb.Period{FromUnixMs: r.Start.UnixMs}
			if r.State.GetEndReason() != "" {
				onAir.UntilUnixMs = r.State.HeardUnixMs
			}
			if r.State.GetEndReason() == "stopped" && onAir.UntilUnixMs < before {
				stopped = max(stopped, onAir.UntilUnixMs)
			}
			broadcasts = append(broadcasts, &pb.ChannelOrders_Broadcast{Number: r.Number, OnAir: onAir})
		}
	})
	slices.Reverse(broadcasts)
	return broadcasts, stopped, err
}
