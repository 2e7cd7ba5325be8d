package e2e

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

func TestAnOpenPlaylistKeepsItsSoundWhicheverWayASilentEncoderReturns(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	g := n.Gateways[0]
	silent := samples.Encode(t, "silent.ts", "-f lavfi -i testsrc2="+smallPicture+" -t 4 -c:v libx264 -preset veryfast -g 30 -pix_fmt yuv420p")
	ffmpeg := func(output ...string) *exec.Cmd {
		return exec.Command("ffmpeg", append([]string{"-v", "error", "-nostdin", "-re", "-i", silent, "-c", "copy"}, output...)...)
	}
	for way, command := range map[string]func(c channel) *exec.Cmd{
		"rtmp": func(c channel) *exec.Cmd { return ffmpeg("-f", "flv", c.RTMPURL) },
		"upload": func(c channel) *exec.Cmd {
			return ffmpeg("-f", "hls", "-method", "PUT", g.URL()+"/live/"+c.StreamKey+"/index.m3u8")
		},
		"publisher": func(c channel) *exec.Cmd {
			publish, source := n.publisher(c), ffmpeg("-f", "mpegts", "-")
			stream, err := source.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, source.Start())
			t.Cleanup(func() { _, _ = source.Process.Kill(), source.Wait() })
			publish.Stdin = stream
			return publish
		},
	} {
		c := n.createChannel(way)
		first, v := encode(t, c.RTMPURL, smallPicture, withSound), n.viewer(way)
		eventually(t, "the first encoder to be on air", func() bool {
			_, text := httpGet(t, beside(g.PlaylistURL(way), "240p.m3u8"))
			return strings.Contains(string(text), "#EXTINF")
		})
		first.Kill()
		output, err := command(c).CombinedOutput()
		require.NoError(t, err, "%s", output)
		var entries []entry
		var returned int
		eventually(t, "a segment of the second encoder", func() bool {
			entries, _ = v.read(g, "240p")
			returned = slices.IndexFunc(entries, func(e entry) bool { return e.discontinuity && !e.gap })
			return returned > 0
		})
		for _, e := range entries[returned:] {
			data, err := v.get(g, e.uri)
			require.NoError(t, err)
			info, err := mpegts.Scan(data)
			require.NoError(t, err)
			require.NotEmpty(t, info.Audio.Units, "the sound of segment %d, by %s", e.position, way)
		}
	}
}
