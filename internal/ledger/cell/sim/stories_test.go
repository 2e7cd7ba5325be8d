package sim

import (
	"fmt"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// Some rules matter only if three or four things happen in one order, which faults at random do in one run of hundreds.
// A story makes them happen. Its seed still picks the network, the times and the lost messages.

// These name the plans. The first two have faults at random.
const (
	oneCell  = "one cell"
	twoCells = "two cells"

	afterRestore  = "a restore"
	unbanned      = "cheats whom no group hears of"
	lateOutage    = "an outage that meets a draw"
	lostAnswers   = "a handover whose answers are lost"
	split         = "the money group reaches only the cell"
	lostMove      = "a restore loses a move to a cut-off cell"
	lostInOutage  = "a cell dies in an outage"
	lostButAtWork = "a lost cell goes on working"
)

var stories = map[string]struct {
	cells []uint32
	play  func(*world, *dice)
}{
	afterRestore:  {[]uint32{0}, (*world).playRestore},
	unbanned:      {[]uint32{0}, (*world).playUnbanned},
	lateOutage:    {[]uint32{0}, (*world).playLateOutage},
	lostAnswers:   {[]uint32{0}, (*world).playLostAnswers},
	split:         {[]uint32{0}, (*world).playSplit},
	lostMove:      {[]uint32{1, 2}, (*world).playLostMove},
	lostInOutage:  {[]uint32{1, 2}, (*world).playLostInOutage},
	lostButAtWork: {[]uint32{1, 2}, (*world).playLostButAtWork},
}

func planNamed(name string) func(*dice) *plan {
	switch name {
	case oneCell:
		return newPlan
	case twoCells:
		return newPlanOfCells
	}
	return func(d *dice) *plan {
		p := newPlan(d)
		p.plain, p.gateways, p.cells, p.story = false, 2, stories[name].cells, stories[name].play
		for i := range p.cheatsFrom {
			p.cheatsFrom[i] = calmStart + d.upTo(time.Minute)
		}
		return p
	}
}

func (w *world) sleep(d time.Duration) { pace.Sleep(w.ctx, d) }

func (w *world) turnPrivate() {
	w.change(&pb.UpdateChannelRequest{Settings: &pb.ChannelSettings{Private: new(true)}})
}

// cellOf returns the one that has a channel, by the money group.
func (w *world) cellOf(c channel) *cellGroup {
	return w.cell(w.money.current().machine.TermsOf(c.name).Channel.Cell)
}

func (w *world) cutOffCell(g *cellGroup, d time.Duration) {
	w.cutOffMoney(d, append(w.gatewayNames(g), g.end)...)
}

// playRestore takes the playlists back to a backup in which they are on air.
func (w *world) playRestore(d *dice) {
	for range 4 {
		w.stopCell(w.cells[0], 0)
	}
	w.sleep(d.upTo(time.Minute))
	w.restore()
}

func (w *world) playUnbanned(*dice) {
	const length = 4 * time.Minute
	w.tell("the referee is cut off for %v", length)
	w.net.down(atReferee, length)
	w.sleep(length)
}

// playLateOutage begins when books that last have few rounds left.
func (w *world) playLateOutage(d *dice) {
	w.sleep(time.Duration(w.inspect().Rules.BookRounds)*roundTime - d.upTo(promisedOutage))
	w.cutOffCell(w.cells[0], promisedOutage)
	w.sleep(promisedOutage)
}

func (w *world) playLostAnswers(d *dice) {
	const length = 4 * time.Minute
	g := w.cells[0]
	w.cutOffMoney(length, w.gatewayNames()...)
	w.net.shut(g.end, atMoney, d.upTo(time.Minute))
	w.net.shut(atMoney, g.end, length)
	w.sleep(length)
}

// playSplit has the gateways learn of bans and of a takedown only from the money group's word to the cell.
func (w *world) playSplit(d *dice) {
	const length = 4 * time.Minute
	w.cutOffMoney(length, w.gatewayNames()...)
	w.net.cut(atReferee, w.cells[0].end, length)
	if w.sleep(time.Minute + d.upTo(time.Minute)); d.oneIn(2) { // So that they have no lease as it is confirmed, and ask for one later.
		for _, name := range w.gatewayNames() {
			w.net.cut(name, w.cells[0].end, 3*witness.Lease)
		}
	}
	w.turnPrivate()
	if w.sleep(time.Minute); !w.plan.raisesFloor {
		w.checkOnAir(steady)
	}
}

func (w *world) playLostMove(d *dice) {
	to := w.otherThan(w.cellOf(moderated))
	w.change(&pb.UpdateChannelRequest{Suspended: new(true)}) // Only a channel that is off air moves.
	move := &pb.UpdateChannelRequest{RequestId: fmt.Sprint(w.Uint64()), Name: moderated.name, Cell: &to.number}
	must(w.commitAs(admin, &moneyv1.Command{Change: &moneyv1.Command_UpdateChannel{UpdateChannel: move}}))
	for deadline := time.Now().Add(5 * time.Minute); w.cellOf(moderated) != to && time.Now().Before(deadline); {
		w.sleep(time.Second)
	}
	w.change(&pb.UpdateChannelRequest{Suspended: new(false)})
	w.sleep(2 * witness.Lease)
	w.cutOffCell(to, time.Minute+d.upTo(2*time.Minute))
	w.restoreFrom(false, true)
	w.sleep(d.upTo(30 * time.Second))
	w.turnPrivate()
}

func (w *world) playLostInOutage(d *dice) {
	g := pick(d, w.cells...)
	w.sleep(d.upTo(time.Minute))
	w.cutOffMoney(3*time.Minute, slices.Concat(w.gatewayNames(g), []string{g.end, atReferee})...)
	w.sleep(2 * time.Minute)
	w.lose(&loss{group: g, whole: true}, true, false)
	w.sleep(time.Minute)
}

func (w *world) playLostButAtWork(d *dice) {
	w.lose(&loss{group: w.cellOf(moderated), whole: d.oneIn(2)}, false, true)
	w.sleep(time.Minute)
	w.turnPrivate()
}
