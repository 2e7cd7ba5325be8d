package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/recording/library"
)

func TestStaffGiveALostChannelsRecordingsToItsNamesakeAsPrivate(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Recorders: 1})
	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	require.Equal(t, http.StatusOK, n.pushClip(n.createChannel("news", "--recording", "automatic").StreamKey))
	var clip manage.Recording
	source := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Bytes > 0 })
	n.tombola("clip", "create", source.ID, "--start=0s", "--json").into(&clip)

	n.restoreAlone(backup)
	n.createChannel("news")
	var listed struct{ Orphans []library.Orphan }
	n.tombola("recording", "orphans", "news", "--json").into(&listed)
	require.Len(t, listed.Orphans, 1)
	require.Equal(t, []int{1, 1}, []int{listed.Orphans[0].Recordings, listed.Orphans[0].Clips})
	require.Contains(t, n.tombola("recording", "adopt", "news", "123").stderr, "no lost channel")
	for range 2 {
		n.tombola("recording", "adopt", "news", listed.Orphans[0].CreationID).ok()
	}

	adopted := n.awaitNewestRecording("news", func(manage.Recording) bool { return true })
	require.Equal(t, []any{source.ID, true}, []any{adopted.ID, adopted.Private})
	var token struct{ Token string }
	n.tombola("playback", "token", "news", "--json").into(&token)
	eventually(t, "the clip", func() bool {
		status, _ := httpGet(t, clip.MP4)
		require.NotEqual(t, http.StatusOK, status, "it is served without a token")
		status, _ = httpGet(t, strings.Replace(clip.MP4, "/vod/", "/t/"+token.Token+"/vod/", 1))
		return status == http.StatusOK
	})

	n.tombola("channel", "delete", "news").ok()
	eventually(t, "its erasure", func() bool { return countFiles(n.Recordings(), "v1/recordings/*/news/*/clips/*/*.mp4") == 0 })
}
