package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// The stream begins between keyframes, which are 4 s apart, and has a second track of sound.
func TestAChannelsHealthNamesAllThatIsDropped(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	root := n.serveAPI()
	key := n.createChannel("news", "--source-rendition").StreamKey
	source := samples.Encode(t, "source.ts", "-f lavfi -i testsrc2="+smallPicture+" -f lavfi -i sine=r=48000 -map 0 -map 1 -map 1 -t 12 "+
		"-c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 0 -pix_fmt yuv420p -c:a aac")
	background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", source, "-map", "0", "-c", "copy", "-bsf:v", `noise=drop=eq(n\,0)`,
		"-copyinkf", "-f", "mpegts", n.Gateways[0].SRTURL(key)))

	var health manage.Health
	eventually(t, "the broadcast to end", func() bool {
		n.tombola("channel", "health", "news", "--json").into(&health)
		return health.Feed != nil && health.State == "idle"
	})
	dropped := func(what, words string) int {
		i := slices.IndexFunc(health.Drops, func(d manage.Drop) bool { return d.What == what && strings.Contains(d.Cause, words) })
		require.GreaterOrEqual(t, i, 0, "%s, for %q, in %+v", what, words, health.Drops)
		return health.Drops[i].Count
	}
	frames := health.Frames
	require.Equal(t, []int{179, 120, 59}, []int{frames.VideoIn, frames.VideoOut, dropped("video", "before a keyframe")})
	require.Equal(t, frames.AudioIn-frames.AudioOut, dropped("audio", "before a keyframe"))
	require.Positive(t, dropped("data", "a further track of AAC"))
	require.Positive(t, dropped("rendition", "its keyframes are 4.0 s apart"))
	require.EqualValues(t, 4000, health.Feed.KeyframeMs)
	require.Empty(t, health.Troubles, "none of this is a fault that viewers see")

	require.Regexp(t, `video 179 in, 120 out(?s:.*)Dropped video +59 at gateway-1`, n.tombola("channel", "health", "news").ok())
	require.Contains(t, fmt.Sprint(root.call(200, "GET /v1/channels/news/health")["dropped"]), "a further track of AAC")
	p := page{t, openBrowser(t, n.startConsole())}
	p.do(chromedp.EmulateViewport(1280, 1300))
	p.click(`a[href="#channel=news"]`)
	p.shows("#channel-drops", `Pictures: 59.*before a keyframe.*120 of 179 pictures`)
	p.photograph("console-drops")
}
