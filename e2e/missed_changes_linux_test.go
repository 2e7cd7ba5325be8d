package e2e

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// listedSegment has the first gateway list a segment of a new channel, "news", and returns a way to ask it for that.
func (n *network) listedSegment() (status func() string) {
	const channel = "news"
	g := n.Gateways[0]
	b, way := n.broadcaster(channel, g), cache{t: n.t, url: g.URL(), client: http.DefaultClient}
	require.Equal(n.t, push.Listed, b.push(b.next()).outcome)
	path := "/hls/" + channel + "/" + n.viewer(channel).await(g, "240p", 1)[0].uri
	status = func() string { return way.get(path)[:3] }
	require.Equal(n.t, "200", status())
	return status
}

func TestAGatewayThatSleptThroughADeletionServesNothingInTheOutageThatFollows(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2})
	status := n.listedSegment()
	n.Gateways[0].Pause()
	_, err := n.Admin.UpdateChannel(bounded(t), &tombolav1.UpdateChannelRequest{Name: "news", Delete: true})
	require.NoError(t, err)
	n.Ledgers[0].Kill()
	n.Gateways[0].Resume()
	require.Equal(t, "503", status())
}

func TestADeletionThatIsTriedAgainHoldsOnceItsCallerHearsThatTheChannelIsGone(t *testing.T) {
	t.Parallel()
	n, relay := startWithCuttableGateway(t, "")
	admin, err := identity.Load(n.AdminKey())
	require.NoError(t, err)
	status, staff := n.listedSegment(), manage.New(n.Network, admin)
	defer staff.Close()
	relay.cut.Store(true)
	defer relay.cut.Store(false)
	eventually(t, "a try to say that it is gone", func() bool {
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := staff.DeleteChannel(impatient, "", "news")
		return err == nil || connect.CodeOf(err) == connect.CodeNotFound
	})
	require.Regexp(t, "404|503", status())
}

func TestAGatewayThatIsCutOffFromTheLedgerHearsOfARevocationFromAnother(t *testing.T) {
	t.Parallel()
	n, relay := startWithCuttableGateway(t, transport.CallProtocol)
	answer, revoke := n.stolenAdmin(n.Gateways[0], "/vitals/1")
	require.Regexp(t, "^405", answer(), "the key is taken, though not the method")
	relay.cut.Store(true)
	defer relay.cut.Store(false)
	revoke()
	require.Regexp(t, "^(403|closed)", answer())
}

// To the gateways this is an outage of the ledger, in which listed segments must still be served.
func TestADeletionIsNotConfirmedWhileTheGatewaysAreCutOffTogether(t *testing.T) {
	t.Parallel()
	n, relay := startWithCuttableGateways(t, "", "gateway-")
	status, api := n.listedSegment(), n.serveAPI()
	relay.cut.Store(true)
	defer relay.cut.Store(false)
	require.Contains(t, api.call(503, "DELETE /v1/channels/news")["detail"], "the change is made, but the gateways at "+n.Gateways[0].Link())
	require.Equal(t, "200", status())
	api.call(503, "GET /v1/channels/news")
	relay.cut.Store(false)
	api.call(404, "DELETE /v1/channels/news")
	require.NotEqual(t, "200", status())
}

// It sees the same as if the key were good, and `tombola status` needs that one answer in just such an outage.
func TestALedgerNodeThatMissedARevocationAndHasNoLeaderTellsTheKeyOnlyItsOwnState(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: -1})
	const service = "/tombola.v1.LedgerService/"
	ownState, revoke := n.stolenAdmin(n.Ledgers[2], service+"GetNode")
	n.Ledgers[2].Kill()
	revoke()
	n.Ledgers[0].Kill()
	n.Ledgers[1].Kill()
	require.NoError(t, n.Ledgers[2].Start())
	eventually(t, "its port to open", func() bool { return ownState() != "closed" })
	require.Regexp(t, "^200", ownState())
	for _, method := range []string{"Inspect", "Sync", "ListChannels", "ListAccounts", "GetEvidence", "CreateAccount", "Backup"} {
		answer, _ := n.stolenAdmin(n.Ledgers[2], service+method)
		require.Regexp(t, "^(403|503)", answer(), method)
	}
}

// stolenAdmin issues a key. It returns how a node answers that key on a path, and a way to revoke it.
func (n *network) stolenAdmin(node *cluster.Node, path string) (answer func() string, revoke func()) {
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(n.t, err)
	secure := identity.Issue(secret.Signer, proof.RoleAdmin, "stolen").ClientTLS(n.Network.Key, proof.RoleNone, "http/1.1")
	keys := keyring{proof.RoleAdmin: &http.Client{Transport: &http.Transport{TLSClientConfig: secure}, Timeout: testTimeout}}
	n.t.Cleanup(keys[proof.RoleAdmin].CloseIdleConnections)
	return func() string { return keys.answers(node, []string{path})[path+" by admin at "+node.Name] }, func() {
		_, err := n.Admin.Revoke(bounded(n.t), &tombolav1.Holder{Role: proof.RoleAdmin.String(), Name: "stolen"})
		require.NoError(n.t, err)
	}
}

func TestARecordingIsServedOnceItsResumptionHasReturned(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Recorders: 1})
	api, b := n.serveAPI(), n.broadcaster("club", n.Gateways[0])
	api.call(200, `PATCH /v1/channels/club {"recording": {"mode": "automatic"}}`)
	stop := b.stream()
	recorded := n.awaitNewestRecording("club", func(r manage.Recording) bool { return r.Segments > r.Gaps })
	stop()
	way := cache{t: t, url: n.Gateways[0].URL(), client: http.DefaultClient}
	for _, subject := range slices.Repeat([]string{"channels", "accounts"}, 3) {
		api.call(200, "POST /v1/"+subject+"/club/suspend")
		api.call(200, "POST /v1/"+subject+"/club/resume")
		require.Regexp(t, "^200", way.get("/vod/"+recorded.ID+"/index.m3u8"), subject)
	}
}

func TestAChannelThatTurnedPublicJustBeforeAnOutageIsNotCalledPrivate(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1})
	status, api := n.listedSegment(), n.serveAPI()
	api.call(200, `PATCH /v1/channels/news {"playback_policy": "signed"}`)
	api.call(200, `PATCH /v1/channels/news {"playback_policy": "public"}`)
	n.Ledgers[0].Pause()
	defer n.Ledgers[0].Resume()
	require.NotEqual(t, "403", status())
}

func TestAGatewayThatSleptThroughNoChangeServesInTheOutageThatFollows(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2})
	status := n.listedSegment()
	for rateCap := range uint32(2) { // Each returns once both gateways have it, so each has read past the other's news of the channel.
		_, err := n.Admin.SetRateCap(bounded(t), &tombolav1.SetRateCapRequest{Account: "news", RateCap: 300 + rateCap})
		require.NoError(t, err)
	}
	n.Gateways[0].Pause()
	time.Sleep(registry.MaxAge)
	n.Ledgers[0].Kill()
	n.Gateways[0].Resume()
	require.Equal(t, "200", status())
}

func TestAStreamKeyThatACutOffGatewayHasNotReadIsNotCalledWrong(t *testing.T) {
	t.Parallel()
	n, relay := startWithCuttableGateway(t, transport.CallProtocol)
	relay.cut.Store(true)
	defer relay.cut.Store(false)
	require.ErrorContains(t, uploadClip(bounded(t), n.Gateways[0], n.createChannel("news").StreamKey, 0), "503")
}
