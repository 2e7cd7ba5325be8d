package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestADeletedClipStaysGoneThoughTheStoreAndTheLedgerAreRestored(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Recorders: 1})
	require.Equal(t, http.StatusOK, n.pushClip(n.createChannel("news", "--recording", "automatic").StreamKey))
	source := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Bytes > 0 })
	var deleted, kept manage.Recording
	for _, clip := range []*manage.Recording{&deleted, &kept} {
		n.tombola("clip", "create", source.ID, "--start=0s", "--json").into(clip)
	}
	recorder, store, ledger := n.Recorders[0], t.TempDir(), filepath.Join(t.TempDir(), "backup")
	recorder.Kill()
	require.NoError(t, os.CopyFS(store, os.DirFS(n.Recordings())))
	n.tombola("ledger", "backup", ledger).ok()
	require.NoError(t, cluster.Start(bounded(t), recorder))
	n.tombola("clip", "delete", deleted.ID).ok()

	recorder.Kill()
	n.restoreAlone(n.replayed(ledger))
	require.NoError(t, os.RemoveAll(recorder.DataDir()))
	require.NoError(t, os.RemoveAll(n.Recordings()))
	require.NoError(t, os.CopyFS(n.Recordings(), os.DirFS(store)))
	const mp4s = "v1/recordings/*/news/*/clips/*/*.mp4"
	require.Equal(t, 2, countFiles(n.Recordings(), mp4s))
	require.NoError(t, cluster.Start(bounded(t), recorder))
	eventually(t, "the other clip", func() bool {
		status, _ := httpGet(t, deleted.MP4)
		require.NotEqual(t, http.StatusOK, status, "the deleted clip is served again")
		status, _ = httpGet(t, kept.MP4)
		return status == http.StatusOK
	})
	status, _ := httpGet(t, deleted.Playlist)
	require.Equal(t, http.StatusNotFound, status)
	eventually(t, "its erasure", func() bool { return countFiles(n.Recordings(), mp4s) == 1 })
}
