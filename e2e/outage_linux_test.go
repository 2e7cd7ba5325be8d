package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

func offers(hello *tls.ClientHelloInfo, protocol string) bool {
	return slices.ContainsFunc(hello.SupportedProtos, func(p string) bool { return strings.HasPrefix(p, protocol) })
}

// startWithCuttableGateway returns a relay that can silence gateway-1's links to the ledger, of one protocol or of all.
func startWithCuttableGateway(t *testing.T, protocol string) (*network, *relay) {
	return startWithCuttableGateways(t, protocol, "gateway-1")
}

// startWithCuttableGateways is that for each gateway whose name has the prefix.
func startWithCuttableGateways(t *testing.T, protocol, prefix string) (*network, *relay) {
	r := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool {
		return !slices.Contains(hello.SupportedCurves, tls.X25519MLKEM768) && offers(hello, protocol)
	}}
	return startNetwork(t, cluster.Spec{Customize: func(node *cluster.Node) {
		if node.Role == cluster.Ledger {
			r.front(node)
		} else if strings.HasPrefix(node.Name, prefix) {
			node.Env = []string{"GODEBUG=tlsmlkem=0"}
		}
	}}), r
}

// uploadClip uploads one segment of the clip, and returns the refusal, if any.
func uploadClip(ctx context.Context, g *cluster.Node, key string, i uint64) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, fmt.Sprintf("%s/live/%s/%d.ts", g.URL(), key, i), bytes.NewReader(clip.Segment(i)))
	if err != nil {
		return err
	}
	request.Header.Set("Accept", "multipart/mixed")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	return err
}

func TestGatewayThatIsCutOffPassesItsEncodersOnAndSendsUploadersAway(t *testing.T) {
	t.Parallel()
	for protocol, cause := range map[string]string{transport.CallProtocol: "money group", "tombola-playlist/": "playlist group"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			n, relay := startWithCuttableGateway(t, protocol)
			cutOff, healthy := n.Gateways[0], n.Gateways[1]
			upload := n.createChannel("upload")
			encoders := []*steadyEncoder{n.sendSteadily(cutOff, "rtmp", 10), n.sendSteadily(cutOff, "srt", 10)}
			require.NoError(t, uploadClip(bounded(t), cutOff, upload.StreamKey, 0))

			relay.cut.Store(true)
			told := cause + ".*connect to another gateway"
			sent := time.Now()
			require.Regexp(t, "503.*"+told, uploadClip(bounded(t), cutOff, upload.StreamKey, 1), "an upload in flight")
			if err := uploadClip(bounded(t), healthy, upload.StreamKey, 1); err != nil {
				require.ErrorContains(t, err, "gap")
				require.Greater(t, time.Since(sent), deadlines.Gap, "another gateway lists it, unless its 6 s are over")
			}
			for _, e := range encoders {
				eventually(t, "a channel to move", func() bool { return e.nextSigner(healthy) == healthy })
			}
			bought := n.attempts(cutOff, "first")
			require.Regexp(t, "503.*"+told, uploadClip(bounded(t), cutOff, upload.StreamKey, 1))
			for format, url := range map[string]func(key string) string{"flv": cutOff.RTMPURL, "mpegts": cutOff.SRTURL} {
				late := n.createChannel("late-" + format)
				encodeClipAs(t, format, url(late.StreamKey))
				awaitPlaylist(t, healthy.PlaylistURL(late.Name), "240p", "the first segment of "+late.Name, func(*m3u8.Media) bool { return true })
			}
			require.Equal(t, bought, n.attempts(cutOff, "first"))
			require.Error(t, cutOff.Ready(t.Context()))
			require.NoError(t, uploadClip(bounded(t), healthy, upload.StreamKey, 2))

			relay.cut.Store(false)
			eventually(t, "the gateway to take encoders again", func() bool { return uploadClip(bounded(t), cutOff, upload.StreamKey, 3) == nil })
			for _, e := range encoders {
				e.requireEveryFrame(healthy)
			}
		})
	}
}

func TestEncoderIsKeptWhileTheWholeLedgerIsDown(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	c, v := n.createChannel("kept"), n.viewer("kept")
	encoder := encodeClip(t, c.RTMPURL)
	eventually(t, "a first segment", func() bool {
		_, text := httpGet(t, beside(c.PlaylistURL, "240p.m3u8"))
		return bytes.Contains(text, []byte("#EXTINF"))
	})
	for _, node := range n.Ledgers {
		node.Pause()
		time.AfterFunc(10*time.Second, node.Resume)
	}
	entries := v.await(n.Gateways[1], "240p", 8)
	require.True(t, slices.ContainsFunc(entries, func(e entry) bool { return e.gap }))
	require.False(t, entries[len(entries)-1].gap)
	require.Nil(t, encoder.State(), "no other gateway could have done better")
}

func TestRenditionsAreBoughtOnceWhateverIsRetried(t *testing.T) {
	t.Parallel()
	n, g := startWithHeldEngine(t)
	gateway := n.Gateways[0]
	// Each outage outlasts the gateway's wait for an election or a peer, so the publisher is refused and resends.
	for _, outage := range []struct {
		name   string
		paused []*cluster.Node
		// The workers finish after this long.
		work time.Duration
	}{
		{"lodging-or-commit", n.Ledgers, 0},
		{"while-transcoding", n.Ledgers, 3700 * time.Millisecond},
		{"copy", n.Gateways[1:], 0},
	} {
		b := n.broadcaster(outage.name, gateway)
		require.Equal(t, push.Listed, b.push(b.next()).outcome)
		before, held, answer := n.attempts(gateway, "first"), g.hold(b.channel), make(chan *segment)
		go func() { answer <- b.push(b.next()) }()
		<-held.reached
		for _, node := range outage.paused {
			node.Pause()
			time.AfterFunc(3600*time.Millisecond, node.Resume)
		}
		time.AfterFunc(outage.work, held.open)
		require.Equal(t, push.Listed, (<-answer).outcome, outage.name)
		require.Equal(t, len(proof.DefaultLadder()), n.attempts(gateway, "first")-before, outage.name)
	}
}

func TestOnePlaylistGroupOutOfReachTouchesOnlyItsChannels(t *testing.T) {
	t.Parallel()
	relays := map[string]*relay{}
	n, g := withHeldEngine(startNetwork(t, cluster.Spec{Gateways: 1, Referees: -1, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			node.Env = []string{"GODEBUG=tlsmlkem=0"}
		} else if node.Role == cluster.Ledger {
			relays[node.Name] = &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool {
				return !slices.Contains(hello.SupportedCurves, tls.X25519MLKEM768) && offers(hello, "tombola-playlist/")
			}}
			relays[node.Name].front(node)
			node.Settings["spread_kb_s"] = 0
		}
	}}))
	gateway := n.Gateways[0]
	// A leader that loses every gateway hands its groups on, so a link that is not cut stands for a second one.
	id, err := identity.Load(gateway.KeyFile())
	require.NoError(t, err)
	go func() { _ = playlink.NewClient(n.Network, id).Run(t.Context()) }()
	var all, unaffected []*broadcaster
	for i := range 8 {
		all = append(all, n.broadcaster(fmt.Sprint("channel-", i), gateway))
	}
	readable := func() []*broadcaster {
		errs := together(all, func(b *broadcaster) error { _, err := n.viewer(b.channel).get(gateway, "240p.m3u8"); return err })
		return slices.DeleteFunc(slices.Clone(all), func(b *broadcaster) bool { return errs[slices.Index(all, b)] != nil })
	}
	// The groups' leaders spread over the nodes, so the loss of one node takes some channels and not all.
	eventually(t, "a node that leads some of the groups", func() bool {
		for _, r := range relays {
			r.cut.Store(true)
			if unaffected = readable(); len(unaffected) > 0 && len(unaffected) < len(all) {
				return true
			}
			r.cut.Store(false)
			eventually(t, "the links to return", func() bool { return len(readable()) == len(all) })
		}
		return false
	})

	time.AfterFunc(1500*time.Millisecond, g.hold(unaffected[0].channel).open)
	lost := all[slices.IndexFunc(all, func(b *broadcaster) bool { return !slices.Contains(unaffected, b) })]
	answers := together([]*broadcaster{unaffected[0], lost}, func(b *broadcaster) *segment { return b.push(b.next()) })
	require.Equal(t, push.Listed, answers[0].outcome)
	require.Error(t, answers[1].err)
	require.Equal(t, len(proof.DefaultLadder()), n.attempts(gateway, "first"))
	require.NoError(t, gateway.Ready(t.Context()), "a load balancer keeps it for the other channels")
}

func TestResentSegmentIsCheckedInFull(t *testing.T) {
	t.Parallel()
	n, g := startWithHeldEngine(t)
	first, second := n.Gateways[0], n.Gateways[1]
	b, jobs := n.broadcaster("resent", second), len(proof.DefaultLadder())
	const firstSends = 10
	for range firstSends {
		require.Equal(t, push.Listed, b.push(b.next()).outcome)
	}
	sampled := n.attempts(second, "check")
	require.Less(t, sampled, firstSends*jobs/2)

	held, answer := g.hold(b.channel), make(chan *segment)
	sender := b.via(first, second)
	go func() { answer <- b.next().pushTo(t, sender) }()
	<-held.reached
	first.Kill()
	held.open()
	require.Equal(t, push.Listed, (<-answer).outcome)
	require.GreaterOrEqual(t, n.attempts(second, "check")-sampled, jobs)
}

func TestSegmentDoesNotWaitBehindOnesThatAreOverdue(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	b, v := n.broadcaster("behind", n.Gateways[0]), n.viewer("behind")
	lost := b.next()
	unsent, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := b.sender.Send(unsent, &lost.Source, lost.data, time.Now().Add(-deadline))
	require.Error(t, err)

	next := b.push(b.next())
	entries := v.await(n.Gateways[1], "240p", next.Position+1)
	require.Less(t, time.Since(next.ingested), deadline-time.Second, "its own deadline is what settled the one before it")
	require.Equal(t, []bool{true, false}, []bool{entries[0].gap, entries[1].gap})
}

func TestGatewayWithoutWorkersOrPeersSendsItsEncodersAway(t *testing.T) {
	t.Parallel()
	rules := quickRules()
	rules.GatewaysPerWorker = 1
	n := startNetwork(t, cluster.Spec{Gateways: 3, Workers: 1, Rules: rules})
	c := n.createChannel("clip")
	// The one worker serves one gateway.
	i := slices.IndexFunc(n.Gateways, func(g *cluster.Node) bool {
		_, metrics := httpGet(t, g.OpsURL()+"/metrics")
		return bytes.Contains(metrics, []byte("\ntombola_gateway_workers 1\n"))
	})
	withWorker, others := n.Gateways[i], slices.Delete(slices.Clone(n.Gateways), i, i+1)
	eventually(t, "a gateway without workers to learn that another has some", func() bool {
		return strings.Contains(others[0].LogTail(50), "sending encoders to other gateways")
	})
	require.Regexp(t, "no workers; connect to another gateway\n", uploadClip(bounded(t), others[0], c.StreamKey, 0))
	require.NoError(t, others[0].Ready(t.Context()), "it can still serve viewers")

	require.NoError(t, uploadClip(bounded(t), withWorker, c.StreamKey, 0))
	for _, g := range others {
		g.Pause()
		defer g.Resume()
	}
	require.Regexp(t, "second copy.*connect to another gateway", uploadClip(bounded(t), withWorker, c.StreamKey, 1))
}

// An endless engine finishes nothing, and counts the renditions that have not been cancelled.
type endless struct {
	engine.Engine
	running atomic.Int64
}

func (e *endless) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) { e.transcode(source, renditions) })
}

func (e *endless) transcode(source *validate.Expectation, renditions []engine.Rendition) {
	for _, r := range renditions {
		e.running.Add(1)
		<-r.Ctx.Done()
		e.running.Add(-1)
	}
	engine.StartWhole(e.Engine, source, renditions)
}

func TestGatewayThatIsCutOffCancelsItsJobs(t *testing.T) {
	t.Parallel()
	n, relay := startWithCuttableGateway(t, "")
	engine, err := engine.New(n.Network)
	require.NoError(t, err)
	stuck := &endless{Engine: engine}
	for _, w := range n.Workers {
		n.impersonate(w, func(cfg *worker.Config) { cfg.Engine = stuck })
	}
	b, sent := n.broadcaster("abandoned", n.Gateways[0]), time.Now()
	go b.push(b.next())
	eventually(t, "a job", func() bool { return stuck.running.Load() > 0 })
	relay.cut.Store(true)
	eventually(t, "the cancels", func() bool { return stuck.running.Load() == 0 })
	require.Less(t, time.Since(sent), deadline-500*time.Millisecond, "only the deadline ended them")
}
