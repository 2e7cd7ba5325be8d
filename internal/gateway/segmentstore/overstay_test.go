package segmentstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestALastSegmentIsKeptWhileItsPlaylistStaysOpen(t *testing.T) {
	for name, later := range map[string]*playview.View{"ended": {First: 7, Ended: true}, "moved on": {First: 8}, "deleted": nil} {
		c, blobs := newCache(1<<20), randomBlobs(10)
		c.hold(&segment{id: segmentID{1, 1}, channel: "news", position: 7, blobs: blobs, until: 12_000, lingerUntil: 26_500, custody: custody{partner: 5}})
		keptAt := func(now playview.Time) bool {
			c.sweep(at(now), only(5))
			return has(c, blobs[0])
		}
		require.Empty(t, c.dueForCheck(at(72_000)))
		require.Len(t, c.dueForCheck(at(72_001)), 1)
		require.Empty(t, c.dueForCheck(at(73_000)))
		require.True(t, keptAt(100_000), "no read has been answered")
		c.noteChecked("news", 100_000, &playview.View{First: 7})
		require.True(t, keptAt(300_000))
		orphans := c.sweep(at(300_000), only())
		require.Len(t, orphans, 1, "it is copied again if its other holder dies")
		c.copied(orphans[0], 5)
		c.noteChecked("news", 300_000, later)
		require.False(t, keptAt(300_000), name)
	}
}
