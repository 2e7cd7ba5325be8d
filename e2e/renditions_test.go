package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// smallLadder is light, and has rungs on both sides of the samples' 180 lines.
const smallLadder = "huge:720:400,big:180:300:0,low:72:100"

func TestRenditionsFollowTheSource(t *testing.T) {
	t.Parallel()
	whole := startNetwork(t, cluster.Spec{Ledgers: 1, Engine: engine.FFmpeg})
	// One subtest at a time: they share the network, and a small machine.
	try := func(name string, test func(n *network, c channel)) {
		t.Run(name, func(t *testing.T) {
			n := &network{whole.Cluster, t}
			test(n, n.createChannel(name, "--ladder", smallLadder, "--source-rendition", "--audio-rendition"))
		})
	}
	try("shrinks", aSourceThatShrinks)
	try("captions", func(n *network, c channel) {
		path, _ := samples.Named("captions.ts").Make(n.t)
		byUpload(n, c, path)
		// Its keyframes are far apart, so its segments have pre-roll, which a player would show twice.
		for _, rendition := range []string{"source", "huge", "low"} {
			file := saveEnded(n.t, c.PlaylistURL, rendition)
			require.Equal(n.t, 180, decodeTracks(n.t, file)[0].Frames, rendition)
			require.Equal(n.t, 180, bytes.Count(samples.FFmpeg(n.t, "-i", file, "-c:v", "copy", "-f", "h264", "-"), []byte(samples.CaptionMark)))
		}
		index, names := n.index(c)
		require.Equal(n.t, []string{"big", "low", "audio"}, names)
		require.Equal(n.t, "CC1", *index.Renditions[0].InStreamID)
		require.Equal(n.t, index.Renditions[0].GroupID, index.Variants[1].ClosedCaptions)
		require.Contains(n.t, n.tombola("verify", beside(c.PlaylistURL, "source.m3u8")).ok(), ", as big")
		require.Contains(n.t, n.Gateways[0].LogTail(100), "do not run from one keyframe to another")
	})
	try("hdr", func(n *network, c channel) {
		byUpload(n, c, samples.Encode(n.t, "hdr.ts", "-f lavfi -i testsrc2=s=128x72:r=10 -t 2 -c:v libx264 -preset veryfast -pix_fmt yuv420p10le "+
			"-color_primaries bt2020 -color_trc smpte2084 -colorspace bt2020nc"))
		// Browsers cannot play H.264 with 10 bits.
		require.Equal(n.t, contents(n.t, saveEnded(n.t, c.PlaylistURL, "low")), contents(n.t, saveEnded(n.t, c.PlaylistURL, "source")))
		_, names := n.index(c)
		require.Equal(n.t, []string{"low"}, names)
		_, text := httpGet(n.t, c.PlaylistURL)
		require.Contains(n.t, string(text), "FRAME-RATE=10.000,VIDEO-RANGE=PQ")
	})
	t.Run("audio", func(t *testing.T) {
		n := &network{whole.Cluster, t}
		c := n.createChannel("radio")
		path, _ := samples.Named("audio-only.ts").Make(t)
		byUpload(n, c, path)
		require.Equal(t, decodeTracks(t, path), decodeTracks(t, saveEnded(t, c.PlaylistURL, "720p")))
		_, names := n.index(c)
		require.Equal(t, []string{"240p"}, names)
		require.Equal(t, []string{"240p"}, n.jobsOf(c, "0"))
	})
}

func aSourceThatShrinks(n *network, c channel) {
	t := n.t
	const encode = " -f lavfi -i sine=r=48000 -t 4 -c:v libx264 -preset veryfast -pix_fmt yuv420p -force_key_frames expr:gte(t,n_forced*2) -sc_threshold 0 -c:a aac"
	parts := []string{
		samples.Encode(t, "large.ts", "-f lavfi -i testsrc2=s=320x180:r=60"+encode),
		samples.Encode(t, "small.ts", "-f lavfi -i testsrc2=s=128x72:r=30"+encode+" -output_ts_offset 4.07"),
	}
	path := filepath.Join(t.TempDir(), "both.ts")
	require.NoError(t, os.WriteFile(path, slices.Concat(contents(t, parts[0]), contents(t, parts[1])), 0o600))
	began := time.Now()
	byPublisher(n, c, path)

	video, audio := samples.Decode(t, parts...)
	for rendition, frames := range map[string]int{"source": len(video), "huge": len(video), "big": len(video), "low": 240, "audio": 0} {
		media := awaitPlaylist(t, c.PlaylistURL, rendition, "the broadcast's end", func(m *m3u8.Media) bool { return m.Endlist })
		files, _ := saveRuns(t, c, media)
		pictures, sounds := samples.Decode(t, files...)
		require.Equal(t, []int{frames, len(audio)}, []int{len(pictures), len(sounds)}, rendition)
		require.WithinRange(t, *media.Segments[0].DateTime, began.Add(-2*proof.MaxDurationMs*time.Millisecond), time.Now())
		n.sameAtEveryGateway(c, rendition+".m3u8")
	}
	require.Equal(t, []string{"big", "low"}, n.jobsOf(c, "0"))
	require.Equal(t, []string{"low"}, n.jobsOf(c, "3"))

	index, names := n.index(c)
	require.Equal(t, []string{"source", "big", "low", "audio"}, names)
	require.True(t, index.IndependentSegments)
	require.Equal(t, []float64{60, 60, 30}, []float64{*index.Variants[0].FrameRate, *index.Variants[1].FrameRate, *index.Variants[2].FrameRate})
	require.True(t, slices.IsSortedFunc(index.Variants, func(a, b *m3u8.MultivariantVariant) int { return b.Bandwidth - a.Bandwidth }))
	report := n.tombola("verify", c.PlaylistURL, "--segments", "4").ok()
	require.Equal(t, 16, strings.Count(report, "signed by"))
	require.Equal(t, 8, strings.Count(report, "no worker"))
	require.Equal(t, 2, strings.Count(report, ", as low"))

	p := openPlayer(t, c.WatchURL)
	for rendition, note := range map[string]string{"source": "the source's own bytes", "big": "low, which stands in", "Sound only": "copied the sound"} {
		p.replay(rendition)
		p.awaitText("#chain", note)
	}
	require.Zero(t, p.await("the page", func(playerState) bool { return true }).Refused)
}

func TestTheSourceIsListedWithNoWorkerAndAReplayIsNamed(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: -1, Referees: -1})
	account := n.addAccount("alone", plenty)
	n.tombola("channel", "set", "alone", "--account", "alone", "--source-rendition").ok()
	b, index := n.broadcasterOf(account, n.Gateways...), n.Gateways[1].PlaylistURL("alone")
	send := func(count int, capturedAgo time.Duration) {
		var segments []*segment
		for range count {
			s := b.cut(clip.Segment(uint64(b.broadcast.Next)), clip.SegmentFrames)
			s.Time, s.FrameRate = uint64(time.Now().Add(-capturedAgo).UnixMilli()), 30_000
			b.sender.Sign(&s.Source, s.data)
			segments = append(segments, s)
		}
		for _, s := range together(segments, func(s *segment) *segment {
			// It has had most of the 4 s in which a gateway waits for workers.
			s.outcome, s.err = b.sender.Send(t.Context(), &s.Source, s.data, time.Now().Add(-3*time.Second))
			return s
		}) {
			require.Equal(t, push.Partial, s.outcome, "%s", s)
		}
	}
	// A wrong clock looks like a replay, and costs no segment.
	send(3, 2*time.Hour)
	require.Contains(t, n.tombola("verify", index).ok(), "Not live: the newest segment was captured 2h0m")
	n.tombola("verify", index, "--live").fails(1, "It is a replay")
	p := openPlayer(t, n.Gateways[1].URL()+"/watch/alone")
	p.awaitText("#liveness", "Not live: captured 2 h ago")

	// It is dated ahead by what a slow machine may take to list and play it.
	send(2, -20*time.Second)
	var report verify.Report
	n.tombola("verify", index, "--live", "--segments", "1", "--json").into(&report)
	require.Equal(t, verify.Live, report.Liveness)
	p.awaitText("#liveness", "Live, ")
}

// sameAtEveryGateway returns a file that all gateways must agree on.
func (n *network) sameAtEveryGateway(c channel, file string) (text []byte) {
	for _, g := range n.Gateways {
		status, own := httpGet(n.t, beside(g.PlaylistURL(c.Name), file))
		require.Equal(n.t, http.StatusOK, status, "%s", own)
		if text != nil {
			require.Equal(n.t, string(text), string(own))
		}
		text = own
	}
	return text
}

// index returns a channel's multivariant playlist, and the renditions that it offers.
func (n *network) index(c channel) (index m3u8.Multivariant, names []string) {
	require.NoError(n.t, index.Unmarshal(n.sameAtEveryGateway(c, "index.m3u8")))
	for _, v := range index.Variants {
		names = append(names, strings.TrimSuffix(v.URI, ".m3u8"))
	}
	return index, names
}

// jobsOf names the renditions that workers were paid to make of a position.
func (n *network) jobsOf(c channel, position string) (names []string) {
	p, err := proof.Parse(n.sameAtEveryGateway(c, position+".proof"))
	require.NoError(n.t, err)
	for _, receipt := range p.Receipts {
		names = append(names, receipt.Job.Profile.Name)
	}
	return names
}

func (p *player) evaluate(script string) bool {
	done, err := chromedp.Run(p.tab, chromedp.Evaluate[bool](script))
	require.NoError(p.t, err)
	return done
}

func (p *player) awaitText(selector, text string) {
	p.t.Helper()
	eventually(p.t, text, func() bool {
		return p.evaluate(`document.querySelector("` + selector + `").textContent.includes("` + text + `")`)
	})
}

// replay loads the page again, and chooses a quality at once. The video then plays at four times its speed.
func (p *player) replay(quality string) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.tab, chromedp.Reload()))
	eventually(p.t, "the quality "+quality, func() bool {
		return p.evaluate(`(() => {
			const menu = document.getElementById("quality"), option = [...menu.options].find((o) => o.text === "` + quality + `");
			if (!option) return false;
			option.selected = true;
			menu.dispatchEvent(new Event("change"));
			Object.assign(document.getElementById("video"), { defaultPlaybackRate: 4, playbackRate: 4 });
			return true;
		})()`)
	})
}
