package library_test

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
)

func TestWithdrawnVideoLeavesARecordingItsClipsAndTheirMP4s(t *testing.T) {
	w, names := newWorld(t), []string{"720p", "480p", "360p", "240p"}
	writer := recordingtest.Begin(t, w.store, news, 1)
	writer.Content = func(name string, entry int) []byte {
		return slices.Concat(clip.Segment(uint64(entry)), []byte(strings.Repeat(library.GapSegment, slices.Index(names, name))))
	}
	source := writer.Write("ssss.").Name()
	cut := func() library.Recording {
		made, err := w.clip(source, 0, nil)
		require.NoError(t, err)
		return library.Recording{Channel: news, ID: made.ID}
	}
	text := func(of library.Recording, name string) string {
		data, err := w.read(of, name)
		require.NoError(t, err, name)
		return string(data)
	}
	earlier := cut()
	wholeMP4 := text(earlier, library.MP4File)
	require.Contains(t, text(source, "720p.m3u8"), "720p/1-")

	withdrawals := []recording.Withdrawal{{Cursor: writer.OpenPage[1].Cursor, ResultID: recordingtest.ResultID("720p", 1)}}
	for _, name := range names {
		withdrawals = append(withdrawals, recording.Withdrawal{Cursor: writer.OpenPage[2].Cursor, ResultID: recordingtest.ResultID(name, 2)})
	}
	for _, some := range [][]recording.Withdrawal{withdrawals[:2], withdrawals, withdrawals} {
		require.NoError(t, w.library.WithdrawFromRecordings(t.Context(), news, some))
		require.NoError(t, w.library.WithdrawFromClips(t.Context(), news, some, recordingtest.Written))
	}
	require.Len(t, w.packs(news), 3, "a withdrawal that is repeated writes nothing")

	later, sizes := cut(), map[string]uint64{}
	for _, of := range []library.Recording{source, earlier, later} {
		summary, err := w.admin.Describe(t.Context(), of)
		require.NoError(t, err)
		sizes[of.ID] = summary.Bytes
		require.Regexp(t, `(?s)720p/0-.*480p/1-.*720p/2-gap.*720p/3-`, text(of, "720p.m3u8"))
		for _, name := range []string{"720p/1.ts", "240p/2.ts"} {
			_, err := w.read(of, name)
			require.ErrorIs(t, err, recording.ErrNotFound, name)
		}
		files := func(_ context.Context, name string, _ int64) ([]byte, error) { return w.read(of, name) }
		report, err := verify.Export(t.Context(), recordingtest.Network, of.ID, files, t.TempDir())
		require.NoError(t, err)
		require.Equal(t, []int{3, 1}, []int{report.Renditions[0].Segments, report.Renditions[0].Gaps})
	}
	require.Less(t, len(text(earlier, library.MP4File)), len(wholeMP4))
	require.Equal(t, proof.Sum([]byte(text(later, library.MP4File))), proof.Sum([]byte(text(earlier, library.MP4File))))
	mp4s, _ := filepath.Glob(filepath.Join(w.store.Folder, news.Prefix(), "clips", "*", "*.mp4"))
	require.Len(t, mp4s, 2)
	require.EqualValues(t, len(text(earlier, library.MP4File)), sizes[earlier.ID]-sizes[source.ID])
}
