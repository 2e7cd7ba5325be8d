package cell

import (
	"context"
	"log/slog"
	"sync"
	"time"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	enforceEvery = 250 * time.Millisecond
	// reportEvery leaves a referee the time to file its verdict with the money group itself.
	reportEvery = 500 * time.Millisecond
	// stepTimeout is for one call or commit that nobody waits for.
	stepTimeout = 3 * time.Second
)

// Run does the cell's own work until ctx ends. Every node passes orders to the playlist groups that it leads, and the cell's leader does the rest.
func (s *Server) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	asLeader := func(every time.Duration, step func(context.Context) error) {
		pace.Repeat(ctx, every, func() {
			ctx, cancel := context.WithTimeout(ctx, stepTimeout)
			defer cancel()
			if !s.Leading() {
				return
			}
			if err := step(ctx); err != nil {
				slog.Debug("the cell will try again", "error", err)
			}
		})
	}
	loops.Go(func() { asLeader(reportEvery, s.report) })
	loops.Go(func() { asLeader(time.Second, s.stopLeasing) })
	loops.Go(func() { asLeader(deadlines.MoneyOutage, s.dropSettled()) })
	pace.Repeat(ctx, enforceEvery, s.enforceAll)
}

// report gives the money group the verdicts and orders that it may lack.
func (s *Server) report(ctx context.Context) error {
	report, settle := s.Machine.Report()
	if report == nil && s.Machine.Leasing() { // Gateways have lost the money group, so an order may come.
		s.probe(ctx)
	}
	if report == nil {
		return nil
	}
	taken, err := s.callMoney(ctx, report)
	if err != nil || taken.Verdicts+taken.Orders == 0 || taken.LifeUnixMs != s.Machine.Life() {
		return err
	}
	_, err = s.propose(ctx, &cellv1.Command{Change: &cellv1.Command_Settle{Settle: settle(taken)}})
	return err
}

// dropSettled returns a step that drops what the money group had at the step before. It does so by raising the floor, which is safe
// at any time. A whole outage later, it takes no gateway's lease away.
func (s *Server) dropSettled() func(context.Context) error {
	var due *cellv1.Floor
	return func(ctx context.Context) (err error) {
		if due != nil {
			_, err = s.propose(ctx, &cellv1.Command{Change: &cellv1.Command_Floor{Floor: due}})
		}
		due = s.Machine.settledFloor()
		return err
	}
}
