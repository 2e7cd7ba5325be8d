package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestOldLogsKeepTheirDates(t *testing.T) {
	const runOn = 1_800_000_000_000
	for _, c := range []struct {
		signed, date            int64
		discontinuity, afterGap bool
	}{
		{signed: 7, date: 7},
		{signed: -500, date: -20},
		{signed: 6000, date: 20},
		{signed: 6001, date: 6001},
		{signed: 400, date: 400, discontinuity: true},
		{signed: 400, date: 400, afterGap: true},
		{signed: -60_000, date: -20, discontinuity: true},
		{signed: -60_001, date: -60_001, discontinuity: true},
	} {
		s := window{nextDate: runOn, infos: []entryInfo{{Shape: playview.Shape{Gap: c.afterGap}}}}
		e := playview.Entry{Discontinuity: c.discontinuity, Listing: playview.Listing{Time: uint64(runOn + c.signed)}}
		require.Equal(t, c.date, int64(s.date(&e, version5))-runOn, "%+v", c)
	}
}
