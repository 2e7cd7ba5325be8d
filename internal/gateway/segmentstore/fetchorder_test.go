package segmentstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestAFetchAsksTheLastHolderBeforeItSearchesThoughThatIsSilent(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 20)
		h := f.hold("g0", "news", 100)
		reader, holder := f.nodes[f.nodes["g0"].ranked("news")[10].name], h.holders[1]
		f.kill("g0")
		for name, n := range f.nodes {
			if name != holder {
				n.readDelay.Store(int64(150 * time.Millisecond))
			}
		}
		const frozenFor, fetchAfter = 500 * time.Millisecond, 300 * time.Millisecond
		time.AfterFunc(frozenFor, f.pause(holder))
		for _, l := range reader.links() {
			if l.name == holder {
				l.send(request{kind: kindPing}, nil)
			}
		}
		time.Sleep(fetchAfter)
		start := time.Now()
		f.requireGets(reader.cfg.Self, h)
		require.Less(t, time.Since(start), frozenFor-fetchAfter+2*linkPoll)
	})
}
