package recorder_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
)

func TestARecorderWhoseDiskIsFullDoesNotCountAsACopy(t *testing.T) {
	for name, place := range map[string]int{"the first": 0, "the second": 1, "the third": 2} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(t *testing.T, w *world) {
				full := w.nodes[place]
				full.fillDisk()
				w.store.set(storeFault{down: true})
				w.broadcast("a", 6*time.Minute)
				time.Sleep(30 * time.Second)
				for _, n := range w.nodes {
					if n != full {
						require.Len(t, n.spooled(), 180)
					}
				}
				lost := w.nodes[(place+1)%3]
				lost.kill()
				lost.wipe()
				w.store.set(storeFault{})
				time.Sleep(time.Minute)
				w.requireWhole("a")
			})
		})
	}
}

func TestADiskThatRefusesCopiesOfAnEndedBroadcastIsPassedOver(t *testing.T) {
	inWorld(t, 4, func(t *testing.T, w *world) {
		var order []*node
		for _, r := range recording.Order(w.rosters[0].Recorders(), "a") {
			order = append(order, w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.id.Certificate.Name == r.Name })])
		}
		order[2].fillDisk()
		w.store.set(storeFault{down: true})
		w.broadcast("a", time.Minute)
		time.Sleep(2 * time.Minute)
		order[0].kill()
		time.Sleep(20 * time.Second)
		require.Len(t, order[3].spooled(), 30)
	})
}

func (n *node) fillDisk() {
	n.wipe()
	require.NoError(n.w.t, os.WriteFile(n.disk, nil, 0o600))
}
