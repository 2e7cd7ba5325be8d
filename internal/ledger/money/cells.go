package money

import (
	"cmp"
	"slices"
	"strconv"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Cell 0 is on the ledger's own nodes, and always exists. Every other cell has nodes of its own, and a record here.
// Each gateway, worker and channel is in one cell. See journal/decisions/ledger/several-cells.md.

const maxCells = 1000

// addCell takes a cell's first call. It refuses nodes that have lost what an earlier cell of that number has listed.
func (s *membership) addCell(asked *pb.Cell) error {
	switch {
	case s.cells[asked.Number] != nil:
		return s.checkCellHistory(asked.Number, asked.History)
	case asked.Number == 0 || asked.History == 0:
		return Refuse(Invalid, "a cell needs a number from 1, and a history")
	case len(s.cells) >= maxCells:
		return Refuse(Full, "the ledger has its limit of %d cells", maxCells)
	}
	c := &pb.Cell{Number: asked.Number, History: asked.History, State: pb.Cell_STATE_ACTIVE}
	s.cells[c.Number] = c
	s.feed.touch(c)
	return nil
}

func (s *membership) checkCellHistory(number uint32, history uint64) error {
	if err := s.checkCell(number); err != nil {
		return err
	}
	if s.cells[number].GetHistory() != history {
		return Refuse(Denied, "the network has a cell %d already, whose playlists these nodes lack; give the new cell another number", number)
	}
	return nil
}

// checkCell refuses one that is unknown, or lost.
func (s *membership) checkCell(number uint32) error {
	switch c := s.cells[number]; {
	case number == 0, c.GetState() == pb.Cell_STATE_ACTIVE:
		return nil
	case c == nil:
		return Refuse(Unknown, "there is no cell %d; start its nodes first", number)
	}
	return Refuse(Denied, "cell %d was declared lost, and is never used again", number)
}

// CheckCell refuses one that is unknown, or lost.
func (m *Machine) CheckCell(number uint32) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.membership.checkCell(number)
}

func (s *membership) activeCells() []uint32 {
	return slices.DeleteFunc(append([]uint32{0}, keys(s.cells)...), func(number uint32) bool { return s.checkCell(number) != nil })
}

// Cells returns the numbers of those that are not lost, in order.
func (m *Machine) Cells() []uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.membership.activeCells()
}

func (s *membership) allCells() (all []*pb.Cell) {
	for _, number := range keys(s.cells) {
		all = append(all, s.cells[number])
	}
	return all
}

// presentIn names a cell's gateways that are not absent, in order.
func (s *membership) presentIn(cell uint32) []string {
	return slices.DeleteFunc(slices.Clone(s.present), func(name string) bool { return s.gateways[name].Cell != cell })
}

// HasGateways reports whether a cell is not lost, and has one that is not absent.
func (m *Machine) HasGateways(cell uint32) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.membership.checkCell(cell) == nil && len(m.membership.presentIn(cell)) > 0
}

// CellOfRun returns the one in which a run of a gateway started.
func (m *Machine) CellOfRun(gateway string, run []byte) uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if g := m.membership.gateways[gateway]; g != nil {
		return g.incarnation(run).GetStart().GetCell()
	}
	return 0
}

// usableCells returns those that can take new channels and workers. Before any gateway has started, cells on their own nodes go first.
func (s *membership) usableCells() []uint32 {
	cells := preferring(s.activeCells(), func(cell uint32) bool { return len(s.presentIn(cell)) > 0 })
	return preferring(cells, func(cell uint32) bool { return cell != 0 || len(s.presentIn(0)) > 0 })
}

// preferring returns the cells that suit, or all if none does.
func preferring(cells []uint32, suits func(uint32) bool) []uint32 {
	if suited := slices.DeleteFunc(slices.Clone(cells), func(cell uint32) bool { return !suits(cell) }); len(suited) > 0 {
		return suited
	}
	return cells
}

// drawCell is rendezvous hashing: a cell that is added or taken away moves only its own share of the workers.
func drawCell(salt uint64, cells []uint32) uint32 {
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = "cell " + strconv.FormatUint(uint64(cell), 10)
	}
	return cells[slices.Index(names, Assigned(salt, names, 1)[0])]
}

// CellForChannel chooses one for a channel that is about to be created: that of an earlier channel of its name,
// or else the one with the fewest channels for each gateway, of those that have workers and are in touch.
func (m *Machine) CellForChannel(name string) uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if old := m.catalog.channels[name]; old != nil {
		return destinationOf(old)
	}
	cells := preferring(m.membership.usableCells(), func(cell uint32) bool { return !m.funds.cellIsBehind(cell) })
	cells = preferring(cells, func(cell uint32) bool { return m.funds.active[cell] > 0 })
	load := func(cell uint32) float64 {
		return float64(m.catalog.channelsIn[cell]+1) / float64(max(len(m.membership.presentIn(cell)), 1))
	}
	return slices.MinFunc(cells, func(a, b uint32) int { return cmp.Compare(load(a), load(b)) })
}
