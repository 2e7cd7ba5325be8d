package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// ids returns those of the events so far, without repeats.
func (h *hooks) ids() (ids []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range h.events {
		if id := e["id"].(string); !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestABroadcastStartsOnceAndOnlyIfItIsListed(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Gateways, spec.PlaylistGroups = 1, 3, 1
	n := startNetwork(t, spec)
	require.Equal(t, http.StatusBadRequest, n.pushClip(n.createChannel("huge", "--max-pixels", "160x90").StreamKey))

	c := n.createChannel("news")
	encode(t, c.RTMPURL, smallPicture, withSound)
	h.await("broadcast.started/news/1")
	require.NoError(t, n.Gateways[0].Restart(bounded(t)))
	encode(t, n.Gateways[1].RTMPURL(c.StreamKey), smallPicture, withSound)
	h.await("broadcast.resumed/news/")
	// One group's events are tried in order, so any of the refused stream's would be here by now.
	ids := slices.DeleteFunc(h.ids(), func(id string) bool { return id[:len("broadcast")] != "broadcast" })
	require.Equal(t, []string{"broadcast.started/news/1", "broadcast.ended/news/1", "broadcast.resumed/news/2"}, ids)
}

func TestAWebhookNeedsASecret(t *testing.T) {
	t.Parallel()
	_, spec := startHooks(t)
	spec.Ledgers, spec.Gateways, spec.Workers = 1, 1, -1
	gateway := startNetwork(t, spec).Gateways[0]
	gateway.Env = append(gateway.Env, "TOMBOLA_GATEWAY_WEBHOOK_SECRET=")
	require.Error(t, gateway.Restart(bounded(t)))
	require.Contains(t, gateway.LogTail(5), "a webhook needs gateway.webhook_secret")
}

func TestEventsGetNewIDsAfterARestore(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Gateways, spec.Workers = 1, 1, 2
	n := startNetwork(t, spec)
	key, backup, node := n.createChannel("news").StreamKey, filepath.Join(t.TempDir(), "backup"), n.Ledgers[0]
	n.tombola("ledger", "backup", backup).ok()
	require.Equal(t, http.StatusOK, n.pushClip(key))
	before := h.await("broadcast.started/news/1")

	for _, running := range n.Nodes() {
		running.Kill()
	}
	require.NoError(t, os.RemoveAll(node.DataDir()))
	tombola(t, "ledger", "create", "--from-backup", backup, "--member", node.Name+"="+node.Link(), "--config", node.ConfigFile()).ok()
	for _, nodes := range [][]*cluster.Node{n.Ledgers, n.Gateways, n.Referees, n.Workers} {
		require.NoError(t, cluster.Start(bounded(t), nodes...))
	}
	s := n.status()
	require.Contains(t, fmt.Sprint(s.Alerts), "Withdrawals are held")
	require.Regexp(t, `paused, because .* backup of 20\d\d-.*tombola ledger resume`, fmt.Sprint(s.Alerts))
	require.NotZero(t, s.Ledgers[0].DiskFreeBytes)
	n.tombola("ledger", "release").ok()
	require.Equal(t, http.StatusOK, n.pushClip(key))
	// A publisher may still hold the first number.
	var c struct{ Broadcast uint64 }
	n.tombola("channel", "show", "news", "--json").into(&c)
	require.Greater(t, h.await(fmt.Sprintf("broadcast.started/news/%d@", c.Broadcast))["broadcast"], before["broadcast"])
}

func TestGapsThatNoGatewayDecidedMakeEvents(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Gateways = 1, 2
	n := startNetwork(t, spec)
	c := n.createChannel("news")
	live := n.broadcastClip(c)
	h.await("broadcast.started/news/1")
	require.Equal(t, "news", h.await(fmt.Sprint("segment.gap/news/", live.dropNext()))["channel"])

	n.Ledgers[0].Pause()
	time.Sleep(deadlines.Gap + 3*time.Second)
	n.Ledgers[0].Resume()
	live.end()
	var gaps [][][]byte
	eventually(t, "the playlist's end", func() bool {
		_, text := httpGet(t, beside(c.PlaylistURL, "240p.m3u8"))
		gaps = regexp.MustCompile(`(\d+)-gap`).FindAllSubmatch(text, -1)
		return bytes.Contains(text, []byte("#EXT-X-ENDLIST"))
	})
	whole := 0
	for _, gap := range gaps {
		// A segment with a proof is listed in another rendition.
		if code, _ := httpGet(t, beside(c.PlaylistURL, string(gap[1])+".proof")); code == http.StatusNotFound {
			h.await("segment.gap/news/" + string(gap[1]))
			whole++
		}
	}
	require.Greater(t, whole, 1)
}
