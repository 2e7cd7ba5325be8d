package sim

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file is the money group, and a model of the handlers in package ledger.

const poll = 100 * time.Millisecond

var admin = &moneyv1.Caller{Key: keyOf("admin"), Admin: true}

type moneyGroup struct {
	mu     sync.Mutex
	log    log
	leader *moneyLeader
	// leading is the leader too, for those who must not take the lock.
	leading atomic.Pointer[moneyLeader]
	// founded counts the entries of its first backup.
	founded int
}

// A moneyLeader is one node for one term.
type moneyLeader struct {
	*world
	term    uint64
	machine *money.Machine
	depose  context.CancelFunc
	// skew is the error of its wall clock.
	skew time.Duration
	// copies is by cell, and controls are cell 0's.
	copies   map[uint32]*witness.Tally
	controls controls
}

// electMoney has a new node catch up and lead. With changes, it is the first of a restored ledger.
func (w *world) electMoney(skew time.Duration, change func(*log)) *moneyLeader {
	g := w.money
	g.mu.Lock()
	defer g.mu.Unlock()
	l := &moneyLeader{world: w, term: 1, skew: skew, copies: map[uint32]*witness.Tally{}}
	l.machine = l.controls.follow(0)
	if change != nil {
		change(&g.log)
	}
	g.log.catchUp(l.machine)
	if old := g.leader; old != nil {
		old.depose()
		if l.term = old.term + 1; change == nil && !bytes.Equal(old.machine.Snapshot(), l.machine.Snapshot()) {
			w.broken("P5", "a money node that caught up differs from the last leader")
		}
		if w.oneIn(2) {
			g.log.compact(l.machine)
		}
	}
	var ctx context.Context
	ctx, l.depose = context.WithCancel(w.ctx)
	for _, g := range w.cells {
		l.copies[g.number] = new(witness.Tally)
		l.copies[g.number].Lead(time.Now(), l.term)
		w.tasks.Go(func() { l.briefCell(ctx, g) })
	}
	g.leader = l
	g.leading.Store(l)
	w.tasks.Go(func() {
		for pace.Sleep(ctx, roundTime) {
			l.draw()
		}
	})
	w.tasks.Go(func() { l.moveChannels(ctx) })
	return l
}

func (g *moneyGroup) current() *moneyLeader {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leader
}

// callMoney calls a handler of whichever node leads when the request arrives. A restore stops the old nodes, so none answers after it.
func callMoney[Request proto.Message, Reply any](ctx context.Context, w *world, from string, r Request,
	serve func(*moneyLeader, context.Context, Request) (Reply, error),
) (Reply, error) {
	return call(ctx, w, from, atMoney, r, func(ctx context.Context, r Request) (none Reply, _ error) {
		restores := w.restores.Load()
		reply, err := serve(w.money.current(), ctx, r)
		if w.restores.Load() != restores {
			return none, errUnavailable
		}
		return reply, err
	})
}

// commit fails unless this node leads a quorum.
func (l *moneyLeader) commit(caller *moneyv1.Caller, cmd *moneyv1.Command) (proto.Message, error) {
	g := l.money
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.leader != l || !l.net.passes(atMoney, atMoney) {
		return nil, errUnavailable
	}
	cmd.Caller, cmd.UnixMs, cmd.Leadership = caller, time.Now().UnixMilli(), l.term
	if l.machine.Dates().Settled { // The nodes outvote a wrong clock. Only the date of a restore relies on that.
		cmd.UnixMs += l.skew.Milliseconds()
	}
	cmd.Version = l.machine.VersionOf(cmd)
	result := g.log.commit(l.machine, money.Encode(cmd)).(money.Result)
	return result.Reply, result.Err
}

// archive follows a commit whose caller must not be told of it before a restore would keep it.
func (l *moneyLeader) archive(reply proto.Message, err error) (proto.Message, error) {
	l.money.mu.Lock()
	defer l.money.mu.Unlock()
	if l.money.leader != l {
		return nil, errUnavailable
	}
	l.money.log.archived = len(l.money.log.entries)
	return reply, err
}

func replyAs[Reply proto.Message](reply proto.Message, err error) (Reply, error) {
	typed, _ := reply.(Reply)
	return typed, err
}

// draw also passes the waiting orders to the playlist group.
func (l *moneyLeader) draw() {
	draw := &pb.Draw{Round: l.machine.Stats().Round + 1, Seed: l.entropy()}
	if _, err := l.commit(nil, &moneyv1.Command{Change: &moneyv1.Command_Draw{Draw: draw}}); err == nil {
		l.pushControls()
	}
}

// pushControls reports whether cell 0's playlist group has them all.
func (l *moneyLeader) pushControls() bool {
	l.money.mu.Lock()
	defer l.money.mu.Unlock()
	if g := l.cell(0); g != nil && l.money.leader == l && l.net.passes(atMoney, g.end) {
		return l.controls.push(g.playlists)
	}
	return l.controls.push(nil)
}

func (l *moneyLeader) awaitControls(ctx context.Context, cells ...uint32) error {
	r := &pb.AwaitControlsRequest{LifeUnixMs: l.machine.Stats().Life, Version: l.machine.SyncVersion()}
	for _, number := range l.machine.WithUnawareCells(cells) {
		var err error
		if number == 0 {
			err = await(ctx, l.pushControls)
		} else {
			_, err = callCell(ctx, l.cell(number), atMoney, r, (*cellLeader).awaitControls)
		}
		if err != nil {
			return errUnavailable
		}
	}
	return nil
}

// awaitLeases returns once no gateway of these cells has a lease on a copy without the last commit.
func (l *moneyLeader) awaitLeases(ctx context.Context, cells []uint32, onlyChannels ...string) error {
	version := l.machine.SyncVersion()
	for _, number := range l.machine.WithUnawareCells(cells) {
		recent := l.machine.RecentLinkAddresses(number)
		noneBehind := func() bool { return len(l.copies[number].Leased(time.Now(), version, recent)) == 0 }
		headStart, stop := context.WithTimeout(ctx, cell.FloorDelay)
		_ = await(headStart, noneBehind) // Those that are still behind are waited for below.
		stop()
		floor := l.floorAt(version)
		floor.OnlyChannels = onlyChannels
		if _, err := callCell(ctx, l.cell(number), atMoney, floor, (*cellLeader).raiseFloor); err != nil || await(ctx, noneBehind) != nil {
			return errUnavailable
		}
	}
	return nil
}

// checkCaller refuses a cell that is lost, or has a catalog of another life.
func (l *moneyLeader) checkCaller(cell uint32, catalogLife int64) error {
	if err := l.machine.CheckCell(cell); err != nil || cell == 0 || catalogLife == l.machine.Stats().Life {
		return err
	}
	return money.Refuse(money.Outlived, "the cell has not read the catalog since the restore")
}

func (l *moneyLeader) sync(r *pb.SyncRequest) (*pb.SyncResponse, error) {
	l.copies[r.Cell].Note(time.Now(), witness.Read{Address: r.LinkAddress, Version: r.Version})
	reply, err := l.machine.Sync(r)
	for _, worker := range reply.GetWorkers() {
		if c := l.machine.HeldConviction(proof.Key(worker.Key)); c != nil && r.Version > 0 && worker.HeldUntil > 0 {
			reply.Convictions = append(reply.Convictions, c)
		}
	}
	return reply, err
}

func convictionBy(verdict *pb.ConvictRequest) *pb.Conviction {
	receipt := new(proof.Receipt)
	must(canon.Unmarshal(verdict.Receipt, receipt))
	return &pb.Conviction{Id: money.ConvictionID(receipt), Worker: receipt.Worker[:], Receipt: verdict.Receipt}
}

func (l *moneyLeader) convict(_ context.Context, verdict *pb.ConvictRequest) (proto.Message, error) {
	conviction := convictionBy(verdict)
	reply, err := l.archive(l.commit(&moneyv1.Caller{}, &moneyv1.Command{Change: &moneyv1.Command_Convict{Convict: conviction}}))
	if err == nil {
		l.noteBan(proof.Key(conviction.Worker), atMoney)
	}
	return reply, err
}

func (l *moneyLeader) takeReport(ctx context.Context, r *pb.ReportCellRequest) *pb.ReportCellResponse {
	isFinal := func(_ proto.Message, err error) bool {
		refusal, refused := errors.AsType[*money.Refusal](err)
		return err == nil || refused && refusal.Reason != money.Unfounded && refusal.Reason != money.Early
	}
	reply := new(pb.ReportCellResponse)
	for _, verdict := range r.GetVerdicts() {
		if !isFinal(l.convict(ctx, verdict)) {
			break
		}
		reply.Verdicts++
	}
	for _, o := range r.GetOrders() {
		merge := money.CellOrderCommand(o, l.machine.ActiveVersion())
		if !isFinal(l.archive(l.commit(admin, merge))) {
			break
		}
		reply.Orders++
	}
	l.pushControls()
	reply.LifeUnixMs, reply.Version = l.machine.Stats().Life, l.machine.SyncVersion()
	return reply
}

func (l *moneyLeader) exchangeStandby(cell uint32, r *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error) {
	if err := l.checkCaller(cell, r.CatalogLifeUnixMs); err != nil {
		return nil, err
	}
	plan, err := l.machine.PlanStandby(cell, r, nil)
	answer := plan.Answer
	if err == nil && plan.Exchange != nil {
		plan.Exchange.Entropy = l.entropy()
		answer, err = replyAs[*pb.ExchangeStandbyResponse](l.commit(&moneyv1.Caller{}, &moneyv1.Command{Change: &moneyv1.Command_ExchangeStandby{ExchangeStandby: plan.Exchange}}))
	}
	if err != nil {
		return nil, err
	}
	if len(r.Entries) > 0 && !l.oneIn(l.net.mishapOneIn) { // A slow archive does not hold the handover up.
		_, _ = l.archive(nil, nil)
	}
	answer.Limits = plan.Limits
	return answer, nil
}

func (l *moneyLeader) floorAt(version uint64) *pb.RaiseFloorRequest {
	return &pb.RaiseFloorRequest{LifeUnixMs: l.machine.Stats().Life, Version: version, ConvictionsVersion: l.machine.SyncVersion()}
}

// briefCell tells a cell of the money group's life and its convictions, whenever they have changed.
func (l *moneyLeader) briefCell(ctx context.Context, g *cellGroup) {
	var told *pb.RaiseFloorRequest
	for pace.Sleep(ctx, 5*poll) {
		held := l.machine.Held()
		news := l.floorAt(0)
		if news.Convictions = held; told != nil {
			told.ConvictionsVersion = news.ConvictionsVersion
		}
		if !l.machine.Dates().Settled || !l.isActive(g.number) || proto.Equal(told, news) {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		if _, err := callCell(ctx, g, atMoney, news, (*cellLeader).raiseFloor); err == nil {
			told = news
		}
		cancel()
	}
}

// updateChannel returns once the playlist group has the change, and no gateway has a lease on a copy without it.
func (l *moneyLeader) updateChannel(ctx context.Context, r *pb.UpdateChannelRequest) (proto.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, 13*time.Second)
	defer cancel()
	for _, number := range l.machine.CellsOfChannel(r.Name) {
		if r.Suspended == nil || *r.Suspended {
			break
		}
		ask := l.floorAt(0)
		ask.AwaitsOrders = true
		if _, err := callCell(ctx, l.cell(number), atMoney, ask, (*cellLeader).raiseFloor); err != nil {
			return nil, errUnavailable
		}
	}
	changed, err := replyAs[*pb.Channel](l.archive(l.commit(admin, &moneyv1.Command{Change: &moneyv1.Command_UpdateChannel{UpdateChannel: r}})))
	if err == nil {
		err = l.awaitControls(ctx, money.CellsOf(changed)...)
	}
	if err == nil && (r.Suspended != nil || r.Settings != nil) {
		onlyChannels := []string{r.Name}
		if l.plan.raisesFloor {
			onlyChannels = nil
		}
		err = l.awaitLeases(ctx, money.CellsOf(changed), onlyChannels...)
	}
	return changed, err
}
