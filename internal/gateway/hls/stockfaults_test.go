package hls

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// Players trip on these answers only in some runs. See journal/bugs/viewers/stock-players-that-still-stop.md.

func TestAReloadBringsChromiumAtMostThreeSegmentsAfterALongStall(t *testing.T) {
	if knownbug.Fails(t, "Chromium would skip") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries := o.entries(0, 7)
		count := func() int { return strings.Count(o.get("720p.chromium.m3u8").Body.String(), "#EXTINF") }
		o.show(playview.View{Entries: entries[:3]})
		before := count()
		time.Sleep(2 * time.Second)
		for i := 3; i < len(entries); i++ {
			entries[i].Until = entries[6].Until
		}
		o.show(playview.View{Entries: entries})
		require.LessOrEqual(t, count()-before, 3, "Chromium would skip some, and leave itself a hole")
	})
}

func TestNoCacheAnswersChromiumsReloadWithThePlaylistThatItHas(t *testing.T) {
	if knownbug.Fails(t, "a cache may repeat") {
		return
	}
	o := newOrigin()
	entries := o.entries(0, 4)
	entries[1].Until = entries[3].Until // After a burst it does not wait.
	o.show(playview.View{Entries: entries})
	require.NotRegexp(t, `age=[1-9]`, o.get("720p.chromium.m3u8").Header().Get("Cache-Control"), "a cache may repeat it")
}

func TestDatesLetShakaPlaceARenditionAfterAReconnect(t *testing.T) {
	if knownbug.Fails(t, "the dates leap") {
		return
	}
	o := newOrigin()
	entries := o.entries(0, 3)
	entries[2].Discontinuity, entries[2].Time = true, entries[2].Time+4000
	o.show(playview.View{Entries: entries})
	var media m3u8.Media
	require.NoError(t, media.Unmarshal(o.get("720p.m3u8").Body.Bytes()))
	if before, after := media.Segments[1], media.Segments[2]; after.DateTime != nil {
		require.Equal(t, before.Duration, after.DateTime.Sub(*before.DateTime), "the dates leap, and Shaka repeats as much at a change of quality")
	}
}
