package e2e

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
)

// The test signs the verdicts itself, so that the gateway which showed the video is sure to be dead before it can withdraw any.
func TestAllThatWasFoundWrongIsWithdrawnThoughItsGatewayIsDead(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2})
	first, survivor := n.Gateways[0], n.Gateways[1]
	var refereeLink atomic.Pointer[transport.Conn]
	n.impersonate(n.Referees[0], func(cfg *worker.Config) {
		cfg.WrapLink = func(gateway string, conn *transport.Conn) worker.Link {
			if gateway == survivor.Name {
				refereeLink.Store(conn)
			}
			return conn
		}
	})
	b, v := n.lowLatencyBroadcaster("news", first), n.viewer("news")
	var wholes, thirdParts []proof.Receipt
	for range 4 {
		a, answer := b.showTwoParts()
		a.finish()
		n.requireListed(<-answer)
		v.requireWholeInParts(survivor, a.Position)
		whole, part := v.receipts(survivor, a.Position, 2)
		wholes, thirdParts = append(wholes, whole), append(thirdParts, part)
	}
	first.Kill()
	n.Gateways = n.Gateways[1:]

	secret, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	referee := identity.Issue(secret.Signer, proof.RoleReferee, "signer")
	against := func(claim proof.Receipt) *work.Verdict {
		verdict := &work.Verdict{Claim: claim, Finding: proof.Receipt{Job: claim.Job, Worker: referee.Key()}, Referee: *referee.Certificate}
		referee.Sign(n.Network.Key, &verdict.Finding)
		return verdict
	}
	ledger := client.New(n.Network, referee)
	defer ledger.Close()

	// One verdict reaches gateways only as a conviction.
	_, err = ledger.Convict(bounded(t), against(thirdParts[0]).Request())
	require.NoError(t, err)
	v.awaitGone(wholes[0], "--2345 whole")

	// Two come over a referee's link. There are two workers, so at least one is against a convict, and makes no conviction.
	require.NoError(t, refereeLink.Load().Send(work.KindVerdict, against(wholes[1])))
	require.NoError(t, refereeLink.Load().Send(work.KindVerdict, against(thirdParts[2])))
	v.awaitGone(wholes[1], "012345 whole")
	v.awaitGone(wholes[2], "--2345 whole")
	v.requireWholeInParts(survivor, wholes[3].Job.Position)
}

// receipts returns those of a position's whole rendition and of one of its parts.
func (v *viewer) receipts(g *cluster.Node, position proof.Position, index int) (whole, part proof.Receipt) {
	t := v.n.t
	served, err := v.get(g, fmt.Sprintf("%d.proof", position))
	require.NoError(t, err)
	chain, err := proof.Parse(served)
	require.NoError(t, err)
	origin, _ := chain.Origin(partsRendition)
	served, err = v.get(g, fmt.Sprintf("%s/%d.%d.ts", partsRendition, position, index))
	require.NoError(t, err)
	_, partChain, err := proof.ParsePart(served)
	require.NoError(t, err)
	return *origin.Receipt, *partChain.Receipt
}

// awaitGone waits until every gateway answers 410 for just these of a rendition's six parts, and for the whole. A dash is a part that is served.
func (v *viewer) awaitGone(whole proof.Receipt, want string) {
	for _, g := range v.n.Gateways {
		describe := func(suffix, ifGone string) string {
			code, _ := httpGet(v.n.t, beside(g.PlaylistURL(v.channel), fmt.Sprintf("%s/%d%s.ts", partsRendition, whole.Job.Position, suffix)))
			return map[int]string{http.StatusGone: ifGone, http.StatusOK: "-"}[code]
		}
		eventually(v.n.t, fmt.Sprintf("the withdrawal of %q at position %d", want, whole.Job.Position), func() bool {
			var got string
			for i := range 6 {
				got += describe(fmt.Sprint(".", i), fmt.Sprint(i))
			}
			return got+describe("-"+whole.Output.String(), " whole") == want
		})
	}
}
