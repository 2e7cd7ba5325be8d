package recording

import (
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/proof"
)

// Order returns the recorders that are not absent, with the channel's owner first and its backup second.
func Order(recorders []*v1.Recorder, channel string) []*v1.Recorder {
	present := slices.DeleteFunc(slices.Clone(recorders), (*v1.Recorder).GetAbsent)
	rendezvous.Sort(present, channel, func(r *v1.Recorder) rendezvous.Node { return rendezvous.NodeOf(r.Name) })
	return present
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
