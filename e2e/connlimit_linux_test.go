package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// loiter opens idle connections from an address of its own, with a handshake if there is a config.
// It requires that the port closes all but limit of them, sooner than its timeouts would.
func loiter(t *testing.T, address string, config *tls.Config, count, limit int, timeout time.Duration) {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(cluster.PrivateHost())}}
	var turnedAway atomic.Int64
	for range count {
		began := time.Now()
		conn, err := dialer.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		var reader io.Reader = conn
		if config != nil {
			secure := tls.Client(conn, config)
			require.NoError(t, secure.Handshake())
			reader = secure
		}
		go func() {
			if _, _ = io.Copy(io.Discard, reader); time.Since(began) < timeout {
				turnedAway.Add(1)
			}
		}()
	}
	for began := time.Now(); int(turnedAway.Load()) < count-limit; time.Sleep(10 * time.Millisecond) {
		require.Less(t, time.Since(began), timeout, "%s closed only %d of %d", address, turnedAway.Load(), count)
	}
}

func TestIdleUnauthenticatedPeersAreBoundedAndKeepNobodyOut(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1, Customize: func(node *cluster.Node) {
		if node.Role == cluster.Gateway {
			node.Settings["memory_mb"] = 256
		}
	}})
	gateway, ledger := n.Gateways[0], n.Ledgers[0]
	outsider := identity.New().ClientTLS(n.Network.Key, proof.RoleNone, "h2")
	for _, port := range []string{ledger.Link(), gateway.Link()} {
		loiter(t, port, outsider, 1074, 1024, 10*time.Second)
		loiter(t, port, nil, 2098, 2048, 5*time.Second)
	}
	loiter(t, strings.TrimPrefix(gateway.URL(), "http://"), nil, 2098, 2048, 10*time.Second)

	require.NoError(t, n.Workers[0].Restart(bounded(t)))
	b := n.broadcaster("live", gateway)
	b.push(b.next())
	b.requireAllListed()
}

func TestWorkerThatChattersLosesItsLink(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	n.Workers[0].Kill()
	id, err := identity.Load(n.Workers[0].KeyFile())
	require.NoError(t, err)
	_, build, err := engine.Open(t.Context(), n.Network)
	require.NoError(t, err)
	conn, err := transport.Dial(bounded(t), n.Gateways[0].Link(), id.ClientTLS(n.Network.Key, proof.RoleGateway, work.Protocol), work.Limits)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.Send(work.KindHello, &work.Hello{Engine: build.ID}))
	frame, err := conn.Next()
	require.NoError(t, err)
	require.Equal(t, work.KindWelcome, frame.Kind)

	watchdog := time.AfterFunc(testTimeout/3, conn.Close)
	for range 200_000 {
		_ = conn.Send(work.KindHeartbeat, &work.Load{})
	}
	for err == nil {
		_, err = conn.Next()
	}
	require.True(t, watchdog.Stop(), "the gateway kept the link")
}
