package cell

import (
	"slices"
	"time"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/version"
)

// The cell has no copy of the money group's channels, keys or workers. Each gateway has its own, and the cell says whether that
// is new enough: the money group confirms no change that takes something away until the cell's floor has reached it.
// A change to a few channels only closes those, as closings.go has it.

// FloorDelay is the longest that the money group lets gateways read a change before it raises the floor to it. It is two of their reads,
// so the floor stops only those that have lost the money group, even if that dies next.
const FloorDelay = 500 * time.Millisecond

func (m *Machine) raiseFloor(f *cellv1.Floor) error {
	s := m.state
	if f.LifeUnixMs != 0 && f.LifeUnixMs <= s.LifeUnixMs && f.LifeUnixMs != m.life() {
		return money.Refuse(money.Unmet, "the ledger has been restored since that life of the money group")
	}
	for _, h := range f.Revoked {
		if !m.hasRevoked(h) {
			s.Revoked = append(s.Revoked, h)
		}
	}
	if f.LifeUnixMs == 0 {
		return nil
	}
	if f.LifeUnixMs > s.LifeUnixMs {
		m.restore()
		if s.LifeUnixMs != 0 && s.Version >= version.V9 { // A playlist group's backup may have orders that the cell's has lost.
			s.HighestEnds += maxHeld
		}
		s.LifeUnixMs, s.Restored = f.LifeUnixMs, false
	}
	if len(f.OnlyChannels) == 0 {
		s.Floor = max(s.Floor, f.Version)
	}
	m.closeChannels(f)
	for _, b := range f.Bans {
		if m.indexOfBan(b.Conviction.GetId()) < 0 {
			s.Bans = append(s.Bans, b)
		}
	}
	// No gateway that lacks these gets a lease again.
	s.Bans = slices.DeleteFunc(s.Bans, func(b *cellv1.Ban) bool { return has(s.Floor, b.MoneyVersion) })
	s.Orders = slices.DeleteFunc(s.Orders, func(o *cellv1.Order) bool { return has(s.Floor, o.MoneyVersion) })
	return nil
}

// has reports whether a copy of this version has a ban or an order that the money group took at moneyVersion.
func has(version, moneyVersion uint64) bool { return moneyVersion != 0 && moneyVersion <= version }

// hasFloor reports whether raiseFloor would change nothing.
func (m *Machine) hasFloor(f *cellv1.Floor) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return (f.LifeUnixMs == 0 || f.LifeUnixMs == m.life() && (f.Version <= m.state.Floor || m.hasClosed(f))) &&
		!slices.ContainsFunc(f.Revoked, func(h *pb.Holder) bool { return !m.hasRevoked(h) }) &&
		!slices.ContainsFunc(f.Bans, func(b *cellv1.Ban) bool {
			return m.indexOfBan(b.Conviction.GetId()) < 0 && !has(m.state.Floor, b.MoneyVersion)
		})
}

// restore forgets all that the money group has said, since a restore takes its versions back. The cell then reports again all that it holds.
func (m *Machine) restore() {
	s := m.state
	s.Restored, s.Floor, s.Closings = true, 0, nil
	s.Bans = slices.DeleteFunc(s.Bans, func(b *cellv1.Ban) bool { return b.Verdict == nil })
	for i, b := range s.Bans {
		s.Bans[i] = &cellv1.Ban{Conviction: b.Conviction, Verdict: b.Verdict}
	}
	for i, o := range s.Orders {
		s.Orders[i] = &cellv1.Order{Order: o.Order}
	}
}

// News returns the bans, orders and closings that a gateway's copy may lack, and whether the gateway may have a lease on it.
func (m *Machine) News(life int64, version uint64) *pb.ReadCellResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	floor := m.state.Floor
	if life != m.life() {
		version, floor = 0, 0
	}
	news, banned := &pb.ReadCellResponse{Floor: floor, Leased: life != 0 && life == m.life() && version >= m.state.Floor}, map[string]bool{}
	for _, b := range m.state.Bans {
		if worker := string(b.Conviction.Worker); !has(version, b.MoneyVersion) && !banned[worker] {
			news.Bans, banned[worker] = append(news.Bans, b.Conviction), true
		}
	}
	for _, o := range m.state.Orders {
		if !has(version, o.MoneyVersion) {
			news.Orders = append(news.Orders, o.Order)
		}
	}
	for _, c := range m.state.Closings {
		if c.Version > version {
			news.Closings = append(news.Closings, c)
		}
	}
	return news
}
