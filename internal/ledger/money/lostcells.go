package money

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// Staff give a lost cell up in two commands. The fence refuses its nodes, and sends its gateways to its heir. Once none can serve
// it, and its archive has been imported, emptying frees its standby money and its workers. See journal/decisions/ledger/lost-cells.md.

func (s *membership) isLost(cell uint32) bool { return s.cells[cell].GetState() > pb.Cell_STATE_ACTIVE }

func (s *membership) isEmptied(cell uint32) bool {
	return s.cells[cell].GetState() == pb.Cell_STATE_EMPTIED
}

// checkServed has a node of a lost cell start afresh.
func (s *membership) checkServed(cell uint32) error {
	if s.isLost(cell) {
		return Refuse(Outlived, "cell %d was declared lost", cell)
	}
	return nil
}

// successor follows heirs, since one may have been lost too.
func (s *membership) successor(cell uint32) uint32 {
	for s.isLost(cell) {
		cell = s.cells[cell].Heir
	}
	return cell
}

// ResolveCell returns the cell that serves in this one's place, which is itself unless it is lost.
func (m *Machine) ResolveCell(r *pb.ResolveCellRequest) (*pb.ResolveCellResponse, error) {
	return read(m, func() (*pb.ResolveCellResponse, error) {
		return &pb.ResolveCellResponse{Cell: m.membership.successor(r.Cell)}, nil
	})
}

func (s *membership) replaceCell(changed *pb.Cell) {
	s.feed.drop(s.cells[changed.Number])
	s.cells[changed.Number] = changed
	s.feed.touch(changed)
}

func (s *state) fenceCell(r *pb.FenceCellRequest) (*pb.FenceCellResponse, error) {
	members := s.membership
	switch {
	case members.isLost(r.Cell):
		return members.describeFence(r.Cell), nil
	case r.Cell == 0:
		return nil, Refuse(Invalid, "cell 0 is on the ledger's own nodes, and cannot be emptied")
	case members.cells[r.Cell] == nil && s.catalog.channelsIn[r.Cell] == 0: // A restore may have lost the cell's record, and carried its channels over.
		return nil, Refuse(Unknown, "there is no cell %d", r.Cell)
	case r.Heir != nil && *r.Heir == r.Cell:
		return nil, Refuse(Invalid, "cell %d cannot be its own heir", r.Cell)
	}
	heir := s.likeliestHeir(r.Cell)
	if r.Heir != nil {
		heir = *r.Heir
	}
	if err := members.checkCell(heir); err != nil {
		return nil, err
	}
	members.replaceCell(&pb.Cell{Number: r.Cell, History: members.cells[r.Cell].GetHistory(), State: pb.Cell_STATE_EMPTYING, Heir: heir})
	if !s.since(version.V9) { // From then on RestartMoves does that, in entries that hold nothing up.
		s.catalog.changeChannels(s.catalog.channels, func(c *pb.Channel) bool { return destinationOf(c) == r.Cell }, func(c *pb.Channel) { askToMove(c, heir) })
	}
	return members.describeFence(r.Cell), nil
}

// likeliestHeir returns the cell with the most gateways, of those that are in touch.
func (s *state) likeliestHeir(lost uint32) uint32 {
	others := slices.DeleteFunc(s.membership.activeCells(), func(cell uint32) bool { return cell == lost })
	others = preferring(others, func(cell uint32) bool { return !s.funds.cellIsBehind(cell) })
	return slices.MaxFunc(others, func(a, b uint32) int {
		return cmp.Compare(len(s.membership.presentIn(a)), len(s.membership.presentIn(b)))
	})
}

func (s *catalog) changeChannels(among map[string]*pb.Channel, chosen func(*pb.Channel) bool, change func(*pb.Channel)) {
	for _, name := range keys(among) {
		if c := s.channels[name]; chosen(c) {
			changed := proto.CloneOf(c)
			change(changed)
			s.replaceChannel(c, changed)
		}
	}
}

// describeFence counts a gateway that is absent, since that may be cut off with the cell's nodes.
func (s *membership) describeFence(cell uint32) *pb.FenceCellResponse {
	fence := &pb.FenceCellResponse{Cell: s.cells[cell]}
	for _, name := range keys(s.gateways) {
		g := s.gateways[name]
		if removed := g.Absent && s.revoked[holder{proof.RoleGateway.String(), name}] != nil; g.Cell == cell && !g.Left && !removed && !s.isEmptied(cell) {
			fence.Gateways = append(fence.Gateways, name)
		}
	}
	return fence
}

// Fence returns nil for a cell that is not lost.
func (m *Machine) Fence(cell uint32) *pb.FenceCellResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if !m.membership.isLost(cell) {
		return nil
	}
	return m.membership.describeFence(cell)
}

// CheckStandbyEntry refuses one that no cell could have queued, and that the money group could not apply.
func CheckStandbyEntry(entry *pb.StandbyEntry) error {
	if slices.ContainsFunc(entry.Books, func(b *pb.Book) bool {
		return len(b.Id) != len(ticket.BookID{}) || b.Prize == 0 || len(entry.Run) != len(proof.Key{})
	}) {
		return Refuse(Invalid, "entry %d has a book without an id, a prize or a run", entry.Number)
	}
	return checkStubsForm(entry.Tickets)
}

// CheckLost refuses a cell that staff have not fenced.
func (m *Machine) CheckLost(cell uint32) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.membership.checkLost(cell)
}

func (s *membership) checkLost(cell uint32) error {
	if !s.isLost(cell) {
		return Refuse(Unmet, "cell %d has not been declared lost", cell)
	}
	return nil
}

// Import returns the command that takes entries from a lost cell's archive. More may follow, so its gateways' books go on waiting.
func Import(r *pb.ImportCellRequest, entropy []byte) *moneyv1.Command {
	exchange := &moneyv1.StandbyExchange{Cell: r.Cell, Entropy: entropy, Request: &pb.ExchangeStandbyRequest{Entries: r.Entries, Backlog: true}}
	return &moneyv1.Command{Change: &moneyv1.Command_ExchangeStandby{ExchangeStandby: exchange}}
}

func (s *state) emptyCell(r *pb.EmptyCellRequest) (*pb.EmptyCellResponse, error) {
	members := s.membership
	if err := members.checkLost(r.Cell); err != nil {
		return nil, err
	}
	if running := slices.DeleteFunc(members.describeFence(r.Cell).Gateways, func(name string) bool { return slices.Contains(r.DeadGateways, name) }); len(running) > 0 {
		return nil, Refuse(Unmet, "these gateways may still serve cell %d: %s", r.Cell, strings.Join(running, ", "))
	}
	if !members.isEmptied(r.Cell) {
		emptied := proto.CloneOf(members.cells[r.Cell])
		emptied.State, emptied.SilentGateways = pb.Cell_STATE_EMPTIED, r.SilentGateways
		members.replaceCell(emptied)
		s.funds.leaveLostCell(r.Cell, members.successor(r.Cell))
		s.catalog.changeChannels(s.catalog.moving, func(c *pb.Channel) bool { return hasLeft(c, r.Cell) }, func(c *pb.Channel) { c.Move.From = nil })
	}
	left := new(pb.EmptyCellResponse)
	for name, c := range s.catalog.channels { // Their order is no part of the state, and a sort would hold every group up.
		if c.Cell == r.Cell {
			left.Channels = append(left.Channels, name)
		}
	}
	return left, nil
}

func hasLeft(c *pb.Channel, cell uint32) bool {
	return c.Move != nil && c.Move.From != nil && *c.Move.From == cell
}

// leaveLostCell sends its workers where its channels go, so that those find as many as they had.
func (s *funds) leaveLostCell(lost, heir uint32) {
	if standby := s.standbys[lost]; standby != nil {
		s.resetStandby(standby)
	}
	for _, name := range keys(s.operators) {
		o := s.operators[name]
		if at := slices.Index(o.Cells, lost); at >= 0 {
			o.Cells = slices.Compact(slices.Sorted(slices.Values(slices.Replace(slices.Clone(o.Cells), at, at+1, heir))))
		}
		for _, w := range o.workers {
			switch {
			case w.Cell == lost:
				w.Cell = heir
				if w.NextCell != nil {
					w.Cell, w.NextCell = s.membership.successor(*w.NextCell), nil
				}
				s.feed.touch(w.Worker)
			case w.NextCell != nil && *w.NextCell == lost:
				s.sendWorker(w, heir)
			}
		}
	}
	s.countActive()
}

// moveChannel ends a move from an emptied cell with its adoption, since no gateway is left there to confirm it.
func (s *state) moveChannel(step *moneyv1.MoveChannel) error {
	from := s.catalog.channels[step.Channel].GetCell()
	if s.membership.isLost(from) && !s.membership.isEmptied(from) && !step.Confirmed {
		return Refuse(Unmet, "cell %d is being emptied", from)
	}
	if err := s.catalog.moveChannel(step); err != nil || !s.membership.isEmptied(from) || !hasLeft(s.catalog.channels[step.Channel], from) {
		return err
	}
	return s.catalog.moveChannel(&moneyv1.MoveChannel{Channel: step.Channel, Epoch: step.Epoch, Confirmed: true})
}

// Stranded returns those of some channels that are still in an emptied cell.
func (m *Machine) Stranded(cell uint32, names []string) (channels []*pb.Channel, _ error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if !m.membership.isEmptied(cell) {
		return nil, Refuse(Unmet, "cell %d has not been emptied", cell)
	}
	for _, name := range names {
		if c := m.catalog.channels[name]; c != nil && c.Cell == cell {
			channels = append(channels, c)
		}
	}
	return channels, nil
}

// BoundForLostCells returns those of some channels that are to stay in a lost cell, or to go to one.
func (m *Machine) BoundForLostCells(names []string) (channels []*pb.Channel) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, name := range names {
		if c := m.catalog.channels[name]; c != nil && m.membership.isLost(destinationOf(c)) {
			channels = append(channels, c)
		}
	}
	return channels
}
