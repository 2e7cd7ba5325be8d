package money

import (
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Staff name an operator's cells, and the ledger draws each worker's among them. A worker that chose its own could join
// the smallest with its gang, and become its checkers. One that must move first serves nobody, until its cell has nothing against it.

// cellForWorker is for one that joins.
func (s *funds) cellForWorker(o *operator, salt uint64) uint32 {
	if cells := slices.DeleteFunc(slices.Clone(o.Cells), func(cell uint32) bool { return s.membership.checkCell(cell) != nil }); len(cells) > 0 {
		return drawCell(salt, cells)
	}
	return drawCell(salt, s.membership.usableCells())
}

func (s *funds) setOperatorCells(caller *moneyv1.Caller, r *pb.SetOperatorCellsRequest) (*pb.Operator, error) {
	o := s.operators[r.Operator]
	return o.Operator, s.once(caller, o.scope(), r, func() error {
		for _, cell := range r.Cells {
			if err := s.membership.checkCell(cell); err != nil {
				return err
			}
		}
		o.Cells = slices.Compact(slices.Sorted(slices.Values(r.Cells)))
		for _, w := range o.workers {
			s.sendWorker(w, s.cellForWorker(o, w.Salt))
		}
		return nil
	})
}

func (s *funds) sendWorker(w *worker, to uint32) {
	if w.Cell == to && w.NextCell == nil {
		return
	}
	if w.NextCell = &to; w.Cell == to {
		w.NextCell = nil
	}
	s.feed.touch(w.Worker)
}

func (s *funds) moveWorkers(r *moneyv1.MoveWorkers) {
	for _, move := range r.Moves {
		if w, err := s.worker(move.Worker); err == nil && w.NextCell != nil && s.feed.versionOf(w.Worker) == move.Version {
			w.Cell, w.NextCell = *w.NextCell, nil
			s.feed.touch(w.Worker)
		}
	}
}

// Serves reports whether a worker's record lets it work for the gateways of a cell.
func Serves(w *pb.Worker, cell uint32) bool {
	return w.GetCell() == cell && (w == nil || w.NextCell == nil)
}

// A LeavingWorker is between two cells. Version is that of its record.
type LeavingWorker struct {
	Key     proof.Key
	Version uint64
}

// LeavingWorkers returns those that are leaving a cell.
func (m *Machine) LeavingWorkers(cell uint32) map[LeavingWorker]bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if len(m.membership.cells) == 0 {
		return nil
	}
	leaving := map[LeavingWorker]bool{}
	for key, w := range m.funds.workers {
		if w.NextCell != nil && w.Cell == cell {
			leaving[LeavingWorker{key, m.feed.versionOf(w.Worker)}] = true
		}
	}
	return leaving
}
