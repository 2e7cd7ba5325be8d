package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

type object = map[string]any

// A backend calls the HTTP API with plain JSON, as a platform's would.
type backend struct {
	t          *testing.T
	url, token string
}

// serveAPI runs `tombola api`, and returns a backend with every scope.
func (n *network) serveAPI() backend {
	root, _ := n.startAPI()
	return root
}

func (n *network) startAPI() (_ backend, pid int) {
	var served struct {
		URL string `json:"api_url"`
	}
	cmd := exec.Command(binary, "api", "--json", "--listen", "127.0.0.1:0", "--dir", string(n.Folder))
	output, feed, err := os.Pipe()
	require.NoError(n.t, err)
	defer output.Close()
	cmd.Stdout = feed
	background(n.t, cmd)
	feed.Close()
	require.NoError(n.t, json.NewDecoder(output).Decode(&served))
	var made struct{ Token string }
	n.tombola("token", "create", "root", "--scopes", "read,channels,moderate,accounts,money,tokens", "--json").into(&made)
	return backend{n.t, served.URL, made.Token}, cmd.Process.Pid
}

// call takes "METHOD PATH [BODY]", and requires the status.
func (b backend) call(status int, line string) (answer object) {
	b.t.Helper()
	parts := append(strings.SplitN(line, " ", 3), "")
	request, err := http.NewRequestWithContext(bounded(b.t), parts[0], b.url+parts[1], strings.NewReader(parts[2]))
	require.NoError(b.t, err)
	request.Header.Set("Authorization", "Bearer "+b.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	require.Equal(b.t, status, response.StatusCode, "%.200s: %s", line, text)
	if status != http.StatusNoContent {
		require.NoError(b.t, json.Unmarshal(text, &answer), "%s", text)
	}
	return answer
}

func (b backend) awaitState(channel, state string) {
	b.t.Helper()
	eventually(b.t, channel+" to be "+state, func() bool { return b.call(200, "GET /v1/channels/"+channel)["state"] == state })
}

func (b backend) withToken(grant string) backend {
	b.token = b.call(201, "POST /v1/tokens "+grant)["token"].(string)
	return b
}

func TestAPlatformRunsOnTheAPI(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers = 1
	n := startNetwork(t, spec)
	root := n.serveAPI()
	root.call(201, `POST /v1/accounts {"name": "acme"}`)
	for range 2 {
		require.EqualValues(t, plenty, root.call(200, `POST /v1/accounts/acme/fund {"id": "invoice-1", "deposit": 100000000}`)["deposit"])
	}
	create := func(name string) string {
		return root.call(201, `POST /v1/channels {"account": "acme", "name": "`+name+`"}`)["stream_key"].(string)
	}

	t.Run("the commands say the same", func(t *testing.T) {
		var printed object
		n.tombola("channel", "create", "printed", "--account", "acme", "--max-kbps", "900", "--json").into(&printed)
		answered := root.call(201, `POST /v1/channels {"name": "answered", "account": "acme", "max_kbps": 900}`)
		for field, value := range printed {
			if require.Contains(t, answered, field); !strings.HasSuffix(field, "_url") && field != "name" && field != "playback_id" && field != "stream_key" {
				require.Equal(t, value, answered[field], field)
			}
		}
		first := root.call(200, "GET /v1/channels?account=acme&limit=1")
		require.Equal(t, "answered", first["next"])
		var second object
		n.tombola("channel", "list", "--account", "acme", "--after", "answered", "--limit", "1", "--json").into(&second)
		require.Equal(t, second, root.call(200, "GET /v1/channels?account=acme&limit=1&after=answered"))
		require.Len(t, second["channels"], 1)
		require.NotContains(t, second, "next")
		require.Subset(t, root.call(200, "GET /v1/operators/operator-1/statement"), object{"funded": 1e6, "forfeited": 0.0})
		require.Contains(t, root.call(200, "GET /openapi.json")["paths"], "/v1/channels/{name}/suspend")
	})

	t.Run("tokens", func(t *testing.T) {
		n.createChannel("theirs")
		own := root.withToken(`{"name": "own", "scopes": ["read", "channels"], "account": "acme"}`)
		own.call(200, `PATCH /v1/channels/answered {"max_kbps": 800}`)
		require.Len(t, own.call(200, "GET /v1/channels")["channels"], 2)
		require.Len(t, own.call(200, "GET /v1/accounts")["accounts"], 1)
		for _, line := range []string{
			"GET /v1/channels/theirs", "GET /v1/channels/theirs/health", "GET /v1/usage?channel=theirs", "PATCH /v1/channels/theirs {}",
			"POST /v1/channels/theirs/rotate-key", "POST /v1/channels/theirs/end", "DELETE /v1/channels/theirs",
		} {
			own.call(404, line)
		}
		for _, line := range []string{
			"GET /v1/accounts/demo", "GET /v1/channels?account=demo", "GET /v1/usage?account=demo", "GET /v1/operators/operator-1/statement",
			`POST /v1/channels {"name": "x", "account": "demo"}`, `PATCH /v1/channels/answered {"priority": 1}`, "POST /v1/channels/answered/resume",
			`POST /v1/accounts/acme/fund {"id": "gift", "deposit": 1}`, "GET /v1/tokens",
		} {
			own.call(403, line)
		}
		root.withToken(`{"name": "clerk", "scopes": ["tokens"]}`).call(403, `POST /v1/tokens {"name": "more", "scopes": ["accounts"]}`)
		backend{t, root.url, own.token + "x"}.call(401, "GET /v1/channels")
		root.call(204, "DELETE /v1/tokens/own")
		own.call(401, "GET /v1/channels")
	})

	t.Run("bad input changes nothing", func(t *testing.T) {
		before := []object{root.call(200, "GET /v1/channels"), root.call(200, "GET /v1/accounts")}
		for line, status := range map[string]int{
			`POST /v1/channels {"name": "answered", "account": "acme"}`:                        409,
			`POST /v1/channels {"name": "<b>", "account": "acme"}`:                             422,
			`POST /v1/channels {"name": "x", "account": "../admin"}`:                           422,
			`POST /v1/channels {"name": "x", "account": "nobody"}`:                             404,
			`POST /v1/channels {"name": "x"`:                                                   400,
			`POST /v1/channels {"name": "` + strings.Repeat("x", 20_000) + `"}`:                413,
			`PATCH /v1/channels/answered {"max_kbps": 5, "ladder": ["720p"]}`:                  422,
			`PATCH /v1/channels/answered {"max_kbps": 5, "check_percent": 101}`:                422,
			`PATCH /v1/channels/answered {"max_kbps": 4294967296}`:                             422,
			`PATCH /v1/channels/answered {"max_kbs": 5}`:                                       422,
			`POST /v1/accounts {"name": "acme"}`:                                               409,
			`POST /v1/accounts {"name": "x", "owner": "beef"}`:                                 422,
			`POST /v1/accounts/acme/fund {"id": "invoice-1", "deposit": 1}`:                    409,
			`POST /v1/accounts/acme/fund {"id": "invoice-2", "deposit": -1}`:                   422,
			`POST /v1/accounts/acme/fund {"deposit": 1}`:                                       422,
			`POST /v1/tokens {"name": "x", "scopes": ["read", "moderate"], "account": "acme"}`: 422,
			`POST /v1/tokens {"name": "root", "scopes": ["read"]}`:                             409,
			"DELETE /v1/accounts/acme":                                                         409,
			"GET /v1/channels?limit=1001":                                                      422,
			"GET /v1/usage?chanel=answered":                                                    422,
			"GET /v1/usage?to=0001-01-01T00:00:00Z":                                            422,
			"GET /v1/usage?channel=":                                                           422,
			"GET /v1/usage?from=2027-01-05T09:30:00Z":                                          422,
			"GET /v1/nothing":  404,
			"PUT /v1/channels": 404,
		} {
			require.NotEmpty(t, root.call(status, line)["detail"], line)
		}
		require.Equal(t, before, []object{root.call(200, "GET /v1/channels"), root.call(200, "GET /v1/accounts")})
	})

	t.Run("an order stops a publisher", func(t *testing.T) {
		b := n.broadcaster("loud", n.Gateways...)
		require.Equal(t, push.Listed, b.push(b.next()).outcome)
		root.awaitState("loud", "live")
		root.call(200, "POST /v1/channels/loud/end")
		require.Equal(t, "stopped", h.await("broadcast.ended/loud/1")["reason"])
		root.awaitState("loud", "idle")
		require.ErrorIs(t, b.push(b.next()).err, playview.ErrFenced)

		b = n.broadcasterOf(b.account, n.Gateways...)
		require.Equal(t, push.Listed, b.push(b.next()).outcome)
		root.call(200, "POST /v1/accounts/loud/suspend")
		require.Equal(t, "stopped", h.await("broadcast.ended/loud/2")["reason"])
		root.awaitState("loud", "suspended")
		require.ErrorIs(t, b.push(b.next()).err, ingest.ErrUnauthorized)
	})

	t.Run("a channel is suspended, deleted and made again", func(t *testing.T) {
		key := create("show")
		require.Equal(t, http.StatusOK, n.pushClip(key))
		require.Subset(t, root.call(200, "GET /v1/channels/show/health")["feed"], object{"height": 360.0, "segments": 1.0, "level": "whole"})
		require.Equal(t, "suspended", root.call(200, "POST /v1/channels/show/suspend")["state"])
		require.Equal(t, http.StatusUnauthorized, n.pushClipSegment(key, 1))
		require.Equal(t, "stopped", h.await("broadcast.ended/show/1")["reason"])
		require.Equal(t, http.StatusUnauthorized, n.pushClip(key))
		require.Contains(t, fmt.Sprint(root.call(200, "GET /v1/channels/show/health")["troubles"]), "suspended")
		root.call(200, "POST /v1/channels/show/resume")
		root.call(204, "DELETE /v1/channels/show")
		root.call(404, "GET /v1/channels/show")
		require.EqualValues(t, 2, root.call(200, "GET /v1/usage?channel=show")["seconds"])
		root.call(409, `POST /v1/channels {"name": "show", "account": "demo"}`)

		require.Equal(t, http.StatusOK, n.pushClip(create("show")))
		require.Equal(t, http.StatusUnauthorized, n.pushClip(key))
		entries := n.viewer("show").await(n.Gateways[1], "240p", 2)
		require.Len(t, entries, 1, "the deleted channel's video is gone")
		require.EqualValues(t, 1, entries[0].position, "its positions go on")
		root.call(200, "POST /v1/channels/show/rotate-key")
		require.Equal(t, "stopped", h.await("broadcast.ended/show/2")["reason"])
	})
}

func TestUsageIsExactAndEveryBroadcastEndsThoughItsGatewayDies(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Gateways = 3
	n := startNetwork(t, spec)
	root := n.serveAPI()
	lost, b := n.broadcaster("lost", n.Gateways[0]), n.broadcaster("moves", n.Gateways...)
	require.Equal(t, push.Listed, lost.push(lost.next()).outcome)
	var price float64
	eventually(t, "the price of one segment", func() bool {
		price = root.call(200, "GET /v1/usage?channel=lost")["price"].(float64)
		return price > 0
	})

	stop := b.stream()
	b.awaitListed(3)
	n.Gateways[0].Kill()
	b.awaitListed(3)
	n.Ledgers[0].Kill()
	b.awaitListed(3)
	stop()
	last := b.answers()[len(b.answers())-1]
	last.pushTo(t, b.via(n.Gateways[2]))

	require.Equal(t, "lost", h.await("broadcast.ended/lost/1")["reason"])
	root.awaitState("lost", "idle")

	// A segment that lacks a rendition counts for all of its time, and for part of its price.
	renditions := map[proof.Position]int{}
	for _, rung := range proof.DefaultLadder() {
		for _, e := range n.viewer("moves").await(n.Gateways[1], rung.Name, b.broadcast.Next) {
			if !e.gap {
				renditions[e.position]++
			}
		}
	}
	whole := 0.0
	for _, count := range renditions {
		whole += float64(count / len(proof.DefaultLadder()))
	}
	usage := root.call(200, "GET /v1/usage?channel=moves")
	require.EqualValues(t, 2*len(renditions), usage["seconds"])
	require.GreaterOrEqual(t, usage["price"], whole*price)
	require.LessOrEqual(t, usage["price"], float64(len(renditions))*price)
}

func TestEncodersSendByRTMPSAndEncryptedSRT(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	gateway := n.Gateways[0]
	// The plain port gives up its number.
	plain, err := url.Parse(gateway.RTMPURL(""))
	require.NoError(t, err)
	gateway.Env = append(gateway.Env, "TOMBOLA_GATEWAY_RTMP=", "TOMBOLA_GATEWAY_RTMPS="+plain.Host)
	withHTTPS(t, gateway)
	file := filepath.Join(t.TempDir(), "clip.ts")
	require.NoError(t, os.WriteFile(file, clipSegments(1).Bytes(), 0o600))
	send := func(format string, address any) exited {
		to, err := url.Parse(address.(string))
		require.NoError(t, err)
		require.Equal(t, gateway.Host, to.Hostname(), "only this network may be dialled")
		return runProgram(t, exec.CommandContext(bounded(t), "ffmpeg", "-v", "error", "-nostdin", "-re", "-i", file, "-c", "copy", "-f", format, address.(string)))
	}
	var c, rotated object
	n.tombola("channel", "create", "safe", "--json").into(&c)
	require.NotContains(t, c["srt_encrypted_url"], c["stream_key"])
	for i, way := range [][2]string{{"flv", "rtmps_url"}, {"mpegts", "srt_encrypted_url"}} {
		send(way[0], c[way[1]]).ok()
		require.False(t, n.viewer("safe").await(gateway, "240p", proof.Position(i+1))[i].gap, way)
	}
	n.tombola("channel", "rotate-key", "safe", "--json").into(&rotated)
	require.NotZero(t, send("mpegts", c["srt_encrypted_url"]).code)
	require.NotZero(t, send("mpegts", strings.Split(rotated["srt_encrypted_url"].(string), "&passphrase")[0]).code)
}
