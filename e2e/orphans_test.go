package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof/canon"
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

func TestAVerdictThatComesAfterARestoreReachesALostChannelsRecordings(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Recorders: 1})
	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	account := n.addAccount("news", plenty)
	n.tombola("channel", "set", "news", "--recording", "automatic").ok()
	news := n.broadcasterOf(account, n.Gateways...)
	wrong, right := news.requireListed(), news.requireListed()
	bundles := n.viewer("news").confirm(wrong, right)
	refuted, kept := bundles[wrong.Position].Receipts[0], bundles[right.Position].Receipts[0]
	require.NoError(t, news.sender.End(bounded(t), right.Broadcast, right.Position+1))
	recorded := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Segments == 2 })

	n.restoreAlone(backup)
	n.withdrawAsReferee(refuted, &tombolav1.Evidence{SourceStatement: canon.Marshal(&wrong.Source)})
	require.NoError(t, n.AddAccounts(bounded(t), &cluster.Account{Name: "news", Deposit: plenty}))
	n.tombola("channel", "create", "news", "--account", "news").ok()
	var listed struct{ Orphans []library.Orphan }
	n.tombola("recording", "orphans", "news", "--json").into(&listed)
	require.Len(t, listed.Orphans, 1)
	n.tombola("recording", "adopt", "news", listed.Orphans[0].CreationID).ok()

	var token struct{ Token string }
	n.tombola("playback", "token", "news", "--json").into(&token)
	playlist := strings.Replace(beside(recorded.Playlist, refuted.Job.Profile.Name+".m3u8"), "/vod/", "/t/"+token.Token+"/vod/", 1)
	eventually(t, "the verdict to reach the recording", func() bool {
		_, text := httpGet(t, playlist)
		return strings.Contains(string(text), kept.Output.String()[:8]) && !strings.Contains(string(text), refuted.Output.String()[:8])
	})
}
