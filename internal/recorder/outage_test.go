package recorder_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

// diskLosses are the ways in which a machine loses what it had spooled.
var diskLosses = map[string]func(n *node){
	"it restarts with an empty disk": func(n *node) { n.kill(); n.wipe(); n.start() },
	"its disk is emptied as it runs": (*node).wipe,
	"a power cut tears its files": func(n *node) {
		n.kill()
		for _, file := range n.spooled() {
			info, err := os.Stat(file)
			require.NoError(n.w.t, err)
			require.NoError(n.w.t, os.Truncate(file, info.Size()-1))
		}
		n.start()
	},
	"a new machine replaces it": func(n *node) { n.kill(); n.w.addRecorder("new-" + n.id.Certificate.Name) },
}

func TestEveryDiskMayBeLostInTurnDuringOneOutageOfTheStore(t *testing.T) {
	for name, lose := range diskLosses {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				w.during(8*time.Minute, func() {
					time.Sleep(30 * time.Second)
					w.store.set(storeFault{down: true})
					w.broadcast("ended", time.Minute)
					time.Sleep(4 * time.Minute)
					for _, n := range w.nodes[:2] {
						lose(n)
						time.Sleep(30 * time.Second)
					}
					w.store.set(storeFault{})
				})
				w.requireWhole("a", "ended")
				for _, n := range w.nodes[len(w.nodes)-2:] {
					require.Empty(t, n.Describe().StoreFailure)
					require.Empty(t, n.spooled())
				}
			})
		})
	}
}

func TestALiveRecordingIsServedWhileTheStoreIsDownAndItsOwnerFails(t *testing.T) {
	faults := []struct {
		name string
		fail func(owner, backup *node)
	}{
		{"it restarts", func(owner, _ *node) { owner.kill(); owner.start() }},
		{"it dies", func(owner, _ *node) { owner.kill() }},
		{"it restarts alone", func(owner, backup *node) { backup.kill(); owner.start() }},
		{"both restart", func(owner, backup *node) { owner.kill(); owner.start(); backup.start() }},
		{"it restarts with an empty disk", func(owner, _ *node) { owner.kill(); owner.wipe(); owner.start() }},
	}
	for name, outage := range map[string]storeFault{"down": {down: true}, "hung": {hung: true}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				w.during(12*time.Minute, func() {
					time.Sleep(9 * time.Minute) // A page is full.
					w.store.set(outage)
					time.Sleep(time.Minute + time.Second)
					first, others := w.owner()
					for i, f := range faults {
						t.Log(f.name)
						next := time.After(12 * time.Second)
						f.fail(first, others[0])
						time.Sleep(10 * time.Second)
						owner, _ := w.owner()
						require.Len(t, w.readUnstored(owner), 305+6*i)
						<-next
					}
					w.store.set(storeFault{})
				})
				w.requireWhole("a")
			})
		})
	}
}

func TestALiveRecordingIsServedThoughItsOwnerTakesTheLastTipWithIt(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.during(2*time.Minute, func() {
			time.Sleep(40 * time.Second)
			owner, others := w.owner()
			w.with(func() { owner.cutOffFromPeers = true })
			for last := w.newestPack(); w.newestPack() == last; {
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(time.Second) // It has told the ledger.
			owner.kill()
			w.store.set(storeFault{down: true})
			time.Sleep(6 * time.Second)
			require.InDelta(t, int(w.listedCount("a")), len(w.readUnstored(others[0])), 1)
			w.store.set(storeFault{})
		})
		w.requireWhole("a")
	})
}

func TestNoTimerLimitsAnOutageOfTheStore(t *testing.T) {
	inWorld(t, 1, func(_ *testing.T, w *world) {
		w.store.set(storeFault{down: true})
		w.broadcast("a", 20*time.Second)
		time.Sleep(2 * time.Hour)
		w.store.set(storeFault{})
		w.requireWhole("a")
	})
}

func TestOnlyTheLastSegmentBecomesAGapIfAllGatewaysDieAtOnce(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.broadcast("a", 20*time.Second)
		w.with(func() { clear(w.channel("a").blobs) })
		w.broadcast("a", 20*time.Second)
		time.Sleep(75 * time.Second)
		lost, unseen := w.audit("a")
		require.Equal(t, []proof.Position{9}, lost)
		require.Empty(t, unseen)
	})
}
