package transport_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// limited serves echo and api on a port where the keys in bonded are workers, and all others unauthenticated.
func limited(t testing.TB, bonded *sync.Map, api http.HandlerFunc) server {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	port := transport.NewServer(func(peer identity.Peer) transport.Trust {
		if _, ok := bonded.Load(peer.Key); ok {
			return transport.Bonded
		}
		return transport.Unauthenticated
	})
	network, done := proof.NewSigner(), make(chan error)
	config := identity.Issue(network, proof.RoleGateway, "gateway").ServerTLS(network.Key())
	go func() {
		done <- port.Serve(t.Context(), listener, config, api, transport.Protocol{Name: protocol, Limits: limits, Serve: echo})
	}()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return server{network, listener.Addr().String()}
}

func ping(conn *transport.Conn) error {
	_ = conn.Send(1, nil)
	_, err := conn.Next()
	return err
}

func TestAWorkersNinthLinkClosesItsFirst(t *testing.T) {
	worker, bonded := identity.New(), new(sync.Map)
	bonded.Store(worker.Key(), nil)
	s := limited(t, bonded, nil)
	var links []*transport.Conn
	for i := range 9 {
		links = append(links, s.dial(t, worker))
		require.NoError(t, ping(links[i]))
	}
	require.Error(t, ping(links[0]))
	require.NoError(t, ping(links[1]))
}

func TestStalledRequestsAreBounded(t *testing.T) {
	var held, ended atomic.Int64
	s := limited(t, new(sync.Map), func(_ http.ResponseWriter, r *http.Request) {
		held.Add(1)
		<-r.Context().Done()
		ended.Add(1)
	})
	// 2,048 fit, so the last client's requests cost the first its connection.
	for c := range int64(33) {
		client := &http.Client{Transport: &http.Transport{
			TLSClientConfig: identity.New().ClientTLS(s.network.Key(), proof.RoleGateway, "h2"), ForceAttemptHTTP2: true, MaxConnsPerHost: 1,
		}}
		require.Zero(t, ended.Load())
		for range 64 {
			go func() {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+s.address, nil)
				if response, err := client.Do(request); err == nil {
					response.Body.Close()
				}
			}()
		}
		require.Eventually(t, func() bool { return held.Load() >= 64*(c+1) }, time.Minute, time.Millisecond)
	}
	require.Eventually(t, func() bool { return ended.Load() >= 64 }, time.Minute, time.Millisecond)
}

// BenchmarkFleetRestart times 800 workers that dial at once from one address, while unauthenticated peers
// at other addresses open connections as fast as they can and leave them idle.
func BenchmarkFleetRestart(b *testing.B) {
	for _, unauthenticated := range []int{0, 4} {
		b.Run(fmt.Sprint("unauthenticated=", unauthenticated), func(b *testing.B) {
			bonded := new(sync.Map)
			s := limited(b, bonded, nil)
			var opened, redials atomic.Int64
			for i := range unauthenticated {
				go s.flood(b.Context(), net.IPv4(127, 0, 1, byte(i+1)), i%2 == 0, &opened)
			}
			configs := make([]*tls.Config, 800)
			for i := range configs {
				id := identity.New()
				bonded.Store(id.Key(), nil)
				configs[i] = id.ClientTLS(s.network.Key(), proof.RoleGateway, protocol)
			}
			time.Sleep(2 * time.Second)
			opened.Store(0)
			for b.Loop() {
				var fleet sync.WaitGroup
				for _, config := range configs {
					fleet.Go(func() {
						for ; !s.visit(b.Context(), config); time.Sleep(250 * time.Millisecond) {
							redials.Add(1)
						}
					})
				}
				fleet.Wait()
			}
			b.ReportMetric(float64(redials.Load())/float64(b.N), "redials/op")
			b.ReportMetric(float64(opened.Load())/b.Elapsed().Seconds(), "unauthenticated/s")
		})
	}
}

func (s server) visit(ctx context.Context, config *tls.Config) bool {
	conn, err := transport.Dial(ctx, s.address, config, limits)
	if err != nil {
		return false
	}
	defer conn.Close()
	return ping(conn) == nil
}

func (s server) flood(ctx context.Context, from net.IP, handshake bool, opened *atomic.Int64) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	config := identity.New().ClientTLS(s.network.Key(), proof.RoleGateway, protocol)
	pending := make(chan struct{}, 8)
	for ctx.Err() == nil {
		conn, err := dialer.DialContext(ctx, "tcp", s.address)
		if err != nil {
			continue
		}
		opened.Add(1)
		pending <- struct{}{}
		go func() {
			defer conn.Close()
			if handshake {
				_ = tls.Client(conn, config).HandshakeContext(ctx)
			}
			<-pending
			_, _ = io.Copy(io.Discard, conn)
		}()
	}
}
