package sim

import (
	"fmt"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/version"
)

const (
	// calmStart lets the gateways join, and the cell get its first allowances.
	calmStart = 20 * time.Second
	// promisedOutage is how long video must go on without the money group.
	promisedOutage = 5 * time.Minute
	forGood        = 1000 * time.Hour
)

// A plan is what a seed fixes before its run.
type plan struct {
	// plain has no fault but one outage of the money group, and a gateway's death in it. No segment of a rich account may then be lost.
	plain bool
	// cells has their numbers, and gateways is for each.
	cells       []uint32
	gateways    int
	bookJobs    uint32
	deposits    map[string]uint64
	mishapOneIn int
	wrongClocks bool
	// raisesFloor has each takedown act as one that names no channel, such as the revocation of a key.
	raisesFloor bool
	cheatsFrom  []time.Duration
	// length is that of the faults. At most one restore, and one loss of a cell, come in it.
	length    time.Duration
	disasters []func(*world)
	// story takes the place of the faults that come at random, if it is set.
	story func(*world, *dice)
}

func newPlan(d *dice) *plan {
	p := &plan{
		cells: []uint32{0}, plain: d.oneIn(8), gateways: 2 + d.below(2), bookJobs: pick[uint32](d, 8, 30, 1000),
		deposits: map[string]uint64{"rich": 1e8, "poor": uint64(30_000 + d.below(200_000))},
		length:   promisedOutage, raisesFloor: d.oneIn(2),
	}
	if !p.plain {
		p.mishapOneIn, p.wrongClocks, p.length = pick(d, 0, 30, 300), d.oneIn(3), pick(d, time.Minute, 2*time.Minute, 7*time.Minute)
		if disaster := pick(d, nil, nil, nil, (*world).restore, (*world).restore, (*world).loseCell); disaster != nil {
			p.disasters = append(p.disasters, disaster)
		}
	}
	for range 3 {
		p.cheatsFrom = append(p.cheatsFrom, d.upTo(calmStart+p.length))
	}
	return p
}

// newPlanOfCells has two cells, of which one may be on the ledger's nodes.
func newPlanOfCells(d *dice) *plan {
	p := newPlan(d)
	if p.cells, p.gateways = pick(d, []uint32{1, 2}, []uint32{1, 2}, []uint32{0, 1}), 2; !p.plain {
		restore, lose := (*world).restore, (*world).loseOwnCell
		p.disasters = pick(d, nil, []func(*world){restore}, []func(*world){lose}, []func(*world){lose}, []func(*world){restore, lose}, []func(*world){lose, restore})
	}
	return p
}

// String leaves out the functions, whose addresses differ from one build to the next.
func (p *plan) String() string {
	plain := *p
	plain.disasters, plain.story = nil, nil
	return fmt.Sprintf("%+v", plain)
}

// skew returns the error of a new leader's wall clock.
func (p *plan) skew(d *dice) time.Duration {
	if !p.wrongClocks {
		return 0
	}
	return d.upTo(2*time.Hour) - time.Hour
}

// someTime is often near one of the limits, where a wrong rule shows.
func someTime(d *dice) time.Duration {
	return d.upTo(pick(d, time.Second, 2*witness.Lease, 2*witness.Lease, time.Minute, 2*deadlines.MoneyOutage))
}

// gatewayNames returns those that are set up for these cells, or else for any.
func (w *world) gatewayNames(of ...*cellGroup) (names []string) {
	for _, h := range w.gateways {
		if len(of) == 0 || slices.Contains(of, w.cell(h.cell)) {
			names = append(names, h.name)
		}
	}
	return names
}

// cutOffMoney leaves it alive, and drawing.
func (w *world) cutOffMoney(d time.Duration, from ...string) {
	w.tell("the money group is cut from %v for %v", from, d)
	for _, end := range from {
		w.net.cut(atMoney, end, d)
	}
}

// stopMoney takes its quorum away. Another node leads afterwards.
func (w *world) stopMoney(d time.Duration) {
	w.tell("the money group has no quorum for %v", d)
	w.net.down(atMoney, d)
	w.after(d, func() { w.electMoney(w.plan.skew(w.dice), nil) })
}

func (w *world) stopCell(g *cellGroup, d time.Duration) {
	w.tell("%s has no quorum for %v", g.end, d)
	w.net.down(g.end, d)
	g.elect(nil)
	g.playlists.elect(false)
}

func (w *world) killGateway(d *dice, planned bool) {
	if g := pick(d, w.gateways...).process.Load(); g != nil && planned {
		w.tell("%s is stopped", g.name)
		w.tasks.Go(g.stop)
	} else if g != nil {
		w.tell("%s is killed", g.name)
		g.kill()
	}
}

// playPlain is the outage that the cell is there for.
func (w *world) playPlain(d *dice) {
	if d.oneIn(2) {
		w.stopMoney(promisedOutage)
	} else {
		w.cutOffMoney(promisedOutage, slices.Concat(w.gatewayNames(), w.cellEnds(), []string{pick(d, atReferee, atStaff)})...)
	}
	w.after(d.upTo(promisedOutage), func() { w.killGateway(w.dice, false) })
	pace.Sleep(w.ctx, d.upTo(promisedOutage-time.Minute))
	asked := time.Now()
	if w.change(&pb.UpdateChannelRequest{Suspended: new(true)}); time.Since(asked) > 2*witness.Lease {
		w.broken("a suspension holds soon", "it took %v", time.Since(asked))
	}
	pace.Sleep(w.ctx, time.Until(w.began.Add(calmStart+promisedOutage)))
}

func (w *world) playFaults(d *dice) {
	w.tasks.Go(w.moderate)
	end := time.Now().Add(w.plan.length)
	disasterAt := time.Now().Add(d.upTo(w.plan.length))
	if d.oneIn(2) { // So that most of the other faults meet a long outage.
		length, g := d.upTo(2*w.plan.length), w.anyCell(d)
		w.cutOffMoney(length, append(w.gatewayNames(g), g.end)...)
	}
	if len(w.cells) > 1 {
		w.tasks.Go(func() {
			for pace.Sleep(w.ctx, w.upTo(time.Minute)) && !w.isHealed() {
				w.askToMove()
			}
		})
	}
	for disasters := w.plan.disasters; time.Now().Before(end); pace.Sleep(w.ctx, d.upTo(w.plan.length/8)) {
		if len(disasters) > 0 && time.Now().After(disasterAt) {
			disasters[0](w)
			disasters = disasters[1:]
		}
		w.fault(d)
	}
}

func (w *world) fault(d *dice) {
	ends := slices.Concat(w.gatewayNames(), []string{atMoney}, w.cellEnds(), []string{atStaff, atReferee})
	length := someTime(d)
	switch d.below(12) {
	case 0:
		w.stopMoney(length)
	case 1:
		w.stopMoney(0)
	case 2:
		w.stopCell(w.anyCell(d), length/8)
	case 3:
		w.stopCell(w.anyCell(d), 0)
	case 4, 5:
		w.cutOffMoney(length, slices.DeleteFunc(ends, func(end string) bool { return end == atMoney || d.oneIn(3) })...)
	case 6, 7:
		group := pick(d, append([]string{atMoney}, w.cellEnds()...)...)
		link := []string{group, pick(d, slices.DeleteFunc(ends, func(end string) bool { return end == group })...)}
		if d.oneIn(2) {
			slices.Reverse(link)
		}
		w.tell("what %s sends to %s is lost for %v", link[0], link[1], length)
		w.net.shut(link[0], link[1], length)
	case 8:
		w.killGateway(d, d.oneIn(2))
	case 9:
		name := pick(d, w.gatewayNames()...)
		w.tell("%s is cut off for %v", name, length/8)
		w.net.down(name, length/8)
	case 10:
		w.tasks.Go(w.withdraw)
	case 11:
		w.tasks.Go(w.overturn)
	}
}

// restore brings back the money group from its archives, which may lack their last entries, and with it cell 0 on the same nodes.
// Without that cell, it may have only an old backup. Gateways and other cells live through it.
func (w *world) restore() {
	whole := w.oneIn(2)
	w.restoreFrom(whole, !whole && w.cell(0) == nil && w.oneIn(2))
}

func (w *world) restoreFrom(whole, fromBackup bool) {
	downtime, home := 2*witness.Lease, w.cell(0)
	w.tell("the ledger is restored, whole: %t, from an old backup: %t", whole, fromBackup)
	if w.net.down(atMoney, downtime); home != nil {
		w.net.down(home.end, downtime)
		home.playlists.hearRestore(nil)
	}
	pace.Sleep(w.ctx, downtime-time.Millisecond)
	w.noteRestore(whole, fromBackup)
	lose := func(l *log) {
		if !whole {
			l.loseEnd(w.dice)
		}
	}
	replay := &moneyv1.Replay{Whole: whole, NewestLife: w.money.current().machine.Stats().Life}
	w.electMoney(0, func(l *log) {
		if fromBackup {
			l.archived = w.money.founded
		}
		lose(l)
		l.entries = append(l.entries, restoreEntry(replay))
		l.archived = len(l.entries)
	})
	if home != nil {
		home.elect(lose)
		home.playlists.elect(true)
	}
	w.tasks.Go(func() {
		for !w.money.current().machine.Dates().Settled && w.ctx.Err() == nil {
			time.Sleep(poll)
		}
		if dates := w.money.current().machine.Dates(); home != nil {
			home.playlists.hearRestore(&playlist.Restored{Epoch: dates.Restored, Founded: dates.Founded})
		}
		pace.Sleep(w.ctx, w.upTo(20*time.Second))
		w.tell("staff release the ledger: %v", w.commitAs(admin, releaseCommand()))
	})
}

// loseCell takes the only cell's quorum away for good. Nothing can empty it, so the money group must go on, and leave its standby money alone.
func (w *world) loseCell() {
	w.noteCellLost()
	w.stopCell(w.cells[0], forGood)
	w.net.lose(w.cells[0].end)
}

func restoreEntry(replay *moneyv1.Replay) []byte {
	return money.Encode(&moneyv1.Command{Version: version.Newest, Change: &moneyv1.Command_Restore{Restore: &moneyv1.Restore{Replay: replay}}})
}

func releaseCommand() *moneyv1.Command {
	return &moneyv1.Command{Change: &moneyv1.Command_ReleaseWithdrawals{ReleaseWithdrawals: &pb.ReleaseWithdrawalsRequest{}}}
}
