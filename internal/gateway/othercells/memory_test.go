package othercells_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestViewersWhoStopReadingAreCountedAndThenCutOff(t *testing.T) {
	s := newSite(t, false, func(_ string, w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".m3u8") {
			_, _ = io.WriteString(w, "playlist")
			return
		}
		for piece := make([]byte, 64<<10); r.Context().Err() == nil; {
			_, _ = w.Write(piece)
		}
	})
	var stalled []io.Reader
	get := func() bool {
		answer, err := http.Get(s.url + "/hls/far/0.ts")
		require.NoError(t, err)
		t.Cleanup(func() { _ = answer.Body.Close() })
		stalled = append(stalled, answer.Body)
		return answer.StatusCode == http.StatusOK
	}
	for get() {
		require.Less(t, len(stalled), 8, "downloads have half of 8 MiB")
	}
	status, _ := s.call(http.MethodGet, "/hls/far/index.m3u8", nil)
	require.Equal(t, http.StatusOK, status)

	for !get() {
		time.Sleep(100 * time.Millisecond)
	}
	_, err := io.Copy(io.Discard, stalled[0])
	require.Error(t, err, "the oldest has made room")
}
