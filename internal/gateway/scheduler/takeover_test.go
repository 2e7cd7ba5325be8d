package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAChannelFromAFailedGatewayCatchesUpOnAFastWorker(t *testing.T) {
	w := warm(t, 12)
	for channel := 100; channel < 110; channel++ {
		for _, f := range w.fleet[2:12] {
			f.Cores = 4 * w.fleet[0].Cores
		}
		holder, _ := w.holder(w.whole(channel))
		require.Contains(t, w.fleet[:2], holder)
		w.run(time.Second)
	}
}
