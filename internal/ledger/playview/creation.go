package playview

import pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"

// A Creation tells a channel from all others that have had its name. It is zero for what happened before version 8.
type Creation struct {
	Account string
	// ID is the CreationId of its record.
	ID uint64
}

// IsKnown reports whether it is not zero.
func (c Creation) IsKnown() bool { return c.Account != "" }

// Proto returns nil for the zero Creation.
func (c Creation) Proto() *pb.Creation {
	if !c.IsKnown() {
		return nil
	}
	return &pb.Creation{Account: c.Account, Id: c.ID}
}

// CreationFromProto decodes a Creation.
func CreationFromProto(m *pb.Creation) Creation { return Creation{m.GetAccount(), m.GetId()} }
