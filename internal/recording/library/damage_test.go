package library_test

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	recordingv1 "github.com/tombola-live/tombola/api/tombola/recording/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
)

func TestADamagedRecordingHidesNoOtherAndIsErasedOnlyWhenDue(t *testing.T) {
	for name, end := range map[string]func(world, library.Recording){
		"by its owner":     func(w world, r library.Recording) { require.NoError(w, w.delete(r)) },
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

func TestAnOldHeadsDamagedDateErasesNoRecording(t *testing.T) {
	w := newWorld(t)
	r := recordingtest.Begin(t, w.store, news, 1).Write("s").Write("s.").Name()
	path := w.packs(news)[0]
	pack, err := os.ReadFile(path)
	require.NoError(t, err)
	var head recordingv1.Head
	headAt := binary.BigEndian.Uint64(pack[12:])
	require.NoError(t, proto.Unmarshal(pack[headAt:], &head))
	head.Checksum, head.WrittenUnixMs = nil, head.WrittenUnixMs&^(1<<40)
	old, err := proto.Marshal(&head)
	require.NoError(t, err)
	binary.BigEndian.PutUint32(pack[20:], uint32(len(old)))
	require.NoError(t, os.WriteFile(path, append(pack[:headAt], old...), 0o600))

	w.ledger.days, w.ledger.hours = 1, 23
	w.sweep()
	require.Equal(t, []string{r.ID}, w.list(news, "", 10))
	w.ledger.hours = 25
	w.sweep()
	require.Empty(t, w.list(news, "", 10))
}
