package e2e

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// These tests are about nodes behind a NAT, a container's ports or a load balancer.

func TestEncodersURLsHaveThePublicPorts(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Ingests: 1, Workers: 1, Customize: func(node *cluster.Node) {
		switch node.Role {
		case cluster.Gateway:
			node.Settings["ingest_host"], node.Settings["public_rtmp_port"], node.Settings["public_srt_port"] = "127.0.0.8", 41935, 48890
		case cluster.Ingest:
			node.Settings["host"], node.Settings["public_srt_port"] = "127.0.0.9:31935", 38890
		default:
		}
	}})
	c := n.createChannel("before")
	require.Equal(t, []string{"127.0.0.8:41935", "127.0.0.8:48890"}, []string{hostOfURL(t, c.RTMPURL), hostOfURL(t, c.SRTURL)})
	require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
	c = n.createChannel("after")
	require.Equal(t, []string{"127.0.0.9:31935", "127.0.0.9:38890"}, []string{hostOfURL(t, c.RTMPURL), hostOfURL(t, c.SRTURL)})
}

func TestAnIdleConnectionOutlastsALoadBalancersMinute(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1, Referees: -1})
	var conns []net.Conn
	for _, address := range []string{n.Gateways[0].URL(), n.serveAPI().url, n.startConsole()} {
		conn, err := net.Dial("tcp", hostOfURL(t, address))
		require.NoError(t, err)
		defer conn.Close()
		conns = append(conns, conn)
	}
	for _, idle := range []time.Duration{0, 63 * time.Second} {
		time.Sleep(idle)
		for i, conn := range conns {
			_, err := io.WriteString(conn, "HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\n")
			require.NoError(t, err, i)
			response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
			require.NoError(t, err, i)
			response.Body.Close()
		}
	}
}
