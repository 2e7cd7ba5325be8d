package money

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A channel moves in three steps, of which this file has the money group's part:
//  1. A request sets Move.To. The channel stays where it is until its cell releases it, which that does only off air.
//  2. Once the new cell has adopted it, Cell changes, and Move.From is set.
//  3. Once no gateway of the old cell can act on the old record, Move.From is cleared.

// CellsOf returns those whose gateways may serve a channel. A takedown waits for these alone.
func CellsOf(c *pb.Channel) []uint32 {
	if from := c.GetMove(); from != nil && from.From != nil {
		return []uint32{c.Cell, *from.From}
	}
	return []uint32{c.GetCell()}
}

// HasBeenIn reports whether a cell has the channel, has had it, or has been asked to take it.
func HasBeenIn(c *pb.Channel, cell uint32) bool {
	return c.GetCell() == cell || slices.Contains(c.GetMove().GetCells(), cell)
}

func destinationOf(c *pb.Channel) uint32 {
	if c.Move != nil && c.Move.To != nil {
		return *c.Move.To
	}
	return c.Cell
}

func isMoving(c *pb.Channel) bool { return c.Move != nil && (c.Move.To != nil || c.Move.From != nil) }

// askToMove changes a record that is not in the catalog yet. A move that is called off is one to the same cell, which may have released the channel.
func askToMove(c *pb.Channel, to uint32) {
	if destinationOf(c) != to {
		beginMove(c, to)
	}
}

func beginMove(c *pb.Channel, to uint32) {
	move := &pb.ChannelMove{Epoch: c.Move.GetEpoch() + 1, To: &to}
	move.Cells = slices.Compact(slices.Sorted(slices.Values(append([]uint32{c.Cell, to}, c.Move.GetCells()...))))
	if c.Move != nil {
		move.From = c.Move.From
	}
	c.Move = move
}

// inheritCell has a new channel of an old name begin where that name's playlist is, and move to the cell that it asks for.
func inheritCell(c, old *pb.Channel) {
	asked := c.Cell
	c.Cell, c.Move = old.Cell, old.Move
	askToMove(c, asked)
}

func (s *catalog) moveChannel(step *moneyv1.MoveChannel) error {
	c := s.channels[step.Channel]
	if c.GetMove() == nil || c.Move.Epoch != step.Epoch {
		return Refuse(Unmet, "channel %.80q has since been asked to move elsewhere", step.Channel)
	}
	changed := proto.CloneOf(c)
	switch move := changed.Move; {
	case step.Confirmed && move.From != nil:
		move.From = nil
	case !step.Confirmed && move.From == nil && move.To != nil:
		if changed.Cell, move.To = *move.To, nil; changed.Cell != c.Cell {
			move.From = new(c.Cell)
		}
	default:
		return nil
	}
	s.replaceChannel(c, changed)
	return nil
}

// restartMoves leaves alone a channel that is to stay where it is.
func (s *state) restartMoves(r *moneyv1.RestartMoves) {
	for _, name := range r.Channels {
		if c := s.catalog.channels[name]; c != nil && (c.Move != nil && c.Move.To != nil || s.membership.isLost(c.Cell)) {
			changed := proto.CloneOf(c)
			beginMove(changed, s.membership.successor(destinationOf(c)))
			s.catalog.replaceChannel(c, changed)
		}
	}
}

// countChannel keeps the counts by cell in step with the records. sign is 1 for one that comes, and -1 for one that goes.
func (s *catalog) countChannel(c *pb.Channel, sign int) {
	if delete(s.moving, c.Name); sign > 0 && isMoving(c) {
		s.moving[c.Name] = c
	}
	if c.Deleted {
		return
	}
	s.channelsIn[c.Cell] += sign
	a := s.accounts[c.Account]
	s.standbyReviews.add(a)
	a.restreamBytes += sign * restreamBytes(c.Restreams...)
	if c.Cell != 0 {
		if a.inOtherCells == nil {
			a.inOtherCells = map[uint32]int{}
		}
		a.inOtherCells[c.Cell] += sign
	}
}

// channelsIn counts an account's channels that are not deleted.
func (a *account) channelsIn(cell uint32) int {
	if cell != 0 {
		return a.inOtherCells[cell]
	}
	count := len(a.channels) - len(a.deleted)
	for _, elsewhere := range a.inOtherCells {
		count -= elsewhere
	}
	return count
}

// MovingChannels returns those whose moves have not ended. It returns none until a restore has its date, by which
// both cells are made to leap first. Otherwise one that had leapt could adopt the positions of one that had not.
func (m *Machine) MovingChannels() []*pb.Channel {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.lineage.Resuming {
		return nil
	}
	return slices.SortedFunc(maps.Values(m.catalog.moving), byName)
}

// CellsOfChannel is CellsOf, by name.
func (m *Machine) CellsOfChannel(name string) []uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return CellsOf(m.catalog.channels[name])
}

// CellsOfAccount is CellsOf, for all of an account's channels.
func (m *Machine) CellsOfAccount(name string) []uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	a, cells := m.catalog.accounts[name], map[uint32]bool{}
	if a == nil || len(m.membership.cells) == 0 {
		return []uint32{0}
	}
	for _, c := range a.channels {
		for _, cell := range CellsOf(c) {
			cells[cell] = cells[cell] || !c.Deleted
		}
	}
	return slices.DeleteFunc(keys(cells), func(cell uint32) bool { return !cells[cell] })
}
