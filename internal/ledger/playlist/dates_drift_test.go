package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestDatesComeToTheSignedTimesThoughTheFirstWasLate(t *testing.T) {
	if knownbug.Fails(t, "the date is off") {
		return
	}
	const start = 1_800_000_000_000
	var w window
	w.add(&playview.Entry{DurationMs: 2000, Listing: playview.Listing{Time: start + 900}}, [32]byte{})
	for i := uint64(1); i < 100; i++ {
		e := playview.Entry{DurationMs: 2000, Listing: listingBy("gw1")}
		e.Time = start + 2000*i
		e.Time = w.date(&e, version7)
		w.add(&e, [32]byte{})
	}
	require.InDelta(t, start+200_000, w.nextDate, 100, "the date is off")
}
