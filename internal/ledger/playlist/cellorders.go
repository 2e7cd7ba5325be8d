package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
)

// An end or a suspension may come from the catalog, from the cell while the money group is silent, or from both in either order.
// The group ends a broadcast once for each id. See journal/decisions/ledger/one-writer-of-ends.md.

// A CountedEnd says which order took the catalog's count to Ends.
type CountedEnd struct{ OrderID, Ends uint64 }

// CountedEndsOf converts those of a channel's record.
func CountedEndsOf(ends []*v1.CountedEnd) []CountedEnd {
	return pbconv.Slice(ends, func(e *v1.CountedEnd) CountedEnd { return CountedEnd{e.OrderId, uint64(e.Ends)} })
}

// A CellOrder has no count to be compared with, so it ends whatever is on air.
type CellOrder struct {
	ID uint64
	// Number is its place among its cell's.
	Number   uint32
	Suspends bool
}

func (b ChannelControl) holds(id uint64) bool {
	return slices.ContainsFunc(b.CellOrders, func(o CellOrder) bool { return o.ID == id })
}

func (b ChannelControl) counts(id uint64) bool {
	return slices.ContainsFunc(b.Counted, func(e CountedEnd) bool { return e.OrderID == id })
}

func (b ChannelControl) lacks(o CellOrder) bool { return !b.holds(o.ID) && !b.counts(o.ID) }

func (b ChannelControl) hasCellOrdersOf(control ChannelControl) bool {
	return !slices.ContainsFunc(control.CellOrders, b.lacks) && !slices.ContainsFunc(control.Settled, b.holds)
}

// allEnds stays the same when the catalog counts an order of the cell's. Senders hold it against that of their admission.
func (b ChannelControl) allEnds() uint64 { return b.Ends + uint64(len(b.CellOrders)) }

// IsSuspended is true if either group says so.
func (b ChannelControl) IsSuspended() bool {
	return b.Suspended || slices.ContainsFunc(b.CellOrders, func(o CellOrder) bool { return o.Suspends })
}

// takeCellOrders follows the catalog's part of a control.
func (m *Machine) takeCellOrders(ch *channel, control ChannelControl) {
	for _, o := range control.CellOrders {
		if ch.control.lacks(o) && !ch.placement.released {
			ch.control.CellOrders = append(slices.Clip(ch.control.CellOrders), o)
			m.stop(ch, true, ch.control.IsSuspended())
		}
	}
	ch.control.CellOrders = slices.DeleteFunc(slices.Clone(ch.control.CellOrders), func(o CellOrder) bool {
		return ch.control.counts(o.ID) || slices.Contains(control.Settled, o.ID)
	})
	m.indexCellOrders(ch)
}

func (m *Machine) indexCellOrders(ch *channel) {
	if m.withCellOrders == nil {
		m.withCellOrders = map[string]bool{}
	}
	if len(ch.control.CellOrders) > 0 {
		m.withCellOrders[ch.name] = true
		return
	}
	ch.control.CellOrders = nil
	delete(m.withCellOrders, ch.name)
}

// CellOrders returns those that the group holds, by channel.
func (m *Machine) CellOrders() map[string][]CellOrder {
	held := map[string][]CellOrder{}
	for name := range m.withCellOrders {
		held[name] = m.channels[name].control.CellOrders
	}
	return held
}

func (e CountedEnd) proto() *pb.CountedEnd { return &pb.CountedEnd{OrderId: e.OrderID, Ends: e.Ends} }

func countedEndOf(m *pb.CountedEnd) CountedEnd { return CountedEnd{m.OrderId, m.Ends} }

func (o CellOrder) proto() *pb.CellOrder {
	return &pb.CellOrder{Id: o.ID, Number: o.Number, Suspends: o.Suspends}
}

func cellOrderOf(m *pb.CellOrder) CellOrder { return CellOrder{m.Id, m.Number, m.Suspends} }
