package ledger

import (
	"context"
	"slices"
	"sync"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/version"
)

// A barCarrier has bytes that failed a check in one cell barred in each other cell that their channel has gone to. The money group's leader runs it.
type barCarrier struct {
	service *service
	from    uint32

	mu    sync.Mutex
	cells map[uint32]*disputes.Cell
}

func (s *service) newBarCarrier(from uint32) *barCarrier {
	return &barCarrier{service: s, from: from, cells: map[uint32]*disputes.Cell{}}
}

func (b *barCarrier) cell(number uint32) *disputes.Cell {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cells[number] == nil {
		in := b.service.leader.InCell(number)
		b.cells[number] = disputes.NewCell(disputes.Nodes{Addresses: in.Nodes, Client: in.DisputeStores()})
	}
	return b.cells[number]
}

// carry does nothing before version 9, when a cell's nodes may not take the calls.
func (b *barCarrier) carry(ctx context.Context, cellsOf func(channel string) []uint32) error {
	active := b.service.machine.Cells()
	if len(active) == 1 || b.service.machine.ActiveVersion() < version.V9 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	return b.cell(b.from).CarryBars(ctx, func(channel string) (cells []*disputes.Cell) {
		for _, number := range cellsOf(channel) {
			if number != b.from && slices.Contains(active, number) {
				cells = append(cells, b.cell(number))
			}
		}
		return cells
	})
}

// carryTo comes before these channels move.
func (b *barCarrier) carryTo(ctx context.Context, to uint32, channels []*pb.Channel) error {
	cellsOf := map[string][]uint32{}
	for _, c := range channels {
		cellsOf[c.Name] = []uint32{to}
	}
	return b.carry(ctx, func(channel string) []uint32 { return cellsOf[channel] })
}

// carryToAll is for what a referee finds after a move. A cell that the channel has left again needs the ruling too, or it would go on accusing the worker.
func (b *barCarrier) carryToAll(ctx context.Context) {
	_ = b.carry(ctx, func(channel string) []uint32 { return b.service.machine.ChannelRecord(channel).GetMove().GetCells() }) // The next pass tries again.
}
