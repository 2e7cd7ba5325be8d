package ingest_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

func (w *world) awaitTrouble(t *testing.T, kind, cause string) {
	t.Helper()
	await(t, "the status to say "+cause, func() bool {
		trouble := w.server.Troubles.Recent()["show"]
		return trouble.Kind == kind && strings.Contains(trouble.Cause, cause)
	})
}

func TestTheCauseOfAGapOrARefusalReachesTheEncoderAndTheStatus(t *testing.T) {
	t.Parallel()
	const video = "-f lavfi -i testsrc2=s=64x36:r=10 -c:v libx264 -g 10 -bf 0 "
	for kind, p := range map[string]*pipeline{
		"gap":      {gap: "the moon is full"},
		"no-funds": {refusal: fmt.Errorf("%w: the moon is full", ingest.ErrNoFunds)},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, p)
			assert.Contains(t, samples.SendFLV(t, w.rtmpURL(key), read(t, samples.Encode(t, "in.flv", video+"-t 7")), true), "the moon is full")
			w.awaitTrouble(t, kind, "the moon is full")
		})
	}
}

func TestOnlyAKeyHolderPutsTroubleInAChannelsStatus(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	flv := read(t, samples.Encode(t, "in.flv", "-f lavfi -i testsrc2=s=64x36:r=10 -c:v flv -t 1"))
	assert.Contains(t, samples.SendFLV(t, w.rtmpURL("show.wrong"), flv, false), "not authorized")
	assert.Empty(t, w.server.Troubles.Recent())
	assert.Contains(t, samples.SendFLV(t, w.rtmpURL(key), flv, false), "Sorenson")
	w.awaitTrouble(t, "malformed", "Sorenson")

	response, err := http.Post(w.http+"/live/"+key+"/0.ts", "", strings.NewReader("not a stream"))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	w.awaitTrouble(t, "malformed", "MPEG-TS")
}

func TestAMissingRenditionIsReportedOnlyIfItWasOrdered(t *testing.T) {
	server := ingest.NewServer(&pipeline{})
	server.ReportResult("show", ingest.Result{Partial: true})
	assert.Empty(t, server.Troubles.Recent())
	server.ReportResult("show", ingest.Result{Partial: true, Cause: "the moon is full"})
	assert.Equal(t, "a segment became a gap in some renditions: the moon is full", server.Troubles.Recent()["show"].Cause)
}
