package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/proof"
)

// startWithIngest is startNetwork with one ingest process, unless the spec has more.
func startWithIngest(t *testing.T, spec cluster.Spec) *network {
	spec.Ingests = max(spec.Ingests, 1)
	n := startNetwork(t, spec)
	require.NoError(t, cluster.Start(bounded(t), slices.DeleteFunc(slices.Clone(n.Ingests), (*cluster.Node).Running)...))
	return n
}

// A steadyEncoder is ffmpeg, which sends a recording once and never redials, with someone who watches its channel.
type steadyEncoder struct {
	*viewer
	process   *cluster.Process
	recording string
	segments  uint64
}

// sendSteadily creates a channel that lists its source, and sends it so many segments of the clip by "rtmp" or "srt".
func (n *network) sendSteadily(to *cluster.Node, protocol string, segments uint64) *steadyEncoder {
	c := n.createChannel(protocol, "--source-rendition")
	e := &steadyEncoder{viewer: n.viewer(protocol), recording: filepath.Join(n.t.TempDir(), "clip.ts"), segments: segments}
	require.NoError(n.t, os.WriteFile(e.recording, clipSegments(segments).Bytes(), 0o600))
	output := map[string][]string{"rtmp": {"-f", "flv", to.RTMPURL(c.StreamKey)}, "srt": {"-f", "mpegts", to.SRTURL(c.StreamKey)}}[protocol]
	e.process = background(n.t, exec.Command("ffmpeg", append([]string{"-v", "error", "-nostdin", "-re", "-i", e.recording, "-c", "copy"}, output...)...))
	awaitPlaylist(n.t, c.PlaylistURL, "240p", "a first segment", func(*m3u8.Media) bool { return true })
	return e
}

// nextSigner waits for one more segment, reading through one gateway, and returns the gateway that sealed it.
func (v *viewer) nextSigner(through *cluster.Node) *cluster.Node {
	entries := v.await(through, "240p", 1)
	entries = v.await(through, "240p", entries[len(entries)-1].position+2)
	p, err := v.fetch(through, entries[len(entries)-1])
	require.NoError(v.n.t, err)
	return v.n.Node(p.Gateway.Name)
}

func (n *network) gatewayOtherThan(g *cluster.Node) *cluster.Node {
	return n.Gateways[(g.Index+1)%len(n.Gateways)]
}

// pictureSums decodes a file, and returns the checksum of each picture.
func pictureSums(t *testing.T, path string) []string {
	listing := runProgram(t, exec.Command("ffmpeg", "-v", "error", "-i", path, "-an", "-fps_mode", "passthrough", "-f", "framemd5", "-")).ok()
	return regexp.MustCompile(`(?m) [0-9a-f]{32}$`).FindAllString(listing, -1)
}

// requireEveryFrame waits for the broadcast's end. Viewers must then have each picture once, in one broadcast with no gap or discontinuity.
func (e *steadyEncoder) requireEveryFrame(g *cluster.Node) {
	t := e.n.t
	eventually(t, "the encoder to finish", func() bool { return e.process.State() != nil })
	require.True(t, e.process.State().Success(), "the encoder was dropped")
	eventually(t, "the playlist to end", func() bool {
		text, _ := e.get(g, "240p.m3u8")
		return bytes.Contains(text, []byte("#EXT-X-ENDLIST"))
	})
	var listed []byte
	for _, entry := range e.await(g, proof.SourceRendition, 1) {
		require.False(t, entry.gap || entry.discontinuity, "%s/%s: %+v", e.channel, entry.uri, entry)
		data, err := e.get(g, entry.uri)
		require.NoError(t, err)
		listed = append(listed, data...)
	}
	path := filepath.Join(t.TempDir(), "listed.ts")
	require.NoError(t, os.WriteFile(path, listed, 0o600))
	sent := pictureSums(t, e.recording)
	require.Len(t, sent, int(e.segments)*clip.SegmentFrames)
	require.Equal(t, sent, pictureSums(t, path))
	for _, rung := range proof.DefaultLadder() {
		transcoded := 0
		for _, entry := range e.await(g, rung.Name, 1) {
			p, err := e.fetch(g, entry)
			require.NoError(t, err, "%s/%s", e.channel, entry.uri)
			transcoded += int(p.Source.Frames)
		}
		require.Equal(t, len(sent), transcoded, rung.Name)
	}
}

func TestAnEncoderLosesNoFrameWhenItsGatewayFails(t *testing.T) {
	t.Parallel()
	start := func(g *cluster.Node) { require.NoError(t, g.Start()) }
	for name, fault := range map[string]struct{ do, undo func(*cluster.Node) }{
		"killed":    {(*cluster.Node).Kill, start},
		"frozen":    {(*cluster.Node).Pause, (*cluster.Node).Resume},
		"restarted": {func(g *cluster.Node) { require.NoError(t, g.Stop(bounded(t))) }, start},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startWithIngest(t, cluster.Spec{Gateways: 3})
			encoders := []*steadyEncoder{n.sendSteadily(n.Ingests[0], "rtmp", 18), n.sendSteadily(n.Ingests[0], "srt", 18)}
			through := n.Gateways[0]
			for _, e := range encoders {
				failed := e.nextSigner(through)
				through = n.gatewayOtherThan(failed)
				fault.do(failed)
				for range 3 {
					e.nextSigner(through)
				}
				require.NotEqual(t, failed.Name, e.nextSigner(through).Name)
				fault.undo(failed)
				require.NoError(t, failed.WaitReady(bounded(t)))
			}
			for _, e := range encoders {
				e.requireEveryFrame(through)
			}
			n.requireNobodyConvicted()
		})
	}
}

// gauge returns the value of one of a node's series, or 0 if it has none.
func gauge(t *testing.T, node *cluster.Node, series string) (value float64) {
	_, metrics := httpGet(t, node.OpsURL()+"/metrics")
	if _, rest, found := bytes.Cut(metrics, []byte("\n"+series+" ")); found {
		_, err := fmt.Sscan(string(rest), &value)
		require.NoError(t, err)
	}
	return value
}
