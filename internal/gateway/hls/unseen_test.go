package hls

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A viewer had its playlist from one gateway, and asks another for a segment whose holders are both well.
func TestAGatewayThatHasNotSeenAListingServesItsBytesWithoutTheLedger(t *testing.T) {
	const symptom = "a listed segment could not be fetched"
	if knownbug.Fails(t, symptom) {
		return
	}
	o := newOutage(t, 0)
	o.restart()
	answer := o.get(segmentPath(2, "240p"))
	require.Equal(t, http.StatusOK, answer.Code, symptom)
	require.Equal(t, content(2, "240p"), answer.Body.Bytes())
}
