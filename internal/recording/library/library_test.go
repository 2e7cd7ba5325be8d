package library_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

var news = recordingtest.News

// A ledger knows only the channels in states. Its date is some hours after all recordings were written.
type ledger struct {
	states map[recording.Channel]pb.GetRetentionResponse_State
	days   uint32
	hours  int64
}

func (l *ledger) GetRetention(_ context.Context, r *pb.GetRetentionRequest) (*pb.GetRetentionResponse, error) {
	answer := &pb.GetRetentionResponse{
		State:     l.states[recording.Channel{Account: r.Account, Name: r.Channel, CreationID: r.CreationId}],
		NowUnixMs: recordingtest.Written + l.hours*time.Hour.Milliseconds(),
	}
	if answer.State == pb.GetRetentionResponse_STATE_CURRENT {
		answer.Days = l.days
	}
	return answer, nil
}

func (*ledger) AnnounceRecording(context.Context, *pb.AnnounceRecordingRequest) (*pb.AnnounceRecordingResponse, error) {
	return nil, nil
}

type world struct {
	*testing.T
	store   *recording.Store
	ledger  *ledger
	library *library.Library
	admin   *library.Client
}

func newWorld(t *testing.T) world {
	w := world{T: t, store: recordingtest.NewStore(t), ledger: &ledger{states: map[recording.Channel]pb.GetRetentionResponse_State{news: pb.GetRetentionResponse_STATE_CURRENT}}}
	w.library = recordingtest.NewLibrary(w.store, w.store, w.ledger)
	require.NoError(t, w.library.CacheTextsIn(t.TempDir()))
	w.admin = recordingtest.Serve(t, recordingtest.Handler(w.library, proof.RoleAdmin))
	return w
}

func (w world) record(channel recording.Channel, number uint32, letters string) library.Recording {
	return recordingtest.Begin(w.T, w.store, channel, number).Write(letters).Name()
}

func (w world) list(channel recording.Channel, after string, limit int) (ids []string) {
	summaries, err := w.admin.List(w.Context(), library.ListRequest{Channel: channel, After: after, Limit: limit})
	require.NoError(w, err)
	for _, s := range summaries {
		ids = append(ids, s.ID)
	}
	return ids
}

func (w world) read(of library.Recording, name string) ([]byte, error) {
	file, err := w.admin.File(w.Context(), library.FileRequest{Recording: of, Name: name}, library.AnySize)
	return file.Body, err
}

func (w world) sweep() {
	require.NoError(w, w.library.Sweep(w.Context(), func(string) bool { return true }))
}

func (w world) packs(channel recording.Channel) []string {
	files, _ := filepath.Glob(filepath.Join(w.store.Folder, channel.Prefix(), "*", "*.pack"))
	return files
}

func TestAPlaylistHasGapsOnlyInItsMiddleAndWhereNoRenditionCanStandIn(t *testing.T) {
	w := newWorld(t)
	r, file := w.record(news, 1, "lsgpdgl."), recordingtest.SegmentFile
	const start = "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-MEDIA-SEQUENCE:1\n"
	for name, want := range map[string]string{
		"240p.m3u8": start + "#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:02.000Z\n#EXTINF:2.000,\n" + file("240p", 1) + "\n" +
			"#EXT-X-GAP\n#EXTINF:2.000,\n240p/2-gap.ts\n" +
			"#EXTINF:2.000,\n" + file("360p", 3) + "\n" +
			"#EXT-X-DISCONTINUITY\n#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:08.000Z\n#EXTINF:2.000,\n" + file("240p", 4) + "\n#EXT-X-ENDLIST\n",
		"240p.chromium.m3u8": start + "#EXTINF:2.000,\n" + file("240p", 1) + "\n" +
			"#EXT-X-DISCONTINUITY\n#EXT-X-GAP\n#EXTINF:2.000,\n240p/2-gap.ts\n" +
			"#EXTINF:2.000,\n" + file("360p", 3) + "\n" +
			"#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n" + file("240p", 4) + "\n#EXT-X-ENDLIST\n",
		"240p/2-gap.ts": library.GapSegment,
		"240p/4.ts":     "240p of entry 4",
	} {
		text, err := w.read(r, name)
		require.NoError(t, err)
		require.Equal(t, want, string(text))
	}
	for _, name := range []string{"240p/3.ts", "2.proof", "7.proof", "01.proof", "240p/1-00000000.ts", "1080p.m3u8", "0-8.page", "0-999.page", "999999999-1.page", ""} {
		_, err := w.read(r, name)
		require.ErrorIs(t, err, recording.ErrNotFound, name)
	}
}

func TestARecordingIsFoundOnlyByItsWholeIDAndItsOwnChannel(t *testing.T) {
	w := newWorld(t)
	r := w.record(news, 1, "s.")
	guessed, namesake := r, r
	guessed.ID = "news.000000010000000000000000"
	namesake.Channel.CreationID++
	for _, other := range []library.Recording{guessed, namesake} {
		_, err := w.read(other, library.IndexFile)
		require.ErrorIs(t, err, recording.ErrNotFound)
		require.ErrorIs(t, w.delete(other), recording.ErrNotFound)
	}
	require.Equal(t, []string{r.ID}, w.list(news, "", 10))
}

func TestPagesOfAListAndTheAccountsTotalLeaveOutDeletedRecordings(t *testing.T) {
	w := newWorld(t)
	var all []library.Recording
	for number := range uint32(5) {
		all = append(all, w.record(news, number+1, "sgs."))
	}
	_, err := w.read(all[3], recordingtest.SegmentFile("720p", 0))
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, w.delete(all[3]))
	}
	_, err = w.read(all[3], recordingtest.SegmentFile("720p", 0))
	require.ErrorIs(t, err, recording.ErrNotFound)
	require.Equal(t, []string{all[4].ID, all[2].ID}, w.list(news, "", 2))
	require.Equal(t, []string{all[1].ID, all[0].ID}, w.list(news, all[2].ID, 3))

	one, err := w.admin.Describe(t.Context(), all[0])
	require.NoError(t, err)
	total, err := w.admin.Storage(t.Context(), news.Account)
	require.NoError(t, err)
	require.Equal(t, library.Storage{Account: "acme", Recordings: 4, Seconds: 24, Bytes: 4 * one.Bytes, CountedAt: total.CountedAt}, total)
	total, err = w.admin.Storage(t.Context(), "acm")
	require.NoError(t, err)
	require.Zero(t, total.Bytes)
}

func TestDamagedBytesAreNotServed(t *testing.T) {
	w := newWorld(t)
	r := w.record(news, 1, "ss.")
	pack, err := os.ReadFile(w.packs(news)[0])
	require.NoError(t, err)
	pack[bytes.Index(pack, recordingtest.Segment("720p", 1))]++
	require.NoError(t, os.WriteFile(w.packs(news)[0], pack, 0o600))
	_, err = w.read(r, recordingtest.SegmentFile("720p", 1))
	require.ErrorIs(t, err, library.ErrDamaged)
	_, err = w.read(r, recordingtest.SegmentFile("480p", 1))
	require.NoError(t, err)
}

// A spooling reader has one more entry than the store, whose bytes it has not read.
type spooling struct {
	*recording.Store
	head *recording.Head
}

func (s spooling) Head(context.Context, recording.Ref) (*recording.Head, error) { return s.head, nil }

func (spooling) Open(context.Context, recording.Ref, recording.Blob) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(recordingtest.Segment("720p", 1))), nil
}

func TestASegmentThatWaitsOnARecordersDiskIsServed(t *testing.T) {
	w := newWorld(t)
	writer := recordingtest.Begin(t, w.store, news, 1).Write("s")
	w.admin = recordingtest.Serve(t, recordingtest.Handler(recordingtest.NewLibrary(w.store, spooling{w.store, writer.WithSpooledEntry()}, nil), proof.RoleAdmin))
	data, err := w.read(writer.Name(), "720p/1.ts")
	require.NoError(t, err)
	require.Equal(t, recordingtest.Segment("720p", 1), data)
}

func TestRetentionDeletesOnlyReadyRecordingsThatAreDue(t *testing.T) {
	w := newWorld(t)
	deleted, unknown := news, news
	deleted.CreationID, unknown.CreationID = 1, 2
	w.ledger.states[deleted] = pb.GetRetentionResponse_STATE_DELETED
	ready, live := w.record(news, 1, "s."), w.record(news, 2, "s")
	w.record(deleted, 1, "s.")
	orphan := w.record(unknown, 1, "s.")

	w.ledger.days, w.ledger.hours = 2, 48
	w.sweep()
	require.Equal(t, []string{live.ID, ready.ID}, w.list(news, "", 10))
	require.Empty(t, w.list(deleted, "", 10))

	w.ledger.days, w.ledger.hours = 0, 1000
	w.sweep()
	require.Len(t, w.list(news, "", 10), 2)
	require.Empty(t, w.packs(deleted))

	w.ledger.days, w.ledger.hours = 2, 49
	w.sweep()
	w.sweep()
	require.Equal(t, []string{live.ID}, w.list(news, "", 10))
	require.Len(t, w.packs(news), 1)
	require.Equal(t, []string{orphan.ID}, w.list(unknown, "", 10))

	require.NoError(t, w.delete(live))
	w.sweep()
	require.Len(t, w.packs(news), 1, "the newest tombstone stays, so that its number is not used again")
}

func TestAGatewayCannotDeleteAndAWorkerCannotRead(t *testing.T) {
	w := newWorld(t)
	r := w.record(news, 1, "s.")
	for role, call := range map[proof.Role]string{proof.RoleGateway: "delete", proof.RoleNone: "file"} {
		body, _ := json.Marshal(library.FileRequest{Recording: r, Name: library.ManifestFile})
		response := httptest.NewRecorder()
		recordingtest.Handler(w.library, role).ServeHTTP(response, httptest.NewRequest(http.MethodPost, library.PathPrefix+call, bytes.NewReader(body)))
		require.GreaterOrEqual(t, response.Code, http.StatusForbidden)
	}
	require.Len(t, w.list(news, "", 10), 1)
}

func TestADeletionRemovesEveryPackOfALongRecording(t *testing.T) {
	w := newWorld(t)
	writer := recordingtest.Begin(t, w.store, news, 1)
	for range 100 {
		writer.Write("g")
	}
	require.NoError(t, w.delete(writer.Name()))
	require.Eventually(t, func() bool { return len(w.packs(news)) == 1 }, time.Minute, 10*time.Millisecond)
}

func (w world) delete(r library.Recording) error {
	_, err := w.admin.Delete(w.Context(), r)
	return err
}
