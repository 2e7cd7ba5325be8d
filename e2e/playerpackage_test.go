package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// installScript packs the player from a copy of web/, and installs it in a new project. Its dependencies are there already,
// so no registry is asked.
const installScript = `set -e
	mkdir -p source site/node_modules
	cp -r "$WEB"/player "$WEB"/*.json "$WEB"/index.d.ts source
	ln -s "$WEB"/node_modules source
	(cd source && npm pack --silent)
	cd site
	cp -r "$WEB"/node_modules/hls.js "$WEB"/node_modules/@noble node_modules
	echo '{"type": "module"}' > package.json
	npm install --offline --no-audit --no-fund ../source/*.tgz
	cp "$WEB"/../e2e/testdata/platform/site.ts .
	"$WEB"/node_modules/.bin/tsc --strict --target es2023 --module nodenext site.ts
	node --input-type=module > imports.json <<-'END'
		import "tombola-player"; // As a server that renders the page does.
		const names = ["tombola-player", "tombola-player/loader", "hls.js", "@noble/ed25519", "@noble/hashes/blake3.js", "@noble/hashes/sha2.js"];
		const pathOf = (name) => import.meta.resolve(name).replace(/.*(?=\/node_modules)/, "");
		console.log(JSON.stringify({ imports: Object.fromEntries(names.map((name) => [name, pathOf(name)])) }));
	END`

// serveSite installs the package in the folder "site" of dir, and serves that on an origin of its own.
func serveSite(t *testing.T, dir string) string {
	web, err := filepath.Abs("../web")
	require.NoError(t, err)
	install := exec.CommandContext(bounded(t), "sh", "-c", installScript)
	install.Dir, install.Env = dir, append(os.Environ(), "WEB="+web, "npm_config_cache="+dir+"/cache", "npm_config_update_notifier=false")
	runProgram(t, install).ok()
	server := httptest.NewServer(http.FileServer(http.Dir(dir + "/site")))
	t.Cleanup(server.Close)
	return server.URL
}

// servePlatform serves a platformPage.
func servePlatform(t *testing.T) string {
	dir := t.TempDir()
	address := serveSite(t, dir)
	imports, err := os.ReadFile(dir + "/site/imports.json")
	require.NoError(t, err)
	html := `<!doctype html><meta charset="utf-8"><script type="importmap">` + string(imports) + `</script><script type="module" src="site.js"></script>`
	require.NoError(t, os.WriteFile(dir+"/site/index.html", []byte(html), 0o600))
	return address
}

// A platformPage is testdata/platform/site.ts in either browser.
type platformPage struct {
	t    *testing.T
	eval func(script string) string
}

// A viewing is what has happened since the page was told to watch. Played is the seconds since the last jump.
type viewing struct {
	Verified, Parts, Forbidden, Buffered int
	Played, BufferedSeconds              float64
	Refusals, States, Errors             []string
}

func (p platformPage) watch(how, key, gateway, name, token string) {
	p.eval(fmt.Sprintf("watch(%q, {key: %q, gateway: %q, name: %q, token: %q})", how, key, gateway, name, token))
}

func (p platformPage) await(what string, condition func(viewing) bool) (v viewing) {
	p.t.Helper()
	defer func() { p.t.Logf("%s: %+v", what, v) }()
	eventually(p.t, what, func() bool {
		v = viewing{}
		require.NoError(p.t, json.Unmarshal([]byte(p.eval("report()")), &v))
		return condition(v)
	})
	return v
}

func (p platformPage) plays(what string, seconds float64) viewing {
	p.t.Helper()
	v := p.await(what, func(v viewing) bool {
		return v.Played > seconds && v.Verified > 0 && slices.Contains(v.States, "playing")
	})
	require.Empty(p.t, slices.Concat(v.Refusals, v.Errors))
	return v
}

// refuses waits for the second refusal, by when the first copy would have reached the browser.
func (p platformPage) refuses(reason string) {
	p.t.Helper()
	v := p.await(reason, func(v viewing) bool { return len(v.Refusals) > 1 })
	require.Contains(p.t, v.Refusals[0], reason)
	require.Zero(p.t, v.Verified+v.Buffered)
}

func TestThePackageVerifiesOnAnotherOriginInChromium(t *testing.T) {
	t.Parallel()
	testPackage(openPlatformInChromium(t))
}

func TestThePackageVerifiesOnAnotherOriginInFirefox(t *testing.T) {
	t.Parallel()
	testPackage(openPlatformInFirefox(t))
}

func openPlatformInChromium(t *testing.T) platformPage {
	return platformPage{t, page{t, openBrowser(t, servePlatform(t))}.eval}
}

func openPlatformInFirefox(t *testing.T) platformPage {
	f := openFirefox(t, servePlatform(t))
	return platformPage{t, func(script string) string {
		var result struct{ Value string }
		f.call("WebDriver:ExecuteScript", object{"script": fmt.Sprintf("return String(window.eval(%q))", script)}, &result)
		return result.Value
	}}
}

func testPackage(p platformPage) {
	t := p.t
	n, impostor := startNetworkToRewind(t), startNetwork(t, smallLiveSpec)
	key, gateway := n.Network.Key.String(), n.Gateways[0].URL()
	n.broadcastClip(n.createChannel("club", "--playback-policy", "signed"))
	impostor.broadcastClip(impostor.createChannel("club"))
	past := n.storePastBroadcast("news", 10)
	api := n.serveAPI()
	clip := api.call(201, `POST /v1/clips {"recording": "`+past+`", "start": 4, "end": 12}`)["id"].(string)
	altering, tampering := tamperingCDN(t, gateway)
	tampering.Store(true)
	token := n.tokenForClub().Token

	for _, how := range []string{"element", "loader"} {
		t.Log("by the", how)
		for _, id := range []string{past, clip} {
			p.watch(how, strings.ToUpper(key), gateway, id, "")
			p.plays(id, 0.5)
		}
		for _, name := range []string{"club", past} {
			p.watch(how, key, altering, name, map[string]string{"club": token}[name])
			p.refuses("the bytes are not the ones that the worker signed")
		}

		// A cache that swaps the key serves another network's video, which is sound under that network's key.
		swapping := impostor.Gateways[0].URL()
		p.watch(how, impostor.Network.Key.String(), swapping, "club", "")
		p.await("the impostor, under its own key", func(v viewing) bool { return v.Verified > 0 })
		p.watch(how, key, swapping, "club", "")
		p.refuses("not signed by this network's key")
		p.watch(how, "", swapping, "club", "")
		require.Contains(t, p.await("no key", func(v viewing) bool { return len(v.Errors) > 0 }).Errors[0], "must be the network's key")

		p.watch(how, key, gateway, "club", token)
		p.plays("a private channel", 0.5)
		token = n.replaceSigningKey(api, func(next string) { p.eval(fmt.Sprintf("renew(%q)", next)) })
		before := p.plays("as its old token ends", 0.5)
		after := p.await("more video", func(v viewing) bool { return v.Verified > before.Verified+1 && v.Played > before.Played })
		require.Zero(t, after.Forbidden)
		require.Empty(t, after.Refusals)
	}

	p.watch("loader", key, withInitSegment(t, gateway), past, "")
	p.refuses("more than plain, whole segments")
}

// replaceSigningKey hands on a token for "club" from a new key, and then revokes all older keys.
func (n *network) replaceSigningKey(api backend, handOn func(token string)) (token string) {
	old := api.call(200, "GET /v1/accounts/demo/signing-keys")["signing_keys"].([]any)
	key := api.call(201, fmt.Sprintf(`POST /v1/accounts/demo/signing-keys {"name": "site-%d"}`, time.Now().Unix()))
	token = signToken(key, object{"sub": api.call(200, "GET /v1/channels/club")["playback_id"], "exp": inAnHour()})
	handOn(token)
	for _, key := range old {
		n.tombola("playback", "revoke-key", "demo", key.(object)["id"].(string)).ok()
	}
	return token
}

// withInitSegment is a cache whose playlists have hls.js give the browser a file that has no proof.
func withInitSegment(t *testing.T, gateway string) string {
	proxy := proxyTo(t, gateway)
	proxy.ModifyResponse = func(r *http.Response) error {
		data, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.Replace(data, []byte("#EXTINF"), []byte("#EXT-X-MAP:URI=\"720p/0.ts\"\n#EXTINF"), 1)))
		r.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Accept-Encoding")
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}
