package vod

import (
	"crypto/rand"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
)

func TestADownloadOfAnMP4ResumesAtAnotherGatewayUnlessTheFileHasChanged(t *testing.T) {
	store, video := recordingtest.NewStore(t), make([]byte, 3<<20)
	rand.Read(video)
	clip := recordingtest.Begin(t, store, news, recording.FirstClip).Write("ss.")
	_, err := store.WriteMP4(t.Context(), clip.Head, [][]byte{video})
	require.NoError(t, err)
	path := clip.Manifest.ID + "/clip.mp4"
	_, first := startGateway(t, recorderOf(t, store, store)).get(http.StatusOK, path) //nolint:bodyclose // It is closed.
	require.Regexp(t, `^".+"$`, first.Header.Get("Etag"), "browsers resume only with a strong validator")

	resume := func(tag string) (int, []byte) {
		request, _ := http.NewRequest(http.MethodGet, startGateway(t, recorderOf(t, store, store)).url+path, nil)
		request.Header = http.Header{"Range": {"bytes=1500000-"}, "If-Range": {tag}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, body
	}
	status, rest := resume(first.Header.Get("Etag"))
	require.Equal(t, http.StatusPartialContent, status)
	require.Equal(t, video[1500000:], rest)

	clip.Withdraw(1, "720p")
	rand.Read(video)
	_, err = store.WriteMP4(t.Context(), clip.Head, [][]byte{video})
	require.NoError(t, err)
	status, whole := resume(first.Header.Get("Etag"))
	require.Equal(t, http.StatusOK, status, "two files would be spliced")
	require.Equal(t, video, whole)
}
