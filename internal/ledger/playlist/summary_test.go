package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestAChannelKeepsItsStartForAsLongAsItIsOnAir(t *testing.T) {
	l := newLeader()
	l.wall = 1_800_000_000_000
	started := func() int64 {
		summary, _ := l.machine.Describe("news")
		return int64(summary.StartedUnixMs)
	}
	start := func(nonce string) (now int64) {
		l.wait(1000)
		l.apply(newStart("news", nonce))
		return l.wall + l.real
	}
	first := start("first")
	start("first")
	start("a takeover")
	l.restart(t)
	l.elect(3000, 0)
	require.Equal(t, first, started())

	l.apply(newEnd("news", 2, 0))
	require.Zero(t, started())
	require.Equal(t, start("after an end"), started())
	l.wait(playview.OffAir.Milliseconds())
	require.Zero(t, started())
	require.Equal(t, start("after a silence"), started())
}
