package sim

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/payments"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A gatewayHost starts its gateway again whenever that ends.
type gatewayHost struct {
	name string
	// cell is its setting.
	cell uint32
	// running is set once the ledger has answered its start, and process is nil until it has joined.
	running atomic.Bool
	process atomic.Pointer[gateway]
}

// A gateway is one process, with its real registry and payer. It is also their client of the ledger.
type gateway struct {
	*world
	name         string
	run          proof.Key
	clock        uint64
	cell         *cellGroup
	life         int64
	restoreEpoch uint64
	ctx          context.Context
	kill         context.CancelFunc
	registry     *registry.Registry
	payer        *payments.Payer
	stopping     atomic.Bool
	// missedCell is when a read of the cell last timed out, or nil.
	missedCell atomic.Pointer[time.Time]

	mu sync.Mutex
	// unsettled has the tickets that may yet be made void.
	unsettled map[*work.Pay]bool
	// readAt has when each group last served it a read that gives a lease.
	readAt map[string]time.Time
}

func (w *world) host(h *gatewayHost) {
	for starts := 0; w.ctx.Err() == nil && !w.isOver(); starts++ {
		g := &gateway{
			world: w, name: h.name, run: proof.Key(keyOf(fmt.Sprint(h.name, "/", starts))), clock: w.Uint64() | 1,
			unsettled: map[*work.Pay]bool{}, readAt: map[string]time.Time{},
		}
		g.ctx, g.kill = context.WithCancel(w.ctx)
		g.serve(h)
		g.kill()
		h.process.Store(nil)
		h.running.Store(false)
		pace.Sleep(w.ctx, w.upTo(5*time.Second))
	}
}

// serve returns once the process is killed, or hears of a restore.
func (g *gateway) serve(h *gatewayHost) {
	resolved := &pb.ResolveCellResponse{}
	if h.cell != 0 {
		var err error
		if resolved, err = callMoney(g.ctx, g.world, g.name, &pb.ResolveCellRequest{Cell: h.cell}, (*moneyLeader).resolveCell); err != nil {
			return
		}
	}
	g.cell = g.world.cell(resolved.Cell)
	start := &pb.StartRunRequest{Run: g.run[:], Cell: resolved.Cell, LinkAddress: g.name + ":1", Url: "http://" + g.name}
	life, err := callMoney(g.ctx, g.world, g.name, start, func(l *moneyLeader, _ context.Context, r *pb.StartRunRequest) (int64, error) {
		_, err := l.commit(g.caller(), &moneyv1.Command{Change: &moneyv1.Command_StartRun{StartRun: r}})
		return l.machine.Stats().Life, err
	})
	if err != nil {
		return
	}
	h.running.Store(true)
	g.life, g.registry = life, registry.New(g, 1<<20)
	g.registry.SetCell(resolved.Cell, func() int64 { return 0 })
	g.registry.Join(life, start.LinkAddress)
	g.registry.UseCell(registry.CellFollower{Cell: g, Run: g.run, Unfiled: func(int) []*pb.ConvictRequest { return nil }, Apply: g.applyCell})
	first, err := g.registry.Sync(g.ctx)
	if err != nil {
		return
	}
	g.restoreEpoch = uint64(first.RestoredUnixMs)
	g.payer = payments.New(g, g.run, first.Rules, g.dice, func(string, bool) {})
	g.payer.UseCell(g, life)
	apply := func(u registry.Update) { g.payer.Advance(ticket.Round(u.Round), u.Accounts) }
	apply(first)
	h.process.Store(g)
	g.tasks.Go(func() { g.payer.Run(g.ctx) })
	g.tasks.Go(func() { pace.Repeat(g.ctx, roundTime, func() { _ = g.payer.Report(g.ctx, g.beginReport) }) })
	if err := g.registry.Follow(g.ctx, apply); err != nil {
		g.tell("%s ends: %v", g.name, err)
		if g.money.leading.Load().machine.Fence(g.cell.number) != nil {
			g.kill()
			_ = g.payer.CloseWithoutCell(g.world.ctx, g.beginReport) // It ends in any case.
		}
	}
}

func (l *moneyLeader) resolveCell(_ context.Context, r *pb.ResolveCellRequest) (*pb.ResolveCellResponse, error) {
	return l.machine.ResolveCell(r)
}

// has reports whether its copy has a channel in its own cell.
func (g *gateway) has(c channel) bool {
	_, elsewhere := g.registry.Elsewhere(c.name)
	return !elsewhere
}

func (g *gateway) applyCell(u registry.CellUpdate) {
	if u.Riding {
		g.payer.Ride()
	}
}

// stop finishes its segments, and closes its books.
func (g *gateway) stop() {
	g.stopping.Store(true)
	pace.Sleep(g.ctx, sendFor)
	if g.payer.Close(g.ctx, g.beginReport) == nil && g.ctx.Err() == nil {
		g.noteClosed(g.run)
	}
	g.kill()
}

func (g *gateway) beginReport() *pb.ReportRequest {
	g.mu.Lock()
	defer g.mu.Unlock()
	request := &pb.ReportRequest{Unsettled: math.MaxUint64}
	for pay := range g.unsettled {
		request.Unsettled = min(request.Unsettled, uint64(pay.Book.Draw))
	}
	return request
}

func (g *gateway) caller() *moneyv1.Caller {
	return &moneyv1.Caller{Key: keyOf(g.name), Gateway: g.name}
}

func (g *gateway) noteRead(group string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.readAt[group] = time.Now()
}

func (g *gateway) lastRead(group string) time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.readAt[group]
}

// Sync implements registry.Ledger.
func (g *gateway) Sync(ctx context.Context, r *pb.SyncRequest) (*pb.SyncResponse, error) {
	reply, err := callMoney(ctx, g.world, g.name, r, func(l *moneyLeader, _ context.Context, r *pb.SyncRequest) (*pb.SyncResponse, error) { return l.sync(r) })
	if err == nil {
		g.noteRead(atMoney)
	}
	return reply, err
}

// ReadCell implements registry.Cell.
func (g *gateway) ReadCell(ctx context.Context, r *pb.ReadCellRequest) (*pb.ReadCellResponse, error) {
	news, err := callCell(ctx, g.cell, g.name, r, func(l *cellLeader, ctx context.Context, r *pb.ReadCellRequest) (*pb.ReadCellResponse, error) {
		return l.server.Read(ctx, r)
	})
	if news.GetLeased() {
		g.noteRead(g.cell.end)
	} else if err != nil {
		g.missedCell.Store(new(time.Now()))
	}
	return news, err
}

// BuyBooks implements payments.Ledger.
func (g *gateway) BuyBooks(ctx context.Context, r *pb.BuyBooksRequest) (*pb.BuyBooksResponse, error) {
	pace.Sleep(ctx, 5*time.Millisecond) // A refused order is made again at once, and the simulated clock moves only while all wait.
	return callMoney(ctx, g.world, g.name, r, func(l *moneyLeader, _ context.Context, r *pb.BuyBooksRequest) (*pb.BuyBooksResponse, error) {
		return replyAs[*pb.BuyBooksResponse](l.commit(g.caller(), &moneyv1.Command{Change: &moneyv1.Command_BuyBooks{BuyBooks: r}}))
	})
}

// Lodge implements payments.Ledger.
func (g *gateway) Lodge(ctx context.Context, r *pb.LodgeRequest) (*pb.LodgeResponse, error) {
	return callMoney(ctx, g.world, g.name, r, func(l *moneyLeader, _ context.Context, r *pb.LodgeRequest) (*pb.LodgeResponse, error) {
		l.machine.DropLosers(r)
		registration := &moneyv1.TicketRegistration{Request: r, Entropy: l.entropy()}
		return replyAs[*pb.LodgeResponse](l.commit(g.caller(), &moneyv1.Command{Change: &moneyv1.Command_Lodge{Lodge: registration}}))
	})
}

// Report implements payments.Ledger.
func (g *gateway) Report(ctx context.Context, r *pb.ReportRequest) (*pb.ReportResponse, error) {
	return callMoney(ctx, g.world, g.name, r, func(l *moneyLeader, _ context.Context, r *pb.ReportRequest) (*pb.ReportResponse, error) {
		reply, err := replyAs[*pb.ReportResponse](l.commit(g.caller(), &moneyv1.Command{Change: &moneyv1.Command_Report{Report: r}}))
		if err == nil {
			reply.StandbyHandedOver = l.machine.StandbyHandedOver(g.cell.number)
		}
		return reply, err
	})
}

// UseStandby implements payments.Cell.
func (g *gateway) UseStandby(ctx context.Context, r *pb.UseStandbyRequest) (*pb.UseStandbyResponse, error) {
	return callCell(ctx, g.cell, g.name, r, func(l *cellLeader, ctx context.Context, r *pb.UseStandbyRequest) (*pb.UseStandbyResponse, error) {
		return l.useStandby(ctx, g.name, r)
	})
}
