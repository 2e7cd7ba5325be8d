// Package web serves the player: a page that checks each segment's proof before it plays it.
//
// The player's own code needs no build step. Its libraries are embedded if `npm run libraries`
// has put them in lib/, and otherwise load from a public CDN. Either way the browser checks
// them against the hashes in libraries.json.
package web

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"html/template"
	"io/fs"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/tombola-live/tombola/proof"
)

const cdn = "https://cdn.jsdelivr.net/npm/"

var recordingID = regexp.MustCompile(`^(.+)\.[0-9a-f]{24}$`)

//go:embed player all:lib libraries.json page.html embed.html home.html
var embedded embed.FS

// Player serves /watch/{channel or recording}, the same without branding at /embed/, their files, and a page at / that leads there.
// gateways, which may be nil, returns the base URLs to which a page moves when the gateway that served it fails.
func Player(network proof.Key, gateways func() []string) http.Handler {
	return player(embedded, network, gateways)
}

func player(files fs.FS, network proof.Key, gateways func() []string) http.Handler {
	page := template.Must(template.ParseFS(files, "page.html", "embed.html", "home.html"))
	imports := mapImports(files)
	importsJSON, _ := json.Marshal(imports) // Maps of strings always encode.
	policy := securityPolicy(imports, importsJSON)

	mux := http.NewServeMux()
	show := func(w http.ResponseWriter, name string, data map[string]any) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Add("Content-Security-Policy", policy) // The gateway may have set one for framing.
		w.Header().Set("Cache-Control", "no-cache")
		w.Header().Set("Referrer-Policy", "no-referrer") // The address may hold a playback token.
		_ = page.ExecuteTemplate(w, name, data)          // It fails only if the viewer has left.
	}
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		show(w, "home.html", map[string]any{"Network": network.String()})
	})
	mux.HandleFunc("GET /watch/{$}", func(w http.ResponseWriter, r *http.Request) {
		to := "../"
		if channel := strings.ToLower(strings.TrimSpace(r.FormValue("channel"))); channel != "" {
			to = "./" + url.PathEscape(channel)
		}
		redirect(w, to)
	})
	showPlayer := func(w http.ResponseWriter, name, file string) {
		var others []string
		if gateways != nil {
			others = gateways()
		}
		channel, playlist := name, "/hls/"+name+"/index.m3u8"
		if id := recordingID.FindStringSubmatch(name); id != nil {
			channel, playlist = id[1], "/vod/"+name+"/index.m3u8"
		}
		show(w, file, map[string]any{
			"Name":      name,
			"Channel":   channel,
			"Playlist":  playlist,
			"Network":   network.String(),
			"Gateways":  strings.Join(others, " "),
			"Libraries": imports.Integrity,
			"ImportMap": template.HTML(`<script type="importmap">` + string(importsJSON) + `</script>`),
		})
	}
	for folder, file := range map[string]string{"/watch/": "page.html", "/embed/": "embed.html"} {
		mux.HandleFunc("GET "+folder+"{channel}", func(w http.ResponseWriter, r *http.Request) { showPlayer(w, r.PathValue("channel"), file) })
		mux.HandleFunc("GET "+folder+"{channel}/{rest...}", dropFinalSlash)
		mux.Handle("GET "+folder+"player/{file...}", serveFiles(files, folder, "no-cache"))
		mux.Handle("GET "+folder+"lib/{file...}", serveFiles(files, folder, "public, max-age=31536000, immutable"))
	}
	return mux
}

func dropFinalSlash(w http.ResponseWriter, r *http.Request) {
	if r.PathValue("rest") != "" {
		http.NotFound(w, r)
		return
	}
	redirect(w, strings.TrimSuffix("../"+url.PathEscape(r.PathValue("channel"))+"?"+r.URL.RawQuery, "?"))
}

// redirect keeps the address relative, since a proxy may add a prefix.
func redirect(w http.ResponseWriter, to string) {
	w.Header().Set("Location", to)
	w.WriteHeader(http.StatusSeeOther)
}

func serveFiles(files fs.FS, folder, cacheControl string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", cacheControl) // ServeFileFS removes it from an error.
		http.ServeFileFS(w, r, files, strings.TrimPrefix(r.URL.Path, folder))
	}
}

type importMap struct {
	Imports   map[string]string `json:"imports"`
	Integrity map[string]string `json:"integrity"`
}

type library struct {
	// Import is the name that the player uses. It is empty for a file that only other libraries import.
	Import    string `json:"import"`
	Path      string `json:"path"`
	Integrity string `json:"integrity"`
}

func pinnedLibraries(files fs.FS) (libraries []library) {
	data, err := fs.ReadFile(files, "libraries.json")
	if err == nil {
		err = json.Unmarshal(data, &libraries)
	}
	if err != nil {
		panic(err) // The file is part of the binary.
	}
	return libraries
}

func mapImports(files fs.FS) importMap {
	libraries, base := pinnedLibraries(files), "./lib/"
	for _, l := range libraries {
		if _, err := fs.Stat(files, "lib/"+l.Path); err != nil {
			base = cdn
		}
	}
	m := importMap{map[string]string{}, map[string]string{}}
	for _, l := range libraries {
		m.Integrity[base+l.Path] = l.Integrity
		if l.Import != "" {
			m.Imports[l.Import] = base + l.Path
		}
	}
	return m
}

// securityPolicy lets the page run its own code, the import map and the pinned libraries, and nothing else.
func securityPolicy(imports importMap, importsJSON []byte) string {
	sum := sha256.Sum256(importsJSON)
	scripts := []string{"'self'", "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"}
	for address := range imports.Integrity {
		if strings.HasPrefix(address, cdn) {
			scripts = append(scripts, address)
		}
	}
	return "default-src 'none'; script-src " + strings.Join(scripts, " ") +
		"; style-src 'self'; img-src 'self' data:; media-src blob: data:; connect-src *; base-uri 'none'"
}
