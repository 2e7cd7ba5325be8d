package recording

import (
	"cmp"
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof"
)

// Order returns the recorders that are not absent, with the channel's owner first and its backup second. That is in another zone, if it can be.
func Order(recorders []*v1.Recorder, channel string) []*v1.Recorder {
	present := slices.DeleteFunc(slices.Clone(recorders), (*v1.Recorder).GetAbsent)
	rendezvous.Sort(present, channel, func(r *v1.Recorder) rendezvous.Node { return rendezvous.NodeOf(r.Name) })
	if len(present) > 2 {
		owner := LocationOf(present[0])
		slices.SortStableFunc(present[1:], func(a, b *v1.Recorder) int {
			return cmp.Compare(owner.PlacementAt(LocationOf(a)), owner.PlacementAt(LocationOf(b)))
		})
	}
	return present
}

// Holders names the recorders that keep a channel's overdue segments: its owner, and then its backups.
// One whose disk fails keeps its part, but does not count as a copy. So another is added, as if that one were absent.
func Holders(recorders []*v1.Recorder, channel string) (names []string) {
	withDisks := slices.DeleteFunc(slices.Clone(recorders), func(r *v1.Recorder) bool { return r.DiskFailure != "" })
	for _, order := range [][]*v1.Recorder{Order(recorders, channel), Order(withDisks, channel)} {
		for _, r := range order[:min(len(order), 2)] {
			if !slices.Contains(names, r.Name) {
				names = append(names, r.Name)
			}
		}
	}
	return names
}

// OrderWithAbsent is Order, and then the absent recorders. One may be absent only to the ledger node that was asked.
func OrderWithAbsent(recorders []*v1.Recorder, channel string) []*v1.Recorder {
	absent := slices.DeleteFunc(slices.Clone(recorders), func(r *v1.Recorder) bool { return !r.Absent })
	return append(Order(recorders, channel), absent...)
}

// LocationOf returns where a recorder says that it runs.
func LocationOf(r *v1.Recorder) zones.Location {
	return zones.Location{Region: r.GetRegion(), Zone: r.GetZone()}
}

// Proto returns the channel as the ledger's API has it.
func (c Channel) Proto() *v1.RecordedChannel {
	return &v1.RecordedChannel{Account: c.Account, Name: c.Name, CreationId: c.CreationID}
}

// ChannelFromProto undoes Proto.
func ChannelFromProto(m *v1.RecordedChannel) Channel {
	return Channel{m.GetAccount(), m.GetName(), m.GetCreationId()}
}

// Proto returns the cursor as the ledger's API has it.
func (c Cursor) Proto() *v1.Cursor {
	return &v1.Cursor{RestoreEpoch: c.RestoreEpoch, Position: uint64(c.Position)}
}

// CursorFromProto undoes Proto.
func CursorFromProto(m *v1.Cursor) Cursor {
	return Cursor{m.GetRestoreEpoch(), proof.Position(m.GetPosition())}
}
