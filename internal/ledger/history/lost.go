package history

import (
	"bytes"
	"math"

	"go.etcd.io/bbolt"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// LostEnd returns the news that a channel's newest broadcast was lost with its cell, or nil if that has an end.
func (s *Store) LostEnd(channel string) (end *pb.BroadcastRecord, _ error) {
	_ = s.flush(func(r *pb.BroadcastRecord) bool { return r.Channel == channel }) // Run logs a failure.
	err := s.scan(func(c *bbolt.Cursor) {
		if key, value := seekBefore(c, channel, math.MaxUint64); bytes.HasPrefix(key, prefixOf(channel)) {
			if r := decode(value); r.Start != nil && r.State.GetEndReason() == "" {
				end = &pb.BroadcastRecord{Channel: channel, Number: r.Number, State: lostState(r)}
			}
		}
	})
	return end, err
}

// lostState ends a broadcast when it was last heard of.
func lostState(r *pb.BroadcastRecord) *pb.BroadcastRecord_State {
	return &pb.BroadcastRecord_State{AsOf: r.State.GetAsOf(), HeardUnixMs: max(r.State.GetHeardUnixMs(), r.Start.UnixMs), EndReason: "lost"}
}
