package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

func TestGapsAreShownWhileOnlyTheMoneyGroupIsOut(t *testing.T) {
	t.Parallel()
	r := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool {
		return !slices.Contains(hello.SupportedCurves, tls.X25519MLKEM768) && offers(hello, transport.CallProtocol)
	}}
	n := startNetwork(t, cluster.Spec{Customize: func(node *cluster.Node) {
		switch node.Role {
		case cluster.Ledger:
			r.front(node)
		case cluster.Gateway:
			node.Env = []string{"GODEBUG=tlsmlkem=0"}
		}
	}})
	b, v := n.broadcaster("money", n.Gateways...), n.viewer("money")
	b.stream()
	b.awaitListed(3)
	r.cut.Store(true)
	defer r.cut.Store(false)
	// By the second, the gateways' copies of the registry are out of date.
	time.Sleep(4 * time.Second)
	go b.push(b.next())
	time.Sleep(2 * time.Second)
	sent, ingested := b.next(), time.Now()
	go b.sender.Send(t.Context(), &sent.Source, sent.data, ingested) //nolint:errcheck // Only the playlist matters.
	time.Sleep(time.Until(ingested.Add(deadline)))
	_, err := v.read(n.Gateways[0], "240p")
	require.NoError(t, err, "the playlist group answers")
	require.Greater(t, v.next, sent.Position, "a segment that was sent 6 s ago is neither listed nor a gap")
}

const unplaced = "the second upload has no place"

// requirePlaceAfterAMove has the second of three uploads refused by a gateway that is cut off from its playlist group.
func requirePlaceAfterAMove(t *testing.T, fromPeersToo bool) (isGap bool) {
	n, relay := startWithCuttableGateway(t, "tombola-playlist/")
	cutOff, healthy := n.Gateways[0], n.Gateways[1]
	c, v := n.createChannel("moves"), n.viewer("moves")
	require.NoError(t, uploadClip(bounded(t), cutOff, c.StreamKey, 0))
	if fromPeersToo {
		healthy.Pause()
	}
	relay.cut.Store(true)
	require.ErrorContains(t, uploadClip(bounded(t), cutOff, c.StreamKey, 1), "503")
	if fromPeersToo {
		cutOff.Kill()
		healthy.Resume()
		relay.cut.Store(false)
		require.NoError(t, cluster.Start(bounded(t), cutOff)) // It keeps the second copy.
	}
	eventually(t, "the third upload to be listed", func() bool { return uploadClip(bounded(t), healthy, c.StreamKey, 2) == nil })
	entries, err := v.read(healthy, "240p")
	require.NoError(t, err)
	require.Len(t, entries, 3, unplaced)
	return entries[1].gap
}

// The gateway passes the file on, so it is listed unless the next file overtakes it.
func TestASegmentThatReachedACutOffGatewayHasAPlaceThoughItsEncoderMoves(t *testing.T) {
	t.Parallel()
	requirePlaceAfterAMove(t, false)
}

// The next owner sees by the numbers that a file is missing.
func TestASegmentThatReachedAGatewayThatReachesNobodyIsAGapThoughItsEncoderMoves(t *testing.T) {
	t.Parallel()
	require.True(t, requirePlaceAfterAMove(t, true), "it is a gap")
}

// freezeTheLedgerWith starts an encoder at the first gateway, and then freezes most of the ledger together with all gateways but two.
func freezeTheLedgerWith(t *testing.T, frozenGateways int) (n *network, playlistURL string, dropped func() bool, resume func()) {
	n = startNetwork(t, cluster.Spec{Gateways: 2 + frozenGateways})
	c := n.createChannel("site")
	encoder, playlistURL := encodeClip(t, c.RTMPURL), beside(c.PlaylistURL, "240p.m3u8")
	eventually(t, "a first segment", func() bool {
		_, text := httpGet(t, playlistURL)
		return bytes.Contains(text, []byte("#EXTINF"))
	})
	frozen := slices.Concat(n.Gateways[2:], n.Ledgers[:2])
	for _, node := range frozen {
		node.Pause()
	}
	resume = func() {
		for _, node := range frozen {
			node.Resume()
		}
	}
	t.Cleanup(resume)
	return n, playlistURL, func() bool { return encoder.State() != nil }, resume
}

// To the two gateways that are left, this is a cut between their site and the one with most of the ledger.
func TestGatewaysThatAreCutOffTogetherSendTheirEncodersAway(t *testing.T) {
	t.Parallel()
	n, _, dropped, _ := freezeTheLedgerWith(t, 2)
	for _, g := range n.Gateways[:2] {
		eventually(t, g.Name+" to send encoders away", func() bool { return strings.Contains(g.LogTail(20), "sending encoders to other gateways") })
	}
	eventually(t, "the encoder to be dropped", dropped)
}

func TestOneGatewayThatIsLostWithTheLedgerCostsTheOthersNoEncoderAndNoViewer(t *testing.T) {
	t.Parallel()
	_, playlistURL, dropped, resume := freezeTheLedgerWith(t, 1)
	time.Sleep(8 * time.Second)
	time.AfterFunc(4*time.Second, resume)
	require.Regexp(t, "^200", cache{t: t, client: http.DefaultClient}.get(playlistURL), "a plain request waits")
	require.False(t, dropped())
}

func TestAnUploadWhoseGatewayDiesLeavesNoGapOnceItIsRetried(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2})
	path, first, second := "/live/"+n.addAccount("news", plenty).StreamKey("news"), n.Gateways[0], n.Gateways[1]
	piece := func(i uint64) []byte { data, _ := filler.Source(1, i, 20<<10, 2000); return data }
	put(t, first.URL()+path, "0.ts", piece(0), "")

	paused := slices.Concat(n.Workers, n.Referees)
	for _, w := range paused {
		w.Pause()
	}
	client := http.Client{Timeout: time.Second}
	if response, err := client.Post(first.URL()+path+"/1.ts", "video/mp2t", bytes.NewReader(piece(1))); err == nil {
		response.Body.Close()
	}
	first.Kill()
	for _, w := range paused {
		w.Resume()
	}

	put(t, second.URL()+path, "1.ts", piece(1), "")
	entries, err := n.viewer("news").read(second, "720p")
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.False(t, entries[1].gap)
}

// An upload fails its check, and its gateway dies. At the next, its retry begins a new broadcast, and both workers give those bytes.
func TestADisputeFollowsAnUploadToItsNewPosition(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2, Rules: checkingAll(), Settings: map[cluster.Role]cluster.Settings{cluster.Referee: {"slots": 256}}})
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	first, second := n.Gateways[0], n.Gateways[1]
	cheat := wrongEngine{honest, new(atomic.Int64)}
	colluder := &repairedEngine{wrongEngine: cheat}
	colluder.repaired.Store(true)
	n.impersonate(n.Workers[0], func(cfg *worker.Config) { cfg.Engine = cheat })
	n.impersonate(n.Workers[1], func(cfg *worker.Config) { cfg.Engine = colluder })
	n.impersonate(n.Referees[0], func(cfg *worker.Config) { cfg.Engine = stuckEngine{honest, first.Name, t.Context().Done()} })
	eventually(t, "every link", func() bool {
		return !slices.ContainsFunc(n.Gateways, func(g *cluster.Node) bool { return n.metric(g, "workers")+n.metric(g, "referees") < 3 })
	})
	path := "/live/" + n.addAccount("retried", plenty).StreamKey("retried")
	piece, _ := filler.Source(1, 0, 20<<10, 2000)

	go func() {
		if response, err := http.Post(first.URL()+path+"/0.ts", "video/mp2t", bytes.NewReader(piece)); err == nil {
			response.Body.Close()
		}
	}()
	eventually(t, "the playlist group hears of the dispute", func() bool { return n.metric(first, "disputes_recorded_total") > 0 })
	first.Kill()
	colluder.repaired.Store(false)
	put(t, second.URL()+path, "0.ts", piece, "")

	require.NoError(t, cluster.Start(bounded(t), first))
	listed := n.viewer("retried").review(1)[0]
	require.NotNil(t, listed)
	for _, receipt := range listed.Receipts {
		require.Equal(t, n.Referees[0].Key, receipt.Worker, "%s was listed on the colluders' word", receipt.Job.Profile.Name)
	}
}

// The link holds the request up for 3 s, and then breaks.
func TestAGapIsDatedByTheSendersClockOnAFullLink(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	b := n.broadcaster("queued", n.Gateways[0])
	var full atomic.Bool
	client := pushclient.NewHTTPClient()
	client.Transport.(*http.Transport).DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		return &queuedConn{Conn: conn, full: &full}, err
	}
	defer client.CloseIdleConnections()
	sender, err := pushclient.NewSender(pushclient.SenderConfig{
		Client: client, Gateways: []string{n.Gateways[0].URL()}, Network: n.Network.Key, Signer: b.account.Owner.Signer, StreamKey: b.account.StreamKey(b.channel),
	})
	require.NoError(t, err)
	require.Equal(t, push.Listed, b.next().pushTo(t, sender).outcome)

	full.Store(true)
	a := b.arriving(streamedBytes)
	a.sendBy(sender)
	require.True(t, n.viewer(b.channel).await(n.Gateways[1], "240p", a.Position+1)[a.Position].gap)
	require.Less(t, time.Since(a.began), 2*time.Second+deadline+time.Second)
	a.stream.Abort(io.ErrClosedPipe)
}

type queuedConn struct {
	net.Conn
	full *atomic.Bool
}

func (c *queuedConn) Write(data []byte) (int, error) {
	if c.full.Swap(false) {
		time.Sleep(3 * time.Second)
	}
	return c.Conn.Write(data)
}

func TestASenderOfOneFrameASecondIsBoughtOnce(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 1)
	b := n.broadcaster("slides", n.Gateways[0])
	a, answer := log.beginArrival(b)
	time.Sleep(1800 * time.Millisecond)
	a.finish()
	n.requireListed(<-answer)
	n.requireBoughtOnce(n.Gateways[0])
}

// Only at its trailer does the gateway learn that this channel could not go on at such a rate.
func TestASegmentThatIsPaidForIsNotRefusedAtItsTrailer(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: {"memory_mb": 128, "window": "10m"}}})
	g := n.Gateways[0]
	other, b := n.broadcaster("other", g), n.broadcaster("grows", g)
	require.Equal(t, push.Listed, other.push(other.next()).outcome)

	a := b.arriving(largeBytes)
	bought, answer := n.attempts(g, "first"), a.sendBy(b.sender)
	a.finish()
	s := <-answer
	require.Equal(t, push.Listed, s.outcome, "%s", s)
	require.Equal(t, len(proof.DefaultLadder()), n.attempts(g, "first")-bought)
}

func TestASegmentWhoseTrailerWentToOneGatewayIsSampledAsUsual(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	dead, next := n.Gateways[0], n.Gateways[1]
	const channels = 6
	var all []*arrival
	var answers []<-chan *segment
	var senders []*broadcaster
	for i := range channels {
		senders = append(senders, n.broadcaster(fmt.Sprint("moves-", i), dead, next))
	}
	for _, b := range senders {
		a := b.arriving(streamedBytes)
		all, answers = append(all, a), append(answers, a.sendBy(b.sender))
	}
	eventually(t, "every lease", func() bool { return n.attempts(dead, "first") == channels*len(proof.DefaultLadder()) })
	dead.Kill()
	together(all, func(a *arrival) bool { a.finish(); return true })
	for _, answer := range answers {
		require.Equal(t, push.Listed, (<-answer).outcome)
	}
	require.Less(t, n.attempts(next, "check"), n.attempts(next, "first")*3/4)
}
