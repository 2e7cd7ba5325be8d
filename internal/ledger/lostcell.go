package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/version"
)

// This file answers LostCellService. Package lostcell makes its calls.

// rescuesAtOnce is enough for the heir and the money group to commit them in batches.
const rescuesAtOnce = 128

// FenceCell commits only the first time, since staff ask again until the cell's gateways have left.
func (s *service) FenceCell(ctx context.Context, r *pb.FenceCellRequest) (*pb.FenceCellResponse, error) {
	if fence, err := current(ctx, s, func() (*pb.FenceCellResponse, error) { return s.machine.Fence(r.Cell), nil }); err != nil || fence != nil {
		return fence, err
	}
	return change[*pb.FenceCellResponse](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_FenceCell{FenceCell: r}})
}

func (s *service) ImportCell(ctx context.Context, r *pb.ImportCellRequest) (reply *pb.ImportCellResponse, err error) {
	if reply, err = current(ctx, s, func() (*pb.ImportCellResponse, error) { return new(pb.ImportCellResponse), s.machine.CheckLost(r.Cell) }); err != nil {
		return nil, err
	}
	if reply.Report, err = s.takeCellReport(ctx, r.Report); err != nil {
		return nil, err
	}
	for _, entry := range r.Entries {
		if err := money.CheckStandbyEntry(entry); err != nil {
			return nil, err
		} else if entry.Tickets != nil {
			s.machine.DropLosers(entry.Tickets)
		}
	}
	entropy := make([]byte, len(ticket.Seed{}))
	rand.Read(entropy)
	answer, err := s.propose(ctx, money.Import(r, entropy))
	if err != nil {
		return nil, err
	}
	s.logUnopenedBooks(r.Entries)
	reply.HandedOver = answer.(*pb.ExchangeStandbyResponse).HandedOver
	return reply, s.awaitArchives(ctx)
}

func (s *service) EmptyCell(ctx context.Context, r *pb.EmptyCellRequest) (*pb.EmptyCellResponse, error) {
	if s.machine.ActiveVersion() < version.V9 {
		r.SilentGateways = nil
	}
	return change[*pb.EmptyCellResponse](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_EmptyCell{EmptyCell: r}})
}

func (s *service) RescueChannels(ctx context.Context, r *pb.RescueChannelsRequest) (*pb.RescueChannelsResponse, error) {
	handovers := map[string][]byte{}
	for _, c := range r.Channels {
		handovers[c.Name] = c.Handover
	}
	names := slices.Collect(maps.Keys(handovers))
	if err := s.readIndex(ctx); err != nil {
		return nil, err
	}
	if err := s.restartMoves(ctx, s.machine.BoundForLostCells(names)); err != nil {
		return nil, err
	}
	channels, err := s.machine.Stranded(r.Cell, names)
	if err != nil {
		return nil, err
	}
	var heirs []uint32
	for _, c := range channels {
		if !slices.Contains(heirs, c.Move.GetTo()) {
			heirs = append(heirs, c.Move.GetTo())
		}
	}
	s.audience.endLost(channels)
	dates := s.machine.Dates()
	today := max(uint64(s.playlists.Date()), dates.Newest+1)
	adopt := func(c *pb.Channel) error {
		_, err := s.cellService(c.Move.GetTo()).AdoptChannel(ctx, &pb.AdoptChannelRequest{
			Channel: c.Name, Epoch: c.Move.Epoch, Handover: handovers[c.Name], LostUnixMs: today, FoundedUnixMs: dates.Founded,
		})
		return err
	}
	for _, step := range []func() error{
		func() error { return s.awaitControls(ctx, heirs, "") },
		func() error { return eachChannel(channels, adopt) },
		func() error { return s.awaitControls(ctx, heirs, "") },
		func() error {
			return eachChannel(channels, func(c *pb.Channel) error { return s.commitMove(ctx, c, false) })
		},
	} {
		if err := step(); err != nil {
			return nil, errors.New("the cell that takes the channels over has not confirmed them: " + err.Error())
		}
	}
	// One that had only just come to the lost cell moves once its last cell's gateways know of that.
	if left, _ := s.machine.Stranded(r.Cell, names); len(left) > 0 {
		return nil, fmt.Errorf("channel %q has not finished its move from cell %d", left[0].Name, left[0].Move.GetFrom())
	}
	slog.Info("channels have left a lost cell", "cell", r.Cell, "channels", len(channels))
	return &pb.RescueChannelsResponse{}, s.awaitArchives(ctx)
}

func eachChannel(channels []*pb.Channel, do func(*pb.Channel) error) error {
	var all errgroup.Group
	all.SetLimit(rescuesAtOnce)
	for _, c := range channels {
		all.Go(func() error { return do(c) })
	}
	return all.Wait()
}

func (s *service) ResolveCell(ctx context.Context, r *pb.ResolveCellRequest) (*pb.ResolveCellResponse, error) {
	return current(ctx, s, func() (*pb.ResolveCellResponse, error) { return s.machine.ResolveCell(r) })
}
