// Package history keeps 30 days of broadcasts, in a file beside the log of each node of the money group.
//
// Playlist groups know when a broadcast began and ended, and its gaps. Gateways know its format and its viewers. Each sends what it knows
// to every such node, and records merge in any order and any number of times. See journal/decisions/ledger/broadcast-history.md.
package history

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

const (
	// maxGapRuns keeps a record within about 10 KB.
	maxGapRuns = 500
	// maxWaiting bounds the records in memory for a node or a disk that does not take them.
	maxWaiting = 100_000
)

// merge returns all that two records of one broadcast say. a may be nil. Neither is changed, now or later.
func merge(a, b *pb.BroadcastRecord) *pb.BroadcastRecord {
	if a == nil {
		return b
	}
	gaps := joinGaps(a.Gaps, b.Gaps)
	return &pb.BroadcastRecord{
		Channel: a.Channel, Number: a.Number,
		// One who missed the start gives the time at which the channel came on air, which may be earlier.
		Start:  greater(a.Start, b.Start, func(s *pb.BroadcastRecord_Start) uint64 { return uint64(s.UnixMs) }),
		State:  greater(a.State, b.State, stateOrder),
		Format: greater(a.Format, b.Format, (*pb.BroadcastRecord_Format).GetSegments),
		Gaps:   gaps[:min(len(gaps), maxGapRuns)], MoreGaps: a.MoreGaps || b.MoreGaps || len(gaps) > maxGapRuns,
		PeakViewers: max(a.PeakViewers, b.PeakViewers), ChangedUnixMs: max(a.ChangedUnixMs, b.ChangedUnixMs),
	}
}

// stateOrder puts an end after a state on air of the same moment.
func stateOrder(s *pb.BroadcastRecord_State) uint64 {
	return 2*s.AsOf + uint64(min(len(s.EndReason), 1))
}

func greater[T any, K cmp.Ordered](a, b *T, key func(*T) K) *T {
	if a == nil || b != nil && key(b) > key(a) {
		return b
	}
	return a
}

func joinGaps(a, b []*pb.BroadcastRecord_Gap) (joined []*pb.BroadcastRecord_Gap) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b *pb.BroadcastRecord_Gap) int { return cmp.Compare(a.Position, b.Position) })
	for _, gap := range all {
		if n := len(joined) - 1; n < 0 || gap.Position > joined[n].Position+joined[n].Segments {
			joined = append(joined, gap)
		} else if last := joined[n]; gap.Position+gap.Segments > last.Position+last.Segments {
			joined[n] = &pb.BroadcastRecord_Gap{Position: last.Position, Segments: gap.Position + gap.Segments - last.Position, UnixMs: last.UnixMs}
		}
	}
	return joined
}

// addsTo reports whether a merged record says more than an earlier one, its date aside.
func addsTo(merged, earlier *pb.BroadcastRecord) bool {
	if earlier == nil {
		return true
	}
	redated := proto.CloneOf(merged)
	redated.ChangedUnixMs = earlier.ChangedUnixMs
	return !proto.Equal(redated, earlier)
}

type recordKey struct {
	channel string
	number  uint64
}

// A backlog has records that wait, merged by broadcast.
type backlog map[recordKey]*pb.BroadcastRecord

// add drops a record for which there is no room. Other nodes have been sent it too.
func (b backlog) add(records ...*pb.BroadcastRecord) {
	for _, r := range records {
		if key := (recordKey{r.Channel, r.Number}); b[key] != nil || len(b) < maxWaiting {
			b[key] = merge(b[key], r)
		}
	}
}

// take removes and returns those that pass a test.
func (b backlog) take(wanted func(*pb.BroadcastRecord) bool) (records []*pb.BroadcastRecord) {
	maps.DeleteFunc(b, func(_ recordKey, r *pb.BroadcastRecord) bool {
		if !wanted(r) {
			return false
		}
		records = append(records, r)
		return true
	})
	return records
}

func anyRecord(*pb.BroadcastRecord) bool { return true }

// pageBytes keeps a message well within what a ledger node takes.
const pageBytes = 1 << 20

// onePage returns a test that passes the first records, until they fill a message.
func onePage() func(*pb.BroadcastRecord) bool {
	size := 0
	return func(r *pb.BroadcastRecord) bool {
		if size >= pageBytes {
			return false
		}
		size += proto.Size(r)
		return true
	}
}
