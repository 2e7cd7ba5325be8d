package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachListedPositionIsCountedOnce(t *testing.T) {
	l := newLeader()
	l.apply(startOf("news", "nonce"))
	decide := func(hour uint32, listing Listing) {
		cmd := l.openOf("news", 1, l.machine.channels["news"].shown.next(), "source", 1, 400)
		cmd.Op, cmd.Listing, cmd.Until, cmd.Price = OpDecide, listing, l.machine.Now()+30_000, 500
		other := cmd
		other.Ingested.Clock, other.Checked = 2, true
		l.commit(&Batch{Hour: hour, Commands: []Command{cmd, cmd, other}})
		l.restart(t)
		l.elect(0, 0)
		l.commit(&Batch{Hour: hour + 1, Commands: []Command{cmd}})
	}
	hours := func() []Usage {
		_, history := l.machine.Describe("news")
		return history.ByHour()
	}
	for _, hour := range []uint32{7, 8, 7} { // The next leader's clock is behind.
		decide(hour, listingBy("gateway-1"))
	}
	decide(9, Listing{})
	require.Equal(t, []Usage{{7, 4000, 1000}, {8, 2000, 500}}, hours())

	for hour := range uint32(KeptHours + 1) {
		decide(100+hour, listingBy("gateway-1"))
	}
	require.Len(t, hours(), 1+KeptHours+1)
	require.Equal(t, Usage{0, 6000, 1500}, hours()[0])
}
