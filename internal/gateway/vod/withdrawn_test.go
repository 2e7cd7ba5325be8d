package vod

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

type lowLatencyRegistry struct{ fakeRegistry }

func (r *lowLatencyRegistry) Channel(name string) *registry.Channel {
	channel := r.fakeRegistry.Channel(name)
	channel.Settings.LowLatency = new(true)
	return channel
}

func TestCachesKeepALowLatencyChannelsRecordingBrieflyWhileAVerdictCanCome(t *testing.T) {
	store := recordingtest.NewStore(t)
	id := recordingtest.Begin(t, store, news, 1).Write(strings.Repeat("s", 70)).Manifest.ID
	client := recordingtest.Serve(t, recorderOf(t, store, store))
	router := routerOf(New(new(lowLatencyRegistry), client, client, budget.New(64<<20)))
	for number, want := range map[int]string{0: "public, max-age=2", 69: "public, max-age=2"} {
		w := httptest.NewRecorder()
		router.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/vod/"+id+"/"+recordingtest.SegmentFile("720p", number), nil))
		require.Equal(t, want, w.Header().Get("Cache-Control"))
	}
}

func TestVideoThatWasShownInPartsIsKeptBrieflyThoughLowLatencyIsOffNow(t *testing.T) {
	store := recordingtest.NewStore(t)
	written := recordingtest.Begin(t, store, news, 1).Write("s")
	draft := written.Draft()
	draft.Add(recording.Entry{Cursor: written.Next, Listing: playview.Listing{Renditions: []playview.Rendition{{Name: "720p", PartResultIDs: "a result"}}}}, 0, nil)
	require.NoError(t, store.Write(t.Context(), draft.Sign(recordingtest.Network, identity.Issue(proof.NewSigner(), proof.RoleRecorder, "other"), true)))
	client := recordingtest.Serve(t, recorderOf(t, store, store))
	w := httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodGet, "/vod/"+written.Manifest.ID+"/"+recordingtest.SegmentFile("720p", 0), nil)
	routerOf(New(new(fakeRegistry), client, client, budget.New(64<<20))).ServeHTTP(w, request)
	require.Equal(t, "public, max-age=2", w.Header().Get("Cache-Control"))
}
