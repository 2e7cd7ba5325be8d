package sim

import (
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// Each new leader is sent every open command and watch again. See journal/decisions/ledger/recovery-from-overload.md.
func TestAFullLeaderIsNotDeposedWhileItWorksThroughABacklog(t *testing.T) {
	if knownbug.Fails(t, "the full leader was deposed") {
		return
	}
	script(t, 3, func(w *world, hosts []*host) {
		leader := hosts[0]
		leader.do(func(core *core.Core) { core.SetBusy(95) })
		w.runFor(20 * time.Second)
		term := leader.status[1].Term
		leader.stall(250 * time.Millisecond)
		w.runFor(time.Second)
		leader.stall(time.Second)
		w.runFor(500 * time.Millisecond)
		require(hosts[1].status[1].Term == term, "the full leader was deposed")
	})
}
