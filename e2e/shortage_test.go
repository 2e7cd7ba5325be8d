package e2e

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

func TestPublisherLeavesAGatewayThatIsShortOfCPU(t *testing.T) {
	n := startNetwork(t, cluster.Spec{})
	busy := n.Gateways[0]
	busy.Env = append(busy.Env, "GOMAXPROCS=1")
	require.NoError(t, busy.Restart(bounded(t)))
	running := n.broadcaster("running", busy)

	var viewers []net.Conn
	requests := bytes.Repeat([]byte("GET /hls/running/none HTTP/1.1\r\nHost: gateway\r\n\r\n"), 1000)
	for range 16 {
		viewer, err := net.Dial("tcp", strings.TrimPrefix(busy.URL(), "http://"))
		require.NoError(t, err)
		defer viewer.Close()
		viewers = append(viewers, viewer)
		go func() { _, _ = io.Copy(io.Discard, viewer) }()
		go func() {
			for err := error(nil); err == nil; {
				_, err = viewer.Write(requests)
			}
		}()
	}
	eventually(t, "the shortage", func() bool { return strings.Contains(busy.LogTail(20), "short of CPU") })
	for _, viewer := range viewers {
		viewer.Close()
	}

	refusals := func() string {
		_, metrics := httpGet(t, busy.OpsURL()+"/metrics")
		return string(metrics)
	}
	const refused = `tombola_ingest_refusals_total{cause="unavailable"}`
	require.NotContains(t, refusals(), refused)
	late := n.broadcaster("late", busy, n.Gateways[1])
	require.Contains(t, refusals(), refused)
	for _, b := range []*broadcaster{running, late} {
		require.Equal(t, push.Listed, b.push(b.next()).outcome, b.channel)
	}
}
