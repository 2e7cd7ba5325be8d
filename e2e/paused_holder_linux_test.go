package e2e

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// Both gateways buy the segment. All that is asserted holds whichever tickets win.
func TestASegmentThatMovesFromAPausedGatewayIsChargedOnce(t *testing.T) {
	t.Parallel()
	n, engine := startWithHeldEngine(t)
	holder, next := n.Gateways[0], n.Gateways[1]
	b, held := n.broadcaster("moved", holder), engine.hold("moved")
	s := b.next()
	var first sync.WaitGroup
	first.Go(func() { s.pushTo(t, b.sender) })
	<-held.reached
	holder.Pause()
	held.open()
	resent := s.pushTo(t, b.via(next))
	holder.Resume()
	first.Wait()

	gateways := n.inspect().Gateways
	lister := gateways[slices.IndexFunc(gateways, func(g *tombolav1.Gateway) bool { return g.Name == next.Name })]
	var borne uint64
	for _, book := range n.prizesOf("moved")[tombolav1.Book_CHARGE_CHARGED] {
		require.Equal(t, lister.Run, book.Run, "the account bears a prize of the gateway that did not list it")
		borne += book.Prize
	}
	account := n.accountNamed("moved")
	require.Equal(t, account.Funded-borne, account.Deposit+account.Reserve+account.Escrow+account.Owed)
	const charged = `billed_total{charge="charged"}`
	require.Zero(t, n.metric(holder, charged), "the gateway that did not list it charged it too")
	if resent.outcome == push.Listed {
		eventually(t, "the gateway that listed it to charge it", func() bool { return n.metric(next, charged) > 0 })
	}
}
