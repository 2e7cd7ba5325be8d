package e2e

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// recordCard encodes eight seconds of 720p H.264 and AAC, light enough for two cores to transcode live.
func recordCard(t *testing.T) (path string, tracks []decodedTrack) {
	path = filepath.Join(t.TempDir(), "card.flv")
	args := strings.Fields(`-v error -f lavfi -i testsrc=s=1280x720:r=10:d=8 -f lavfi -i sine=r=48000:d=8
		-c:v libx264 -preset veryfast -pix_fmt yuv420p -g 20 -sc_threshold 0 -c:a aac`)
	runProgram(t, exec.Command("ffmpeg", append(args, path)...)).ok()
	tracks = decodeTracks(t, path)
	require.Equal(t, decodedTrack{"h264", 1280, 720, 80}, tracks[0])
	return path, tracks
}

func streamFile(t *testing.T, path, rtmpURL string) exited {
	return runProgram(t, exec.CommandContext(bounded(t), "ffmpeg", "-v", "error", "-nostdin", "-re", "-i", path, "-c", "copy", "-f", "flv", rtmpURL))
}

func TestEveryFrameComesOutAtFourHeightsThroughAnotherGateway(t *testing.T) {
	t.Parallel()
	card, source := recordCard(t)
	n := startNetwork(t, cluster.Spec{Gateways: 3, Engine: engine.FFmpeg})
	c := n.createChannel("card")
	require.Equal(t, n.Gateways[0].RTMPURL(c.StreamKey), c.RTMPURL)

	streamFile(t, card, c.RTMPURL).ok()

	elsewhere := n.Gateways[2].PlaylistURL(c.Name)
	for _, profile := range proof.DefaultLadder() {
		saveEnded(t, elsewhere, profile.Name)
		tracks := decodeTracks(t, beside(elsewhere, profile.Name+".m3u8"))
		require.Len(t, tracks, 2)
		require.Equal(t, "h264", tracks[0].Codec)
		require.EqualValues(t, profile.Height, tracks[0].Height)
		require.Equal(t, source[0].Frames, tracks[0].Frames, "video frames of %s", profile.Name)
		require.Equal(t, source[1], tracks[1], "audio of %s", profile.Name)
	}
	require.Equal(t, 16, strings.Count(n.tombola("verify", elsewhere, "--segments", "4").ok(), "delegated by"))
}

func TestPublisherTakesRTMP(t *testing.T) {
	t.Parallel()
	card, source := recordCard(t)
	n := startNetwork(t, cluster.Spec{})
	c := n.createChannel("card", "--publisher-only")
	address := net.JoinHostPort(cluster.PrivateHost(), "19350")
	background(t, n.publisher(c, "--listen", address))
	eventually(t, "the publisher to listen", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})

	streamFile(t, card, "rtmp://"+address+"/live/"+c.StreamKey).ok()

	require.Equal(t, source, decodeTracks(t, saveEnded(t, c.PlaylistURL, "720p")))
	require.Equal(t, 16, strings.Count(n.tombola("verify", c.PlaylistURL, "--segments", "4").ok(), "signed by"))
}

// clipSegments returns the start of the clip as one stream.
func clipSegments(count uint64) *bytes.Buffer {
	var stream bytes.Buffer
	for i := range count {
		stream.Write(clip.Segment(i))
	}
	return &stream
}

// publishClip sends segments of the clip on the publisher's standard input.
func (n *network) publishClip(c channel, segments uint64, flags ...string) exited {
	cmd := n.publisher(c, flags...)
	cmd.Stdin = clipSegments(segments)
	return runProgram(n.t, cmd)
}

func TestPublisherTakesStandardInputAndViewersCatchTampering(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	c := n.createChannel("clip")
	n.publishClip(c, 3).ok()
	require.Equal(t, 3*clip.SegmentFrames, decodeTracks(t, saveEnded(t, c.PlaylistURL, "360p"))[0].Frames)

	// A viewer has the network file and nothing else.
	verify := func(url, networkFile string) exited {
		return tombola(t, "verify", url, "--network", networkFile, "--segments", "3")
	}
	segments := awaitPlaylist(t, c.PlaylistURL, "360p", "the playlist", func(*m3u8.Media) bool { return true }).Segments
	_, first := httpGet(t, beside(c.PlaylistURL, segments[0].URI))
	// cdn serves the channel, with the second 360p segment changed.
	cdn := func(change func([]byte) []byte) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			status, body := httpGet(t, n.Gateways[1].URL()+r.URL.RequestURI())
			if strings.HasSuffix(r.URL.Path, segments[1].URI) {
				body = change(body)
			}
			w.WriteHeader(status)
			_, _ = w.Write(body)
		}))
		t.Cleanup(server.Close)
		return server.URL + "/hls/clip/index.m3u8"
	}

	require.Equal(t, 12, strings.Count(verify(cdn(bytes.Clone), n.NetworkFile()).ok(), "signed by"))
	verify(cdn(func(b []byte) []byte { b[len(b)/2] ^= 1; return b }), n.NetworkFile()).fails(1, `360p.*bytes`)
	verify(cdn(func([]byte) []byte { return first }), n.NetworkFile()).fails(1, `360p.*bytes`)

	outsider := filepath.Join(t.TempDir(), "network.json")
	require.NoError(t, identity.Network{Key: identity.New().Key()}.Save(outsider))
	verify(c.PlaylistURL, outsider).fails(1, "not signed by this network's key")
}

func TestSegmentWithNoWorkersIsAGap(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	c := n.createChannel("clip")
	n.playClip(c)
	awaitPlaylist(t, c.PlaylistURL, "720p", "a first segment", func(m *m3u8.Media) bool { return !m.Segments[0].Gap })

	fleet := slices.Concat(n.Workers, n.Referees)
	for _, node := range fleet {
		node.Kill()
	}
	gapped := awaitPlaylist(t, c.PlaylistURL, "720p", "a gap", func(m *m3u8.Media) bool { return m.Segments[len(m.Segments)-1].Gap })
	gap := len(gapped.Segments) - 1

	require.NoError(t, cluster.Start(bounded(t), fleet...))
	for _, profile := range proof.DefaultLadder() {
		resumed := awaitPlaylist(t, n.Gateways[1].PlaylistURL(c.Name), profile.Name, "a segment after the gap", func(m *m3u8.Media) bool {
			return len(m.Segments) > gap+1 && !m.Segments[len(m.Segments)-1].Gap
		})
		require.Equal(t, gapped.MediaSequence, resumed.MediaSequence)
		require.True(t, resumed.Segments[gap].Gap, "the gap in %s was filled later", profile.Name)
	}
}

func TestWrongKeysAreRefusedAndHarmNoOtherChannel(t *testing.T) {
	t.Parallel()
	card, _ := recordCard(t)
	n := startNetwork(t, cluster.Spec{})
	good, other := n.createChannel("good"), n.createChannel("other")
	n.playClip(good)
	awaitPlaylist(t, good.PlaylistURL, "240p", "a first segment", func(*m3u8.Media) bool { return true })

	guessed := channel{StreamKey: "good.guess"}
	require.NotZero(t, streamFile(t, card, n.Gateways[0].RTMPURL(guessed.StreamKey)).code)
	n.publishClip(guessed, 1).fails(1, "stream key")

	outsider := filepath.Join(t.TempDir(), "stranger.key")
	tombola(t, "key", "new", outsider).ok()
	n.publishClip(other, 1, "--key", outsider).fails(1, "key")
	n.tombola("account", "fund", "demo", "--deposit", "1", "--id", "a", "--key", n.AccountKey("demo")).fails(1, "admin")
	n.tombola("channel", "create", "third", "--key", outsider).fails(1, "refused")
	n.tombola("status", "--key", outsider).fails(1, "admin")

	foreign := t.TempDir()
	tombola(t, "network", "init", "--dir", foreign, "--engine", "builtin", "--ledger", n.Ledgers[0].Link()).ok()
	n.tombola("status", "--key", filepath.Join(foreign, "admin.key")).fails(1, "another network")
	gateway := exec.CommandContext(bounded(t), binary, "gateway")
	gateway.Env = append(os.Environ(), "TOMBOLA_OPS=", "TOMBOLA_GATEWAY_NETWORK="+n.NetworkFile(), "TOMBOLA_GATEWAY_KEY="+outsider)
	runProgram(t, gateway).fails(1, "role gateway")

	var rotated channel
	n.tombola("channel", "rotate-key", "other", "--json").into(&rotated)
	n.publishClip(rotated, 1).ok()
	n.publishClip(other, 1).fails(1, "stream key")

	listed := len(awaitPlaylist(t, good.PlaylistURL, "240p", "the playlist", func(*m3u8.Media) bool { return true }).Segments)
	after := awaitPlaylist(t, good.PlaylistURL, "240p", "one more segment", func(m *m3u8.Media) bool { return len(m.Segments) > listed })
	for _, segment := range after.Segments[1:] {
		require.False(t, segment.Gap || segment.Discontinuity, "%s", segment.URI)
	}
}
