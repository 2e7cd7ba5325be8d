package ledger

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/version"
)

// This file is the money group's side of its dealings with each cell. They all cross the network, even within one node.

const (
	briefEvery, briefTimeout = 100 * time.Millisecond, 3 * time.Second
	// briefedConvictions is more than referees make between two briefings.
	briefedConvictions = 256
)

func (s *service) ReportCell(ctx context.Context, r *pb.ReportCellRequest) (*pb.ReportCellResponse, error) {
	if _, err := s.callingCell(ctx, r.CatalogLifeUnixMs); err != nil {
		return nil, err
	}
	return s.takeCellReport(ctx, r)
}

// takeCellReport stops at a verdict or an order that may yet be taken, and the cell reports it again.
func (s *service) takeCellReport(ctx context.Context, r *pb.ReportCellRequest) (*pb.ReportCellResponse, error) {
	reply := new(pb.ReportCellResponse)
	for _, verdict := range r.GetVerdicts() {
		if !isFinal(s.takeCellVerdict(ctx, verdict)) {
			break
		}
		reply.Verdicts++
	}
	for _, order := range r.GetOrders() {
		if !isFinal(s.takeCellOrder(ctx, order)) {
			break
		}
		reply.Orders++
	}
	reply.LifeUnixMs, reply.Version = s.machine.Stats().Life, s.machine.SyncVersion()
	if reply.Verdicts+reply.Orders == 0 {
		return reply, nil
	}
	return reply, s.awaitArchives(ctx)
}

// isFinal reports whether trying again would change nothing.
func isFinal(err error) bool {
	if _, refused := errors.AsType[*money.Refusal](err); refused && client.Refused(coded(err)) {
		slog.Warn("the money group refuses what the cell took in its place", "error", err)
		return true
	}
	return err == nil
}

func (s *service) takeCellVerdict(ctx context.Context, r *pb.ConvictRequest) error {
	if s.convictedOf(r) != nil {
		return nil
	}
	conviction, err := s.convictionBy(ctx, r)
	if err == nil {
		err = s.checkEngine(ctx, r)
	}
	if err == nil {
		_, err = s.propose(ctx, &moneyv1.Command{Caller: &moneyv1.Caller{}, Change: &moneyv1.Command_Convict{Convict: conviction}})
	}
	return err
}

func (s *service) takeCellOrder(ctx context.Context, o *pb.CellOrder) error {
	if o.Request == nil || !client.OnlyStops(o.Request) {
		return money.Refuse(money.Invalid, "a cell's order can only end or suspend a channel")
	}
	_, err := s.propose(ctx, money.CellOrderCommand(o, s.machine.ActiveVersion()))
	return err
}

func (s *service) floorAt(floor uint64) *pb.RaiseFloorRequest {
	return &pb.RaiseFloorRequest{LifeUnixMs: s.machine.Stats().Life, Version: floor, Revoked: s.machine.AllRevoked(), ConvictionsVersion: s.machine.SyncVersion()}
}

// raiseFloor returns once a cell has every revocation, and no gateway has its lease on a copy below that version: for these channels, or else for any.
func (s *service) raiseFloor(ctx context.Context, number uint32, floor uint64, onlyChannels ...string) error {
	r := s.floorAt(floor)
	if s.machine.ActiveVersion() >= version.V9 && len(onlyChannels) <= cell.MaxClosings/2 {
		r.OnlyChannels = onlyChannels
	}
	return confirmInCell(ctx, number, s.cellService(number).RaiseFloor, r)
}

// awaitCellOrders holds up a request that resumes a channel. A suspension that the cell has yet to report would otherwise undo it.
func (s *service) awaitCellOrders(ctx context.Context, r *pb.UpdateChannelRequest) error {
	if r == nil || r.Suspended == nil || *r.Suspended {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, briefTimeout)
	defer cancel()
	ask := s.floorAt(0)
	ask.AwaitsOrders = true
	return inEach(s.machine.CellsOfChannel(r.Name), func(cell uint32) error {
		if _, err := s.cellService(cell).RaiseFloor(ctx, ask); err != nil {
			return errors.New("the channel's cell has not said whether it holds a suspension")
		}
		return nil
	})
}

// briefCell tells a cell of the money group's life, and of each revocation and conviction, whatever becomes of the call that made it.
func (s *service) briefCell(ctx context.Context, cell uint32) {
	var told *pb.RaiseFloorRequest
	pace.Repeat(ctx, briefEvery, func() {
		if !s.node.Status(moneyGroup).Leading || !s.machine.Dates().Settled {
			told = nil
			return
		}
		held := s.machine.Held() // Before the version, which must have them.
		news := s.floorAt(0)
		since := s.playlists.Date() - deadlines.MoneyOutage.Milliseconds()
		news.Convictions = slices.DeleteFunc(held[max(len(held)-briefedConvictions, 0):], func(c *pb.Conviction) bool { return c.UnixMs < since })
		if told != nil {
			if told.ConvictionsVersion = news.ConvictionsVersion; proto.Equal(told, news) {
				return
			}
		}
		ctx, cancel := context.WithTimeout(ctx, briefTimeout)
		defer cancel()
		if _, err := s.cellService(cell).RaiseFloor(ctx, news); err == nil {
			told = proto.CloneOf(news)
		}
	})
}
