package web

import (
	"embed"
	"net/http"
)

//go:embed camera
var cameraFiles embed.FS

// Camera serves /camera/, a page that goes live from a browser's camera, by the WHIP endpoint beside it.
func Camera() http.Handler {
	files := http.FileServerFS(cameraFiles)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; base-uri 'none'")
		if r.URL.Path == "/camera/icon.svg" {
			http.ServeFileFS(w, r, embedded, "player/icon.svg")
			return
		}
		files.ServeHTTP(w, r)
	})
}
