package e2e

import (
	"io"
	"net/http"
	"os/exec"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestPublisherLeavesAGatewayThatHasNoWorkers(t *testing.T) {
	t.Parallel()
	rules := quickRules()
	rules.GatewaysPerWorker = 1
	n := startNetwork(t, cluster.Spec{Workers: 1, Rules: rules})
	// The one worker serves only one of the two, so each is tried first.
	for first, name := range []string{"one", "two"} {
		c := n.createChannel(name)
		cmd := exec.CommandContext(bounded(t), binary, "publish", "--dir", string(n.Folder), "--stream-key", c.StreamKey,
			"--gateway", n.Gateways[first].URL(), "--gateway", n.Gateways[1-first].URL())
		cmd.Stdin = clipSegments(2)
		runProgram(t, cmd).ok()
		ended := awaitPlaylist(t, c.PlaylistURL, "240p", "the end", func(m *m3u8.Media) bool { return m.Endlist })
		for _, segment := range ended.Segments {
			require.False(t, segment.Gap)
		}
	}
}

func TestBroadcastKeepsItsLadderWhenTheChannelsChanges(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	c := n.createChannel("clip", "--ladder", "old:360:700")
	n.playClip(c)
	before := awaitPlaylist(t, c.PlaylistURL, "old", "a first segment", func(*m3u8.Media) bool { return true })
	n.tombola("channel", "ladder", "clip", "new:180:200").ok()
	after := awaitPlaylist(t, c.PlaylistURL, "old", "three more", func(m *m3u8.Media) bool { return len(m.Segments) >= len(before.Segments)+3 })
	require.False(t, after.Segments[len(after.Segments)-1].Gap)
}

func TestGatewayThatStartsAfterALadderChangeKeepsToTheBroadcasts(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	b := n.broadcaster("live", n.Gateways[0])
	n.tombola("channel", "ladder", "live", "new:180:200").ok()
	require.NoError(t, n.Gateways[0].Restart(bounded(t)))
	first := func(rendition string) *m3u8.MediaSegment {
		position := b.broadcast.Next
		require.NoError(t, b.push(b.next()).err)
		listed := awaitPlaylist(t, n.Gateways[0].PlaylistURL("live"), rendition, "the segment", func(m *m3u8.Media) bool { return len(m.Segments) > int(position) })
		return listed.Segments[position]
	}
	require.False(t, first("720p").Gap)

	b = n.broadcasterOf(b.account, n.Gateways[0])
	require.False(t, first("new").Gap)
}

func TestEncoderIsRefusedByAGatewayThatHasNoWorkers(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: 1})
	c := n.createChannel("clip")
	upload := func() (int, string) {
		request, err := http.NewRequestWithContext(bounded(t), http.MethodPut, n.Gateways[0].URL()+"/live/"+c.StreamKey+"/0.ts", clipSegments(1))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(body)
	}
	n.Workers[0].Kill()
	require.NoError(t, n.Gateways[0].Restart(bounded(t)))
	status, cause := upload()
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, cause, "has no workers")
	status, _ = httpGet(t, c.PlaylistURL)
	require.Equal(t, http.StatusNotFound, status, "no broadcast began")

	// In a cluster that is starting, the encoder may come before the workers.
	require.NoError(t, cluster.Start(bounded(t), n.Workers...))
	n.Workers[0].Pause()
	require.NoError(t, n.Gateways[0].Restart(bounded(t)))
	time.AfterFunc(500*time.Millisecond, n.Workers[0].Resume)
	status, cause = upload()
	require.Less(t, status, 300, cause)
}
