package library_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

func TestTheIndexOffersASubstituteWhoseOriginalWasNotRecorded(t *testing.T) {
	w := newWorld(t)
	writer := recordingtest.Begin(t, w.store, news, 1)
	writer.Ladder, writer.Substitutes = proof.DefaultLadder()[:2], []string{"720p", "480p"}
	writer.Content = func(string, int) []byte { return []byte("360p") }
	index, err := w.read(writer.Write("ss.").Name(), library.IndexFile)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(index), "p.m3u8"))
}

func TestARecordingThatIsNearlyAllGapsHasAnIndex(t *testing.T) {
	w, page := newWorld(t), strings.Repeat("l", proof.PageEntries)
	_, err := w.read(w.record(news, 1, page+"s"+strings.Repeat(page, 20)+"."), library.IndexFile)
	require.NoError(t, err)
}

func TestAClipCountsSecondsAsThePlaylistDoes(t *testing.T) {
	w := newWorld(t)
	source := w.recordVideo("ggglssssgg.", false)
	for start, first := range map[float64]int64{0: 4, 2: 5, -2: 7} {
		made, err := w.clip(source, start, nil)
		require.NoError(t, err)
		require.Equal(t, first, (made.StartedAt.UnixMilli()-prooftest.Time)/2000, "from %g", start)
	}
}

func TestAnMP4HasTheSourceIfItCan(t *testing.T) {
	for _, usable := range []string{proof.SourceRendition, "720p"} {
		w := newWorld(t)
		writer := recordingtest.Begin(t, w.store, news, 1)
		writer.Ladder = []proof.Profile{{Name: proof.SourceRendition}, proof.DefaultLadder()[0]}
		writer.Content = func(rendition string, _ int) []byte {
			if rendition == usable {
				return clip.Segment(0)
			}
			return []byte("no MP4 can take this")
		}
		_, err := w.clip(writer.Write("s.").Name(), 0, nil)
		require.NoError(t, err, usable)
	}
}

func TestAClipMayEndAtTheDurationThatItsRecordingIsSaidToHave(t *testing.T) {
	w := newWorld(t)
	source := w.recordVideo("ggssg.", false)
	described, err := w.admin.Describe(t.Context(), source)
	require.NoError(t, err)
	made, err := w.clip(source, 0, &described.Seconds)
	require.NoError(t, err)
	require.EqualValues(t, 2, made.Segments)
}
