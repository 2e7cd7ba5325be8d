package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft/core"
)

// These are orders of events too narrow for chance to find often. Each ends like a seeded run, so
// a lost command or a second leader fails it. They use group 1; hosts[0] is its leader at the start.
func script(t *testing.T, size int, play func(w *world, hosts []*host)) {
	t.Helper()
	for seed := range uint64(5) {
		w := newWorld(seed, nil)
		err := w.play(func() {
			w.found(size)
			w.runFor(3 * time.Second)
			hosts := slices.Clone(w.hosts)
			require(hosts[0].status[1].Leading, "group 1 is not led by its preferred leader")
			play(w, hosts)
			w.mendAll()
			for _, h := range w.hosts {
				if h != w.dead {
					h.start()
				}
			}
			w.work()
			w.checkWhole()
		})
		if err != nil {
			t.Fatalf("seed %d %v", seed, err)
		}
	}
}

// connect leaves only the links within each of the sets.
func (w *world) connect(sets ...[]*host) {
	for _, a := range w.hosts {
		for _, b := range w.hosts {
			w.network.cut[[2]*host{a, b}] = !slices.ContainsFunc(sets, func(set []*host) bool {
				return slices.Contains(set, a) && slices.Contains(set, b)
			})
		}
	}
}

func set(hosts ...*host) []*host { return hosts }

func (w *world) stopClocks(stopped bool) {
	for _, h := range w.hosts {
		h.clockStopped = stopped
	}
}

func (h *host) tick(times int) {
	for range times {
		h.do((*core.Core).Tick)
		h.world.runFor(core.TickInterval)
	}
}

// try proposes a command, and returns where to see whether it was acknowledged.
func (h *host) try() *bool {
	acknowledged := new(bool)
	h.world.propose(h, 1, nil, func(money.Result) { *acknowledged = true })
	h.world.runFor(100 * time.Millisecond)
	return acknowledged
}

// tryAll has every node that thinks it leads commit something.
func (w *world) tryAll() (acknowledged bool) {
	for _, h := range w.hosts {
		acknowledged = *h.try() || acknowledged
	}
	return acknowledged
}

func TestScriptALostAcknowledgementIsNotCounted(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		leader, x, b, c, d := hosts[0], hosts[1], hosts[2], hosts[3], hosts[4]
		disk := clone(x.disk)
		w.stopClocks(true)
		w.connect(set(leader, x))
		acknowledged := leader.try()
		x.forget(disk, b, c, d) // None of them knows of the command.

		w.connect(set(leader, b))
		leader.tick(6)
		require(!*acknowledged, "a command was acknowledged with two copies of five")

		w.connect(set(x, c, d))
		w.stopClocks(false)
		w.runFor(2 * time.Second)
		require(w.tryAll(), "three of five did not commit")
	})
}

// leaderless stops all clocks once nobody backs a leader any more.
func (w *world) leaderless() {
	w.connect()
	w.runFor(2 * time.Second)
	w.stopClocks(true)
}

// stand runs a node's clock until it has won a pre-vote. Its calls for votes reach a node only through canvass.
func (h *host) stand(backers ...*host) (canvass func(*host)) {
	w, term, calls := h.world, h.status[1].Term, map[*host][]byte{}
	w.network.withhold = func(from, to *host, data []byte) bool {
		if from == h && h.status[1].Term != term {
			calls[to] = data
		}
		return calls[to] != nil
	}
	w.connect(append(backers, h))
	h.clockStopped = false
	for end := w.now + healWithin; len(calls) == 0; w.step() {
		require(w.now < end, "%s won no pre-vote", h)
	}
	h.clockStopped, w.network.withhold = true, nil
	return func(voter *host) {
		w.connect(set(h, voter))
		w.deliver(h, voter, calls[voter])
		w.runFor(20 * time.Millisecond)
	}
}

// forget rolls a node's disk back, and lets it ask some peers.
func (h *host) forget(disk core.Contents, peers ...*host) {
	h.world.connect(append(peers, h))
	h.returnWith(disk)
	h.tick(8)
	require(len(h.core.Unanswered()) == 0, "%s still waits for answers", h)
}

func TestScriptAVoteThatACandidateStillHoldsIsNotCounted(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		a, x, b, c, d := hosts[0], hosts[1], hosts[2], hosts[3], hosts[4]
		w.leaderless()
		disk, canvass := clone(x.disk), a.stand(x, b)
		canvass(x)
		x.forget(disk, b, c, d) // None of them knows of the election, so x is free to vote in its term again.
		canvass(b)
		w.connect(hosts)
		a.tick(4)
		require(!*a.try(), "a candidate counted a vote that was forgotten")
	})
}

func TestScriptAForgottenVoteIsNotCastAgain(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		a, x, b, c, d := hosts[0], hosts[1], hosts[2], hosts[3], hosts[4]
		w.leaderless()
		disk, canvass := clone(x.disk), a.stand(x, b)
		canvass(b)
		canvass(x)
		x.forget(disk, b, c, d)
		canvass = c.stand(x, d)
		canvass(x)
		canvass(d)
		w.connect(set(c, x, d))
		require(!*c.try(), "a node voted twice in one term")
	})
}

func TestScriptAForgottenTermDoesNotReviveAnOldLeader(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		old, x, b, c, d := hosts[0], hosts[1], hosts[2], hosts[3], hosts[4]
		disk := clone(x.disk)
		old.clockStopped = true
		w.connect(set(x, b, c))
		w.runFor(2 * time.Second)
		require(*x.try() || *b.try() || *c.try(), "three of five did not commit")
		w.stopClocks(true)
		x.forget(disk, b, c, d)
		w.connect(set(old, x, d))
		x.tick(2)
		old.tick(2)
		require(!*old.try(), "a deposed leader committed")
	})
}

func TestScriptAForgottenEntryElectsNoLogWithoutIt(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		leader, x, lagging := hosts[0], hosts[1], hosts[2]
		disk := clone(x.disk)
		w.stopClocks(true)
		w.connect(set(leader, x))
		require(*leader.try(), "two of three did not commit")
		x.forget(disk, leader, lagging)
		w.connect(set(x, lagging))
		w.stopClocks(false)
		w.runFor(3 * time.Second)
		lagging.try()
	})
}

func TestScriptADeadNodesTailDoesNotBlockElections(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		leader := hosts[0]
		w.connect()
		leader.try()
		w.stopClocks(true)
		w.connect(hosts)
		for _, h := range hosts {
			h.returnWith(h.disk)
		}
		// All have heard of the tail that only the old leader holds, when it dies.
		for _, h := range hosts[1:] {
			w.connect(set(h, leader))
			h.tick(4)
		}
		leader.crash()
		w.dead = leader
	})
}

func TestScriptTwoEmptyDisksWaitUntilTheyAreCreatedAgain(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		require(*hosts[0].try(), "the leader did not commit")
		for _, h := range hosts[:2] {
			h.returnWith(emptyDisk())
		}
		w.runFor(10 * time.Second)
		require(!w.tryAll(), "a cluster that lost two disks of three went on")
		for _, h := range hosts[:2] {
			h.returnWith(clone(h.copies[0]))
		}
	})
}

func TestScriptARestartedFollowerCausesNoElection(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		term := hosts[0].status[1].Term
		for _, h := range hosts[1:] {
			h.returnWith(emptyDisk())
			require(*hosts[0].try(), "the leader did not commit while a follower recovered")
			w.await("recovery", h.core.Recovered)
		}
		require(hosts[0].status[1].Term == term, "there was an election")
	})
}

func TestScriptALeaderThatIsCutOffFailsItsRequests(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		w.connect(hosts[1:])
		hosts[0].try()
		w.read(hosts[0], 1)
		w.runFor(750 * time.Millisecond)
		require(hosts[0].open == 0 && !hosts[0].status[1].Leading, "requests still wait on a leader that is cut off")
		require(w.tryAll(), "the others have no leader")
	})
}

func TestScriptALeaderWithAStalledDiskHandsOver(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		hosts[0].syncTime = 1000 * time.Hour
		hosts[0].try()
		w.runFor(3 * time.Second)
		require(w.tryAll(), "the group waits for one node's disk")
		hosts[0].crash()
	})
}

func TestScriptARemovalThatLeavesNoMajorityIsRefused(t *testing.T) {
	script(t, 3, func(w *world, _ []*host) {
		w.hosts[2].crash()
		w.runFor(time.Second)
		var refusal error
		w.hosts[0].do(func(c *core.Core) { c.RemoveMember("B", func(_ any, err error) { refusal = err }) })
		require(errors.Is(refusal, core.ErrRefused), "removing a live node, with another dead, gave: %v", refusal)
	})
}

func TestScriptTheLogStaysShort(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		const longest = 3 << 20 // Snapshots come at most 2 MiB apart here, and 16 MiB is written.
		for range 2000 {
			w.propose(hosts[0], 1, make([]byte, 8<<10), ignore)
			w.runFor(10 * time.Millisecond)
			for _, h := range hosts {
				require(len(h.disk.Groups[1].Entries)*8<<10 < longest, "%s keeps %d entries", h, len(h.disk.Groups[1].Entries))
			}
		}
	})
}
