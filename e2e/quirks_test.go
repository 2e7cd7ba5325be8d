package e2e

import (
	"strings"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// Package ingest tests every quirk. These are the ones on which workers must agree, or that only a browser can judge.
func TestDamagedAndPausedStreamsPlayOnANetwork(t *testing.T) {
	t.Parallel()
	rules := money.DefaultRules()
	rules.ProbationJobs = 10_000 // Every job is done twice and compared.
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Engine: engine.FFmpeg, Rules: rules})
	var players []*player
	for _, name := range []string{"static-screen.flv", "thin.flv", "one-cut-frame.flv", "lost-packets-hevc.ts"} {
		quirk, c := samples.QuirkNamed(name), n.createChannel(strings.ReplaceAll(name, ".", "-"), "--ladder", "96p:96:400")
		if stream := quirk.Make(t); quirk.RTMP() {
			samples.SendFLV(t, c.RTMPURL, stream, false)
		} else {
			put(t, c.PushURL, "0.ts", stream, "")
			put(t, c.PushURL, "index.m3u8", []byte("#EXTM3U\n0.ts\n#EXT-X-ENDLIST\n"), "")
		}
		files, breaks := saveRuns(t, c, awaitPlaylist(t, c.PlaylistURL, "96p", "the end of "+name, func(m *m3u8.Media) bool { return m.Endlist }))
		require.Empty(t, breaks, name)
		quirk.RequirePlayed(t, contents(t, files[0]))
		if quirk.Missing != nil {
			players = append(players, openPlayer(t, c.WatchURL))
		}
	}
	for _, p := range players {
		p.requirePlaysThrough(samples.QuirkFrames / 30)
	}
	for _, c := range n.status().Channels {
		if c.Name == "one-cut-frame-flv" || c.Name == "lost-packets-hevc-ts" {
			require.NotNil(t, c.Trouble, c.Name)
			assert.Equal(t, "damage", c.Trouble.Kind, c.Name)
		}
	}
	requireNoBlame(n)
}

// requirePlaysThrough waits for a broadcast that has ended to be played. A player that runs out of video jumps ahead, or never gets there.
func (p *player) requirePlaysThrough(seconds float64) {
	const readRanges = `(() => {
		const video = document.getElementById("video"), spans = (r) => Array.from({length: r.length}, (_, i) => r.end(i) - r.start(i));
		return {Played: spans(video.played), Buffered: spans(video.buffered), Ended: video.ended};
	})()`
	type ranges struct {
		Played, Buffered []float64
		Ended            bool
	}
	var got ranges
	eventually(p.t, "the player to reach the end", func() bool {
		var err error
		got, err = chromedp.Run(p.tab, chromedp.Evaluate[ranges](readRanges))
		require.NoError(p.t, err)
		return got.Ended
	})
	assert.InDeltaSlice(p.t, []float64{seconds}, got.Buffered, 0.3, "it had both tracks for %v s", got.Buffered)
	assert.InDeltaSlice(p.t, []float64{seconds}, got.Played, 0.3, "it played %v s", got.Played)
}
