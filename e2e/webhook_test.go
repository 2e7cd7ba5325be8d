package e2e

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

// hooks is a network's own service. It reads plain JSON, as a receiver in any language would.
type hooks struct {
	t *testing.T
	// answer is the status that /auth returns.
	answer atomic.Int64
	asked  atomic.Pointer[webhook.Broadcast]
	// meanwhile, if set, is run before the next answer.
	meanwhile atomic.Pointer[func()]

	mu     sync.Mutex
	posts  int
	events []map[string]any
}

const hookSecret = "known to gateways and the service"

// readSigned checks a request as the docs say to.
func readSigned(r *http.Request, into any) error {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	mac := hmac.New(sha256.New, []byte(hookSecret))
	fmt.Fprintf(mac, "%s.%s.%s", r.Header.Get("Webhook-Id"), r.Header.Get("Webhook-Timestamp"), body)
	if r.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
		return fmt.Errorf("%s is not signed: %v", body, r.Header)
	}
	return json.Unmarshal(body, into)
}

func startHooks(t *testing.T) (*hooks, cluster.Spec) {
	h, mux := &hooks{t: t}, http.NewServeMux()
	h.answer.Store(http.StatusNoContent)
	mux.HandleFunc("POST /auth", func(w http.ResponseWriter, r *http.Request) {
		var b webhook.Broadcast
		assert.NoError(t, readSigned(r, &b))
		h.asked.Store(&b)
		if run := h.meanwhile.Swap(nil); run != nil {
			(*run)()
		}
		w.WriteHeader(int(h.answer.Load()))
	})
	mux.HandleFunc("POST /events", func(w http.ResponseWriter, r *http.Request) {
		var batch []map[string]any
		assert.NoError(t, readSigned(r, &batch))
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.posts++; h.posts == 1 { // The first event arrives only if it is sent again.
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		h.events = append(h.events, batch...)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	settings := cluster.Settings{"auth_webhook": server.URL + "/auth", "event_webhook": server.URL + "/events", "webhook_secret": base64.StdEncoding.EncodeToString([]byte(hookSecret))}
	return h, cluster.Spec{Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: settings}}
}

// await returns the first event whose id starts so.
func (h *hooks) await(id string) (event map[string]any) {
	h.t.Helper()
	eventually(h.t, "the event "+id, func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		i := slices.IndexFunc(h.events, func(e map[string]any) bool { return strings.HasPrefix(e["id"].(string), id) })
		if i >= 0 {
			event = h.events[i]
		}
		return i >= 0
	})
	require.True(h.t, strings.HasPrefix(id, event["type"].(string)+"/"), event)
	require.Contains(h.t, event["gateway"], "gateway-")
	return event
}

// pushClip uploads one segment of the clip to the first gateway, and returns the status.
func (n *network) pushClip(streamKey string) int {
	n.t.Helper()
	return n.pushClipSegment(streamKey, 0)
}

func (n *network) pushClipSegment(streamKey string, number uint64) int {
	n.t.Helper()
	url := fmt.Sprintf("%s/live/%s/%d.ts", n.Gateways[0].URL(), streamKey, number)
	request, err := http.NewRequestWithContext(bounded(n.t), http.MethodPut, url, bytes.NewReader(clip.Segment(number)))
	require.NoError(n.t, err)
	request.Header.Set("Content-Duration", "2000")
	request.Header.Set("Accept", "multipart/mixed")
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestAuthWebhookDecidesWhoBroadcasts(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	n := startNetwork(t, spec)
	c := n.createChannel("news")

	require.Equal(t, http.StatusUnauthorized, n.pushClip("news.wrong"))
	require.Nil(t, h.asked.Load(), "a wrong stream key must not reach the webhook")
	for answer, want := range map[int64]int{
		http.StatusForbidden: http.StatusUnauthorized, http.StatusInternalServerError: http.StatusServiceUnavailable, http.StatusFound: http.StatusServiceUnavailable,
	} {
		h.answer.Store(answer)
		require.Equal(t, want, n.pushClip(c.StreamKey), "after the webhook's %d", answer)
	}
	asked := h.asked.Load()
	require.Equal(t, webhook.Broadcast{Channel: "news", Account: "demo", Protocol: "http", Remote: asked.Remote}, *asked)
	require.Regexp(t, `^127\.[\d.]+:\d+$`, asked.Remote)
	code, _ := httpGet(t, beside(c.PlaylistURL, "720p.m3u8"))
	require.Equal(t, http.StatusNotFound, code, "no broadcast may have started")

	h.answer.Store(http.StatusOK)
	require.Equal(t, http.StatusOK, n.pushClip(c.StreamKey))
	h.await("broadcast.started/news/1")
}

func TestEventWebhookHearsOfBroadcastsGapsFundsAndConvictions(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	n := startNetwork(t, spec)
	live := n.broadcastClip(n.createChannel("news"))
	require.Subset(t, h.await("broadcast.started/news/1"), map[string]any{"channel": "news", "broadcast": 1.0})

	require.Equal(t, http.StatusOK, n.pushClip(n.addAccount("poor", 50_000).StreamKey("poor")))
	require.Equal(t, "poor", h.await("funds.low/poor/")["account"])
	require.Equal(t, http.StatusPaymentRequired, n.pushClip(n.addAccount("broke", 1).StreamKey("broke")))
	require.Equal(t, "broke", h.await("funds.empty/broke/")["account"])

	cheat := n.leaveOnlyACheat()
	require.Subset(t, h.await("worker.convicted/"), map[string]any{"worker": cheat.Key.String(), "operator": "operator-1"})
	gap := h.await("segment.gap/news/")
	require.Equal(t, "news", gap["channel"])
	require.Contains(t, gap, "position")

	live.end()
	require.Subset(t, h.await("broadcast.ended/news/1"), map[string]any{"channel": "news", "broadcast": 1.0})
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range h.events {
		if e["account"] == "demo" { // The events of its channel name it.
			require.NotRegexp(t, "^funds", e["type"], "a well-funded account is no news: %v", e)
			require.Equal(t, "news", e["channel"], e)
		}
	}
}

// The gateway that saw the conviction has no webhook, as if it had died before it could tell anyone.
func TestAConvictionThatNoGatewayReportedIsReportedByTheNextToStart(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Gateways = 1, 1
	n := startNetwork(t, spec)
	gateway, env := n.Gateways[0], n.Gateways[0].Env
	gateway.Env = append(slices.Clone(env), "TOMBOLA_GATEWAY_EVENT_WEBHOOK=")
	require.NoError(t, gateway.Restart(bounded(t)))
	cheat, live := n.leaveOnlyACheat(), n.broadcastClip(n.createChannel("news"))
	eventually(t, "the conviction", func() bool { return len(n.status().Convictions) > 0 })
	live.end()
	require.Empty(t, h.ids())
	gateway.Env = env
	require.NoError(t, gateway.Restart(bounded(t)))
	require.Equal(t, cheat.Key.String(), h.await("worker.convicted/")["worker"])
}

// leaveOnlyACheat returns a worker whose every output is malformed, so that it is convicted and leaves channels with gaps.
func (n *network) leaveOnlyACheat() *cluster.Node {
	honest, err := engine.New(n.Network)
	require.NoError(n.t, err)
	cheat := n.Workers[0]
	n.impersonate(cheat, func(cfg *worker.Config) {
		cfg.Engine = truncatingEngine{honest}
		cfg.WrapLedger = func(l worker.Ledger) worker.Ledger { return &deafLedger{Ledger: l} }
	})
	require.NoError(n.t, cluster.Stop(n.t.Context(), n.Workers[1:]...))
	return cheat
}

// truncatingEngine returns one packet of each output.
type truncatingEngine struct{ engine.Engine }

func (e truncatingEngine) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) { e.transcode(source, renditions) })
}

func (e truncatingEngine) transcode(source *validate.Expectation, renditions []engine.Rendition) {
	for _, r := range renditions {
		done := r.Done
		r.Done = func(output []byte, err error) { done(output[:min(len(output), 188)], err) }
		engine.StartWhole(e.Engine, source, []engine.Rendition{r})
	}
}
