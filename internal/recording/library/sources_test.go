package library_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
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

func TestASourceWithNoPositionIsOfTheGapThatIsNearestInTime(t *testing.T) {
	for name, c := range map[string]struct {
		entries       string
		kept, missing []int
	}{
		"between listed entries": {"sggggggs.", []int{1, 4, 5, 6}, []int{2, 3}},
		"with holes":             {"sggggggs.", []int{2, 5}, []int{1, 3, 4, 6}},
		"at the start":           {"ggggs.", []int{1, 3}, []int{0, 2}},
		"at the end":             {"sgggg.", []int{2, 3}, []int{1, 4}},
	} {
		w := newWorld(t)
		writer := recordingtest.Begin(t, w.store, news, 1)
		writer.Write(c.entries)
		for _, number := range c.kept {
			require.NoError(t, w.store.AddDroppedSource(t.Context(), writer.Ref, proof.KeptEntry{Time: prooftest.Time + 2000*uint64(number) + 600}))
		}
		signed, err := w.admin.SourceFile(t.Context(), library.FileRequest{Recording: writer.Name(), Name: library.SourcesIndexFile})
		require.NoError(t, err)
		index, err := proof.ReadKeptIndex(recordingtest.Network, signed)
		require.NoError(t, err)
		var missing []int
		for _, position := range index.Missing {
			missing = append(missing, int(position-writer.First().Position))
		}
		require.Equal(t, c.missing, missing, name)
	}
}
