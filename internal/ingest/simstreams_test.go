package ingest_test

import (
	"cmp"
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// This file sends streams to the network of simnetwork_test.go, through the real broadcast and failover of a publisher or an ingest process.

// A simSender is the pipeline of one of those.
type simSender struct {
	ingesttest.Lenient
	*simNetwork
	sender *pushclient.Sender
	signs  bool
}

func (s simSender) Authorize(_ context.Context, r ingest.Request) (string, error) {
	return ingest.ChannelOf(r.StreamKey), nil
}

func (s simSender) Start(ctx context.Context, start ingest.Start) (playview.Broadcast, error) {
	return s.gateway(0).Start(ctx, start)
}

func (s simSender) End(context.Context, string, uint64, proof.Position) error { return nil }

func (simSender) FailsOver() {}

func (s simSender) Submit(ctx context.Context, seg ingest.Segment) (ingest.Result, error) {
	if !s.signs {
		s.background.Go(func() {
			if whole, err := seg.Await(s.life); err == nil {
				s.expectPosition(nil, seg.Header.Position, whole.Ingested)
			}
		})
	}
	_, err := s.sender.Stream(ctx, seg.Header, seg.Stream, seg.Opened)
	return ingest.Result{}, err
}

// A gatedWriter says nothing while its gateway is paused or dead.
type gatedWriter struct {
	http.ResponseWriter
	gateway *simGateway
}

func (w gatedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w gatedWriter) WriteHeader(status int) {
	if _, paused := w.gateway.suffering(pause); status >= http.StatusOK || paused == 0 && w.gateway.alive.Err() == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

// servePushes returns the base URL of a gateway.
func (n *simNetwork) servePushes(index int, signed bool) string {
	return "http://" + simnet.Serve(n.t, func(w http.ResponseWriter, r *http.Request) {
		g := n.gateway(index)
		handler := g.delegated
		if signed {
			handler = g.pushes
		}
		if g.run() {
			handler.ServeHTTP(gatedWriter{w, g}, r)
		}
		if !g.run() {
			panic(http.ErrAbortHandler)
		}
	})
}

func (s *simulation) newSender(client *http.Client, signs bool) simSender {
	var bases []string
	var targets []pushclient.Target
	for i := range simGateways {
		bases = append(bases, s.servePushes(i, signs))
		targets = append(targets, pushclient.Target{Base: bases[i]})
	}
	sender := pushclient.NewForwarder(client, ingest.ChannelOf(key), targets, nil, nil)
	if signs {
		var err error
		sender, err = pushclient.NewSender(pushclient.SenderConfig{Client: client, Gateways: bases, Signer: proof.NewSigner(), StreamKey: key})
		require.NoError(s.t, err)
	}
	return simSender{simNetwork: s.simNetwork, sender: sender, signs: signs}
}

// stream makes frames in real time, and then breaks off.
func (s *simulation) stream(protocol string) {
	connections := pushclient.NewHTTPTransport()
	connections.DialContext, connections.Proxy = pushclient.Watched(transport.DialContext), nil
	defer connections.CloseIdleConnections()
	server := ingest.NewServer(s.newSender(&http.Client{Transport: connections}, protocol == ingest.ProtocolPipe))
	b, err := server.Begin(context.Background(), ingest.Request{StreamKey: key, Protocol: protocol})
	require.NoError(s.t, err)
	for segment := range 8 + s.IntN(14) {
		times := make([]mpegts.Time, 2*simFPS)
		for k := range times {
			times[k] = mpegts.Time((segment*len(times) + k) * 90_000 / simFPS)
		}
		info, err := mpegts.Scan(filler.Fill(uint64(segment), 640, 360, times, 0))
		require.NoError(s.t, err)
		for _, frame := range info.Video.Frames() {
			b.Feed(func() error { return cmp.Or(b.Add(mpegts.H264, frame), b.Advance(false)) })
			time.Sleep(time.Second / simFPS)
		}
	}
	b.Stop(ingest.ErrReleased)
	_ = b.Finish() // It may never have got on air.
}

func TestStreamsThroughFaultsAreListedOrGapsInTime(t *testing.T) {
	for name, protocol := range map[string]string{"publisher": ingest.ProtocolPipe, "RTMP": ingest.ProtocolRTMP, "SRT": ingest.ProtocolSRT} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, func(s *simulation) { s.stream(protocol) }, outage, outage, pause, kill, cutFromLedger, cutFromPeers)
		})
	}
}
