package e2e

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// signToken follows the manual, and uses none of the product's code.
func signToken(key, claims object) string {
	part := func(o object) string {
		text, _ := json.Marshal(o)
		return base64.RawURLEncoding.EncodeToString(text)
	}
	signed := part(object{"alg": "HS256", "kid": key["id"]}) + "." + part(claims)
	mac := hmac.New(sha256.New, []byte(key["secret"].(string)))
	mac.Write([]byte(signed))
	return signed + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

func inAnHour() int64 { return time.Now().Add(time.Hour).Unix() }

// newestFiles waits for a segment, and returns a path of each kind in the channel's folder.
func newestFiles(at cache, folder string) (files []string) {
	eventually(at.t, "a segment", func() bool {
		listed := regexp.MustCompile(`(240p/(\d+)-\w{64}\.ts)\n$`).FindStringSubmatch(at.get(folder + "240p.m3u8"))
		if listed != nil {
			files = []string{listed[1], listed[2] + ".proof", "index.m3u8", "240p.m3u8", "240p.m3u8?_HLS_msn=" + listed[2], "index.chromium.m3u8"}
		}
		return listed != nil
	})
	return files
}

// laterFiles is newestFiles, for a segment that is listed after the call.
func laterFiles(at cache, folder string) (files []string) {
	before := newestFiles(at, folder)[0]
	eventually(at.t, "another segment", func() bool { files = newestFiles(at, folder); return files[0] != before })
	return files
}

// requireAnswers asks each way in for each file.
func requireAnswers(t *testing.T, pattern string, ways []cache, folder string, files []string, why string) {
	t.Helper()
	for _, way := range ways {
		for _, file := range files {
			require.Regexp(t, pattern, fmt.Sprintf("%.200s", way.get(folder+file)), "%s: %s from %s", why, file, way.url)
		}
	}
}

func (n *network) segmentsServed() (sum int) {
	for _, g := range n.Gateways {
		_, metrics := httpGet(n.t, g.OpsURL()+"/metrics")
		count, _ := strconv.Atoi(string(regexp.MustCompile(`served_total{kind="segment"} (\d+)`).FindSubmatch(metrics)[1]))
		sum += count
	}
	return sum
}

func TestPrivateVideoNeedsAValidTokenAtEveryGatewayAndCache(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	api := n.serveAPI()
	var ways []cache
	for _, g := range n.Gateways {
		ways = append(ways, cache{t: t, url: g.URL(), client: http.DefaultClient})
	}
	gateway, shipped := ways[0], startCache(t, cacheAddress(), ways[0].url, ways[1].url, ways[2].url)
	ways = append(ways, shipped, startPlainCache(t, gateway.url), startPlainCache(t, shipped.url))
	n.addAccount("other", plenty)
	n.broadcaster("club", n.Gateways...).stream()

	const open, refused = "/hls/club/", "^403 not authorised"
	with := func(token any) string { return fmt.Sprint("/t/", token, open) }
	requireAnswers(t, "^200", ways, open, newestFiles(gateway, open), "while it is public")

	id := api.call(200, `PATCH /v1/channels/club {"playback_policy": "signed"}`)["playback_id"]
	requireAnswers(t, refused, ways[:3], open, []string{"240p.m3u8"}, "at once")
	// The caches rightly keep the public playlists for their max-age. No token has been used yet, so this wait can hide no leak.
	for _, way := range ways[3:] {
		for _, file := range []string{"index.m3u8", "240p.m3u8", "index.chromium.m3u8"} {
			eventually(t, "the public "+file+" to expire", func() bool { return strings.HasPrefix(way.get(open+file), "403") })
		}
	}
	key := api.call(201, `POST /v1/accounts/club/signing-keys {"name": "site"}`)
	own := signToken(key, object{"sub": id, "exp": inAnHour()})
	for _, unset := range []string{`""`, "null"} {
		api.call(422, `POST /v1/playback-tokens {"channel": "club", "seconds": 600, "recording": `+unset+`}`)
	}
	issued := api.call(201, `POST /v1/playback-tokens {"channel": "club", "seconds": 600}`)
	require.Contains(t, issued["playlist_url"], with(issued["token"])+"index.m3u8")
	files := laterFiles(gateway, with(own))

	othersKey := api.call(201, `POST /v1/accounts/other/signing-keys {"name": "site"}`)
	for why, folder := range map[string]string{
		"missing":               open,
		"no JWT":                with("let-me-in"),
		"expired":               with(signToken(key, object{"sub": id, "exp": time.Now().Unix() - 1})),
		"endless":               with(signToken(key, object{"sub": id})),
		"forged":                with(signToken(object{"id": key["id"], "secret": "a guess"}, object{"sub": id, "exp": inAnHour()})),
		"another account's key": with(signToken(othersKey, object{"sub": id, "exp": inAnHour()})),
		"another channel's":     with(api.call(201, `POST /v1/playback-tokens {"channel": "other", "seconds": 600}`)["token"]),
		"a recording's":         with(signToken(key, object{"sub": id, "exp": inAnHour(), "recording": "club.1"})),
	} {
		requireAnswers(t, "^200", ways, with(own), files, "so that the caches have it")
		requireAnswers(t, refused, ways, folder, files, why)
	}

	t.Log("a thousand viewers")
	segment, before := laterFiles(gateway, with(own))[0], n.segmentsServed()
	var viewers errgroup.Group
	viewers.SetLimit(100)
	for i := range 1000 {
		viewers.Go(func() error {
			if answer := shipped.get(with(signToken(key, object{"sub": id, "exp": inAnHour(), "viewer": i})) + segment); !strings.HasPrefix(answer, "200") {
				return fmt.Errorf("viewer %d got %.100s", i, answer)
			}
			return nil
		})
	}
	require.NoError(t, viewers.Wait())
	require.Equal(t, before+1, n.segmentsServed())

	t.Log("a revocation")
	require.Len(t, api.call(200, "GET /v1/accounts/club/signing-keys")["signing_keys"], 2)
	api.call(204, fmt.Sprint("DELETE /v1/accounts/club/signing-keys/", key["id"]))
	requireAnswers(t, refused, ways, with(own), files, "revoked")
	requireAnswers(t, "^200", ways, with(issued["token"]), files, "another key's")
	require.Regexp(t, "^404 .*no such channel", shipped.get(fmt.Sprint("/t/", issued["token"], "/hls/made-up/240p.m3u8")))

	t.Log("public again")
	files = newestFiles(gateway, with(issued["token"]))
	api.call(200, `PATCH /v1/channels/club {"playback_policy": "public"}`)
	requireAnswers(t, "^200", ways, open, newestFiles(gateway, open), "public again")
	requireAnswers(t, refused, ways, open, files[:2], "it was listed in private")
	require.NotContains(t, gateway.get(open+"240p.m3u8"), files[0])

	t.Log("a new channel of the same name")
	api.call(200, `PATCH /v1/channels/club {"playback_policy": "signed"}`)
	files = laterFiles(gateway, with(issued["token"]))[:2]
	requireAnswers(t, "^200", ways, with(issued["token"]), files, "so that the caches have it")
	api.call(204, "DELETE /v1/channels/club")
	n.createChannel("club", "--account", "club")
	namesakes := with(api.call(201, `POST /v1/playback-tokens {"channel": "club", "seconds": 600}`)["token"])
	requireAnswers(t, "^404", ways, namesakes, files, "it is the deleted channel's")
	require.NotContains(t, gateway.get(namesakes+"240p.m3u8"), files[0])

	const anyToken = "eyJhbGci"
	require.Contains(t, shipped.logs(), open)
	require.NotContains(t, shipped.logs(), anyToken)
	for _, node := range n.Nodes() {
		log, err := os.ReadFile(node.LogFile())
		require.NoError(t, err)
		_, metrics := httpGet(t, node.OpsURL()+"/metrics")
		require.NotRegexp(t, fmt.Sprint(anyToken, "|", key["secret"]), string(log)+string(metrics), node.Name)
	}
}
