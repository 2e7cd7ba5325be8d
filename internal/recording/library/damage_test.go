package library_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording/library"
)

func TestADamagedRecordingHidesNoOtherAndIsErasedOnlyWhenDue(t *testing.T) {
	for name, end := range map[string]func(world, library.Recording){
		"by its owner":     func(w world, r library.Recording) { require.NoError(w, w.admin.Delete(w.Context(), r)) },
		"by retention":     func(w world, _ library.Recording) { w.ledger.days = 1 },
		"with its channel": func(w world, _ library.Recording) { w.ledger.states[news] = pb.GetRetentionResponse_STATE_DELETED },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			damaged := w.record(news, 1, "s.")
			pack := w.packs(news)[0]
			require.NoError(t, os.Truncate(pack, 100))
			sound := w.record(news, 2, "s.")
			w.ledger.hours = 48
			w.sweep()
			require.FileExists(t, pack)
			require.Equal(t, []string{sound.ID}, w.list(news, "", 10))
			_, err := w.admin.Storage(t.Context(), news.Account)
			require.NoError(t, err)

			end(w, damaged)
			w.sweep()
			require.NoFileExists(t, pack)
		})
	}
}
