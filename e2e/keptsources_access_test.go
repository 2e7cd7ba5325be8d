package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

// download fetches a file of the API.
func (b backend) download(status int, path string) []byte {
	b.t.Helper()
	request, err := http.NewRequestWithContext(bounded(b.t), http.MethodGet, b.url+path, nil)
	require.NoError(b.t, err)
	request.Header.Set("Authorization", "Bearer "+b.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	require.Equal(b.t, status, response.StatusCode, "%s: %.200s", path, data)
	return data
}

// awaitSources returns the newest recording's, once they meet a condition.
func (n *network) awaitSources(channel string, condition func(manage.KeptSources) bool) (sources manage.KeptSources) {
	id := n.awaitNewestRecording(channel, func(manage.Recording) bool { return true }).ID
	eventually(n.t, "the kept sources of "+channel, func() bool {
		n.tombola("recording", "sources", id, "--json").into(&sources)
		return condition(sources)
	})
	return sources
}

func atLeast(count int) func(manage.KeptSources) bool {
	return func(s manage.KeptSources) bool { return len(s.Sources) >= count }
}

// sourceFiles counts a channel's in the store and on the recorders' disks.
func (n *network) sourceFiles(channel string) int {
	count := countFiles(n.Recordings(), "v1/recordings/*/"+channel+"/*/*/source-*")
	for _, r := range n.Recorders {
		count += countFiles(r.DataDir(), "kept-sources/*."+channel+".*")
	}
	return count
}

func TestOnlyTheOwnerGetsKeptSourcesAndTheyGoWithTheirRecording(t *testing.T) {
	t.Parallel()
	n, film := startToKeepSources(t, cluster.Spec{}), makeFilm(t, 80)
	n.addAccount("rival", 1_000_000)
	api := n.serveAPI()
	news, sport := n.sendFilm("news", "rtmp", n.Ingests[0], film), n.sendFilm("sport", "publisher", nil, film)
	n.awaitOnAir(news, sport)
	killAll(slices.Concat(n.Workers, n.Referees))
	n.awaitSources("sport", atLeast(2))
	sources := n.awaitSources("news", atLeast(2))
	path := "/v1/recordings/" + sources.Recording + "/sources"

	owner := api.withToken(`{"name": "owner", "account": "demo", "scopes": ["read", "channels"]}`)
	require.NoError(t, json.Unmarshal(owner.download(http.StatusOK, path), &sources))
	folder := t.TempDir()
	save := func(file string) []byte {
		data := owner.download(http.StatusOK, path+"/"+file)
		require.NoError(t, os.WriteFile(filepath.Join(folder, file), data, 0o600))
		return data
	}
	index, err := proof.ReadKeptIndex(n.Network.Key, save(sources.Index)) // It may have grown since the list.
	require.NoError(t, err)
	for _, e := range index.Kept {
		video, statement := library.SourceFiles(e)
		save(video)
		save(statement)
	}
	require.Contains(t, n.tombola("verify", folder).ok(), "Verified the kept sources")

	first := sources.Sources[0].File
	api.withToken(`{"name": "reader", "account": "demo", "scopes": ["read"]}`).download(http.StatusForbidden, path+"/"+first)
	rival := api.withToken(`{"name": "rival", "account": "rival", "scopes": ["read", "channels"]}`)
	rival.download(http.StatusNotFound, path)
	rival.download(http.StatusNotFound, path+"/"+first)
	owner.download(http.StatusNotFound, path+"/1-2-3-4-5.ts")
	for _, file := range []string{first, "sources/" + first, sources.Index} {
		status, _ := httpGet(t, n.Gateways[0].URL()+"/vod/"+sources.Recording+"/"+file)
		require.Equal(t, http.StatusNotFound, status, "a gateway serves %s", file)
	}

	n.tombola("channel", "suspend", "news").ok()
	owner.download(http.StatusForbidden, path+"/"+first)
	api.download(http.StatusOK, path+"/"+first)

	n.tombola("recording", "delete", sources.Recording).ok()
	api.download(http.StatusNotFound, path+"/"+first)
	eventually(t, "their erasure", func() bool { return n.sourceFiles("news") == 0 })

	deleted := n.awaitSources("sport", atLeast(2))
	n.tombola("channel", "delete", "sport").ok()
	n.createChannel("sport", "--recording", "automatic")
	api.download(http.StatusNotFound, "/v1/recordings/"+deleted.Recording+"/sources/"+deleted.Sources[0].File)
	eventually(t, "their erasure", func() bool { return n.sourceFiles("sport") == 0 })
}

func TestSourcesPastTheRecordersRoomAreDroppedAndReported(t *testing.T) {
	t.Parallel()
	n := startToKeepSources(t, cluster.Spec{Settings: map[cluster.Role]cluster.Settings{cluster.Recorder: {"kept_sources_mb": 1}}})
	n.awaitOnAir(n.sendFilm("news", "rtmp", n.Ingests[0], makeFilm(t, 80)))
	killAll(n.Ledgers)
	eventually(t, "both recorders to drop some", func() bool {
		return !slices.ContainsFunc(n.Recorders, func(r *cluster.Node) bool {
			require.LessOrEqual(t, gauge(t, r, "tombola_recorder_kept_source_bytes"), float64(1<<20))
			return gauge(t, r, `tombola_recorder_kept_sources_total{outcome="dropped"}`) < 2
		})
	})
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	n.awaitSources("news", func(s manage.KeptSources) bool {
		return len(s.Sources) >= 3 && len(s.Dropped) >= 2 && len(s.Missing) == 0
	})
	require.Contains(t, n.tombola("status").stdout, "dropped copies of kept sources")
	require.Positive(t, gauge(t, n.Ingests[0], `tombola_ingest_kept_sources_total{outcome="lost"}`))
}

func TestEveryFrameIsKeptThroughARestoreOfTheLedger(t *testing.T) {
	t.Parallel()
	n, film := startToKeepSources(t, cluster.Spec{Ledgers: 1}), makeFilm(t, 70)
	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	senders := []filmSender{n.sendFilm("rtmp", "rtmp", n.Ingests[0], film), n.sendFilm("publisher", "publisher", nil, film)}
	n.awaitOnAir(senders...)
	n.Ledgers[0].Kill()
	time.Sleep(20 * time.Second)
	n.restorePaused(n.replayed(backup))
	time.Sleep(10 * time.Second)
	n.tombola("ledger", "release").ok()
	n.requireEveryPicture(10, senders...)
}
