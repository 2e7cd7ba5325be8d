package e2e

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

func TestAGatewayThatMissedARevocationAndHasNoLedgerRefusesTheKey(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the revoked key was answered") {
		return
	}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	admin, err := identity.Load(n.AdminKey())
	require.NoError(t, err)
	gateway := n.Gateways[0]
	gateway.Pause()
	n.revokeAdmin()
	n.Ledgers[0].Kill()
	gateway.Resume()

	transport := &http.Transport{TLSClientConfig: admin.ClientTLS(n.Network.Key, proof.RoleGateway, "http/1.1")}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("https://" + gateway.Link() + "/vitals/1")
	require.NoError(t, err)
	defer response.Body.Close()
	require.NotEqual(t, http.StatusOK, response.StatusCode, "the revoked key was answered")
}

// fetchAs returns a way to ask a gateway's link port for video, as a recorder of that name does.
func (n *network) fetchAs(name string, g *cluster.Node, channel string, hash proof.Hash) func() error {
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(n.t, err)
	began := time.Now()
	store := segmentstore.New(segmentstore.Config{
		Identity: identity.Issue(secret.Signer, proof.RoleRecorder, name), Network: n.Network.Key, Awake: func() time.Duration { return time.Since(began) },
	})
	store.SetPeers([]segmentstore.Peer{{Name: g.Name, Address: g.Link()}})
	go func() { _ = store.Run(n.t.Context()) }()
	fetch := func() error {
		_, err := store.FetchFrom(n.t.Context(), channel, hash, [2]string{g.Name})
		return err
	}
	eventually(n.t, "the key to get video", func() bool { return fetch() == nil })
	return fetch
}

func TestAGatewayThatSleptThroughARevocationGivesTheKeyNoVideo(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]time.Duration{"news comes soon": 500 * time.Millisecond, "no news comes": registry.MaxAge} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2})
			sleeper, others := n.Gateways[0], []*cluster.Node{n.Gateways[1], n.Ledgers[0]}
			b, v := n.broadcaster("news", sleeper), n.viewer("news")
			require.Equal(t, push.Listed, b.push(b.next()).outcome)
			listed, err := v.fetch(sleeper, v.await(sleeper, "240p", 1)[0])
			require.NoError(t, err)
			hash := listed.Receipts[0].Output
			stolen := n.fetchAs("stolen", sleeper, "news", hash)
			honest := n.fetchAs("honest", sleeper, "news", hash)

			sleeper.Pause()
			_, err = n.Admin.Revoke(bounded(t), &tombolav1.Holder{Role: proof.RoleRecorder.String(), Name: "stolen"})
			require.NoError(t, err)
			for _, node := range others {
				node.Pause()
				defer node.Resume()
				defer time.AfterFunc(silence, node.Resume).Stop()
			}
			sleeper.Resume()
			for woke := time.Now(); time.Since(woke) < silence; {
				require.Error(t, stolen(), "the revoked key got video")
			}
			eventually(t, "another key to be answered again", func() bool { return !errors.Is(honest(), segmentstore.ErrUnreachable) })
		})
	}
}
