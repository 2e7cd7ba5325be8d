package e2e

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
)

// A balancer is HAProxy with the manual's configuration. Its HTTPS port carries plain HTTP here.
type balancer struct{ rtmp, http string }

func (n *network) startBalancer() balancer {
	t := n.t
	guide, err := os.ReadFile("../docs/tasks/deploy.md")
	require.NoError(t, err)
	config := regexp.MustCompile("(?s)\ndefaults\n[^`]+").FindString(string(guide))
	require.Contains(t, config, "httpchk")

	var b balancer
	for _, address := range []*string{&b.rtmp, &b.http} {
		*address, err = cluster.FreeAddress()
		require.NoError(t, err)
	}
	edits := []string{"bind :1935", "bind " + b.rtmp, "bind :443", "bind " + b.http}
	for i, g := range n.Gateways {
		checked := func(node *cluster.Node, url string) string {
			return parseURL(t, url).Host + " port " + parseURL(t, node.OpsURL()).Port()
		}
		edits = append(edits,
			fmt.Sprintf("10.0.0.1%d:1935 port 9471", i+1), checked(n.Ingests[i], n.Ingests[i].RTMPURL("key")),
			fmt.Sprintf("10.0.0.1%d:443", i+1), checked(g, g.URL()))
	}
	config = strings.NewReplacer(edits...).Replace(config)
	require.NotContains(t, config, " 10.0.0.", "the network needs as many gateways as the manual")
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(path, []byte("global\n  maxconn 100\n"+config), 0o600))
	background(t, exec.Command("/usr/sbin/haproxy", "-db", "-f", path))
	eventually(t, "HAProxy", func() bool {
		conn, err := net.Dial("tcp", b.http)
		return err == nil && conn.Close() == nil
	})
	return b
}

func parseURL(t *testing.T, text string) *url.URL {
	u, err := url.Parse(text)
	require.NoError(t, err)
	return u
}

// sendAndPlay has one ffmpeg send a new channel, and another play it through the balancer. Its result counts the frames played, and requires that neither has quit.
func (n *network) sendAndPlay(b balancer, name, format string, url func(key string) string) (played func() int) {
	t, c, dir := n.t, n.createChannel(name), n.t.TempDir()
	recording, frames := filepath.Join(dir, "clip.ts"), filepath.Join(dir, "frames")
	require.NoError(t, os.WriteFile(recording, clipSegments(120).Bytes(), 0o600))
	encoder := background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", recording, "-c", "copy", "-f", format, url(c.StreamKey)))
	playlistURL := "http://" + b.http + "/hls/" + name + "/240p.m3u8"
	eventually(t, "a first segment", func() bool {
		_, text := httpGet(t, playlistURL)
		return bytes.Contains(text, []byte("#EXTINF"))
	})
	n.viewer(name).alternate(n.Gateways, nil)
	player := background(t, exec.Command("ffmpeg", "-v", "warning", "-nostdin", "-i", playlistURL, "-an", "-c", "copy", "-flush_packets", "1", "-f", "framecrc", frames))
	played = func() int {
		require.Nil(t, encoder.State(), "the encoder of %s has quit", name)
		require.Nil(t, player.State(), "the player of %s has quit", name)
		lines, _ := os.ReadFile(frames) // It is not there before the first frame.
		return bytes.Count(lines, []byte("\n"))
	}
	eventually(t, "the player to begin", func() bool { return played() > clip.SegmentFrames })
	return played
}

func TestFFmpegSendsAndPlaysThroughAnOutageOfTheLedger(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		lasts    time.Duration
		do, undo func(*cluster.Node)
	}{
		"paused for 10 s": {10 * time.Second, (*cluster.Node).Pause, (*cluster.Node).Resume},
		"killed for 60 s": {time.Minute, (*cluster.Node).Kill, func(node *cluster.Node) { require.NoError(t, node.Start()) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startWithIngest(t, cluster.Spec{Gateways: 3, Ingests: 3})
			b := n.startBalancer()
			broadcasts := []func() int{
				n.sendAndPlay(b, "balanced", "flv", func(key string) string { return "rtmp://" + b.rtmp + "/live/" + key }),
				n.sendAndPlay(b, "srt", "mpegts", n.Ingests[0].SRTURL),
				n.sendAndPlay(b, "direct", "flv", n.Gateways[0].RTMPURL),
			}

			for _, node := range n.Ledgers[:2] {
				fault.do(node)
			}
			const filled = 10 * time.Second
			time.Sleep(filled)
			held := gauge(t, n.Ingests[0], "tombola_ingest_budget_used_bytes")
			time.Sleep(fault.lasts - filled)
			require.Less(t, gauge(t, n.Ingests[0], "tombola_ingest_budget_used_bytes"), held+float64(10*len(clip.Segment(0))))
			for _, node := range slices.Concat(n.Gateways, n.Ingests) {
				require.NoError(t, node.Ready(t.Context()))
			}
			var before []int
			for _, played := range broadcasts {
				before = append(before, played())
			}
			for _, node := range n.Ledgers[:2] {
				fault.undo(node)
			}
			for i, played := range broadcasts {
				// Up to three of those may be from before the outage's end.
				eventually(t, "five more segments to be played", func() bool { return played() > before[i]+5*clip.SegmentFrames })
			}
		})
	}
}

func TestTheBalancerKeepsTheEncodersOfAProcessThatFailsItsCheck(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Workers: 2, Gateways: 3, Ingests: 3})
	b, c := n.startBalancer(), n.createChannel("news", "--ladder", "240p:240:400")
	encoder := sendTo(t, "rtmp://"+b.rtmp+"/live/"+c.StreamKey)
	n.awaitEncoders(c, "primary rtmp on air")

	// The last gateway takes this for a split, and so does each ingest process.
	lost := []*cluster.Node{n.Gateways[1], n.Gateways[2], n.Ledgers[0]}
	for _, node := range lost {
		node.Pause()
	}
	eventually(t, "every ingest process to fail its check", func() bool {
		return !slices.ContainsFunc(n.Ingests, func(node *cluster.Node) bool { return node.Ready(t.Context()) == nil })
	})
	time.Sleep(time.Second) // HAProxy needs two checks.
	for _, node := range lost {
		node.Resume()
	}
	require.EqualValues(t, 1, n.awaitEncoders(c, "primary rtmp on air").Broadcast)
	require.Nil(t, encoder.State())
}

func TestAGatewayThatIsCutOffAloneHoldsNoViewer(t *testing.T) {
	t.Parallel()
	n, relay := startWithCuttableGateway(t, "")
	cutOff, healthy := n.Gateways[0], n.Gateways[1]
	b, v := n.broadcaster("news", healthy), n.viewer("news")
	b.push(b.next())
	v.await(cutOff, "240p", 1)

	relay.cut.Store(true)
	b.push(b.next())
	v.await(healthy, "240p", 2)
	status, text := httpGet(t, beside(cutOff.PlaylistURL("news"), "240p.m3u8"))
	require.Equal(t, http.StatusServiceUnavailable, status, "%s", text)
	require.Error(t, cutOff.Ready(t.Context()))
	require.NoError(t, healthy.Ready(t.Context()))

	relay.cut.Store(false)
	v.await(cutOff, "240p", 2)
	require.NoError(t, cutOff.WaitReady(bounded(t)))
}
