package cell

import (
	"context"
	"time"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/version"
)

// This file takes staff's orders in the money group's place.

const (
	// moneyPatience is how long the money group has to answer before the cell takes an order.
	moneyPatience = time.Second
	// CalmReadEvery is how often a gateway reads the cell while the money group answers it.
	CalmReadEvery = 2 * time.Second
)

// A silence is a run of reports that the money group has not answered, from the start of the first to the end of the last.
type silence struct{ from, until time.Time }

// lasts is false once the next report is overdue, as on a node that has ceased to lead.
func (s *silence) lasts() bool {
	return s != nil && time.Since(s.until) < 2*reportEvery+stepTimeout
}

func (s *Server) callMoney(ctx context.Context, report *pb.ReportCellRequest) (*pb.ReportCellResponse, error) {
	from := time.Now()
	if earlier := s.silence.Load(); earlier.lasts() {
		from = earlier.from
	}
	taken, err := s.Report(ctx, report)
	if err == nil {
		s.silence.Store(nil)
	} else {
		s.silence.Store(&silence{from, time.Now()})
	}
	return taken, err
}

// probe finds out whether the money group answers.
func (s *Server) probe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, moneyPatience)
	defer cancel()
	_, _ = s.callMoney(ctx, new(pb.ReportCellRequest)) // It notes the outcome.
}

// Stop commits an admin's order, unless the money group answers. It returns once the channel's playlist group enforces it.
func (s *Server) Stop(ctx context.Context, adminKey []byte, r *pb.UpdateChannelRequest) (*pb.CellOrder, error) {
	if !s.silence.Load().lasts() {
		s.probe(ctx)
	}
	silent := s.silence.Load()
	if silent == nil {
		return nil, money.Refuse(money.Unmet, "the money group answers, so it takes the order")
	}
	asked, active := &pb.CellOrder{Request: r, Admin: adminKey}, s.Catalog().ActiveVersion()
	if active >= version.V9 {
		asked.Id = money.OrderID(adminKey, r)
	} else if err := s.catchUp(ctx, asked); err != nil {
		return nil, err
	}
	reply, err := s.propose(ctx, &cellv1.Command{Version: active, Change: &cellv1.Command_Order{Order: asked}})
	if err != nil {
		return nil, err
	}
	order, committed := reply.(*pb.CellOrder), time.Now()
	// A suspension also closes recordings, which gateways serve under their leases.
	for !s.enforce(order) || order.Request.GetSuspended() && s.mayLack(ctx, order, committed, silent.from) {
		if !pace.Sleep(ctx, poll) {
			return nil, ctx.Err()
		}
	}
	return order, nil
}

// mayLack reports whether a gateway may have a lease from either group, and not have the order. Each later lease of the cell's comes with it.
func (s *Server) mayLack(ctx context.Context, order *pb.CellOrder, committed, moneyLost time.Time) bool {
	now, unaware := time.Now(), true
	_ = s.withLeases(ctx, func() error { unaware = s.leases.AnyWithout(now, NumberOf(order)); return nil }) // A former leader waits the whole lease.
	// The money group may still answer some gateways, which the cell cannot know.
	return unaware && !witness.HasLapsed(committed, now) || !witness.HasLapsed(moneyLost, now) || now.Sub(committed) < CalmReadEvery*5/4
}
