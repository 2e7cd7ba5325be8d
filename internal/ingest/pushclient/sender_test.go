package pushclient_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

const work, lastChunkWork = 400 * time.Millisecond, 50 * time.Millisecond

// A gateway is the real push handler, on pipes, around a pipeline that takes its time.
type gateway struct {
	ingesttest.Lenient
	conns  chan net.Conn
	closed chan struct{}
	// handler is the http.Handler of its present process.
	handler atomic.Value

	mu sync.Mutex
	behaviour
	segments []ingest.Whole
	ages     []time.Duration
	starts   []ingest.Start
	headers  []proof.Header
	// firstFrames is how it dated each segment that was still arriving.
	firstFrames []time.Time
	// followed sums the time for which segments were arriving.
	followed time.Duration
	// accepted counts connections, and heartbeats the interim replies.
	accepted, heartbeats atomic.Int64
}

type behaviour struct {
	dead, cutOff bool
	pausedUntil  time.Time
	// perDial is how long its machine takes to accept a connection.
	perDial time.Duration
	// perRead slows an upload down.
	perRead, extraWork, grace time.Duration
	startTakes                time.Duration
	refusal, noRoom           error
	result                    ingest.Result
	uplink                    *uplink
}

// An uplink is a queue that several gateways' connections share. It takes perRead for 16 KiB.
type uplink struct {
	mu      sync.Mutex
	perRead time.Duration
	free    time.Time
	carried int
}

func (u *uplink) set(perRead time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.perRead = perRead
}

func (u *uplink) wait(bytes int) time.Duration {
	if u == nil {
		return 0
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.carried += bytes
	u.free = time.Now().Add(max(time.Until(u.free), 0) + u.perRead*time.Duration(bytes)>>14)
	return time.Until(u.free)
}

func (g *gateway) set(b behaviour) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.behaviour = b
}

// restart gives the gateway a new clock.
func (g *gateway) restart() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.firstFrames = nil
	g.handler.Store(httppush.New(ingest.NewServer(g), g))
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.handler.Load().(http.Handler).ServeHTTP(w, r)
}

func (g *gateway) get() behaviour {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.behaviour
}

func (g *gateway) Accept() (net.Conn, error) {
	select {
	case conn := <-g.conns:
		g.accepted.Add(1)
		return &faultyConn{conn, g}, nil
	case <-g.closed:
		return nil, net.ErrClosed
	}
}
func (g *gateway) Close() error   { close(g.closed); return nil }
func (g *gateway) Addr() net.Addr { return &net.TCPAddr{} }

type faultyConn struct {
	net.Conn
	gateway *gateway
}

func (c *faultyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	if b := c.gateway.get(); b.dead {
		c.Close()
		return 0, net.ErrClosed
	} else if n > 0 {
		time.Sleep(max(time.Until(b.pausedUntil), b.perRead, b.uplink.wait(n)))
	}
	return n, err
}

func (c *faultyConn) Write(p []byte) (int, error) {
	if time.Now().Before(c.gateway.get().pausedUntil) {
		return len(p), nil
	}
	if bytes.HasPrefix(p, []byte("HTTP/1.1 102")) {
		c.gateway.heartbeats.Add(1)
	}
	return c.Conn.Write(p)
}

func (g *gateway) Authorize(_ context.Context, r ingest.Request) (string, error) {
	if !strings.HasSuffix(r.StreamKey, ".secret") {
		return "", ingest.ErrUnauthorized
	}
	return ingest.ChannelOf(r.StreamKey), nil
}

func (g *gateway) Start(_ context.Context, s ingest.Start) (playview.Broadcast, error) {
	time.Sleep(g.get().startTakes)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.starts = append(g.starts, s)
	return playview.Broadcast{Number: 3, Next: 70}, g.refusal
}

func (g *gateway) Grace() time.Duration { return g.get().grace }

func (g *gateway) End(context.Context, string, uint64, proof.Position) error { return g.get().refusal }

func (g *gateway) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	arriving, began := s.Stream.Snapshot().Trailer == nil, time.Now()
	g.mu.Lock()
	if g.headers = append(g.headers, s.Header); arriving {
		g.firstFrames = append(g.firstFrames, s.Began)
	}
	b := g.behaviour
	g.mu.Unlock()
	if arriving && b.refusal != nil {
		return b.result, b.refusal
	} else if arriving && !b.cutOff {
		s.Opened()
	}
	whole, err := s.Await(ctx)
	g.mu.Lock()
	if g.followed += time.Since(began); err == nil {
		g.segments, g.ages = append(g.segments, whole), append(g.ages, time.Since(whole.Ingested))
	}
	b = g.behaviour
	g.mu.Unlock()
	switch {
	case err != nil:
		return ingest.Result{}, err
	case b.cutOff:
		<-ctx.Done()
		return ingest.Result{}, ctx.Err()
	case b.refusal != nil:
	case arriving:
		time.Sleep(lastChunkWork + b.extraWork)
	default:
		s.Opened()
		time.Sleep(work + b.extraWork)
	}
	return b.result, b.refusal
}

type fleet struct {
	t        *testing.T
	gateways []*gateway
	urls     []string
	client   *http.Client
	signer   *proof.Signer
}

// withFleet runs a test on a fake clock.
func withFleet(t *testing.T, size int, test func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t, client: pushclient.NewHTTPClient(), signer: proof.NewSigner()}
		byAddress := map[string]*gateway{}
		for i := range size {
			g := &gateway{conns: make(chan net.Conn), closed: make(chan struct{})}
			g.restart()
			server := &http.Server{Handler: g}
			go server.Serve(g) //nolint:errcheck // It returns when it is closed.
			defer server.Close()
			address := fmt.Sprintf("gateway-%d.test:80", i)
			f.gateways, f.urls, byAddress[address] = append(f.gateways, g), append(f.urls, "http://"+address), g
		}
		transport := f.client.Transport.(*http.Transport)
		transport.Proxy = nil
		transport.DialContext = pushclient.Watched(func(_ context.Context, _, address string) (net.Conn, error) {
			if time.Sleep(byAddress[address].get().perDial); byAddress[address].get().dead {
				return nil, errors.New("connection refused")
			}
			near, far := net.Pipe()
			byAddress[address].conns <- far
			return near, nil
		})
		defer f.client.CloseIdleConnections()
		test(f)
		time.Sleep(time.Minute)
	})
}

func (f *fleet) sender(streamKey string) *pushclient.Sender {
	s, err := pushclient.NewSender(pushclient.SenderConfig{Client: f.client, Gateways: f.urls, Signer: f.signer, StreamKey: streamKey})
	require.NoError(f.t, err)
	return s
}

func (f *fleet) send(s *pushclient.Sender, size int) (push.Outcome, time.Duration, error) {
	src, data, began := &proof.Source{DurationMs: 2000}, make([]byte, size), time.Now()
	s.Sign(src, data)
	outcome, err := s.Send(f.t.Context(), src, data, began)
	return outcome, time.Since(began), err
}

// listed sends a segment that must be listed, and returns how long that took.
func (f *fleet) listed(s *pushclient.Sender, size int) time.Duration {
	f.t.Helper()
	outcome, took, err := f.send(s, size)
	require.NoError(f.t, err)
	require.Equal(f.t, push.Listed, outcome)
	return took
}

func (f *fleet) counts() (counts []int) {
	for _, g := range f.gateways {
		g.mu.Lock()
		counts = append(counts, len(g.segments))
		g.mu.Unlock()
	}
	return counts
}

func TestABroadcastArrivesAsItWasSigned(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		s, g := f.sender("show.secret"), f.gateways[0]
		broadcast, err := s.Start(f.t.Context())
		require.NoError(f.t, err)
		assert.Equal(f.t, playview.Broadcast{Number: 3, Next: 70}, broadcast)
		assert.False(f.t, g.starts[0].Delegated)

		src, data := &proof.Source{Broadcast: 3, Position: 70, DurationMs: 2000, LeadIn: 7, Frames: 60}, []byte("picture")
		s.Sign(src, data)
		for want, result := range map[push.Outcome]ingest.Result{push.Listed: {}, push.Partial: {Partial: true}, push.Gap: {Gap: true}} {
			g.set(behaviour{result: result})
			outcome, err := s.Send(f.t.Context(), src, data, time.Now().Add(-time.Second))
			require.NoError(f.t, err)
			assert.Equal(f.t, want, outcome)
		}
		assert.Equal(f.t, *src, g.segments[0].Source)
		assert.Equal(f.t, data, g.segments[0].Data)
		assert.True(f.t, f.signer.Key().Signs(proof.Key{}, &g.segments[0].Source))
		assert.InDelta(f.t, time.Second, g.ages[2], float64(5*time.Millisecond))
		require.NoError(f.t, s.End(f.t.Context(), 3, 71))
	})
}

func TestAFailedGatewayCostsUnderASecondAndIsLeft(t *testing.T) {
	for name, fault := range map[string]func() behaviour{
		"killed":      func() behaviour { return behaviour{dead: true} },
		"paused":      func() behaviour { return behaviour{pausedUntil: time.Now().Add(15 * time.Second)} },
		"cut off":     func() behaviour { return behaviour{cutOff: true} },
		"unavailable": func() behaviour { return behaviour{refusal: ingest.ErrUnavailable} },
	} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, 2, func(f *fleet) {
				s := f.sender("show.secret")
				f.gateways[0].set(fault())
				assert.LessOrEqual(f.t, f.listed(s, 8<<10), work+push.Quiet)
				f.gateways[0].set(behaviour{})
				assert.Equal(f.t, work, f.listed(s, 8<<10))
				assert.Equal(f.t, 2, f.counts()[1])
			})
		})
	}
}

func TestTwoGatewaysThatFallSilentTogetherCostNoMoreThanEachAlone(t *testing.T) {
	var slowest time.Duration
	for spared := 1; spared <= 2; spared++ {
		withFleet(t, 3, func(f *fleet) {
			for i, g := range f.gateways {
				if i != spared {
					g.set(behaviour{pausedUntil: time.Now().Add(15 * time.Second)})
				}
			}
			slowest = max(slowest, f.listed(f.sender("show.secret"), 8<<10))
		})
	}
	assert.Equal(t, work+2*push.Quiet, slowest)
}

func TestAGatewayThatStopsMidwayIsLeft(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		f.gateways[0].set(behaviour{extraWork: 3 * time.Second})
		time.AfterFunc(1100*time.Millisecond, func() { f.gateways[0].set(behaviour{pausedUntil: time.Now().Add(15 * time.Second)}) })
		assert.Equal(f.t, time.Second+push.Quiet+work, f.listed(f.sender("show.secret"), 8<<10))
	})
}

func TestSlownessIsNotFailure(t *testing.T) {
	for name, slow := range map[string]behaviour{"work": {extraWork: 4 * time.Second}, "upload": {perRead: 30 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, 2, func(f *fleet) {
				f.gateways[0].set(slow)
				assert.Greater(f.t, f.listed(f.sender("show.secret"), 1500<<10), 3*time.Second)
				assert.Equal(f.t, []int{1, 0}, f.counts())
			})
		})
	}
}

func TestASegmentAgesInThePausedGatewaysSocket(t *testing.T) {
	for earlier := range 2 { // The gateway may be new to the sender.
		withFleet(t, 1, func(f *fleet) {
			s, g := f.sender("show.secret"), f.gateways[0]
			for range earlier {
				f.listed(s, 100)
			}
			g.set(behaviour{pausedUntil: time.Now().Add(8 * time.Second)})
			f.listed(s, 100)
			assert.GreaterOrEqual(f.t, g.ages[earlier], 8*time.Second)
		})
	}
}

func TestASlowNetworkIsNotFloodedWithResends(t *testing.T) {
	withFleet(t, 8, func(f *fleet) {
		var attempts atomic.Int64
		s, err := pushclient.NewSender(pushclient.SenderConfig{
			Client: f.client, Gateways: f.urls, Signer: f.signer, StreamKey: "show.secret",
			OnAttempt: func(pushclient.Attempt) { attempts.Add(1) },
		})
		require.NoError(f.t, err)
		for range 10 {
			for _, g := range f.gateways {
				g.set(behaviour{pausedUntil: time.Now().Add(2 * time.Second)})
			}
			f.listed(s, 100)
			time.Sleep(time.Second)
		}
		assert.LessOrEqual(f.t, attempts.Load(), int64(20), "a fixed wait would make three attempts for each")
	})
}

func TestChannelsScatterFromAFailedGateway(t *testing.T) {
	withFleet(t, 5, func(f *fleet) {
		f.gateways[0].set(behaviour{dead: true})
		for i := range 400 {
			f.listed(f.sender(fmt.Sprint("show-", i, ".secret")), 100)
		}
		for _, count := range f.counts()[1:] {
			assert.InDelta(f.t, 100, count, 30)
		}
	})
}

func TestAnOutageIsRiddenOutForSixSeconds(t *testing.T) {
	withFleet(t, 3, func(f *fleet) {
		s := f.sender("show.secret")
		for _, g := range f.gateways {
			g.set(behaviour{dead: true})
		}
		_, took, err := f.send(s, 100)
		require.ErrorIs(f.t, err, ingest.ErrUnavailable)
		assert.InDelta(f.t, 6, took.Seconds(), 0.3)

		time.AfterFunc(3*time.Second, func() { f.gateways[2].set(behaviour{}) })
		assert.InDelta(f.t, 3.5, f.listed(s, 100).Seconds(), 0.2)

		for _, g := range f.gateways {
			g.set(behaviour{cutOff: true})
		}
		_, took, err = f.send(s, 100)
		require.ErrorIs(f.t, err, ingest.ErrUnavailable)
		assert.InDelta(f.t, 10, took.Seconds(), 0.3)
	})
}

func TestARefusalIsFinalAndKeepsItsWords(t *testing.T) {
	withFleet(t, 3, func(f *fleet) {
		s := f.sender("show.secret")
		refusals := []error{ingest.ErrNoFunds, ingest.ErrMalformed, playview.ErrFenced, playview.ErrConflict, playview.ErrTooFarAhead}
		for _, refusal := range refusals {
			f.gateways[0].set(behaviour{refusal: fmt.Errorf("%w: and why", refusal)})
			_, _, err := f.send(s, 100)
			require.ErrorIs(f.t, err, refusal)
			require.EqualError(f.t, err, refusal.Error()+": and why")
		}
		assert.Equal(f.t, []int{len(refusals), 0, 0}, f.counts())
		f.gateways[0].set(behaviour{})
		f.listed(s, 100)
		_, _, err := f.send(f.sender("show.guess"), 100)
		require.ErrorIs(f.t, err, ingest.ErrUnauthorized)
	})
}

func TestOverloadIsTriedAtOneOtherGateway(t *testing.T) {
	withFleet(t, 5, func(f *fleet) {
		for _, g := range f.gateways {
			g.set(behaviour{refusal: ingest.ErrOverloaded})
		}
		_, _, err := f.send(f.sender("show.secret"), 100)
		require.ErrorIs(f.t, err, ingest.ErrOverloaded)
		assert.ElementsMatch(f.t, []int{1, 1, 0, 0, 0}, f.counts())
	})
}

func TestOverloadElsewhereDoesNotAbandonASlowGateway(t *testing.T) {
	withFleet(t, 3, func(f *fleet) {
		f.gateways[0].set(behaviour{extraWork: 3 * time.Second})
		time.AfterFunc(100*time.Millisecond, func() { f.gateways[0].set(behaviour{pausedUntil: time.Now().Add(2 * time.Second)}) })
		for _, g := range f.gateways[1:] {
			g.set(behaviour{refusal: ingest.ErrOverloaded})
		}
		f.listed(f.sender("show.secret"), 100)
		assert.NotContains(f.t, f.counts(), 0)
	})
}

func TestARepeatedStartKeepsItsNonce(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		f.gateways[0].set(behaviour{refusal: ingest.ErrUnavailable})
		_, err := f.sender("show.secret").Start(f.t.Context())
		require.NoError(f.t, err)
		assert.Equal(f.t, f.gateways[0].starts[0].Nonce, f.gateways[1].starts[0].Nonce)
	})
}

func TestABadConfigurationIsNamed(t *testing.T) {
	for want, cfg := range map[string]pushclient.SenderConfig{
		"CHANNEL.SECRET": {StreamKey: "show"},
		"no gateway":     {StreamKey: "show.secret"},
		"is not a URL":   {StreamKey: "show.secret", Gateways: []string{"gateway.test:8935"}},
	} {
		_, err := pushclient.NewSender(cfg)
		assert.ErrorContains(t, err, want)
	}
}
