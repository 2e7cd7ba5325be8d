package hls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestARemovedSegmentIsNotCalledGoneByAGatewayThatCannotReachItsHolders(t *testing.T) {
	o := newOrigin()
	entries := o.entries(0, 4)
	o.show(playview.View{First: 1, Removed: entries[:1], Entries: entries[1:]})
	clear(o.blobs)
	require.Equal(t, 404, o.get(segmentPath(0, "240p")).Code)
	o.storeErr = segmentstore.ErrUnreachable
	require.Equal(t, 503, o.get(segmentPath(0, "240p")).Code)
}

func TestNoCacheKeepsTheRefusalOfACondition(t *testing.T) {
	o := newOrigin()
	o.show(playview.View{Entries: o.entries(0, 1)})
	w := o.get(segmentPath(0, "240p"), "If-Match", `"other"`)
	require.Equal(t, 412, w.Code)
	require.Equal(t, "no-store", w.Header().Get("Cache-Control"))
}
