package ingest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
)

func TestHealthNewsThatWaitsOutAnOutageIsCountedOnceAndStaysSmall(t *testing.T) {
	process, gateway := ingest.NewServer(nil), new(ingest.Troubles)
	outbox := process.Troubles.Forward()
	for i := range 100 {
		process.Note("news", ingest.Gap(fmt.Sprint("cause ", i/2)))
		process.Troubles.Frames.Drop("news", ingest.DroppedData, "cues", 3)
		outbox.PutBack("news", outbox.Take()["news"])
	}
	news := outbox.Take()["news"]
	require.Len(t, news.Troubles, 8)
	require.Empty(t, outbox.Take())

	gateway.Merge("news", *news)
	newest := gateway.Of("news")[0]
	require.Equal(t, []any{"gap", "a segment became a gap: cause 49", 2}, []any{newest.Kind, newest.Cause, newest.Count})
	frames, _ := gateway.Frames.Of("news")
	require.Len(t, frames.Drops, 1)
	require.Equal(t, 300, frames.Drops[0].Count)
}
