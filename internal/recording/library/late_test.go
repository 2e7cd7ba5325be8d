package library_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

func TestLateRecordingsAreListedLastOnceReadyAndArePlayedCountedAndExpired(t *testing.T) {
	w := newWorld(t)
	older, newer := w.record(news, 1, "s."), w.record(news, 2, "s.")
	late, later := w.record(news, recording.FirstLate, "ss."), w.record(news, recording.FirstLate+1, "s.")
	w.record(news, recording.FirstLate+2, "s")
	after := ""
	for _, want := range []library.Recording{newer, older, later, late} {
		require.Equal(t, []string{want.ID}, w.list(news, after, 1))
		after = want.ID
	}
	require.Empty(t, w.list(news, after, 1))
	_, err := w.read(late, "720p/1.ts")
	require.NoError(t, err)
	total, err := w.admin.Storage(t.Context(), news.Account)
	require.NoError(t, err)
	require.Equal(t, 4, total.Recordings)

	w.ledger.days, w.ledger.hours = 1, 49
	w.sweep()
	w.sweep()
	require.Empty(t, w.list(news, "", 10))
	head, err := w.store.Head(t.Context(), recording.Ref{Channel: news, Number: recording.FirstLate})
	require.NoError(t, err)
	require.True(t, head.IsTombstone(), "it stays, since another disk may bring the same segments back")
}

func TestAWithdrawalReachesALateRecording(t *testing.T) {
	w := newWorld(t)
	late := recordingtest.Begin(t, w.store, news, recording.FirstLate).Write("ss.")
	wrong := recording.Withdrawal{Cursor: late.First(), ResultID: recordingtest.ResultID("720p", 0)}
	require.NoError(t, w.library.WithdrawFromRecordings(t.Context(), news, []recording.Withdrawal{wrong}))
	head, err := w.store.Head(t.Context(), late.Ref)
	require.NoError(t, err)
	require.Equal(t, []proof.Withdrawn{{Entry: 0, Rendition: "720p"}}, head.Manifest.Withdrawn)
}
