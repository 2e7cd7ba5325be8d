package sim

import (
	"slices"
	"testing"
	"time"
)

func TestScriptANodeWhoseLinkWasFullIsTriedAgainEverLater(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		hosts[0].queue = 3 * time.Second
		w.keepWriting(12 * time.Second)
		require(hosts[1].leadsAll(), "the next member has not taken every group")
		term := hosts[1].status[1].Term
		w.runFor(4 * time.Minute)
		require(hosts[1].status[1].Term == term, "the groups did not stay")
		w.runFor(90 * time.Second)
		require(hosts[1].leadsAll() && hosts[1].status[1].Term > term, "the first member was not tried again, or still leads")

		hosts[0].queue = 0
		w.runFor(6 * time.Minute)
		require(hosts[1].leadsAll(), "it was passed over for no longer than the first time")
		w.runFor(14 * time.Minute)
		require(hosts[0].leadsAll(), "the groups did not go back")
	})
}

func TestScriptGroupsComeToRestIfEveryLinkIsFull(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		for _, h := range hosts {
			h.queue = time.Second
		}
		w.keepWriting(40 * time.Second)
		require(w.keepWriting(time.Minute) == 0, "the groups go round")
		for _, h := range hosts {
			h.queue = 0
		}
		// A link that was full is better than a disk that has hung.
		stuck := hosts[slices.IndexFunc(hosts, func(h *host) bool { return h.status[1].Leading })]
		stuck.syncTime = 1000 * time.Hour
		w.keepWriting(4 * time.Second)
		require(w.tryAll(), "the group waits for one node's disk")
		stuck.crash()
	})
}

func TestScriptALeaderWithAFullLinkDoesNotStepDownIfEveryCommitNeedsIt(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		w.connect(hosts[:2])
		hosts[0].queue = 3 * time.Second
		for range 300 {
			w.keepWriting(100 * time.Millisecond)
			require(hosts[0].status[1].Term <= hosts[1].status[1].Term, "it stepped down")
		}
		hosts[0].queue = 0
	})
}

func TestScriptALinkThatIsOnlySlowOrFullInBurstsKeepsTheLead(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		hosts[0].queue = 400 * time.Millisecond
		require(w.keepWriting(30*time.Second) == 0, "the groups moved from a distant node")
		for range 10 {
			hosts[0].queue = time.Second
			terms := w.keepWriting(4 * time.Second)
			hosts[0].queue = 0
			require(terms+w.keepWriting(2*time.Second) == 0, "the groups moved for a burst")
		}
	})
}

func TestScriptGroupsAreNotHandedAgainAndAgainToAFollowerWhoseLinkIsFull(t *testing.T) {
	for _, queue := range []time.Duration{250, 300, 340, 380, 420, 600} {
		script(t, 3, func(w *world, hosts []*host) {
			hosts[0].crash()
			w.await("the next member's lead", hosts[1].leadsAll)
			// Something else fills its link, whether or not it leads.
			w.network.withhold = func(from, to *host, data []byte) bool {
				if from == hosts[0] {
					w.after(queue*time.Millisecond, func() { w.deliver(from, to, data) })
				}
				return from == hosts[0]
			}
			hosts[0].start()
			w.keepWriting(30 * time.Second)
			terms := w.keepWriting(time.Minute)
			require(terms == 0, "the groups keep moving: %d elections in a minute, behind %d ms", terms, queue)
			w.network.withhold = nil
			w.runFor(15 * time.Second)
			require(hosts[0].leadsAll(), "the groups did not go back once the link was free")
		})
	}
}
