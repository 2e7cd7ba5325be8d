package recorder_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

func (w *world) unfetched() time.Duration {
	var node *roster.Roster
	if w.with(func() { node = w.rosters[0] }); node == nil {
		return recording.LongestWait
	}
	return recording.Unfetched(node.Recorders())
}

// keepForRecorders lets segments go as ledger nodes and gateways do that have room.
func (w *world) keepForRecorders(ctx context.Context) {
	pace.Repeat(ctx, time.Second, func() {
		age := playview.Time(w.unfetched().Milliseconds())
		w.with(func() { w.keptSince = max(w.keptSince, w.clock()-age) })
	})
}

func TestNothingIsLostWhileAllRecordersAreLate(t *testing.T) {
	const length = 4 * time.Minute
	during := func(w *world, fault *bool) {
		w.with(func() { *fault = true })
		time.Sleep(length)
		w.with(func() { *fault = false })
	}
	for name, fail := range map[string]func(*node){
		"paused":                    func(n *node) { n.pause(length) },
		"stopped":                   func(n *node) { n.shutDown(); time.Sleep(length); n.start() },
		"killed":                    func(n *node) { n.kill(); time.Sleep(length); n.start() },
		"cut off from the ledger":   func(n *node) { during(n.w, &n.cutOffFromLedger) },
		"cut off from the gateways": func(n *node) { during(n.w, &n.w.gatewaysDown) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				go w.keepForRecorders(t.Context())
				w.during(5*time.Minute, func() {
					time.Sleep(30 * time.Second)
					require.Less(t, w.unfetched(), keptMs*time.Millisecond, "in calm, gateways keep nothing longer")
					var failing sync.WaitGroup
					for _, n := range w.nodes {
						failing.Go(func() { fail(n) })
					}
					w.broadcast("ended", 20*time.Second)
					failing.Wait()
				})
				w.requireWhole("a", "ended")
			})
		})
	}
}

// missBroadcasts has the only recorder down for two hours, from before some broadcasts of ten segments, and returns how many are shown as lost.
func (w *world) missBroadcasts(count int, meanwhile func()) int {
	w.nodes[0].kill()
	for range count {
		w.broadcast("a", 20*time.Second)
	}
	time.Sleep(2 * time.Hour)
	meanwhile()
	w.nodes[0].start()
	time.Sleep(75 * time.Second)
	lost := 0
	for _, r := range w.recordings("a") {
		lost += int(r.LostGaps)
	}
	return lost
}

func TestABroadcastGetsItsGapsThoughNoRecorderRunsForHours(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) { require.Equal(t, 10, w.missBroadcasts(1, func() {})) })
}

func TestAMissedBroadcastGetsItsGapsThoughTheLedgerRestartsHoursLater(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		require.Equal(t, 10, w.missBroadcasts(1, func() { w.stopLedger(); w.startLedger() }), "the loss has no gap")
	})
}

func TestEveryMissedBroadcastBeforeAChannelsFirstRecordingGetsItsGaps(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		require.Equal(t, 20, w.missBroadcasts(2, func() {}), "the loss has no gap")
	})
}
