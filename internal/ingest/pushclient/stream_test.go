package pushclient_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

const frames, frameTime = 20, 100 * time.Millisecond

var header = proof.Header{Broadcast: 3, Position: 70, Time: 1, FrameRate: 10_000, NominalMs: 2000}

// film returns a stream that has its first frame, and gets the rest in real time. Frame n is made of the byte n.
func film(frameBytes int) (stream *segment.Stream, all []byte, end time.Time) {
	for n := range frames {
		all = append(all, bytes.Repeat([]byte{byte(n)}, frameBytes)...)
	}
	stream = segment.New(header.NominalMs, 0)
	stream.Append(all[:frameBytes], 1, 100)
	go func() {
		for n := 2; n < frames; n++ {
			time.Sleep(frameTime)
			stream.Append(all[(n-1)*frameBytes:n*frameBytes], uint32(n), uint32(n*100))
		}
		time.Sleep(frameTime)
		stream.End(all[len(all)-frameBytes:], segment.Trailer{Source: proof.Source{Frames: frames, DurationMs: 2000}, Ingested: time.Now()})
	}()
	return stream, all, time.Now().Add((frames - 1) * frameTime)
}

// streamed sends a segment that one gateway must get as it was signed, and returns the wait from its last frame.
func (f *fleet) streamed(s *pushclient.Sender, frameBytes int, to *gateway) time.Duration {
	f.t.Helper()
	stream, all, end := film(frameBytes)
	opened := 0
	outcome, err := s.Stream(f.t.Context(), header, stream, func() { opened++ })
	require.NoError(f.t, err)
	require.Equal(f.t, push.Listed, outcome)
	require.LessOrEqual(f.t, opened, 1)

	to.mu.Lock()
	defer to.mu.Unlock()
	got, named := to.segments[len(to.segments)-1], to.headers[len(to.headers)-1]
	require.True(f.t, bytes.Equal(all, got.Data))
	require.Equal(f.t, proof.Sum(all), got.Source.Hash)
	require.True(f.t, f.signer.Key().Signs(proof.Key{}, &got.Source) && f.signer.Key().Signs(proof.Key{}, &named) && got.Source.Follows(&named))
	require.False(f.t, got.Ingested.After(end), "a segment is never taken for younger than it is")
	return time.Since(end)
}

func (g *gateway) followedFor() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.followed
}

func TestAGatewayHasASegmentFromItsFirstFrame(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		s, g := f.sender("show.secret"), f.gateways[0]
		for range 3 {
			assert.Equal(f.t, lastChunkWork, f.streamed(s, 100, g))
		}
		assert.Equal(f.t, 3*(frames-1)*frameTime, g.followedFor())
		assert.EqualValues(f.t, 6, g.heartbeats.Load(), "each header was owed an interim answer, and one early sign")
		assert.EqualValues(f.t, 1, g.accepted.Load())
		assert.Zero(f.t, f.gateways[1].accepted.Load())
	})
}

func TestFailoverInMidSegment(t *testing.T) {
	paused := func() behaviour { return behaviour{pausedUntil: time.Now().Add(15 * time.Second)} }
	for name, c := range map[string]struct {
		fault    func() behaviour
		at, wait time.Duration
	}{
		"killed":                  {func() behaviour { return behaviour{dead: true} }, time.Second, lastChunkWork},
		"unavailable":             {func() behaviour { return behaviour{refusal: ingest.ErrUnavailable} }, 0, lastChunkWork},
		"overloaded":              {func() behaviour { return behaviour{refusal: ingest.ErrOverloaded} }, 0, lastChunkWork},
		"cut off from the ledger": {func() behaviour { return behaviour{cutOff: true} }, 0, lastChunkWork},
		"paused before":           {paused, 0, lastChunkWork},
		"paused during":           {paused, time.Second, lastChunkWork},
		"paused near the end":     {paused, 1600 * time.Millisecond, push.TrailerQuiet + work},
	} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, 2, func(f *fleet) {
				s, first, second := f.sender("show.secret"), f.gateways[0], f.gateways[1]
				f.streamed(s, 100, first)
				time.AfterFunc(c.at, func() { first.set(c.fault()) })
				time.Sleep(time.Millisecond)
				assert.InDelta(f.t, c.wait, f.streamed(s, 100, second), float64(time.Millisecond))
				first.set(behaviour{})
				assert.Equal(f.t, lastChunkWork, f.streamed(s, 100, second))
			})
		})
	}
}

func TestASegmentGoesOnToOnlyOneGateway(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		s, first, second := f.sender("show.secret"), f.gateways[0], f.gateways[1]
		first.set(behaviour{cutOff: true})
		f.streamed(s, 100, second)
		assert.Equal(f.t, push.Quiet, first.followedFor(), "it is dropped as soon as the second answers")
		assert.Equal(f.t, []int{0, 1}, f.counts())
	})
}

func TestAHeaderThatLayInASocketStartsNoWork(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		s, first := f.sender("show.secret"), f.gateways[0]
		f.streamed(s, 100, first)
		first.set(behaviour{pausedUntil: time.Now().Add(1500 * time.Millisecond)})
		before := first.followedFor()
		// With nowhere else to go, the segment is whole before this gateway takes it.
		f.gateways[1].set(behaviour{dead: true})
		assert.Equal(f.t, work, f.streamed(s, 100, first))
		assert.Equal(f.t, before, first.followedFor())
	})
}

func TestASlowStreamIsNotAFailure(t *testing.T) {
	for name, slow := range map[string]behaviour{"work": {extraWork: 4 * time.Second}, "link": {perRead: 40 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, 2, func(f *fleet) {
				f.gateways[0].set(slow)
				assert.Greater(f.t, f.streamed(f.sender("show.secret"), 75<<10, f.gateways[0]), 2*time.Second)
				assert.Zero(f.t, f.gateways[1].accepted.Load())
			})
		})
	}
}

func TestASegmentThatASlowPathWouldLoseGoesToAnotherGateway(t *testing.T) {
	for _, perRead := range []time.Duration{80 * time.Millisecond, 250 * time.Millisecond} {
		withFleet(t, 2, func(f *fleet) {
			s := f.sender("show.secret")
			f.streamed(s, 75<<10, f.gateways[0])
			time.AfterFunc(50*time.Millisecond, func() { f.gateways[0].set(behaviour{perRead: perRead}) })
			assert.Less(f.t, f.streamed(s, 75<<10, f.gateways[1]), 2*time.Second)
			assert.Less(f.t, f.streamed(s, 75<<10, f.gateways[1]), work, "later segments go there too")
		})
	}
}

func TestCopiesDoNotKeepAnUplinkFull(t *testing.T) {
	withFleet(t, 3, func(f *fleet) {
		// The stream has 94 pieces of 16 KiB in 2 s, and the uplink carries 1.3 times that, but for a dip of 2 s.
		const usual = 16 * time.Millisecond
		link := &uplink{perRead: usual}
		for _, g := range f.gateways {
			g.set(behaviour{uplink: link})
		}
		time.AfterFunc(5*time.Second, func() { link.set(40 * usual) })
		time.AfterFunc(7*time.Second, func() { link.set(usual) })
		s := f.sender("show.secret")
		var segments sync.WaitGroup
		for range 15 {
			stream, _, end := film(75 << 10)
			segments.Go(func() {
				_, err := s.Stream(f.t.Context(), header, stream, nil)
				assert.NoError(f.t, err)
				assert.Less(f.t, time.Since(end), 6*time.Second)
			})
			time.Sleep(2 * time.Second)
		}
		segments.Wait()
		link.mu.Lock()
		defer link.mu.Unlock()
		assert.InDelta(f.t, 15, float64(link.carried)/(frames*75<<10), 0.25, "the uplink carried copies")
	})
}

func TestAStreamThatBreaksOffIsTakenFromItsGateway(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		stream, broke := segment.New(2000, 0), errors.New("the encoder has gone")
		stream.Append([]byte("frame"), 1, 100)
		time.AfterFunc(time.Second, func() { stream.Abort(broke) })
		_, err := f.sender("show.secret").Stream(f.t.Context(), header, stream, nil)
		require.ErrorIs(f.t, err, broke)
		time.Sleep(time.Millisecond)
		assert.Equal(f.t, time.Second, f.gateways[0].followedFor())
		assert.Equal(f.t, []int{0, 0}, f.counts())
	})
}

// The proxy, like Caddy by default, holds a final reply over HTTP/1.1 until the request's body has ended.
func TestARefusalPassesAProxyAtOnceAndKeepsTheConnections(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		g := &gateway{behaviour: behaviour{refusal: ingest.ErrNoFunds}}
		remotes, handler := make(chan string, 100), httppush.New(ingest.NewServer(g), g)
		noting := func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { remotes <- r.RemoteAddr; next.ServeHTTP(w, r) })
		}
		origin := httptest.NewServer(noting(handler))
		defer origin.Close()
		target, _ := url.Parse(origin.URL)
		proxy := httptest.NewUnstartedServer(noting(httputil.NewSingleHostReverseProxy(target)))
		proxy.EnableHTTP2 = http2
		proxy.StartTLS()
		defer proxy.Close()

		f := &fleet{t: t, client: proxy.Client(), urls: []string{proxy.URL}, signer: proof.NewSigner()}
		s := f.sender("show.secret")
		for range 3 {
			endless := segment.New(2000, 0)
			endless.Append([]byte("frame"), 1, 100)
			_, err := s.Stream(t.Context(), header, endless, nil)
			require.ErrorIs(t, err, ingest.ErrNoFunds)
		}
		connections := map[string]bool{}
		for len(remotes) > 0 {
			connections[<-remotes] = true
		}
		assert.Len(t, connections, 2, "one to the proxy, and one from it")

		g.set(behaviour{})
		stream, all, _ := film(50 << 10)
		outcome, err := s.Stream(t.Context(), header, stream, func() { assert.Nil(t, stream.Snapshot().Trailer) })
		require.NoError(t, err)
		assert.Equal(t, push.Listed, outcome)
		assert.True(t, bytes.Equal(all, g.segments[0].Data))
	}
}

func TestADeadGatewaysSegmentsMoveInTheOrderOfTheirEnds(t *testing.T) {
	for diesAt, followed := range map[time.Duration]time.Duration{250 * time.Millisecond: 600 * time.Millisecond, 1350 * time.Millisecond: 300 * time.Millisecond} {
		withFleet(t, 2, func(f *fleet) {
			s, first, second := f.sender("show.secret"), f.gateways[0], f.gateways[1]
			time.AfterFunc(diesAt, func() { first.set(behaviour{dead: true}) })
			assert.Equal(f.t, lastChunkWork, f.streamed(s, 100, second))
			assert.InDelta(f.t, followed, second.followedFor(), float64(frameTime))
		})
	}
}

func TestAGatewayThatHasAskedForGraceIsNotLeftForAShortSilence(t *testing.T) {
	for grace, requests := range map[time.Duration]int{0: 1, 2 * time.Second: 0} {
		withFleet(t, 2, func(f *fleet) {
			s := f.sender("show.secret")
			f.gateways[0].set(behaviour{grace: grace})
			f.listed(s, 100)
			f.gateways[0].set(behaviour{pausedUntil: time.Now().Add(2 * push.Quiet)})
			f.listed(s, 100)
			assert.Equal(f.t, requests, f.counts()[1])
		})
	}
}

func TestABrokenConnectionIsNoticedBeforeTheNextChunk(t *testing.T) {
	g := new(gateway)
	server := httptest.NewServer(httppush.New(ingest.NewServer(g), g))
	defer server.Close()
	failed := make(chan error, 100)
	s, err := pushclient.NewSender(pushclient.SenderConfig{
		Client: pushclient.NewHTTPClient(), Gateways: []string{server.URL}, Signer: proof.NewSigner(), StreamKey: "show.secret",
		OnAttempt: func(a pushclient.Attempt) { failed <- a.Err },
	})
	require.NoError(t, err)
	stalled := segment.New(2000, 0)
	stalled.Append([]byte("frame"), 1, 100)
	defer stalled.Abort(context.Canceled)
	go s.Stream(t.Context(), header, stalled, server.CloseClientConnections) //nolint:errcheck // It is aborted.
	require.ErrorIs(t, <-failed, ingest.ErrUnavailable)
}
