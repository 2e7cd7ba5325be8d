package e2e

import (
	"bytes"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

func TestSourceOverACapOrTooHeavyIsRefusedByName(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Engine: engine.FFmpeg, Ledgers: 1, Gateways: 1, Workers: 2})
	const encode = " -c:v libx264 -preset ultrafast -g 30 -pix_fmt yuv420p"
	small := samples.Encode(t, "small.ts", "-f lavfi -i testsrc2=s=160x90:r=15 -t 2 -b:v 200k"+encode)
	heavy := samples.Encode(t, "heavy.ts", "-f lavfi -i color=s=4096x2160:r=250 -frames:v 5"+encode)
	upload := func(c channel, path string) (refusal, text string) {
		request, err := http.NewRequestWithContext(bounded(t), http.MethodPut, strings.TrimSuffix(c.PushURL, "/")+"/0.ts", bytes.NewReader(contents(t, path)))
		require.NoError(t, err)
		request.Header.Set("Accept", "multipart/mixed")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.Header.Get(push.HeaderRefusal), string(body)
	}
	for name, c := range map[string]struct{ flags, path, cause string }{
		"pixels": {"--max-pixels 128x72", small, "160x90, and the channel's cap is 9216 pixels"},
		"frames": {"--max-frame-rate 10", small, "15 frames a second, and the channel's cap is 10"},
		"bits":   {"--max-kbps 20", small, "over the channel's cap of 20 kbit/s"},
		"heavy":  {"", heavy, "4096x2160 at 250 frames a second, and no worker could decode it in time"},
	} {
		refusal, text := upload(n.createChannel(name, strings.Fields(c.flags)...), c.path)
		require.Equal(t, "over-limit", refusal, text)
		require.Contains(t, text, c.cause)
	}
	require.Zero(t, n.metric(n.Gateways[0], "issued_total"), "nothing is bought for a whole source that is refused")

	live := n.createChannel("live", "--max-pixels", "100x100")
	encoder := exec.CommandContext(bounded(t), "ffmpeg", "-v", "error", "-re", "-stream_loop", "-1", "-i", small, "-c", "copy", "-f", "flv", live.RTMPURL)
	require.Positive(t, runProgram(t, encoder).code, "the encoder is disconnected")
	eventually(t, "the cause in the log", func() bool { return strings.Contains(n.Gateways[0].LogTail(20), "the channel's cap is 10000 pixels") })

	refusal, text := upload(n.createChannel("within", "--max-pixels", "90x160", "--max-frame-rate", "15", "--max-kbps", "250"), small)
	require.NotEqual(t, "over-limit", refusal, text)
	require.Positive(t, n.metric(n.Gateways[0], "issued_total"))
}
