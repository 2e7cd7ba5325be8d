package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// blameFreeStart is how long a new gateway charges no sender for any waste.
const blameFreeStart = 10 * time.Second

// listAfterAHeldLink holds a segment's bytes back, as a starved link does, until its gateway has closed the beginning.
// A gap is rightly charged, so it tries new accounts until one's segment is listed.
func (log *workLog) listAfterAHeldLink(g *cluster.Node) (a *arrival) {
	tries := 0
	eventually(log.n.t, "a segment to be listed after its link held it up", func() bool {
		tries++
		var answer <-chan *segment
		a, answer = log.beginArrival(log.n.broadcaster(fmt.Sprint("held", tries), g))
		log.awaitMade(a.Channel, a.Position)
		time.Sleep(time.Until(a.began.Add(deadline + time.Second))) // It has a second left.
		a.finish()
		return (<-answer).outcome == push.Listed
	})
	return a
}

// See journal/bugs/payments/starved-link-looks-silent.md.
func TestASegmentThatALinkHoldsUpIsChargedOnce(t *testing.T) {
	t.Parallel()
	rules := checkingAll()
	rules.BookJobs = 1 // Small books make a win likely. All that follows holds whichever tickets win.
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Rules: rules})
	log, g := n.logWork(), n.Gateways[0]
	require.NoError(t, n.FillFund(bounded(t), plenty))
	time.Sleep(blameFreeStart)
	a := log.listAfterAHeldLink(g)

	var beginning []ticket.Ticket
	var earned ticket.Amount
	for _, attempt := range log.awaitMade(a.Channel, a.Position) {
		for _, receipt := range attempt.receipts {
			if attempt.trailer.DurationMs != a.DurationMs {
				beginning, earned = append(beginning, log.offerOf(receipt).Pay.Ticket), earned+log.earnedBy(receipt)
			}
		}
	}
	require.Positive(t, earned, "its workers are paid for its beginning")

	var borne uint64
	for _, b := range n.prizesOf(a.Channel)[tombolav1.Book_CHARGE_CHARGED] {
		won := func(t ticket.Ticket) bool {
			return t.Book == ticket.BookID(b.Id) && uint64(t.Offset) == b.Payment.Offset
		}
		require.False(t, slices.ContainsFunc(beginning, won), "the account bears a prize for the beginning")
		borne += b.Prize
	}
	account := n.accountNamed(a.Channel)
	require.Equal(t, account.Funded-borne, account.Deposit+account.Reserve+account.Escrow+account.Owed, "it is left with all but the prizes for the whole segment")
	// The ledger hears only of winners, and the gateway counts the losers too.
	uncharged := n.metric(g, `billed_total{charge="flagged"}`) + n.metric(g, `billed_total{charge="refunded"}`)
	require.GreaterOrEqual(t, uncharged, int(earned), "its beginning was charged by itself")
}
