package e2e

import (
	"strings"
	"sync"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

func TestTracksThatComeLateOrStopPlayInABrowser(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Engine: engine.FFmpeg})
	channels := map[string]channel{}
	var encoders sync.WaitGroup
	for _, name := range []string{"video-in-clumps.flv", "video-behind.flv", "muted.flv", "muted-from-the-start.flv"} {
		stream, c := samples.QuirkNamed(name).Make(t), n.createChannel(strings.ReplaceAll(name, ".", "-"), "--ladder", "96p:96:400")
		channels[name] = c
		encoders.Go(func() { samples.SendFLV(t, c.RTMPURL, stream, true) })
	}
	encoders.Wait()
	var players []*player
	for name, c := range channels {
		files, breaks := saveRuns(t, c, awaitPlaylist(t, c.PlaylistURL, "96p", "the end of "+name, func(m *m3u8.Media) bool { return m.Endlist }))
		require.Empty(t, breaks, name)
		samples.QuirkNamed(name).RequirePlayed(t, contents(t, files[0]))
		players = append(players, openPlayer(t, c.WatchURL))
	}
	for _, p := range players {
		p.requirePlaysThrough(samples.QuirkFrames / 30)
	}
	requireNoBlame(n)
}
