package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// getWith is get, with one header.
func (c cache) getWith(path, header, value string) string {
	request, err := http.NewRequestWithContext(bounded(c.t), http.MethodGet, c.url+path, nil)
	require.NoError(c.t, err)
	request.Header.Set(header, value)
	response, err := c.client.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, 200))
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

// everyWay returns the cache, and each gateway without it.
func (n *network) everyWay() (ways []cache) {
	var urls []string
	for _, g := range n.Gateways {
		ways, urls = append(ways, cache{t: n.t, url: g.URL(), client: http.DefaultClient}), append(urls, g.URL())
	}
	return append([]cache{startCache(n.t, cacheAddress(), urls...)}, ways...)
}

func TestOnlyAllowedSitesPlayOrFrameAChannel(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	root, ways := n.serveAPI(), n.everyWay()
	blank := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><body>") })
	ours, theirs := httptest.NewServer(blank), httptest.NewServer(blank)
	defer ours.Close()
	defer theirs.Close()
	n.broadcastClip(n.createChannel("news", "--allowed-origins", ours.URL+"/,https://*.example.com"))
	require.Equal(t, []any{ours.URL, "https://*.example.com"}, root.call(200, "GET /v1/channels/news")["allowed_origins"])
	root.call(422, `PATCH /v1/channels/news {"allowed_origins": ["example.com"]}`)

	token := root.call(201, `POST /v1/playback-tokens {"channel": "news", "seconds": 600}`)["token"].(string)
	for _, folder := range []string{"/hls/news/", "/t/" + token + "/hls/news/"} {
		files := newestFiles(ways[0], folder) // The cache has each from now on.
		for _, way := range ways {
			for _, file := range files {
				require.Regexp(t, "^200 ", way.get(folder+file), "a client that is no browser")
				require.Regexp(t, "^200 ", way.getWith(folder+file, "Origin", "https://www.example.com"))
				require.Regexp(t, "^200 ", way.getWith(folder+file, "Referer", ours.URL+"/page"))
				for header, value := range map[string]string{"Origin": theirs.URL, "Referer": theirs.URL + "/", "Sec-Fetch-Site": "cross-site"} {
					require.Regexp(t, "^403 not authorised: .*site", way.getWith(folder+file, header, value), "%s from %s", file, way.url)
				}
			}
		}
	}

	p := page{t, openBrowser(t, ours.URL, chromedp.IgnoreCertErrors)}
	embed := fmt.Sprintf(`(() => {
		window.seen = {};
		addEventListener("message", ({ data }) => { if (data.tombolaEvent === "verified") seen.frame = "plays"; });
		addEventListener("message", ({ data }) => { if (data.tombolaEvent === "state") seen.state = data.detail.state; });
		const frame = Object.assign(document.createElement("iframe"), { src: "%[1]s/embed/news?autoplay&muted", allow: "autoplay" });
		frame.onload = () => { seen.frame ??= "loaded"; };
		const video = Object.assign(document.createElement("video"), { src: "%[1]s/hls/news/index.m3u8", autoplay: true, muted: true });
		[video.onplaying, video.onerror] = [() => { seen.video = "plays"; }, () => { seen.video = "refused"; }];
		document.body.append(frame, video);
		fetch("%[1]s/hls/news/index.m3u8").then(({ status }) => { seen.fetch = status; });
	})()`, ways[0].url)
	p.eval(embed)
	p.matches("[seen.frame, seen.video, seen.fetch]", "^plays,plays,200$")
	other := page{t, openBrowser(t, theirs.URL, chromedp.IgnoreCertErrors)}
	other.eval(embed)
	other.matches("[seen.frame, seen.video, seen.fetch]", "^loaded,refused,403$")
	response, err := ways[0].client.Get(ways[0].url + "/embed/news") //nolint:noctx // The test has its own limit.
	require.NoError(t, err)
	defer response.Body.Close()
	require.Contains(t, response.Header.Values("Content-Security-Policy"), "frame-ancestors 'self' "+ours.URL+" https://*.example.com")

	root.call(200, `PATCH /v1/channels/news {"allowed_origins": ["https://example.org"]}`)
	for _, way := range ways[1:] {
		require.Regexp(t, "^403 ", way.getWith("/hls/news/index.m3u8", "Origin", ours.URL), "once the call has returned")
		require.Regexp(t, "^200 ", way.getWith("/hls/news/index.m3u8", "Origin", n.Gateways[0].URL()), "our page may move between gateways")
	}
	p.matches("seen.state", "^otherSite$")
	require.Empty(t, root.call(200, `PATCH /v1/channels/news {"allowed_origins": []}`)["allowed_origins"])
	require.Regexp(t, "^200 ", ways[0].getWith("/hls/news/index.m3u8", "Origin", theirs.URL))
}

func TestOneViewersTokenIsRevokedEverywhereAtOnce(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	root, apiLog := n.serveLoggedAPI()
	ways := n.everyWay()
	n.broadcastClip(n.createChannel("club", "--playback-policy", "signed"))
	own := root.withToken(`{"name": "own", "scopes": ["read", "channels"], "account": "demo"}`)
	key, playbackID := own.call(201, `POST /v1/accounts/demo/signing-keys {"name": "site"}`), own.call(200, "GET /v1/channels/club")["playback_id"]
	issue := func() object { return own.call(201, `POST /v1/playback-tokens {"channel": "club", "seconds": 600}`) }
	sign := func(viewer any) string {
		return signToken(key, object{"sub": playbackID, "exp": inAnHour(), "jti": viewer})
	}
	byToken, byID, byCommand, spared := issue()["token"].(string), issue(), sign("alice"), issue()["token"].(string)
	revoked, folderOf := []string{byToken, byID["token"].(string), byCommand}, func(token string) string { return "/t/" + token + "/hls/club/" }
	files := newestFiles(ways[0], folderOf(spared))
	for _, token := range revoked {
		requireAnswers(t, "^200 ", ways, folderOf(token), files, "before")
	}

	own.call(200, fmt.Sprintf(`POST /v1/channels/club/revoked-tokens {"token": %q}`, byToken))
	own.call(200, fmt.Sprintf(`POST /v1/channels/club/revoked-tokens {"id": %q}`, byID["id"]))
	own.call(200, `POST /v1/channels/club/revoked-tokens {"id": "4711"}`)
	n.tombola("playback", "revoke-token", "club", "--token", byCommand).ok()
	for _, token := range append(revoked, sign(4711)) {
		requireAnswers(t, "^403 .*revoked", ways, folderOf(token), files, "after")
	}
	for _, token := range []string{spared, sign("bob")} {
		requireAnswers(t, "^200 ", ways, folderOf(token), files, "another viewer")
	}
	require.EqualValues(t, 4, own.call(200, "GET /v1/channels/club")["revoked_tokens"])

	n.createChannel("other")
	for _, line := range []string{
		"club/revoked-tokens {}", `club/revoked-tokens {"token": "x"}`, `club/revoked-tokens {"id": "x", "until": "2001-01-01T00:00:00Z"}`,
		fmt.Sprintf(`other/revoked-tokens {"token": %q}`, spared),
	} {
		own.call(422, "POST /v1/channels/"+line)
	}
	root.call(201, `POST /v1/accounts {"name": "rival"}`)
	rival := root.withToken(`{"name": "rival", "scopes": ["read", "channels"], "account": "rival"}`)
	for _, line := range []string{
		fmt.Sprintf(`POST /v1/channels/club/revoked-tokens {"token": %q}`, spared), `PATCH /v1/channels/club {"allowed_origins": ["https://rival.test"]}`,
		"GET /v1/channels/club/broadcasts", "GET /v1/channels/club",
	} {
		rival.call(404, line)
	}
	for _, line := range []string{"GET /v1/channels/club/moderations", `POST /v1/channels/club/review-tokens {"seconds": 60}`, "GET /v1/operators", "GET /v1/channels?account=demo&sort=viewers"} {
		rival.call(403, line)
	}
	require.Empty(t, rival.list("channels?sort=viewers", "channels"))
	require.NotContains(t, readText(t, apiLog), spared)
}
