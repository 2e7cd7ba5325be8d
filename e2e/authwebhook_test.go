package e2e

import (
	"bytes"
	"net/http"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestAnEndHoldsForAStartThatWaitsForTheAuthWebhook(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Workers = 1, 2
	n := startNetwork(t, spec)
	sender := n.broadcaster("news", n.Gateways...).via(n.Gateways[0])

	// If the webhook's 2 s pass, the gateway asks afresh, and that start comes after the order.
	var refusal error
	eventually(t, "an order that is quicker than the webhook may be", func() bool {
		took := make(chan time.Duration, 1)
		h.meanwhile.Store(new(func() {
			began := time.Now()
			n.tombola("channel", "end", "news")
			took <- time.Since(began)
		}))
		_, refusal = sender.Start(bounded(t))
		return <-took < time.Second/2
	})
	require.ErrorIs(t, refusal, playview.ErrFenced)
}

func TestAnUploadThatMovesIsNotPutToTheAuthWebhookAgain(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Workers = 1, 2
	n := startNetwork(t, spec)
	c := n.createChannel("news")
	require.Equal(t, http.StatusOK, n.pushClipSegment(c.StreamKey, 0))

	h.answer.Store(http.StatusConflict)
	h.asked.Store(nil)
	n.Gateways[0].Kill()
	require.NoError(t, cluster.Start(bounded(t), n.Gateways[0]))
	eventually(t, "the next upload to be taken", func() bool {
		status := n.pushClipSegment(c.StreamKey, 1)
		require.Nil(t, h.asked.Load())
		return status == http.StatusOK
	})
}

func TestAPushReopensNoClosedPlaylistThatTheAuthWebhookRefuses(t *testing.T) {
	t.Parallel()
	const symptom = "it went on air unasked"
	h, spec := startHooks(t)
	spec.Ledgers, spec.Workers = 1, 2
	n := startNetwork(t, spec)
	welcome, b := n.broadcaster("sport", n.Gateways...), n.broadcaster("news", n.Gateways...)
	n.requireListed(welcome.push(welcome.next()))
	n.requireListed(b.push(b.next()))
	time.Sleep(playview.Silence)
	eventually(t, "the playlist to close", func() bool {
		_, text := httpGet(t, beside(n.Gateways[0].PlaylistURL("news"), "240p.m3u8"))
		return bytes.Contains(text, []byte("#EXT-X-ENDLIST"))
	})
	n.requireListed(welcome.push(welcome.next()))
	h.answer.Store(http.StatusForbidden)
	require.ErrorIs(t, b.next().pushTo(t, b.sender).err, ingest.ErrUnauthorized, symptom)
}

func TestAnEncoderIsToldOfAnAuthWebhookThatHangs(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Workers, spec.Gateways, spec.Ingests = 1, 3, 3, 1
	n := startWithIngests(t, spec)
	for _, g := range n.Gateways {
		eventually(t, "a worker at "+g.Name, func() bool { return n.metric(g, "workers") > 0 })
	}
	var asked atomic.Int64
	var hang func()
	hang = func() { asked.Add(1); h.meanwhile.Store(&hang); <-t.Context().Done() }
	h.meanwhile.Store(&hang)
	said, err := exec.Command("ffmpeg", "-v", "error", "-nostdin", "-f", "lavfi", "-i", "testsrc2=s=160x90:d=1", "-c:v", "libx264", "-f", "flv",
		n.Ingests[0].RTMPURL(n.createChannel("news").StreamKey)).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(said), "auth webhook")
	assert.LessOrEqual(t, asked.Load(), int64(3), "each try takes 2 s of the 5")
}

func TestAnUploadOrAPushIsToldOfAnAuthWebhookThatHangs(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Workers, spec.Gateways = 1, 3, 3
	n := startNetwork(t, spec)
	c, sender := n.createChannel("uploads"), n.broadcaster("news", n.Gateways...).sender
	var asked atomic.Int64
	var hang func()
	hang = func() { asked.Add(1); h.meanwhile.Store(&hang); <-t.Context().Done() }
	h.meanwhile.Store(&hang)

	assert.ErrorContains(t, uploadClip(bounded(t), n.Gateways[0], c.StreamKey, 0), "auth webhook")
	assert.LessOrEqual(t, asked.Load(), int64(3), "each try takes 2 s of the 5")
	_, err := sender.Start(bounded(t))
	assert.ErrorIs(t, err, ingest.ErrAuthWebhook)
}
