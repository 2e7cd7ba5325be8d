package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

func TestARevocationIsNotConfirmedWhileTheOnlyGatewayMayStillTakeTheKey(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1})
	n.listedSegment()
	stolen := &tombolav1.Holder{Role: proof.RoleAdmin.String(), Name: "stolen"}
	answer, revoke := n.stolenAdmin(n.Gateways[0], "/vitals/1")
	n.Gateways[0].Pause()
	_, err := n.Admin.Revoke(bounded(t), stolen)
	require.True(t, client.Unconfirmed(err), err)
	n.Gateways[0].Resume()
	revoke()
	n.Ledgers[0].Kill()
	require.Regexp(t, "^(403|closed)", answer())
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
