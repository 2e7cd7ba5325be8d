package library_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// lostNews had the name and account of news.
var lostNews = recording.Channel{Account: news.Account, Name: news.Name, CreationID: 0xabc}

func adopted(id string) library.Recording {
	return library.Recording{Channel: news, ID: id, Adopted: []uint64{lostNews.CreationID}}
}

func TestAChannelHasALostOnesRecordingsAsPrivateOnceItAdoptsThem(t *testing.T) {
	w := newWorld(t)
	older, newer, own := w.record(lostNews, 1, "ss."), w.record(lostNews, 2, "s."), w.record(news, 1, "s.")
	deletedNamesake := recording.Channel{Account: news.Account, Name: news.Name, CreationID: 1}
	w.record(deletedNamesake, 1, "s.")
	w.ledger.states[deletedNamesake] = pb.GetRetentionResponse_STATE_DELETED
	orphans, err := w.admin.Orphans(t.Context(), news)
	require.NoError(t, err)
	require.Len(t, orphans, 1)
	require.Equal(t, []any{"0000000000000abc", 2}, []any{orphans[0].CreationID, orphans[0].Recordings})
	_, err = w.read(library.Recording{Channel: news, ID: older.ID}, library.IndexFile)
	require.ErrorIs(t, err, recording.ErrNotFound)

	after := ""
	for _, want := range []library.Recording{own, newer, older} {
		page, err := w.admin.List(t.Context(), library.ListRequest{Channel: news, Adopted: adopted("").Adopted, After: after, Limit: 1})
		require.NoError(t, err)
		file, err := w.admin.File(t.Context(), library.FileRequest{Recording: adopted(want.ID), Name: "720p/0.ts"}, library.AnySize)
		require.NoError(t, err)
		private := want.Channel == lostNews
		require.Equal(t, []any{want.ID, private, private}, []any{page[0].ID, page[0].Private, file.Private})
		after = want.ID
	}

	require.NoError(t, w.delete(adopted(older.ID)))
	require.Equal(t, []string{own.ID}, w.list(news, "", 10), "it has the same number")
	require.Equal(t, []string{newer.ID}, w.list(lostNews, "", 10))
}

func TestAClipOfAnAdoptedRecordingIsPrivate(t *testing.T) {
	w := newWorld(t)
	source := w.recordVideo("sss.", false)
	w.ledger.states[lostNews] = pb.GetRetentionResponse_STATE_CURRENT
	adopter := library.Recording{Channel: lostNews, ID: source.ID, Adopted: []uint64{news.CreationID}}
	clip, err := w.admin.NewClip(t.Context(), library.ClipRequest{Recording: adopter})
	require.NoError(t, err)
	require.True(t, clip.Private)
}

func TestADeletionDoesNotGuessBetweenTwoDamagedRecordings(t *testing.T) {
	w := newWorld(t)
	lost := w.record(lostNews, 1, "s.")
	w.record(news, 1, "s.")
	packs := append(w.packs(news), w.packs(lostNews)...)
	for _, pack := range packs {
		require.NoError(t, os.Truncate(pack, 100))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := w.admin.Delete(ctx, adopted(lost.ID))
	require.Error(t, err)
	for _, pack := range packs {
		require.FileExists(t, pack)
	}
}
