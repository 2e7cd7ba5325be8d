package web

import (
	"encoding/json"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

func get(h http.Handler, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func TestPage(t *testing.T) {
	network := proof.NewSigner().Key()
	h := Player(network, func() []string { return []string{"https://a.example", `https://b.example/"><script>`} })
	page := get(h, `/watch/%22%3E%3Cscript%3Ealert(1)`)
	require.Equal(t, http.StatusOK, page.Code)
	require.Contains(t, page.Body.String(), network.String())
	require.Contains(t, page.Body.String(), "https://a.example")
	require.NotContains(t, page.Body.String(), "<script>")

	require.Contains(t, get(h, "/watch/player/main.js").Header().Get("Content-Type"), "text/javascript")
	require.Contains(t, get(h, "/watch/player").Body.String(), `data-channel="player"`)
	missing := get(h, "/watch/lib/none.js")
	require.Equal(t, http.StatusNotFound, missing.Code)
	require.Empty(t, missing.Header().Get("Cache-Control"))
}

func TestTheRootLeadsToAChannel(t *testing.T) {
	h := Player(proof.Key{}, nil)
	require.Contains(t, get(h, "/").Body.String(), `<form action="watch/"`)
	for typed, want := range map[string]string{"+News+": "./news", "": "../", "//a.example/?": "./%2F%2Fa.example%2F%3F"} {
		require.Equal(t, want, get(h, "/watch/?channel="+typed).Header().Get("Location"))
	}
	require.Equal(t, "../news", get(h, "/watch/news/").Header().Get("Location"))
	require.Equal(t, http.StatusNotFound, get(h, "/watch/news/more").Code)
}

func TestLibrariesArePinnedWhereverTheyComeFrom(t *testing.T) {
	files := fstest.MapFS{}
	for _, name := range []string{"page.html", "embed.html", "home.html", "libraries.json"} {
		data, err := fs.ReadFile(embedded, name)
		require.NoError(t, err)
		files[name] = &fstest.MapFile{Data: data}
	}
	requireFrom := func(base string) {
		page := get(player(files, proof.Key{}, nil), "/watch/news")
		for _, l := range pinnedLibraries(files) {
			require.Contains(t, page.Body.String(), `"`+base+l.Path+`":"`+l.Integrity+`"`)
			require.Equal(t, base == cdn, strings.Contains(page.Header().Get("Content-Security-Policy"), cdn+l.Path))
		}
	}
	requireFrom(cdn)
	for _, l := range pinnedLibraries(files) {
		files["lib/"+l.Path] = &fstest.MapFile{}
	}
	requireFrom("./lib/")
}

func TestPinsFollowTheLockfile(t *testing.T) {
	data, err := os.ReadFile("package-lock.json")
	require.NoError(t, err)
	var lock struct {
		Packages map[string]struct{ Version, Resolved string }
	}
	require.NoError(t, json.Unmarshal(data, &lock))
	for name, p := range lock.Packages {
		require.Empty(t, p.Resolved, "%s must install from any registry", name)
	}
	for _, l := range pinnedLibraries(embedded) {
		at := strings.LastIndex(l.Path, "@")
		version, _, _ := strings.Cut(l.Path[at+1:], "/")
		require.Equal(t, lock.Packages["node_modules/"+l.Path[:at]].Version, version, "run `npm run pin`")
	}
}
