package ledger

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// The money group's leader carries out the moves that have been asked for. Each step is safe to repeat, so any later leader goes on with them.

const (
	moveEvery, moveTimeout = time.Second, 5 * time.Second
	movesAtOnce            = 16
	// A worker's last task in its old cell has been judged after workerDrain, so any dispute about that is open by then.
	workerDrain = maxVoidWait
)

func (s *service) SetOperatorCells(ctx context.Context, r *pb.SetOperatorCellsRequest) (*pb.Operator, error) {
	return change[*pb.Operator](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_SetOperatorCells{SetOperatorCells: r}})
}

// moveOutOf moves the channels and the workers that are leaving a cell.
func (s *service) moveOutOf(ctx context.Context, cell uint32) {
	idleSince := map[money.LeavingWorker]time.Time{}
	pace.Repeat(ctx, moveEvery, func() {
		if s.node.Status(moneyGroup).Leading {
			s.moveChannels(ctx, cell)
			s.confirmMoves(ctx, cell)
			s.moveWorkers(ctx, cell, idleSince)
		}
	})
}

func (s *service) moveChannels(ctx context.Context, from uint32) {
	byDestination := map[uint32][]*pb.Channel{}
	for _, c := range s.machine.MovingChannels() {
		if c.Cell == from && c.Move.From == nil {
			byDestination[c.Move.GetTo()] = append(byDestination[c.Move.GetTo()], c)
		}
	}
	_ = inEach(slices.Collect(maps.Keys(byDestination)), func(to uint32) error {
		var moves errgroup.Group
		moves.SetLimit(movesAtOnce)
		for _, c := range s.readyToMove(ctx, byDestination[to], from, to) {
			moves.Go(func() error { return s.moveChannel(ctx, c) })
		}
		if err := moves.Wait(); err != nil {
			slog.Debug("a channel has not moved yet", "error", err)
		}
		return nil
	})
}

// readyToMove leaves out channels that are on air. It returns none unless both cells have the catalog, and the new one a gateway:
// a channel that is released cannot broadcast until it is adopted.
func (s *service) readyToMove(ctx context.Context, channels []*pb.Channel, from, to uint32) (ready []*pb.Channel) {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	if to != from && !s.machine.HasGateways(to) || s.awaitControls(ctx, []uint32{from, to}, "") != nil {
		return nil
	}
	names := make([]string, len(channels))
	for i, c := range channels {
		names[i] = c.Name
	}
	activities, _ := s.describe(ctx, from, names, false) // With no answer, none is ready.
	for i, a := range activities {
		if !a.OnAir && !a.Reconnecting {
			ready = append(ready, channels[i])
		}
	}
	return ready
}

func (s *service) moveChannel(ctx context.Context, c *pb.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	released, err := s.cellService(c.Cell).ReleaseChannel(ctx, &pb.ReleaseChannelRequest{Channel: c.Name, Epoch: c.Move.Epoch})
	if err != nil {
		return err
	}
	if _, err = s.cellService(c.Move.GetTo()).AdoptChannel(ctx, &pb.AdoptChannelRequest{Channel: c.Name, Epoch: c.Move.Epoch, Handover: released.Handover}); err != nil {
		return err
	}
	if err = s.commitMove(ctx, c, false); err == nil {
		slog.Info("a channel has moved", "channel", c.Name, "from_cell", c.Cell, "to_cell", c.Move.GetTo())
	}
	return err
}

func (s *service) commitMove(ctx context.Context, c *pb.Channel, confirmed bool) error {
	step := &moneyv1.MoveChannel{Channel: c.Name, Epoch: c.Move.Epoch, Confirmed: confirmed}
	_, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_MoveChannel{MoveChannel: step}})
	return err
}

// confirmMoves ends those that have left a cell, once none of its gateways can serve them. Takedowns then wait for that cell no more.
func (s *service) confirmMoves(ctx context.Context, from uint32) {
	left := slices.DeleteFunc(s.machine.MovingChannels(), func(c *pb.Channel) bool { return c.Move.From == nil || *c.Move.From != from })
	if len(left) == 0 || s.awaitTakedown(ctx, []uint32{from}, s.machine.SyncVersion()) != nil {
		return
	}
	var moves errgroup.Group
	moves.SetLimit(movesAtOnce)
	for _, c := range left {
		moves.Go(func() error { return s.commitMove(ctx, c, true) })
	}
	_ = moves.Wait() // The next pass tries again.
}

// moveWorkers notes in idleSince when each was first sure to get no task in its old cell.
func (s *service) moveWorkers(ctx context.Context, from uint32, idleSince map[money.LeavingWorker]time.Time) {
	leaving := s.machine.LeavingWorkers(from)
	maps.DeleteFunc(idleSince, func(w money.LeavingWorker, _ time.Time) bool { return !leaving[w] })
	if len(leaving) == 0 || len(idleSince) < len(leaving) && s.awaitLeases(ctx, []uint32{from}) != nil {
		return
	}
	free, accused := new(moneyv1.MoveWorkers), s.accused()
	for w := range leaving {
		if since, known := idleSince[w]; !known {
			idleSince[w] = time.Now()
		} else if time.Since(since) > workerDrain && !accused(w.Key, from) {
			free.Moves = append(free.Moves, &moneyv1.MoveWorkers_Move{Worker: w.Key[:], Version: w.Version})
		}
	}
	if len(free.Moves) > 0 {
		_, _ = s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_MoveWorkers{MoveWorkers: free}}) // The next pass tries again.
	}
}
