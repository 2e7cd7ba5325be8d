package e2e

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// Without the header, an ingest process says that whatever answered is no gateway.
func TestAGatewayThatCannotJudgeAKeyNamesItsRefusal(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2})
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	b := n.broadcaster("news", n.Gateways[0])
	require.Equal(t, push.Listed, b.push(b.next()).outcome)
	transport := &http.Transport{TLSClientConfig: identity.Issue(secret.Signer, proof.RoleIngest, "edge").ClientTLS(n.Network.Key, proof.RoleGateway, "http/1.1")}
	defer transport.CloseIdleConnections()

	for _, node := range []*cluster.Node{n.Ledgers[0], n.Gateways[1]} {
		node.Pause() // A ledger that is known to have exited can have revoked nothing.
		defer node.Resume()
	}
	var refusal string
	eventually(t, "the gateway to doubt the key", func() bool {
		response, err := (&http.Client{Transport: transport}).Get("https://" + n.Gateways[0].Link() + push.PathClock)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		refusal = response.Header.Get(push.HeaderRefusal)
		return response.StatusCode == http.StatusServiceUnavailable
	})
	require.Equal(t, "unavailable", refusal)
}

// The referee reaches only a gateway whose lease has lapsed, and is gone before anything else is back.
func TestAGatewayThatCannotJudgeARefereesKeyPassesItsVerdictOn(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	referee := identity.Issue(secret.Signer, proof.RoleReferee, "passing")
	verdict := work.Verdict{Claim: n.broadcaster("news", n.Gateways[0]).workersReceipt(), Referee: *referee.Certificate}
	verdict.Finding = proof.Receipt{Job: verdict.Claim.Job, Worker: referee.Key()}
	referee.Sign(n.Network.Key, &verdict.Finding)
	eventually(t, "every worker to reach every gateway", func() bool {
		return !slices.ContainsFunc(n.Gateways, func(g *cluster.Node) bool { return n.metric(g, "workers") < len(n.Workers) })
	})

	others := slices.Concat(n.Ledgers, n.Gateways[1:])
	for _, node := range others {
		node.Pause()
	}
	time.Sleep(8 * time.Second) // Its lease, and its patience for witnesses.
	conn, err := transport.Dial(bounded(t), n.Gateways[0].Link(), referee.ClientTLS(n.Network.Key, proof.RoleGateway, work.Protocol), work.Limits)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.Send(work.KindHello, &work.Hello{}))
	frame, err := conn.Next()
	require.NoError(t, err)
	require.Equal(t, work.KindWelcome, frame.Kind)
	require.NoError(t, conn.Send(work.KindVerdict, &verdict))
	_, err = conn.Next()
	require.Error(t, err, "it is sent nothing else")
	n.Gateways[0].Kill()
	for _, node := range others {
		node.Resume()
	}
	eventually(t, "the conviction", func() bool { return len(n.inspect().Convictions) == 1 })
}
