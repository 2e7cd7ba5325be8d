package sim

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	standbyv1 "github.com/tombola-live/tombola/api/tombola/standby/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/standby"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
)

// This file runs the cell's real server and exchanger on a stand-in for its Raft group.

type cellGroup struct {
	w      *world
	number uint32
	// end names it in the network.
	end       string
	playlists *playlistGroup
	// unlisted says that staff have taken it out of the network file.
	unlisted atomic.Bool

	mu sync.Mutex
	// mirrorLog is empty in cell 0.
	log, mirrorLog log
	leader         *cellLeader
}

func (w *world) newCell(number uint32) *cellGroup {
	g := &cellGroup{w: w, number: number, end: fmt.Sprint("cell-", number)}
	g.playlists = &playlistGroup{w: w, end: g.end, machine: playlist.NewMachine(), unknown: number != 0}
	return g
}

// A cellLeader is one node for one term. Once deposed, it goes on believing that it leads, but can neither commit nor read.
type cellLeader struct {
	*world
	group  *cellGroup
	term   uint64
	server *cell.Server
	// state is the machine as Raft has it.
	state  raft.Machine
	depose context.CancelFunc
	// turn keeps its commits and reads in order.
	turn chan struct{}
	// In cell 0, channels is its replica of the money group's, which may be far behind. Any other has a mirror, with its controls.
	channels map[string]*pb.Channel
	mirror   *money.Machine
	controls controls
}

// noPlaylists shares the cell's log. The simulation's playlists have a group of their own.
type noPlaylists struct{ raft.Machine }

func (noPlaylists) Freeze() func(io.Writer) error { return func(io.Writer) error { return nil } }
func (noPlaylists) Restore([]byte) error          { return nil }

// elect has a new node catch up and lead. With a change, it is the first of a restored ledger.
func (g *cellGroup) elect(change func(*log)) {
	w, channels := g.w, map[string]*pb.Channel{}
	for _, c := range w.inspect().GetChannels() {
		channels[c.Name] = c
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	machine := cell.New()
	l := &cellLeader{world: w, group: g, term: 1, state: machine.Share([]raft.Machine{noPlaylists{}})[0], turn: make(chan struct{}, 1), channels: channels}
	l.mirror = l.controls.follow(g.number)
	if g.mirrorLog.catchUp(l.mirror); change != nil {
		change(&g.log)
	}
	if g.log.catchUp(l.state); change != nil && machine.RestoreCommand() != nil {
		g.log.commit(l.state, machine.RestoreCommand())
	}
	if old := g.leader; old != nil {
		if change == nil {
			w.after(w.upTo(2*time.Second), old.depose)
		} else {
			old.depose() // A restore needs the old nodes stopped.
		}
		if len(channels) == 0 || change == nil && w.oneIn(3) {
			l.channels = old.channels
		}
		if l.term = old.term + 1; change == nil && !bytes.Equal(snapshotOf(old.state), snapshotOf(l.state)) {
			w.broken("P5", "a cell's node that caught up differs from the last leader")
		}
		if !bytes.Equal(old.mirror.Snapshot(), l.mirror.Snapshot()) {
			w.broken("P5", "a mirror that caught up differs from the last leader's")
		}
		if w.oneIn(2) {
			g.log.compact(l.state)
			g.mirrorLog.compact(l.mirror)
		}
	}
	skew := w.plan.skew(w.dice)
	l.server = cell.NewServer(cell.Config{
		Node: l, Machine: machine, Control: g.playlists.control, Enforced: g.playlists.enforced, HeldOrders: g.playlists.heldOrders,
		Catalog: l.catalog, CatalogHas: l.catalogHas,
		Date: func() int64 { return time.Now().Add(skew).UnixMilli() },
		Report: func(ctx context.Context, r *pb.ReportCellRequest) (*pb.ReportCellResponse, error) {
			r.CatalogLifeUnixMs = l.catalogLife()
			return callMoney(ctx, w, g.end, r, func(m *moneyLeader, ctx context.Context, r *pb.ReportCellRequest) (*pb.ReportCellResponse, error) {
				if err := m.checkCaller(g.number, r.CatalogLifeUnixMs); err != nil {
					return nil, err
				}
				return m.takeReport(ctx, r), nil
			})
		},
	})
	exchange := func(ctx context.Context, r *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error) {
		r.CatalogLifeUnixMs = l.catalogLife()
		return callMoney(ctx, w, g.end, r, func(m *moneyLeader, _ context.Context, r *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error) {
			return m.exchangeStandby(g.number, r)
		})
	}
	var ctx context.Context
	ctx, l.depose = context.WithCancel(w.ctx)
	g.leader = l
	w.tasks.Go(func() { l.server.Run(ctx) })
	w.tasks.Go(func() { l.server.ExchangeStandby(ctx, exchange) })
	if l.isOwn() {
		w.tasks.Go(func() { pace.Repeat(ctx, 2*poll, func() { l.mirrorOnce(ctx) }) })
	}
	if len(w.cells) > 1 {
		w.tasks.Go(func() { pace.Repeat(ctx, 2*poll, func() { l.enforceCatalog() }) })
	}
}

func (g *cellGroup) current() *cellLeader {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leader
}

// Status implements cell.Node.
func (l *cellLeader) Status(raft.GroupID) raft.Status {
	return raft.Status{Term: l.term, Leading: l.net.passes(l.group.end, l.group.end)}
}

// Propose implements cell.Node. An entry may commit though its proposer is told that it failed.
func (l *cellLeader) Propose(_ raft.GroupID, entry []byte, done func(any, error)) {
	l.inTurn(func(err error) {
		var result any
		if err == nil {
			result = l.group.log.commit(l.state, entry)
		}
		if l.oneIn(l.net.mishapOneIn) {
			err = errUnavailable
		}
		done(result, err)
	})
}

// ReadIndex implements cell.Node.
func (l *cellLeader) ReadIndex(_ raft.GroupID, done func(error)) { l.inTurn(done) }

// inTurn runs f under the group's lock, sometimes late, with an error unless this node then leads a quorum.
func (l *cellLeader) inTurn(f func(error)) {
	l.turn <- struct{}{}
	run := func() {
		defer func() { <-l.turn }()
		l.group.mu.Lock()
		defer l.group.mu.Unlock()
		if l.group.leader != l || !l.net.passes(l.group.end, l.group.end) {
			f(errUnavailable)
		} else {
			f(nil)
		}
	}
	if !l.oneIn(4 * l.net.mishapOneIn) {
		run()
		return
	}
	l.tasks.Go(func() {
		pace.Sleep(l.ctx, l.upTo(1500*time.Millisecond))
		run()
	})
}

// callCell calls a handler of whichever node leads when the request arrives, after its read index.
func callCell[Request proto.Message, Reply any](ctx context.Context, g *cellGroup, from string, r Request,
	serve func(*cellLeader, context.Context, Request) (Reply, error),
) (Reply, error) {
	return call(ctx, g.w, from, g.end, r, func(ctx context.Context, r Request) (none Reply, _ error) {
		l := g.current()
		if err := l.server.ReadIndex(ctx); err != nil {
			return none, err
		}
		return serve(l, ctx, r)
	})
}

func (l *cellLeader) raiseFloor(ctx context.Context, r *pb.RaiseFloorRequest) (proto.Message, error) {
	if r.LifeUnixMs != 0 && l.awaitMirror(ctx, r.LifeUnixMs, 0) != nil {
		return nil, errUnavailable
	}
	return nil, l.server.RaiseFloor(ctx, r)
}

// archive follows a commit whose caller must not be told of it before the cell's archives have it.
func (l *cellLeader) archive() error {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	if l.group.leader != l || l.group.unlisted.Load() {
		return errUnavailable
	}
	l.group.log.archived = len(l.group.log.entries)
	return nil
}

func (l *cellLeader) fileVerdict(ctx context.Context, verdict *pb.ConvictRequest) (proto.Message, error) {
	conviction := convictionBy(verdict)
	if !l.server.Machine.Covers(conviction) {
		if err := l.server.Ban(ctx, conviction, verdict); err != nil {
			return nil, err
		}
	}
	if l.isOwn() && l.archive() != nil { // Cell 0 is also tried with archives that are slow.
		return nil, errUnavailable
	}
	l.noteBan(proof.Key(conviction.Worker), l.group.end)
	return nil, nil
}

func (l *cellLeader) stopChannel(ctx context.Context, r *pb.UpdateChannelRequest) (proto.Message, error) {
	if l.server.Machine.Life() == 0 || l.knownChannel(r.Name) == nil {
		return nil, errUnavailable
	}
	order, err := l.server.Stop(ctx, admin.Key, r)
	if err == nil {
		err = l.archive()
	}
	return order, err
}

func (l *cellLeader) useStandby(ctx context.Context, gateway string, r *pb.UseStandbyRequest) (*pb.UseStandbyResponse, error) {
	if l.server.Machine.Life() == 0 {
		r.LifeUnixMs = 0
	}
	cmd := &standbyv1.Command{Gateway: gateway, Change: &standbyv1.Command_Use{Use: r}}
	answer, err := replyAs[*pb.UseStandbyResponse](l.server.ProposeStandby(ctx, standby.Encode(cmd)))
	if l.isOwn() && len(answer.GetSales()) > 0 {
		err = l.archive()
	}
	return answer, err
}
