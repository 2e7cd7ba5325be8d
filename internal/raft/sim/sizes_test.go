package sim

import (
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft/core"
)

// These are bad disks that meet a change of members in a small cluster.

func (w *world) complete(c *change) {
	w.pursue(c)
	w.await("the change of members", func() bool { return w.change == nil })
}

func (w *world) newcomer() *host {
	h := w.addHost()
	h.start()
	w.runFor(time.Second)
	return h
}

// tryMoney is like try, in group 0, whose members change first.
func (h *host) tryMoney() *bool {
	acknowledged, found := new(bool), setup()[0]
	found.Caller = caller
	h.world.propose(h, 0, money.Encode(found), func(money.Result) { *acknowledged = true })
	h.world.runFor(100 * time.Millisecond)
	return acknowledged
}

func TestScriptADiskFromWhenItsNodeWasAlone(t *testing.T) {
	script(t, 1, func(w *world, hosts []*host) {
		first := hosts[0]
		disk := clone(first.disk)
		w.complete(&change{host: w.newcomer(), add: true})
		w.complete(&change{host: w.newcomer(), add: true})
		require(w.tryAll(), "the grown cluster did not commit")
		w.connect(w.hosts[1:])
		w.victim = first
		first.returnWith(disk)
		w.runFor(5 * time.Second)
		require(!*first.try(), "a node that is no longer alone committed by itself")
	})
}

func TestScriptAThirdMemberOfWhichTheSecondHasNotHeard(t *testing.T) {
	script(t, 2, func(w *world, hosts []*host) {
		a, b, added := hosts[0], hosts[1], w.newcomer()
		w.pursue(&change{host: added, add: true})
		w.network.withhold = func(_, to *host, _ []byte) bool { return to == b && len(a.core.Members()) == 3 }
		w.await("the third member's log", func() bool { return added.status[0].Serving && len(added.core.Members()) == 3 })
		b.crash()
		w.network.withhold = nil
		require(*a.tryMoney(), "two of three did not commit")
		w.connect(set(a, b))
		a.returnWith(emptyDisk())
		b.start()
		w.runFor(5 * time.Second)
		require(!a.status[0].Leading && !b.status[0].Leading, "the two nodes without the command went on")
	})
}

func TestScriptARemovedMemberHoldsNoOnlyCopy(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		a, b, removed := hosts[0], hosts[1], hosts[2]
		// One acknowledgement covers the removal and a command behind it.
		w.stopClocks(true)
		w.connect()
		a.do(func(c *core.Core) { c.RemoveMember(removed.Name, func(any, error) {}) })
		a.tryMoney()
		w.connect(set(a, removed))
		a.tick(8)

		w.connect(set(a, removed), set(a, b))
		a.returnWith(emptyDisk())
		a.tick(8)
		w.connect(set(a, b))
		w.stopClocks(false)
		w.runFor(3 * time.Second)
		w.pursue(&change{host: removed})
	})
}

func TestScriptANewMemberIsNotASecondLostDisk(t *testing.T) {
	script(t, 2, func(w *world, hosts []*host) {
		a, added := hosts[0], w.newcomer()
		w.connect(hosts)
		a.do(func(c *core.Core) { c.AddMember(added.Member, func(any, error) {}) })
		w.runFor(time.Second)
		a.returnWith(emptyDisk())
		added.returnWith(added.disk)
		w.pursue(&change{host: added, add: true})
	})
}

func TestScriptTheLastMemberHearsThatItIsAlone(t *testing.T) {
	script(t, 2, func(w *world, hosts []*host) {
		removed, last := hosts[0], hosts[1]
		removed.do(func(c *core.Core) { c.RemoveMember(removed.Name, func(any, error) {}) })
		// The last member gets the removal, but neither its commit nor the command behind it.
		w.network.cut[[2]*host{removed, last}] = true
		removed.tryMoney()
		require(len(removed.core.Members()) == 1, "the removal was not committed")
		w.pursue(&change{host: removed})
	})
}

func TestScriptOneOfTwoDisksIsLostBeforeTheyMeet(t *testing.T) {
	w := newWorld(1, nil)
	if err := w.play(func() {
		w.found(2)
		w.hosts[1].returnWith(emptyDisk())
		w.work()
		w.checkWhole()
	}); err != nil {
		t.Fatal(err)
	}
}
