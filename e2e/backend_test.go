package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestABackendCanRecoverWatchAndAuditTheAPI(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2})
	log := filepath.Join(t.TempDir(), "log")
	process, err := cluster.Spawn(exec.Command(binary, "api", "--listen", "127.0.0.1:0", "--dir", string(n.Folder)), log)
	require.NoError(t, err)
	t.Cleanup(process.Kill)
	logged := func() string {
		text, _ := os.ReadFile(log)
		return string(text)
	}
	var address, token string
	eventually(t, "the API", func() bool {
		address = regexp.MustCompile(`http://[\d.:]+`).FindString(logged())
		return address != ""
	})
	var made object
	n.tombola("token", "create", "root", "--scopes", "read,channels,accounts,money", "--json").into(&made)
	token = made["token"].(string)
	root, stranger := backend{t, address, token}, backend{t, address, ""}

	for _, name := range []string{"a", "b", "c", "d"} {
		c := root.call(201, `POST /v1/channels {"account": "demo", "name": "`+name+`"}`)
		if name == "b" || name == "d" {
			n.broadcastClip(channel{StreamKey: c["stream_key"].(string)})
			root.awaitState(name, "live")
		}
	}
	first := root.call(200, "GET /v1/channels?state=live&limit=1")
	require.Equal(t, []any{"b", "b"}, []any{first["channels"].([]any)[0].(object)["name"], first["next"]})
	last := root.call(200, "GET /v1/channels?state=live&limit=1&after=b")
	require.Equal(t, []any{"d", nil}, []any{last["channels"].([]any)[0].(object)["name"], last["next"]})
	require.Regexp(t, `\na .*\nc [^\n]*\n$`, n.tombola("channel", "list", "--state", "idle").ok())
	root.call(422, "GET /v1/channels?state=dead")

	root.call(200, `POST /v1/accounts/demo/fund {"id": "invoice-7", "deposit": 4321}`)
	eventually(t, "the log to have names and amounts", func() bool {
		return regexp.MustCompile(`(?s)name\\":\\"c\\".*accounts/demo/fund status=200 .*invoice-7.*4321`).MatchString(logged())
	})

	document, err := json.Marshal(stranger.call(200, "GET /openapi.json"))
	require.NoError(t, err)
	for _, part := range []string{`"webhooks":{"auth"`, "broadcast.resumed", `"pattern":"^[a-z0-9_-]{1,64}$"`, `"maximum":100`, `"maxItems":8`} {
		require.Contains(t, string(document), part)
	}

	stranger.call(200, "GET /readyz")
	stranger.call(401, "GET /metrics")
	request, err := http.NewRequestWithContext(bounded(t), http.MethodGet, address+"/metrics", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), `tombola_api_calls_total{operation="createChannel",status="201"} 4`)

	// The ledger counts a dead gateway as present for half a minute.
	n.Gateways[0].Kill()
	var c channel
	n.tombola("channel", "create", "later", "--json").into(&c)
	require.Equal(t, n.Gateways[1].RTMPURL(c.StreamKey), c.RTMPURL)
	eventually(t, "a live gateway's URL", func() bool {
		shown := root.call(200, "GET /v1/channels/later")
		require.Len(t, shown["gateways"], 2)
		return strings.HasPrefix(shown["playlist_url"].(string), n.Gateways[1].URL())
	})

	n.Ledgers[0].Kill()
	eventually(t, "the API to be unready", func() bool {
		code, _ := httpGet(t, address+"/readyz")
		return code == http.StatusServiceUnavailable
	})
	stranger.call(200, "GET /healthz")
}

func TestWithoutAQuorumCommandsSayWhichNodesAreUp(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: -1})
	n.Ledgers[0].Kill()
	n.Ledgers[1].Pause()
	for _, command := range []string{"status", "ledger members"} {
		// One that waited for its timeout would outlast the test's.
		e := n.tombola(append(strings.Fields(command), "--timeout", "10m")...)
		e.fails(3, "^tombola: the ledger has no quorum[^\n]*\n$")
		require.Regexp(t, `ledger-3 .*(waiting|without a leader)`, e.stdout)
		require.Len(t, regexp.MustCompile(`no answer|unreachable`).FindAllString(e.stdout, -1), 2, e.stdout)
		require.NotContains(t, e.stdout, "Live channels")
	}
	n.tombola("account", "show", "demo", "--timeout", "1s").fails(3, "^tombola: no ledger node answered[^\n]*\n$")
	n.tombola("account", "suspend", "demo", "--timeout", "1s").fails(3, "may or may not have been made")
}
