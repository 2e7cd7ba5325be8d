package status

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ingest"
)

func TestAnIngestProcessThatWakesIsNamedAtTheGatewayToWhichItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var before, after Channels
		checkIn := func(slept time.Duration) {
			before.Ingests.NoteCheckIn(vitals.Ingest{Name: "ingest-1", Run: "a"}, slept)
			after.Ingests.NoteCheckIn(vitals.Ingest{Name: "ingest-1", Run: "a"}, slept)
		}
		before.Ingests.NoteSegment("ingest-1", "left earlier")
		time.Sleep(20 * time.Second)
		before.Ingests.NoteSegment("ingest-1", "news")
		checkIn(0)
		time.Sleep(73 * time.Second)
		require.Equal(t, []string{"news"}, before.Ingests.describe()[0].Left)

		checkIn(73 * time.Second)
		time.Sleep(time.Second)
		after.Ingests.NoteSegment("ingest-1", "news")
		require.Empty(t, before.Ingests.napsOf("left earlier"))
		for _, gateway := range []*Channels{&before, &after} {
			paused := gateway.longPauses().with(gateway.Ingests.napsOf("news"))
			for _, kind := range []string{"gap", "unavailable"} {
				require.Contains(t, describeTrouble(ingest.Trouble{Kind: kind, At: time.Now()}, paused).Cause, "ingest-1, was paused, or had no CPU, for 73.0 s")
			}
		}
	})
}
