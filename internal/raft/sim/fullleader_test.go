package sim

import (
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
)

// Each new leader is sent every open command and watch again. See journal/bugs/ledger/full-leader-is-deposed.md.
func TestAFullLeaderIsNotDeposedWhileItWorksThroughABacklog(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		leader := hosts[0]
		setBusy(hosts, 95)
		w.runFor(20 * time.Second)
		term := leader.status[1].Term
		leader.stall(250 * time.Millisecond)
		w.runFor(time.Second)
		leader.stall(time.Second)
		w.runFor(500 * time.Millisecond)
		require(hosts[1].status[1].Term == term, "the full leader was deposed")
	})
}

func TestOnlyALeaderThatIsStarvedAndLateIsWaitedFor(t *testing.T) {
	for _, c := range []struct {
		busy   int
		late   time.Duration
		within time.Duration
	}{{95, 0, 700 * time.Millisecond}, {80, 250 * time.Millisecond, 700 * time.Millisecond}, {95, 250 * time.Millisecond, 2200 * time.Millisecond}} {
		script(t, 3, func(w *world, hosts []*host) {
			leader := hosts[0]
			leader.do(func(core *core.Core) { core.SetBusy(c.busy) })
			w.runFor(20 * time.Second)
			leader.stall(c.late)
			w.runFor(time.Second)
			leader.crash()
			w.runFor(c.within)
			require(hosts[1].leadsAll(), "%+v: the dead leader has not been replaced", c)
		})
	}
}

// setBusy makes all nodes alike. A leader that is late hands its groups to any that has CPU to spare.
func setBusy(hosts []*host, percent int) {
	for _, h := range hosts {
		h.do(func(core *core.Core) { core.SetBusy(percent) })
	}
}
