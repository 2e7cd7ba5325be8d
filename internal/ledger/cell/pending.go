package cell

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

// This file has the bans and orders that the cell commits by itself, and keeps until the money group has them.

const (
	// maxHeld bounds the bans, and the orders. Every lease comes with them.
	maxHeld = 10_000
	// reportSize keeps a report well within the time for one call.
	reportSize = 64
)

func (m *Machine) ban(b *cellv1.Ban) error {
	switch {
	case m.covers(b.Conviction):
	case len(m.state.Bans) >= maxHeld:
		return money.Refuse(money.Full, "the cell holds its limit of %d bans", maxHeld)
	default:
		m.state.Bans = append(m.state.Bans, b)
	}
	return nil
}

// Covers reports whether a verdict would add nothing: the cell has had it, or holds its worker for the money group already.
func (m *Machine) Covers(c *pb.Conviction) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.covers(c)
}

func (m *Machine) covers(c *pb.Conviction) bool {
	return slices.ContainsFunc(m.state.Bans, func(b *cellv1.Ban) bool {
		return bytes.Equal(b.Conviction.Id, c.Id) || b.MoneyVersion == 0 && bytes.Equal(b.Conviction.Worker, c.Worker)
	})
}

// UnreportedBans returns the workers whose verdicts the money group may lack.
func (m *Machine) UnreportedBans() (workers []proof.Key) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, b := range m.state.Bans {
		if b.MoneyVersion == 0 {
			workers = append(workers, proof.Key(b.Conviction.Worker))
		}
	}
	return workers
}

func (m *Machine) indexOfBan(id []byte) int {
	return slices.IndexFunc(m.state.Bans, func(b *cellv1.Ban) bool { return bytes.Equal(b.Conviction.Id, id) })
}

// order numbers one, and returns it whole. A repeat is reported again, since its playlist group is about to be given it again.
func (m *Machine) order(asked *pb.CellOrder, unixMs int64) (*pb.CellOrder, error) {
	s, o := m.state, proto.CloneOf(asked)
	if i := m.indexOfOrder(o.Id); i >= 0 {
		s.Orders[i] = &cellv1.Order{Order: s.Orders[i].Order}
		return s.Orders[i].Order, nil
	}
	if len(s.Orders) >= maxHeld {
		return nil, errTooManyOrders
	}
	o.Number, o.UnixMs = m.nextNumber(), unixMs
	s.Orders = append(s.Orders, &cellv1.Order{Order: o})
	return o, nil
}

var errTooManyOrders = money.Refuse(money.Full, "the cell can take no more orders until the money group is back")

func (m *Machine) nextNumber() uint32 {
	m.state.HighestEnds++
	return m.state.HighestEnds
}

// NumberOf returns an order's place among its cell's. One of version 8 has its ends for that.
func NumberOf(o *pb.CellOrder) uint32 { return max(o.GetNumber(), o.GetEnds()) }

func (m *Machine) indexOfOrder(id uint64) int {
	return slices.IndexFunc(m.state.Orders, func(o *cellv1.Order) bool { return o.Order.Id == id })
}

// takenBy returns a life of the money group, and a version of a Sync in it that has the outcome of an order. It returns a life of 0 if it knows none.
func (m *Machine) takenBy(o playlist.CellOrder) (life int64, version uint64) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	switch i := m.indexOfOrder(o.ID); {
	case i >= 0 && m.state.Orders[i].MoneyVersion != 0:
		return m.life(), m.state.Orders[i].MoneyVersion
	case i < 0 && o.Number <= m.state.HighestEnds: // Only the floor drops one.
		return m.life(), m.state.Floor
	}
	return 0, 0
}

// unreportedOrders returns those that the money group may lack.
func (m *Machine) unreportedOrders() (orders []*pb.CellOrder) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, o := range m.state.Orders {
		if o.MoneyVersion == 0 {
			orders = append(orders, o.Order)
		}
	}
	return orders
}

// Orders returns all that the cell holds, oldest first.
func (m *Machine) Orders() (orders []*pb.CellOrder) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, o := range m.state.Orders {
		orders = append(orders, o.Order)
	}
	return orders
}

// Report returns the oldest of what the money group may lack, and a function that turns its answer into the command that settles them.
// The report is nil if there is nothing.
func (m *Machine) Report() (*pb.ReportCellRequest, func(*pb.ReportCellResponse) *cellv1.Settle) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	report, all := new(pb.ReportCellRequest), new(cellv1.Settle)
	for _, b := range m.state.Bans {
		if b.MoneyVersion == 0 && len(all.Bans) < reportSize {
			report.Verdicts, all.Bans = append(report.Verdicts, b.Verdict), append(all.Bans, b.Conviction.Id)
		}
	}
	for _, o := range m.state.Orders {
		if o.MoneyVersion == 0 && len(all.Orders) < reportSize {
			report.Orders, all.Orders = append(report.Orders, o.Order), append(all.Orders, NumberOf(o.Order))
		}
	}
	if len(all.Bans)+len(all.Orders) == 0 {
		return nil, nil
	}
	return report, func(taken *pb.ReportCellResponse) *cellv1.Settle {
		return &cellv1.Settle{
			LifeUnixMs: taken.LifeUnixMs, Version: taken.Version,
			Bans: all.Bans[:min(int(taken.Verdicts), len(all.Bans))], Orders: all.Orders[:min(int(taken.Orders), len(all.Orders))],
		}
	}
}

func (m *Machine) settle(taken *cellv1.Settle) {
	if taken.LifeUnixMs != m.life() {
		return
	}
	s := m.state
	for _, id := range taken.Bans {
		if i := m.indexOfBan(id); i >= 0 && s.Bans[i].MoneyVersion == 0 {
			s.Bans[i] = &cellv1.Ban{Conviction: s.Bans[i].Conviction, Verdict: s.Bans[i].Verdict, MoneyVersion: taken.Version}
		}
	}
	for i, o := range s.Orders {
		if o.MoneyVersion == 0 && slices.Contains(taken.Orders, NumberOf(o.Order)) {
			s.Orders[i] = &cellv1.Order{Order: o.Order, MoneyVersion: taken.Version}
		}
	}
}

// settledFloor returns the floor that would drop all that the money group has taken, or nil if there is nothing to drop.
func (m *Machine) settledFloor() *cellv1.Floor {
	m.mu.RLock()
	defer m.mu.RUnlock()
	floor := &cellv1.Floor{LifeUnixMs: m.life()}
	for _, b := range m.state.Bans {
		floor.Version = max(floor.Version, b.MoneyVersion)
	}
	for _, o := range m.state.Orders {
		floor.Version = max(floor.Version, o.MoneyVersion)
	}
	for _, c := range m.state.Closings {
		floor.Version = max(floor.Version, c.Version)
	}
	if floor.Version == 0 {
		return nil
	}
	return floor
}
