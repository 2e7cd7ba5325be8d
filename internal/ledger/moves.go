package ledger

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
)

// The money group's leader carries out the moves that have been asked for. Each step is safe to repeat, so any later leader goes on with them.

const (
	moveEvery, moveTimeout = time.Second, 5 * time.Second
	movesAtOnce            = 16
	// restartsAtOnce keeps an entry of the money group to a few ms.
	restartsAtOnce = 500
	// A worker's last task in its old cell has been judged after workerDrain, so any dispute about that is open by then.
	workerDrain = maxVoidWait
)

func (s *service) SetOperatorCells(ctx context.Context, r *pb.SetOperatorCellsRequest) (*pb.Operator, error) {
	return change[*pb.Operator](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_SetOperatorCells{SetOperatorCells: r}})
}

// moveOutOf moves the channels and the workers that are leaving a cell.
func (s *service) moveOutOf(ctx context.Context, cell uint32) {
	idleSince, bars := map[money.LeavingWorker]time.Time{}, s.newBarCarrier(cell)
	go pace.Repeat(ctx, moveEvery, func() {
		if s.node.Status(moneyGroup).Leading {
			bars.carryToAll(ctx)
		}
	})
	pace.Repeat(ctx, moveEvery, func() {
		if s.node.Status(moneyGroup).Leading {
			s.moveChannels(ctx, cell, bars)
			s.confirmMoves(ctx, cell)
			s.moveWorkers(ctx, cell, idleSince)
		}
	})
}

func (s *service) moveChannels(ctx context.Context, from uint32, bars *barCarrier) {
	byDestination := map[uint32][]*pb.Channel{}
	for _, c := range s.machine.MovingChannels() {
		if c.Cell == from && c.Move.From == nil {
			byDestination[c.Move.GetTo()] = append(byDestination[c.Move.GetTo()], c)
		}
	}
	_ = inEach(slices.Collect(maps.Keys(byDestination)), func(to uint32) error {
		channels := byDestination[to]
		if s.machine.CheckLost(to) == nil {
			return s.restartMoves(ctx, channels) // The next pass takes them to its heir.
		}
		ready, err := s.readyToMove(ctx, channels, from, to)
		if err == nil && len(ready) > 0 {
			err = bars.carryTo(ctx, to, ready)
		}
		if err == nil {
			err = s.moveEach(ctx, ready)
		}
		if err != nil {
			slog.Debug("channels cannot move now", "from_cell", from, "to_cell", to, "error", err, "take_back", s.takeBack(ctx, from, channels))
		}
		return nil
	})
}

// moveEach stops at the first channel that was released and not adopted, or it would release all the rest to a cell that has died.
func (s *service) moveEach(ctx context.Context, channels []*pb.Channel) error {
	moves, going := errgroup.WithContext(ctx)
	moves.SetLimit(movesAtOnce)
	for _, c := range channels {
		if going.Err() == nil {
			moves.Go(func() error { return s.moveChannel(ctx, c) })
		}
	}
	return moves.Wait()
}

// takeBack has a cell go on with those channels that it has released, and that have not left. Their moves are tried again later.
func (s *service) takeBack(ctx context.Context, from uint32, channels []*pb.Channel) error {
	activities, err := s.describe(ctx, from, namesOf(channels), false)
	var current []*pb.Channel
	releasedAt := map[string]uint32{}
	for i, a := range activities {
		if c := channels[i]; a.ReleasedEpoch != 0 {
			if releasedAt[c.Name] = a.ReleasedEpoch; a.ReleasedEpoch >= c.Move.Epoch {
				current = append(current, c)
			}
		}
	}
	err = cmp.Or(err, s.restartMoves(ctx, current))
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	var adoptions errgroup.Group
	adoptions.SetLimit(movesAtOnce)
	for name, epoch := range releasedAt {
		// Only a later epoch shows that the move cannot yet be committed, though the other cell may have adopted the channel.
		if c := s.machine.ChannelRecord(name); c.GetCell() == from && c.GetMove().GetEpoch() > epoch {
			adoptions.Go(func() error {
				_, err := s.cellService(from).AdoptChannel(ctx, &pb.AdoptChannelRequest{Channel: name, Epoch: epoch})
				return err
			})
		}
	}
	return cmp.Or(adoptions.Wait(), err)
}

// restartMoves is refused before version 9, whose fence of a lost cell has redirected every move.
func (s *service) restartMoves(ctx context.Context, channels []*pb.Channel) error {
	for names := range slices.Chunk(namesOf(channels), restartsAtOnce) {
		if _, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_RestartMoves{RestartMoves: &moneyv1.RestartMoves{Channels: names}}}); err != nil {
			return err
		}
	}
	return nil
}

func namesOf(channels []*pb.Channel) []string { return pbconv.Slice(channels, (*pb.Channel).GetName) }

// readyToMove leaves out channels that are on air. It fails unless both cells have the catalog, and the new one a gateway:
// a channel that is released cannot broadcast until it is adopted.
func (s *service) readyToMove(ctx context.Context, channels []*pb.Channel, from, to uint32) (ready []*pb.Channel, _ error) {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	if to != from && !s.machine.HasGateways(to) {
		return nil, errors.New("the cell has no gateway")
	}
	if err := s.awaitControls(ctx, []uint32{from, to}, ""); err != nil {
		return nil, err
	}
	activities, err := s.describe(ctx, from, namesOf(channels), false)
	for i, a := range activities {
		if !a.OnAir && !a.Reconnecting {
			ready = append(ready, channels[i])
		}
	}
	return ready, err
}

func (s *service) moveChannel(ctx context.Context, c *pb.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	released, err := s.cellService(c.Cell).ReleaseChannel(ctx, &pb.ReleaseChannelRequest{Channel: c.Name, Epoch: c.Move.Epoch})
	if client.Refused(err) {
		return nil // It has been on air too lately.
	} else if err != nil {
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
	if len(left) == 0 || s.awaitTakedown(ctx, []uint32{from}, s.machine.SyncVersion(), namesOf(left)...) != nil {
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
