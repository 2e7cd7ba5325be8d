package e2e

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// The first gateway's workers have the whole upload, and so earn their pay. See journal/upload-bought-twice-after-a-pause.md.
func TestUploadIsBoughtOnceThoughItsGatewayPausesAndItIsSentAgain(t *testing.T) {
	t.Parallel()
	const symptom = "the retry was bought too"
	if knownbug.Fails(t, symptom) {
		return
	}
	n, engine := startWithHeldEngine(t)
	first, second := n.Gateways[0], n.Gateways[1]
	path, held := "/live/"+n.addAccount("retried", plenty).StreamKey("retried")+"/0.ts", engine.hold("retried")
	piece, _ := filler.Source(1, 0, 20<<10, 2000)
	send := func(url string) (final bool) {
		response, err := http.Post(url+path, "video/mp2t", bytes.NewReader(piece))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK || response.StatusCode == http.StatusGone
	}
	go send(first.URL())
	<-held.reached
	first.Pause()
	defer first.Resume()
	held.open()
	eventually(t, "the retry to be answered", func() bool { return send(second.URL()) })
	require.Zero(t, n.attempts(second, "first"), symptom)
}
