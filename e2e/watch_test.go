package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
)

// playClip keeps a channel on air through `tombola publish`, with the clip in real time, until the test ends.
func (n *network) playClip(c channel) *cluster.Process {
	n.t.Helper()
	stream, feed, err := os.Pipe()
	require.NoError(n.t, err)
	defer stream.Close()
	n.t.Cleanup(func() { feed.Close() })
	go clip.Play(n.t.Context(), feed) //nolint:errcheck // It fails once the publisher has gone.
	cmd := n.publisher(c)
	cmd.Stdin = stream
	return background(n.t, cmd)
}

// publisher returns the command that publishes a channel to all gateways, gateway-1 first.
func (n *network) publisher(c channel, flags ...string) *exec.Cmd {
	args := append([]string{"publish", "--dir", string(n.Folder), "--stream-key", c.StreamKey}, flags...)
	for _, g := range n.Gateways {
		args = append(args, "--gateway", g.URL())
	}
	return exec.CommandContext(n.t.Context(), binary, args...)
}

// httpGet returns a URL's status and body.
func httpGet(t *testing.T, url string) (int, []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(bounded(t), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, body
}

// beside resolves a name from a playlist against that playlist's URL.
func beside(playlistURL, name string) string {
	return playlistURL[:strings.LastIndexByte(playlistURL, '/')+1] + name
}

// awaitPlaylist reloads a rendition's playlist until it has a segment or a gap, and meets the condition.
func awaitPlaylist(t *testing.T, indexURL, rendition, what string, condition func(*m3u8.Media) bool) *m3u8.Media {
	t.Helper()
	var media *m3u8.Media
	eventually(t, what, func() bool {
		status, text := httpGet(t, beside(indexURL, rendition+".m3u8"))
		if status != http.StatusOK || !strings.Contains(string(text), "#EXTINF") {
			return false
		}
		media = new(m3u8.Media)
		require.NoError(t, media.Unmarshal(text), "%s", text)
		return condition(media)
	})
	return media
}

// saveEnded waits for a broadcast to end, and joins a rendition's segments, none of them a gap, in a file.
func saveEnded(t *testing.T, indexURL, rendition string) (path string) {
	t.Helper()
	var joined []byte
	for _, segment := range awaitPlaylist(t, indexURL, rendition, "the broadcast's end", func(m *m3u8.Media) bool { return m.Endlist }).Segments {
		require.False(t, segment.Gap, "%s is a gap", segment.URI)
		status, data := httpGet(t, beside(indexURL, segment.URI))
		require.Equal(t, http.StatusOK, status, "%s: %s", segment.URI, data)
		joined = append(joined, data...)
	}
	path = filepath.Join(t.TempDir(), rendition+".ts")
	require.NoError(t, os.WriteFile(path, joined, 0o600))
	return path
}

// A decodedTrack is what ffprobe finds when it decodes all of a track.
type decodedTrack struct {
	Codec  string `json:"codec_name"`
	Width  int    `json:"width"`
	Height int    `json:"height"`
	Frames int    `json:"nb_read_frames,string"`
}

// decodeTracks counts the frames of a file or a URL, which must decode without an error.
func decodeTracks(t *testing.T, input string) []decodedTrack {
	t.Helper()
	var probed struct{ Streams []decodedTrack }
	run := runProgram(t, exec.CommandContext(bounded(t), "ffprobe", "-v", "error", "-count_frames", "-show_streams", "-of", "json", input))
	run.into(&probed)
	require.Empty(t, run.stderr)
	return probed.Streams
}
