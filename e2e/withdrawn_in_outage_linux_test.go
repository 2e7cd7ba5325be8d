package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// listedOutputs lists segments of "news" until every gateway has served so many workers' outputs, and returns the receipts of those.
func (n *network) listedOutputs(count int) (receipts []*proof.Receipt) {
	b, v := n.broadcaster("news", n.Gateways[0]), n.viewer("news")
	eventually(n.t, "workers' outputs", func() bool {
		listed := b.push(b.next())
		n.requireListed(listed)
		served, err := v.get(n.Gateways[0], fmt.Sprintf("%d.proof", listed.Position))
		require.NoError(n.t, err)
		chain, err := proof.Parse(served)
		require.NoError(n.t, err)
		origin, _ := chain.Origin(partsRendition)
		for _, g := range n.Gateways {
			require.Equal(n.t, http.StatusOK, statusOfOutput(n.t, g, origin.Receipt))
		}
		if !n.byReferee(*origin.Receipt) {
			receipts = append(receipts, origin.Receipt)
		}
		return len(receipts) == count
	})
	return receipts
}

func statusOfOutput(t *testing.T, g *cluster.Node, r *proof.Receipt) int {
	code, _ := httpGet(t, beside(g.PlaylistURL("news"), fmt.Sprintf("%s/%d-%s.ts", partsRendition, r.Job.Position, r.Output)))
	return code
}

// The cheat is banned already, so no gateway has a verdict left to file, or to pass on.
func TestAGatewayRefusesAnOutputThatOnlyItsWitnessKnowsIsWrong(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 1})
	var refereeLinks sync.Map
	n.impersonate(n.Referees[0], func(cfg *worker.Config) {
		cfg.WrapLink = func(gateway string, conn *transport.Conn) worker.Link {
			refereeLinks.Store(gateway, conn)
			return conn
		}
	})
	referee, err := identity.Load(n.Referees[0].KeyFile())
	require.NoError(t, err)
	outputs := n.listedOutputs(3)
	first, second, right := outputs[0], outputs[1], outputs[2]
	tellOneGateway := func(wrong *proof.Receipt) {
		eventually(t, "the referee's link", func() bool {
			link, ok := refereeLinks.Load(n.Gateways[2].Name)
			return ok && link.(*transport.Conn).Send(work.KindVerdict, n.verdictBy(referee, *wrong)) == nil
		})
	}
	awaitGone := func(wrong *proof.Receipt) {
		for _, g := range n.Gateways {
			eventually(t, g.Name+" to refuse the wrong output", func() bool { return statusOfOutput(t, g, wrong) == http.StatusGone })
		}
	}
	tellOneGateway(first)
	awaitGone(first)

	n.Ledgers[0].Kill()
	tellOneGateway(second)
	awaitGone(second)
	for _, g := range n.Gateways {
		require.Equal(t, http.StatusOK, statusOfOutput(t, g, right))
	}
}

// They see the same as in an outage of the ledger, in which they must serve. See journal/decisions/viewers/takedowns-by-majority.md.
func TestGatewaysThatAreCutOffTogetherServeNoWithdrawnOutput(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "a withdrawn output is served") {
		return
	}
	n, relay := startWithCuttableGateways(t, "", "gateway-")
	wrong := n.listedOutputs(1)[0]
	referee, err := identity.Load(n.Referees[0].KeyFile())
	require.NoError(t, err)
	relay.cut.Store(true)
	defer relay.cut.Store(false)
	ledger := client.New(n.Network, referee)
	defer ledger.Close()
	_, err = ledger.WithdrawOutput(bounded(t), &v1.WithdrawOutputRequest{Receipt: canon.Marshal(wrong)})
	require.NoError(t, err)
	time.Sleep(2 * witness.Lease)
	require.NotEqual(t, http.StatusOK, statusOfOutput(t, n.Gateways[0], wrong), "a withdrawn output is served")
}
