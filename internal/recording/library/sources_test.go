package library_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

func TestAnEntryWithOnlySoundIsMissingUntilItHasItsOwnSource(t *testing.T) {
	w := newWorld(t)
	writer := recordingtest.Begin(t, w.store, news, 1)
	writer.Ladder = []proof.Profile{{Name: "720p", Height: 720}, {Name: proof.AudioRendition}}
	writer.Write("s")
	writer.Tracks = recording.TracksOf(writer.OpenPage[0].Listing.Renditions, writer.Ladder)
	writer.Ladder = writer.Ladder[1:]
	writer.Write("ss.")
	second, third := writer.First().Position+1, writer.First().Position+2
	for _, e := range []proof.KeptEntry{{Broadcast: 1, Position: second}, {Broadcast: 0, Position: third}} {
		require.NoError(t, w.store.AddDroppedSource(t.Context(), writer.Ref, e))
	}
	signed, err := w.admin.SourceFile(t.Context(), library.FileRequest{Recording: writer.Name(), Name: library.SourcesIndexFile})
	require.NoError(t, err)
	index, err := proof.ReadKeptIndex(recordingtest.Network, signed)
	require.NoError(t, err)
	require.Equal(t, []proof.Position{third}, index.Missing)
}

func TestASourceWithNoPositionCountsAgainstTheGapsAroundItsDate(t *testing.T) {
	w := newWorld(t)
	writer := recordingtest.Begin(t, w.store, news, 1)
	writer.Write("sgs")
	first, made := writer.First().Position, writer.OpenPage[len(writer.OpenPage)-1].Listing.Time+1
	writer.Write("ggs.")
	require.NoError(t, w.store.AddDroppedSource(t.Context(), writer.Ref, proof.KeptEntry{Time: made}))
	signed, err := w.admin.SourceFile(t.Context(), library.FileRequest{Recording: writer.Name(), Name: library.SourcesIndexFile})
	require.NoError(t, err)
	index, err := proof.ReadKeptIndex(recordingtest.Network, signed)
	require.NoError(t, err)
	require.Equal(t, []proof.Position{first + 1, first + 4}, index.Missing)
}
