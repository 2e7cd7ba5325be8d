package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheCacheKeepsChromiumsIndexUnderAKeyOfItsOwn(t *testing.T) {
	t.Parallel()
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "public, max-age=60")
		fmt.Fprint(w, r.URL.Path)
	}))
	defer origin.Close()
	c := startCache(t, cacheAddress(), origin.URL, origin.URL, origin.URL)
	asChromium := func(path string) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url+path, nil)
		require.NoError(t, err)
		request.Header.Set("Accept-Encoding", "gzip, identity;q=1, *;q=0")
		response, err := c.client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(body)
	}
	require.Equal(t, "/hls/news/index.chromium.m3u8", asChromium("/hls/news/index.m3u8"))
	require.Equal(t, "200 /hls/news/index.m3u8", c.get("/hls/news/index.m3u8"))
	require.Equal(t, "/hls/news/240p.m3u8", asChromium("/hls/news/240p.m3u8"))
}
