package library_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/takedowns"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

// A takedownLedger feeds a store at once.
type takedownLedger struct {
	mu   sync.Mutex
	log  takedowns.Log
	down bool
}

// startRecorder replaces the world's with one that has nothing in its memory.
func (w *world) startRecorder(ledger *takedownLedger) {
	store, err := recording.Open(w.store.Folder, recording.Credentials{})
	require.NoError(w, err)
	_, err = store.Claim(w.Context(), recordingtest.Network)
	require.NoError(w, err)
	feed := func() error { return store.Takedowns.Apply(ledger.log.Feed(0, store.Takedowns.End())) }
	for more := true; more; more = store.Takedowns.State().Loading {
		require.NoError(w, feed())
	}
	store.Commit = func(_ context.Context, r *pb.CommitTakedownsRequest) error {
		ledger.mu.Lock()
		defer ledger.mu.Unlock()
		if ledger.down {
			return errors.New("the ledger is down")
		}
		ledger.log.Add(r)
		return feed()
	}
	w.store, w.library = store, recordingtest.NewLibrary(store, store, w.ledger)
	w.admin = recordingtest.Serve(w.T, recordingtest.Handler(w.library, proof.RoleAdmin))
}

// backUp returns a function that puts the backup in a new folder, and starts a recorder there.
func (w *world) backUp() (putBack func(*takedownLedger)) {
	backup := w.TempDir()
	require.NoError(w, os.CopyFS(backup, os.DirFS(w.store.Folder)))
	return func(ledger *takedownLedger) {
		w.store = &recording.Store{Folder: backup}
		w.startRecorder(ledger)
	}
}

func TestWhatWasDeletedOrHadExpiredIsErasedAgainFromABackup(t *testing.T) {
	w, ledger := newWorld(t), new(takedownLedger)
	w.startRecorder(ledger)
	w.record(news, 1, "s.")
	live, clip := w.record(news, 2, "s"), w.record(news, recording.FirstClip, "s.")
	kept := w.record(news, recording.FirstClip+1, "s.")
	putBack := w.backUp()
	require.NoError(t, errors.Join(w.delete(live), w.delete(clip)))
	w.ledger.days, w.ledger.hours = 1, 25
	w.sweep()
	w.ledger.days = 0

	putBack(ledger)
	require.Empty(t, w.list(news, "", 10))
	storage, err := w.admin.Storage(t.Context(), news.Account)
	require.NoError(t, err)
	require.Equal(t, []int{0, 1}, []int{storage.Recordings, storage.Clips})
	w.sweep()
	for _, gone := range []library.Recording{live, clip} {
		_, err := w.read(gone, "720p/0.ts")
		require.ErrorIs(t, err, recording.ErrNotFound)
	}
	_, err = w.read(kept, "720p/0.ts")
	require.NoError(t, err)
	for _, pack := range w.packs(news) {
		data, _ := os.ReadFile(pack)
		require.NotContains(t, string(data), "of entry")
	}
}

func TestARecordingThatTakesADeletedOnesNumberIsNotDeleted(t *testing.T) {
	w, ledger := newWorld(t), new(takedownLedger)
	w.startRecorder(ledger)
	putBack := w.backUp()
	require.NoError(t, w.delete(w.record(news, 1, "s.")))
	putBack(ledger)
	later := w.record(news, 1, "s.")
	w.sweep()
	require.Equal(t, []string{later.ID}, w.list(news, "", 10))
}

func TestADeletionDoesNotSucceedOrLoseItsTombstoneBeforeTheLedgerHasIt(t *testing.T) {
	w, ledger := newWorld(t), &takedownLedger{down: true}
	w.startRecorder(ledger)
	deleted, kept := w.record(news, 1, "s."), w.record(news, 2, "s.")
	putBack := w.backUp()
	require.ErrorContains(t, w.store.Delete(t.Context(), recording.Ref{Channel: news, Number: 1}), "ledger")
	_, err := w.read(deleted, library.IndexFile)
	require.ErrorIs(t, err, recording.ErrNotFound)
	w.ledger.hours = 48
	require.Error(t, w.library.Sweep(t.Context(), func(string) bool { return true }))

	ledger.down = false
	w.sweep()
	putBack(ledger)
	require.Equal(t, []string{kept.ID}, w.list(news, "", 10))
}

func TestASweepCommitsTheTakedownsOfBeforeVersion8(t *testing.T) {
	w, ledger := newWorld(t), new(takedownLedger)
	deleted, wrong := w.record(news, 1, "s."), recordingtest.Begin(t, w.store, news, 2).Write("ss.")
	putBack := w.backUp()
	require.NoError(t, w.delete(deleted))
	wrong.Withdraw(1, "720p")
	w.startRecorder(ledger)
	w.sweep()

	putBack(ledger)
	require.Equal(t, []string{wrong.Manifest.ID}, w.list(news, "", 10))
	w.sweep()
	stored, err := w.store.Head(t.Context(), wrong.Ref)
	require.NoError(t, err)
	require.Equal(t, wrong.Manifest.Withdrawn, stored.Manifest.Withdrawn)
}

func TestABackupFromBeforeTheOldestTakedownIsNotServedUntilStaffAcceptIt(t *testing.T) {
	w := newWorld(t)
	r := w.record(news, 1, "s.")
	tooOld := w.backUp()
	w.startRecorder(&takedownLedger{log: takedowns.Log{Batches: make([][]byte, 6)}})
	w.sweep()
	recent := w.backUp()
	forgetful := &takedownLedger{log: takedowns.Log{Batches: make([][]byte, 3), Oldest: 5}}
	recent(forgetful)
	require.Equal(t, []string{r.ID}, w.list(news, "", 10))

	tooOld(forgetful)
	require.ErrorAs(t, w.library.Sweep(t.Context(), func(string) bool { return true }), new(recording.TooOldError))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := w.admin.File(ctx, library.FileRequest{Recording: r, Name: library.IndexFile}, library.AnySize)
	require.ErrorIs(t, err, library.ErrUnavailable)

	mark := filepath.Join(w.store.Folder, regexp.MustCompile(`v1/\S+`).FindString(w.store.CheckAge(t.Context()).Error()))
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(mark), 0o700), os.WriteFile(mark, nil, 0o600)))
	w.startRecorder(forgetful)
	require.Equal(t, []string{r.ID}, w.list(news, "", 10))
}

func TestAnotherRecordersDeletionEndsACachedHeadThoughThePacksAreKept(t *testing.T) {
	w, ledger := newWorld(t), new(takedownLedger)
	w.startRecorder(ledger)
	r := w.record(news, 1, "s.")
	_, err := w.read(r, "720p/0.ts")
	require.NoError(t, err)
	key := takedowns.KeyOf(r.ID)
	require.NoError(t, w.store.Commit(t.Context(), &pb.CommitTakedownsRequest{Takedowns: []*pb.Takedown{{Recording: key[:]}}}))
	_, err = w.read(r, "720p/0.ts")
	require.ErrorIs(t, err, recording.ErrNotFound)
}
