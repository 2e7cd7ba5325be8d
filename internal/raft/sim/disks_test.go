package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
)

// keepWriting has whoever leads group 1 commit every 20 ms, and counts the terms that pass.
func (w *world) keepWriting(d time.Duration) (terms uint64) {
	before := w.hosts[0].status[1].Term
	for range d / (20 * time.Millisecond) {
		for _, h := range w.hosts {
			if h.status[1].Leading {
				w.propose(h, 1, make([]byte, 100), ignore)
			}
		}
		w.runFor(20 * time.Millisecond)
	}
	return w.hosts[0].status[1].Term - before
}

func TestScriptAMuchFasterDiskTakesTheLead(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		hosts[0].syncTime, hosts[1].syncTime = time.Second, time.Second
		w.keepWriting(3 * time.Second)
		require(hosts[2].leadsAll(), "the first node with a fast disk does not lead")
		require(w.keepWriting(20*time.Second) == 0, "the groups did not stay")
		hosts[0].syncTime = healthySync
		w.keepWriting(8 * time.Second)
		require(hosts[0].leadsAll(), "the groups did not go back")
	})
}

func TestScriptGroupsStayIfEveryDiskIsSlow(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		for _, h := range hosts {
			h.syncTime = time.Second
		}
		require(w.keepWriting(30*time.Second) == 0, "the groups moved for nothing")
	})
}

func TestScriptAFastDiskThatGatewaysCannotReachDoesNotLead(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		hosts[0].syncTime = time.Second
		hosts[0].core.SetReach(4)
		require(w.keepWriting(10*time.Second) == 0, "the groups moved to a node that would serve nobody")
	})
}

func TestScriptAFollowerWhoseDiskHasHungDoesNotCountAsUp(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		hosts[2].syncTime = time.Minute
		w.keepWriting(3 * time.Second)
		require(hosts[2].status[0].Stalled && !hosts[1].status[0].Stalled, "the nodes do not know whose disk has hung")
		var refusal error
		hosts[0].do(func(c *core.Core) { c.RemoveMember(hosts[1].Name, func(_ any, err error) { refusal = err }) })
		require(errors.Is(refusal, core.ErrRefused), "removing the sound follower gave: %v", refusal)
	})
}

func TestScriptALeaderWhoseOtherDiskHasHungHandsOverIfThatHelps(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		hang := func(d time.Duration, some ...*host) (terms uint64) {
			for _, h := range some {
				h.core.SetOtherWrite(d)
			}
			return w.keepWriting(5 * time.Second)
		}
		require(hang(time.Second, hosts[0]) == 0, "the groups moved for a disk that is only slow")
		hang(time.Minute, hosts[0])
		require(hosts[1].leadsAll() && hosts[0].status[0].Stalled, "the node whose other disk has hung still leads, or seems well")
		hang(time.Minute, hosts...)
		hosts[1].crash()
		w.runFor(5 * time.Second)
		require(hosts[0].status[0].Leading || hosts[2].status[0].Leading, "nobody leads, though the log can be written")
	})
}
