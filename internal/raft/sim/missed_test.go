package sim

import (
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
)

func TestScriptALeaderThatAloneHasLostAnotherClusterHandsOver(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		miss := func(d time.Duration, counts ...int) {
			for i, h := range hosts {
				h.do(func(c *core.Core) { c.SetMissed(counts[i]) })
			}
			w.runFor(d)
		}
		term := hosts[0].status[0].Term
		miss(3*time.Second, 1, 0, 0)
		miss(time.Minute, 1, 1, 1)
		require(hosts[0].status[0].Term == term, "the groups moved for a node that is dead")
		miss(7*time.Second, 3, 2, 1)
		require(hosts[2].leadsAll(), "the node that reaches the most does not lead")
		term = hosts[2].status[0].Term
		w.runFor(time.Minute)
		require(hosts[2].status[0].Term == term, "the groups did not stay")
		miss(time.Second, 0, 0, 0)
		w.await("the groups' return", hosts[0].leadsAll)
	})
}
