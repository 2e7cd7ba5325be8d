package sim

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	standbyv1 "github.com/tombola-live/tombola/api/tombola/standby/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/standby"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
)

// This file runs the cell's real server and exchanger on a stand-in for its Raft group.

type cellGroup struct {
	mu     sync.Mutex
	log    log
	leader *cellLeader
}

// A cellLeader is one node for one term. Once deposed, it goes on believing that it leads, but can neither commit nor read.
type cellLeader struct {
	*world
	term   uint64
	server *cell.Server
	// state is the machine as Raft has it.
	state  raft.Machine
	depose context.CancelFunc
	// turn keeps its commits and reads in order.
	turn chan struct{}
	// channels is its replica of the money group's, which may be far behind.
	channels map[string]*pb.Channel
}

// noPlaylists shares the cell's log. The simulation's playlists have a group of their own.
type noPlaylists struct{ raft.Machine }

func (noPlaylists) Freeze() func(io.Writer) error { return func(io.Writer) error { return nil } }
func (noPlaylists) Restore([]byte) error          { return nil }

// electCell has a new node catch up and lead. With a change, it is the first of a restored ledger.
func (w *world) electCell(change func(*log)) {
	channels := map[string]*pb.Channel{}
	for _, c := range w.inspect().GetChannels() {
		channels[c.Name] = c
	}
	g := w.cell
	g.mu.Lock()
	defer g.mu.Unlock()
	machine := cell.New()
	l := &cellLeader{world: w, term: 1, state: machine.Share([]raft.Machine{noPlaylists{}})[0], turn: make(chan struct{}, 1), channels: channels}
	if change != nil {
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
		if w.oneIn(2) {
			g.log.compact(l.state)
		}
	}
	skew := w.plan.skew(w.dice)
	l.server = cell.NewServer(cell.Config{
		Node: l, Machine: machine, Active: func() bool { return true }, Control: w.playlists.control,
		Date: func() int64 { return time.Now().Add(skew).UnixMilli() },
		Report: func(ctx context.Context, r *pb.ReportCellRequest) (*pb.ReportCellResponse, error) {
			return callMoney(ctx, w, atCell, r, (*moneyLeader).reportCell)
		},
	})
	exchanger := standby.Exchanger{
		State: &machine.Standby, Leading: l.server.Leading, Propose: l.server.ProposeStandby,
		Call: func(ctx context.Context, r *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error) {
			return callMoney(ctx, w, atCell, r, (*moneyLeader).exchangeStandby)
		},
	}
	var ctx context.Context
	ctx, l.depose = context.WithCancel(w.ctx)
	g.leader = l
	w.tasks.Go(func() { l.server.Run(ctx) })
	w.tasks.Go(func() { exchanger.Run(ctx) })
}

func (g *cellGroup) current() *cellLeader {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leader
}

// Status implements cell.Node.
func (l *cellLeader) Status(raft.GroupID) raft.Status {
	return raft.Status{Term: l.term, Leading: l.net.passes(atCell, atCell)}
}

// Propose implements cell.Node. An entry may commit though its proposer is told that it failed.
func (l *cellLeader) Propose(_ raft.GroupID, entry []byte, done func(any, error)) {
	l.inTurn(func(err error) {
		var result any
		if err == nil {
			result = l.cell.log.commit(l.state, entry)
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
		l.cell.mu.Lock()
		defer l.cell.mu.Unlock()
		if l.cell.leader != l || !l.net.passes(atCell, atCell) {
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
func callCell[Request proto.Message, Reply any](ctx context.Context, w *world, from string, r Request,
	serve func(*cellLeader, context.Context, Request) (Reply, error),
) (Reply, error) {
	return call(ctx, w, from, atCell, r, func(ctx context.Context, r Request) (none Reply, _ error) {
		l := w.cell.current()
		if err := l.server.ReadIndex(ctx); err != nil {
			return none, err
		}
		return serve(l, ctx, r)
	})
}

func (l *cellLeader) raiseFloor(ctx context.Context, r *pb.RaiseFloorRequest) (proto.Message, error) {
	return nil, l.server.RaiseFloor(ctx, r)
}

func (l *cellLeader) fileVerdict(ctx context.Context, verdict *pb.ConvictRequest) (proto.Message, error) {
	conviction := convictionBy(verdict)
	if !l.server.Machine.Covers(conviction) {
		if err := l.server.Ban(ctx, conviction, verdict); err != nil {
			return nil, err
		}
	}
	l.noteBan(proof.Key(conviction.Worker), atCell)
	return nil, nil
}

func (l *cellLeader) stopChannel(ctx context.Context, r *pb.UpdateChannelRequest) (proto.Message, error) {
	if l.server.Machine.Life() == 0 {
		return nil, errUnavailable
	}
	known := l.channels[r.Name]
	order, err := l.server.Stop(ctx, &pb.CellOrder{Request: r, Admin: admin.Key, EndsBefore: known.Ends, Suspended: known.Suspended})
	l.cell.mu.Lock()
	defer l.cell.mu.Unlock()
	if err == nil && l.cell.leader != l {
		return nil, errUnavailable
	} else if err == nil {
		l.cell.log.archived = len(l.cell.log.entries)
	}
	return order, err
}

func (l *cellLeader) useStandby(ctx context.Context, gateway string, r *pb.UseStandbyRequest) (*pb.UseStandbyResponse, error) {
	if l.server.Machine.Life() == 0 {
		r.LifeUnixMs = 0
	}
	cmd := &standbyv1.Command{Gateway: gateway, Change: &standbyv1.Command_Use{Use: r}}
	return replyAs[*pb.UseStandbyResponse](l.server.ProposeStandby(ctx, standby.Encode(cmd)))
}
