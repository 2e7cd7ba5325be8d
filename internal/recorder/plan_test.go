package recorder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

func TestAPackEndsWhenItIsFullAndARecordingAfterADay(t *testing.T) {
	var queue []*segment
	for position := range proof.Position(10) {
		entry := playview.Entry{Position: position, DurationMs: 2000, Listing: playview.Listing{Renditions: []playview.Rendition{{Bytes: maxPackBytes / 4}}}}
		queue = append(queue, &segment{listed: listed{entry: entry, firstExpected: position}, place: onDisk})
	}
	full := planPack(new(recording.Head), queue, &view{clock: 1}, maxPackBytes)
	require.Equal(t, []any{4, false}, []any{len(full.steps), full.ends})
	old := &recording.Head{Totals: recording.Totals{DurationMs: uint64(longestRecording.Milliseconds()) - 3000}}
	last := planPack(old, queue, &view{clock: 1}, maxPackBytes)
	require.Equal(t, []any{2, true}, []any{len(last.steps), last.ends})
}

func TestAHoleOfAnyLengthTakesADayOfGapsAtMost(t *testing.T) {
	far := &segment{place: inMemory}
	far.entry.Position = 200_000
	p := planPack(new(recording.Head), []*segment{far}, &view{clock: 1}, 1)
	require.Equal(t, 43_200+1, len(p.steps))
	require.True(t, p.steps[len(p.steps)-2].entry.Discontinuity)
	require.Equal(t, far.cursor().Next(), p.next)
}

func TestARecordingGoesOnThroughAReconnectWindow(t *testing.T) {
	for _, inWindow := range []bool{true, false} {
		late := &view{clock: 300_000, reconnecting: inWindow}
		require.Equal(t, !inWindow, planPack(new(recording.Head), nil, late, 1).ends)
		back := &segment{listed: listed{at: 300_000, entry: playview.Entry{Reconnected: inWindow}}, place: inMemory}
		require.Equal(t, !inWindow, planPack(new(recording.Head), []*segment{back}, &view{clock: 300_000}, 1).ends)
	}
}
