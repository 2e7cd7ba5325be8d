package vod

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
)

// Only a gateway that showed the newest entries knows that the next recorder is behind. Another gateway, or one that has restarted, does not.
func TestALiveRecordingIsNoShorterAtAnotherGateway(t *testing.T) {
	const symptom = "the playlist got shorter"
	if knownbug.Fails(t, symptom) {
		return
	}
	store := recordingtest.NewStore(t)
	w := recordingtest.Begin(t, store, news, 1).Write("ss")
	stored := w.Head
	playlist, newest := w.Write("s").Manifest.ID+"/720p.m3u8", recordingtest.SegmentFile("720p", 2)
	owner, backup := &failing{Handler: recorderOf(store, store)}, recorderOf(store, &lagging{Store: store, old: stored})
	require.Contains(t, startGateway(t, owner, backup).text(200, playlist), newest)
	owner.trouble.Store(new(troubles["dead"]))
	require.Contains(t, startGateway(t, owner, backup).text(200, playlist), newest, symptom)
}
