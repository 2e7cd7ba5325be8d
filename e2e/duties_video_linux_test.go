package e2e

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/s3server"
)

// Each of these kills a node that has yet to decide, announce, store or erase some video. See journal/decisions/ledger/duties-after-done.md.

const newsPacks = "v1/recordings/*/news/*/*/*.pack"

func TestAPositionBecomesAGapThoughItsGatewayIsKilled(t *testing.T) {
	t.Parallel()
	n, engine := startWithHeldEngine(t)
	b := n.broadcaster("news", n.Gateways[0])
	n.requireListed(b.push(b.next()))
	held, lost := engine.hold("news"), b.next()
	var pushing sync.WaitGroup
	defer pushing.Wait()
	defer held.open()
	pushing.Go(func() { b.push(lost) })
	<-held.reached
	n.Gateways[0].Kill()

	entries := n.viewer("news").await(n.Gateways[1], "240p", lost.Position+1)
	require.True(t, entries[len(entries)-1].gap)
}

// refusingProxy answers 503 to the requests that refuses picks, and passes the rest on.
func refusingProxy(t *testing.T, origin string, refuses func(*http.Request) bool) (url string, refused *atomic.Int64) {
	proxy, refused := proxyTo(t, origin), new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !refuses(r) {
			proxy.ServeHTTP(w, r)
			return
		}
		refused.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(server.Close)
	return server.URL, refused
}

func TestAnEventIsPostedThoughTheGatewaysThatSawItAreKilled(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	var back atomic.Bool
	settings := spec.Settings[cluster.Gateway]
	url, refused := refusingProxy(t, beside(settings["event_webhook"].(string), ""), func(*http.Request) bool { return !back.Load() })
	settings["event_webhook"], spec.Ledgers = url+"/events", 1
	n := startNetwork(t, spec)
	require.Equal(t, http.StatusOK, n.pushClip(n.createChannel("news").StreamKey))
	eventually(t, "a post that fails", func() bool { return refused.Load() > 0 })
	for _, g := range n.Gateways {
		g.Kill()
		require.NoError(t, os.RemoveAll(g.DataDir()))
	}

	back.Store(true)
	require.NoError(t, cluster.Start(bounded(t), n.Gateways...))
	h.await("broadcast.started/news/1")
}

func TestASegmentThatWaitsForTheStoreOutlastsTheKillOfEveryGatewayAndRecorder(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Recorders: 2})
	require.NoError(t, os.Rename(n.Recordings(), n.Recordings()+".away"))
	require.Equal(t, http.StatusOK, n.pushClip(n.createChannel("news", "--recording", "automatic").StreamKey))
	for _, r := range n.Recorders {
		eventually(t, "the segment on each recorder's disk", func() bool {
			_, metrics := httpGet(t, r.OpsURL()+"/metrics")
			return regexp.MustCompile(`\ntombola_recorder_spool_bytes [1-9]`).Match(metrics)
		})
	}
	killed := slices.Concat(n.Gateways, n.Recorders)
	for _, node := range killed {
		node.Kill()
	}
	require.NoError(t, os.RemoveAll(n.Recorders[0].DataDir()))

	require.NoError(t, os.Rename(n.Recordings()+".away", n.Recordings()))
	require.NoError(t, cluster.Start(bounded(t), killed...))
	eventually(t, "a pack", func() bool { return countFiles(n.Recordings(), newsPacks) > 0 })
	require.Zero(t, n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Segments > 0 }).Gaps)
}

func TestADeletedRecordingIsErasedThoughTheRecorderThatAnsweredIsKilled(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	store, err := s3server.Start(t.Context(), dir)
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(store.Stop)
	var keepsAll atomic.Bool
	url, _ := refusingProxy(t, store.Endpoint, func(r *http.Request) bool {
		return keepsAll.Load() && (r.Method == http.MethodDelete || r.URL.Query().Has("delete"))
	})
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Recorders: 2, Customize: func(node *cluster.Node) {
		if node.Role == cluster.Recorder {
			maps.Copy(node.Settings, cluster.Settings{"store": s3server.URL(url), "access_key": s3server.Key.AccessKey, "secret_key": s3server.Key.SecretKey})
		}
	}})
	require.NoError(t, cluster.Start(bounded(t), n.Recorders[0]))
	require.Equal(t, http.StatusOK, n.pushClip(n.createChannel("news", "--recording", "automatic").StreamKey))
	packs := func() int { return countFiles(dir, "minio", s3server.Bucket, "*", newsPacks) }
	eventually(t, "a pack", func() bool { return packs() > 0 })
	recording := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Segments > 0 })
	keepsAll.Store(true)
	n.tombola("recording", "delete", recording.ID).ok()
	n.Recorders[0].Kill()
	const tombstone = 1
	require.Greater(t, packs(), tombstone)

	keepsAll.Store(false)
	require.NoError(t, cluster.Start(bounded(t), n.Recorders[1]))
	eventually(t, "the packs to go", func() bool { return packs() == tombstone })
}
