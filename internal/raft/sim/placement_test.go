package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
)

func (h *host) stall(d time.Duration) {
	h.paused = true
	h.world.runFor(d)
	h.resume()
}

func (h *host) leadsAll() bool {
	return h.up() && !slices.ContainsFunc(h.status[:], func(s core.Status) bool { return !s.Leading })
}

func TestScriptTheNextMemberTakesEveryGroupAndGivesThemBack(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		require(hosts[0].leadsAll(), "the first member does not lead every group")
		hosts[0].crash()
		w.runFor(500 * time.Millisecond)
		require(hosts[1].leadsAll(), "the second member has not taken every group")
		w.runFor(time.Second)
		hosts[1].crash()
		w.runFor(500 * time.Millisecond)
		require(hosts[2].leadsAll(), "the third member has not taken every group")
		hosts[0].start()
		w.runFor(3 * time.Second)
		require(hosts[0].leadsAll(), "the groups did not go back")
	})
}

func TestScriptAStallDoesNotSlowTheNextElection(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		hosts[2].stall(time.Second)
		w.runFor(2 * time.Second)
		hosts[0].crash()
		w.runFor(500 * time.Millisecond)
		require(hosts[1].leadsAll(), "there is no leader")
	})
}

func TestScriptAVoteThatHasSplitDoesNotSplitAgain(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		splits := 0
		for range 12 {
			// Each follower takes the other for dead, and so itself for the heir. Their clocks tick together.
			w.connect(set(hosts[0], hosts[1]), set(hosts[0], hosts[2]))
			w.stopClocks(true)
			tick := func() {
				for _, h := range hosts {
					h.do((*core.Core).Tick)
				}
				w.runFor(core.TickInterval)
			}
			for range 40 {
				tick()
			}
			term := hosts[0].status[1].Term
			hosts[0].crash()
			w.connect(hosts)
			for ticks := 0; !hosts[1].status[1].Leading && !hosts[2].status[1].Leading; ticks++ {
				require(ticks < 80, "there is no leader")
				tick()
			}
			rounds := hosts[1].status[1].Term - term
			require(rounds <= 2, "the election took %d terms", rounds)
			if rounds > 1 {
				splits++
			}
			w.stopClocks(false)
			hosts[0].start()
			w.await("the groups' return", hosts[0].leadsAll)
		}
		require(splits > 0, "no vote split")
	})
}

func TestScriptALeaderWhoseLinkIsFullHandsOver(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		// Its packets wait in a queue that grows to 3 s, and none is lost.
		began := w.now
		w.network.withhold = func(from, to *host, data []byte) bool {
			if from == hosts[0] {
				w.after(min((w.now-began)/2, 3*time.Second), func() { w.deliver(from, to, data) })
			}
			return from == hosts[0]
		}
		for range 300 {
			hosts[0].try()
		}
		require(!hosts[0].status[1].Leading, "the leader with the full link still leads")
		w.network.withhold = nil
	})
}

func TestScriptOnlyABusyGroupHasItsOwnLeader(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		write := func(bytesPerSecond int, d time.Duration) {
			for range d / (50 * time.Millisecond) {
				for _, h := range hosts {
					if h.status[1].Leading {
						w.propose(h, 1, make([]byte, bytesPerSecond/20), ignore)
					}
				}
				w.runFor(50 * time.Millisecond)
			}
		}
		write(3<<20, 8*time.Second)
		require(hosts[1].status[1].Leading && hosts[0].status[0].Leading, "the busy group did not move, or the quiet one did")
		term := hosts[1].status[1].Term
		write(3<<19, 11*time.Second)
		require(hosts[1].status[1].Term == term, "a group that was nearly busy moved again")
		w.runFor(11 * time.Second)
		require(hosts[0].leadsAll(), "the quiet group did not go back")
	})
}

// write has the second group's leader, whichever that is, write so much.
func (w *world) write(hosts []*host, bytesPerSecond int, d time.Duration) {
	for range d / (50 * time.Millisecond) {
		if i := slices.IndexFunc(hosts, func(h *host) bool { return h.up() && h.status[1].Leading }); i >= 0 {
			w.propose(hosts[i], 1, make([]byte, bytesPerSecond/20), ignore)
		}
		w.runFor(50 * time.Millisecond)
	}
}

func TestScriptABusyGroupWhoseOwnNodeIsDownStaysWithTheNext(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		hosts[1].crash()
		first := hosts[0].status[1].Term
		w.write(hosts, 3<<20, 8*time.Second)
		w.write(hosts, 3<<19, 8*time.Second)
		moves := hosts[0].status[1].Term - first
		require(hosts[2].status[1].Leading && moves == 1, "the group moved %d times", moves)
		w.runFor(6 * time.Second)
		require(hosts[0].leadsAll(), "the quiet group did not go back")
	})
}

func TestScriptABusyGroupSettlesThoughOnlyTheFirstNodeFindsItsOwnTooSlow(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		w.network.withhold = func(from, to *host, data []byte) bool {
			slow := from == hosts[1] && to == hosts[0]
			if slow {
				w.after(300*time.Millisecond, func() { w.deliver(from, to, data) })
			}
			return slow
		}
		w.runFor(3 * time.Second)
		first := hosts[2].status[1].Term
		w.write(hosts, 3<<20, 16*time.Second)
		moves := hosts[2].status[1].Term - first
		require(hosts[1].status[1].Leading && moves <= 2, "the group moved %d times", moves)
		w.network.withhold = nil
	})
}

// A playlist group's new leader begins by writing down every gateway's clock, and gateways send it their open commands again.
func TestScriptWhatANewLeaderWritesFirstDoesNotMoveItsGroup(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		hosts[0].stall(2 * time.Second)
		w.await("the groups' return", hosts[0].leadsAll)
		first, written := hosts[0].status[1].Term, uint64(0)
		for range 400 {
			for _, h := range hosts {
				if s := h.status[1]; s.Leading && s.Term != written {
					written = s.Term
					w.propose(h, 1, make([]byte, 5<<20), ignore)
				}
			}
			w.runFor(50 * time.Millisecond)
		}
		require(written == first, "an idle group moved %d times in 20 s", written-first)
	})
}

func TestScriptGroupsAreNotHandedBackToANodeThatIsStopping(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		hosts[0].do((*core.Core).Retire)
		w.await("the handover", hosts[1].leadsAll)
		w.runFor(2 * core.TickInterval)
		// A change that changes nothing is answered at once, unless a transfer holds the group's commands up.
		answer := errors.New("no answer")
		hosts[1].do(func(c *core.Core) { c.AddMember(hosts[2].Member, func(_ any, err error) { answer = err }) })
		w.runFor(core.TickInterval)
		require(answer == nil, "the new leader is in a transfer that cannot succeed: %v", answer)
		hosts[0].crash()
	})
}

func TestScriptOnlyANodeThatGatewaysReachLeads(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		reach := func(d time.Duration, counts ...int) {
			for i, h := range hosts {
				h.do(func(c *core.Core) { c.SetReach(counts[i]) })
			}
			w.runFor(d)
		}
		term := hosts[0].status[0].Term
		reach(2*time.Second, 2, 4, 4)
		reach(2*time.Second, 0, 0, 0)
		require(hosts[0].status[0].Term == term, "the groups moved, though no node was much better off")
		reach(time.Second, 1, 0, 4)
		require(hosts[2].leadsAll(), "the node that gateways reach does not lead")
		term = hosts[2].status[0].Term
		w.runFor(15 * time.Second)
		require(hosts[2].status[0].Term == term, "the groups did not stay")
		reach(time.Second, 4, 4, 4)
		w.await("the groups' return", hosts[0].leadsAll)
	})
}

func TestScriptALeaderThatIsShortOfCPUSpreadsItsGroups(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		// The rate is far below the one that is set.
		write := func(commandBytes int, d time.Duration, busy ...int) (terms uint64) {
			before := hosts[0].status[1].Term
			for range d / (100 * time.Millisecond) {
				for i, h := range hosts {
					if h.do(func(c *core.Core) { c.SetBusy(busy[i]) }); h.status[1].Leading {
						w.propose(h, 1, make([]byte, commandBytes), ignore)
					}
				}
				w.runFor(100 * time.Millisecond)
			}
			return hosts[0].status[1].Term - before
		}
		require(write(1000, 10*time.Second, 60, 15, 15) == 0, "a node with CPU to spare spread its groups")
		require(write(1000, 10*time.Second, 95, 95, 95) == 0, "the groups moved, though no node was better off")
		write(1000, 7*time.Second, 90, 20, 20)
		require(hosts[1].status[1].Leading && hosts[0].status[0].Leading, "the group did not move, or the money group did")
		require(write(1000, 2*time.Minute, 40, 40, 20) == 0, "it went back, though its load was the same")
		write(200, 8*time.Second, 40, 40, 20)
		require(hosts[0].leadsAll(), "it did not go back once it was quiet")
		write(1000, 8*time.Second, 40, 40, 20)
		require(hosts[1].status[1].Leading, "the first node had to be full again")
		write(1000, 70*time.Second, 20, 20, 10)
		require(hosts[0].leadsAll(), "it did not go back, though one node could do it all")
	})
}

// A handover makes every gateway send its open commands again, which a full node can least afford.
func TestScriptGroupsAreNotHandedBackWhileBothNodesAreFull(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		setBusy := func(percent int) {
			for _, h := range hosts {
				h.do(func(c *core.Core) { c.SetBusy(percent) })
			}
		}
		setBusy(95)
		hosts[0].stall(2 * time.Second)
		require(hosts[1].leadsAll(), "the second member has not taken over from the starved one")
		term := hosts[1].status[1].Term
		w.runFor(10 * time.Second)
		require(hosts[1].leadsAll() && hosts[1].status[1].Term == term, "the groups moved between full nodes")
		setBusy(20)
		w.await("the groups' return", hosts[0].leadsAll)
	})
}
