package e2e

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/proof"
)

// liveSpec has the short window of a real network.
var liveSpec = cluster.Spec{Gateways: 3, Customize: func(n *cluster.Node) {
	if n.Role == cluster.Gateway {
		n.Settings["window"] = "12s"
	}
}}

func TestPlayerRefusesTamperingAndPlaysThroughADeathAndAGap(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, liveSpec)
	live := n.broadcastClip(n.createChannel("newsroom"))
	cdn, tampering := tamperingCDN(t, n.Gateways[0].URL())
	p := openPlayer(t, cdn+"/watch/newsroom#key="+n.Network.Key.String())

	start := p.playsOn("from the start")
	require.Zero(t, start.Refused)
	require.Contains(t, cdn, start.Gateway)
	require.Equal(t, n.accountOwner().Key().String(), start.Broadcaster)

	tampering.Store(true)
	refused := p.await("a refusal", func(s playerState) bool { return s.Refused > 0 })
	require.Contains(t, refused.Alert, "the bytes are not the ones that the worker signed")
	moved := p.playsOn("with an honest gateway's copy")
	require.NotContains(t, cdn, moved.Gateway)

	for _, g := range n.Gateways {
		if g.URL() == "http://"+moved.Gateway {
			g.Kill()
		}
	}
	survivor := p.playsOn("after its gateway died").Gateway
	require.NotEqual(t, moved.Gateway, survivor)

	gap := live.dropNext()
	p.await("the gap", func(s playerState) bool { return s.Gaps > 0 })
	end := p.await("a segment after the gap", func(s playerState) bool { return s.Position > gap })
	p.playsOn("after the gap")
	require.Equal(t, survivor, end.Gateway, "a late segment is no reason to leave a gateway")
	require.Equal(t, start.Source, end.Source, "the player must not have started over")

	// The gateway that was killed may be the CDN's origin.
	p = openPlayer(t, "http://"+survivor+"/watch/newsroom#key="+proof.NewSigner().Key().String())
	outsider := p.await("a stop under another network's key", func(s playerState) bool { return s.State == "Wrong key" })
	require.Contains(t, outsider.Alert, "not signed by this network's key")
	require.Zero(t, outsider.Verified+outsider.Frames)
}

func TestPlayerFollowsBroadcastsAndLeavesAPausedGateway(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, liveSpec)
	c, served := n.createChannel("newsroom"), n.Gateways[2]
	p := openPlayer(t, served.URL()+"/watch/newsroom")
	p.await("off air", func(s playerState) bool { return strings.Contains(s.State, "not on air") })

	live := n.broadcastClip(c)
	p.playsOn("once on air")
	served.Pause()
	require.NotContains(t, served.URL(), p.playsOn("without its gateway").Gateway)
	served.Resume()

	live.end()
	ended := p.await("the end", func(s playerState) bool { return s.State == "The broadcast has ended" })
	n.broadcastClip(c)
	resumed := p.await("the next broadcast", func(s playerState) bool { return s.Position > ended.Newest+1 })
	require.Zero(t, resumed.Refused)
}

func (n *network) accountOwner() *identity.Identity {
	owner, err := identity.Load(n.AccountKey("demo"))
	require.NoError(n.t, err)
	return owner
}

// A liveClip is a broadcast of the clip in real time.
type liveClip struct {
	// dropNext loses one segment on its way, and returns its position.
	dropNext func() proof.Position
	end      func()
}

func (n *network) broadcastClip(c channel) liveClip {
	config := pushclient.SenderConfig{Client: pushclient.NewHTTPClient(), Network: n.Network.Key, Signer: n.accountOwner().Signer, StreamKey: c.StreamKey}
	for _, g := range n.Gateways {
		config.Gateways = append(config.Gateways, g.URL())
	}
	sender, err := pushclient.NewSender(config)
	require.NoError(n.t, err)
	ctx := n.t.Context()
	broadcast, err := sender.Start(ctx)
	require.NoError(n.t, err)

	var sending sync.WaitGroup
	n.t.Cleanup(sending.Wait)
	onAir, goOffAir := context.WithCancel(ctx)
	next, dropped := broadcast.Next, make(chan proof.Position)
	sending.Go(func() {
		for ticks := time.Tick(clip.SegmentMs * time.Millisecond); onAir.Err() == nil; next++ {
			data := clip.Segment(uint64(next - broadcast.Next))
			source := &proof.Source{Broadcast: broadcast.Number, Position: next, DurationMs: clip.SegmentMs, Frames: clip.SegmentFrames}
			source.Discontinuity = next == broadcast.Next && next > 0
			sender.Sign(source, data)
			select {
			case dropped <- next:
			default:
				sending.Go(func() {
					if _, err := sender.Send(ctx, source, data, time.Now()); err != nil && ctx.Err() == nil {
						n.t.Logf("segment %d: %v", source.Position, err)
					}
				})
			}
			<-ticks
		}
	})
	return liveClip{
		dropNext: func() proof.Position { return <-dropped },
		end: func() {
			goOffAir()
			sending.Wait()
			require.NoError(n.t, sender.End(ctx, broadcast.Number, next))
		},
	}
}

// tamperingCDN passes a gateway's answers on. While tampering is set, it flips one bit of each segment.
func tamperingCDN(t *testing.T, gateway string) (base string, tampering *atomic.Bool) {
	proxy, tampering := proxyTo(t, gateway), new(atomic.Bool)
	proxy.ModifyResponse = func(r *http.Response) error {
		if !tampering.Load() || r.StatusCode != http.StatusOK || !strings.HasSuffix(r.Request.URL.Path, ".ts") {
			return nil
		}
		data, err := io.ReadAll(r.Body)
		if r.Body.Close(); err == nil {
			data[len(data)/2] ^= 1
			r.Body = io.NopCloser(bytes.NewReader(data))
		}
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL, tampering
}

// A player is the watch page in a headless Chromium.
type player struct{ page }

// playerState is what the page shows, and what its video element has done.
type playerState struct {
	State, Alert, Gateway, Broadcaster, Source string
	Verified, Refused, Gaps, Frames            int
	// Position is that of the segment on screen, and Newest that of the last one loaded.
	Position, Newest proof.Position
}

const readPlayerState = `(() => {
	const text = (id) => document.getElementById(id).textContent, video = document.getElementById("video");
	return {
		State: text("state"), Alert: text("alert"), Gateway: text("gateway"), Broadcaster: text("broadcaster"), Source: video.currentSrc,
		Verified: +text("verified"), Refused: +text("refused"), Gaps: +text("gaps"), Frames: video.getVideoPlaybackQuality().totalVideoFrames,
		Position: +(document.getElementById("chain").dataset.position ?? 0), Newest: +(document.querySelector("#segments li:last-child")?.textContent ?? 0),
	};
})()`

func openPlayer(t *testing.T, address string) *player {
	return &player{page{t, openBrowser(t, address)}}
}

func (p *player) await(what string, condition func(playerState) bool) (s playerState) {
	p.t.Helper()
	defer func() { p.t.Logf("%s: %+v", what, s) }() // Also when the wait fails.
	eventually(p.t, what, func() bool {
		var err error
		s, err = chromedp.Run(p.tab, chromedp.Evaluate[playerState](readPlayerState))
		require.NoError(p.t, err)
		return condition(s)
	})
	return s
}

// playsOn waits until the video shows a segment that had not been loaded at the time of the call.
func (p *player) playsOn(when string) playerState {
	p.t.Helper()
	before := p.await("the page", func(playerState) bool { return true })
	return p.await("playback "+when, func(s playerState) bool {
		return s.Position > before.Newest+1 && s.Frames > before.Frames+clip.SegmentFrames
	})
}
