package library_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
)

// secondsFirstPack ends the key of the first pack of a channel's second recording.
const secondsFirstPack = "/fffffffd/fffffffe.pack"

// oneBadObject fails requests for secondsFirstPack with these errors, unless they are nil.
type oneBadObject struct {
	recording.Objects
	read, remove error
}

func (o *oneBadObject) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	if strings.HasSuffix(key, secondsFirstPack) && o.read != nil {
		return nil, 0, o.read
	}
	return o.Objects.Read(ctx, key, offset, length)
}

func (o *oneBadObject) Remove(ctx context.Context, key string) error {
	if strings.HasSuffix(key, secondsFirstPack) && o.remove != nil {
		return o.remove
	}
	return o.Objects.Remove(ctx, key)
}

func (w world) recordThree(bad *oneBadObject) (oldest, middle, newest library.Recording) {
	oldest, middle, newest = w.record(news, 1, "s."), w.record(news, 2, "s."), w.record(news, 3, "s.")
	bad.Objects, w.store.Objects = w.store.Objects, bad
	return oldest, middle, newest
}

var archived = &recording.RefusedError{Cause: errors.New("it is archived"), Modified: time.UnixMilli(recordingtest.Written)}

func TestAnObjectThatCannotBeReadTroublesOnlyItsRecording(t *testing.T) {
	for name, failure := range map[string]error{"archived": archived, "forbidden": fs.ErrPermission, "failing": errors.New("500")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, bad := newWorld(t), &oneBadObject{read: failure}
			oldest, middle, newest := w.recordThree(bad)
			listed, err := w.admin.List(t.Context(), library.ListRequest{Channel: news, Limit: 2, WithUnreadable: true})
			require.NoError(t, err)
			require.Len(t, listed, 3)
			require.Equal(t, []any{newest.ID, true, oldest.ID}, []any{listed[0].ID, listed[1].Unreadable(), listed[2].ID})
			storage, err := w.admin.Storage(t.Context(), news.Account)
			require.NoError(t, err)
			require.Equal(t, []int{2, 1}, []int{storage.Recordings, storage.Unreadable})
			_, err = w.read(middle, library.IndexFile)
			require.ErrorIs(t, err, recording.ErrInaccessible)
			require.NotErrorIs(t, err, library.ErrUnavailable, "a gateway would hold its viewers")

			w.ledger.days, w.ledger.hours = 1, 23
			w.sweep()
			bad.read = nil
			require.Len(t, w.list(news, "", 10), 3, "nothing was given up")

			bad.read, w.ledger.states[news] = failure, pb.GetRetentionResponse_STATE_DELETED
			for range 4 {
				_ = w.library.Sweep(t.Context(), func(string) bool { return true })
			}
			bad.read = nil
			require.Empty(t, w.list(news, "", 10))
		})
	}
}

func TestAnArchivedRecordingExpiresThoughItIsItsChannelsNewest(t *testing.T) {
	w := newWorld(t)
	w.record(news, 2, "s.")
	pack := w.packs(news)[0]
	w.store.Objects = &oneBadObject{Objects: w.store.Objects, read: archived}
	w.ledger.days, w.ledger.hours = 1, 23
	w.sweep()
	require.FileExists(t, pack)
	w.ledger.hours = 25
	w.sweep()
	require.NoFileExists(t, pack)
}

func TestADeletionThatTheStoreRefusesSaysSoAndStopsNoOther(t *testing.T) {
	w, bad := newWorld(t), &oneBadObject{remove: fs.ErrPermission}
	_, middle, _ := w.recordThree(bad)
	packs := w.packs(news)
	for range 2 {
		require.ErrorIs(t, w.delete(middle), recording.ErrKept)
	}
	_, err := w.read(middle, library.IndexFile)
	require.ErrorIs(t, err, recording.ErrNotFound)

	w.ledger.states[news] = pb.GetRetentionResponse_STATE_DELETED
	require.Error(t, w.library.Sweep(t.Context(), func(string) bool { return true }))
	require.ErrorIs(t, w.library.ErasureFailure(), recording.ErrKept)
	require.NoFileExists(t, packs[0])
	require.FileExists(t, packs[1])
	require.NoFileExists(t, packs[2])

	bad.remove = nil
	w.sweep()
	require.NoError(t, w.library.ErasureFailure())
	require.NoFileExists(t, packs[1])
}

func TestAWithdrawalWaitsForAnInaccessibleRecordingOnlyIfThatMayHaveTheVideo(t *testing.T) {
	w := newWorld(t)
	w.recordThree(&oneBadObject{read: fs.ErrPermission})
	at := func(cursor recording.Cursor) []recording.Withdrawal { return []recording.Withdrawal{{Cursor: cursor}} }
	newest, err := w.store.Newest(t.Context(), news)
	require.NoError(t, err)
	require.NoError(t, w.library.WithdrawFromRecordings(t.Context(), news, at(newest.First())))
	require.ErrorIs(t, w.library.WithdrawFromRecordings(t.Context(), news, at(recording.Cursor{})), recording.ErrInaccessible)
}

func TestADeletionWhoseErasureFailsForNowSaysThatItGoesOn(t *testing.T) {
	w, bad := newWorld(t), &oneBadObject{remove: errors.New("503")}
	_, middle, _ := w.recordThree(bad)
	for _, erasing := range []bool{true, false} {
		deletion, err := w.admin.Delete(t.Context(), middle)
		require.NoError(t, err)
		require.Equal(t, erasing, deletion.Erasing)
		bad.remove = nil
	}
}
