package verify_test

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
)

func filesOf(t *testing.T, store *recording.Store, name library.Recording) verify.Files {
	client := recordingtest.Serve(t, recordingtest.Handler(recordingtest.NewLibrary(store, store, nil), proof.RoleAdmin))
	return func(ctx context.Context, file string, _ int64) ([]byte, error) {
		got, err := client.File(ctx, library.FileRequest{Recording: name, Name: file}, library.AnySize)
		if errors.Is(err, recording.ErrNotFound) {
			err = fs.ErrNotExist
		}
		return got.Body, err
	}
}

// An exported is a folder that a test tampers with.
type exported struct {
	*testing.T
	folder string
}

func (e exported) read(name string) string {
	data, err := os.ReadFile(filepath.Join(e.folder, name))
	require.NoError(e, err)
	return string(data)
}

func (e exported) write(name, text string) {
	require.NoError(e, os.WriteFile(filepath.Join(e.folder, name), []byte(text), 0o600))
}

func (e exported) remove(name string) { require.NoError(e, os.Remove(filepath.Join(e.folder, name))) }

func (e exported) replace(name string, oldAndNew ...string) {
	require.Contains(e, e.read(name), oldAndNew[0])
	e.write(name, strings.NewReplacer(oldAndNew...).Replace(e.read(name)))
}

// serve returns the URL of index.m3u8 at a server that claims to have this recording.
func (e exported) serve(id string) string {
	server := httptest.NewServer(http.StripPrefix("/vod/"+id, http.FileServer(http.Dir(e.folder))))
	e.Cleanup(server.Close)
	return server.URL + "/vod/" + id + "/index.m3u8"
}

func checkRecording(t *testing.T, place string, age time.Duration) (verify.RecordingReport, error) {
	require.True(t, verify.IsRecording(place))
	return verify.Recording(t.Context(), verify.RecordingOptions{Place: place, Network: recordingtest.Network, Now: time.UnixMilli(prooftest.Time).Add(age)})
}

func TestEveryChangeToARecordingIsFound(t *testing.T) {
	store := recordingtest.NewStore(t)
	w := recordingtest.Begin(t, store, recordingtest.News, 1).Write("ssgp")
	id, whole := w.Manifest.ID, exported{t, t.TempDir()}
	_, err := verify.Export(t.Context(), recordingtest.Network, id, filesOf(t, store, w.Name()), whole.folder)
	require.ErrorContains(t, err, "is live")
	early := map[string][]byte{}
	for _, name := range []string{"manifest", "0-4.page", "720p.m3u8", "480p.m3u8", "360p.m3u8", "240p.m3u8"} {
		early[name], err = filesOf(t, store, w.Name())(t.Context(), name, 0)
		require.NoError(t, err)
	}
	asItWasEarlier := func(e exported) {
		for name, data := range early {
			e.write(name, string(data))
		}
	}
	w.Write("lds.")
	want, err := verify.Export(t.Context(), recordingtest.Network, id, filesOf(t, store, w.Name()), whole.folder)
	require.NoError(t, err)
	require.Equal(t, verify.RecordedRendition{Name: "240p", Segments: 5, Bytes: 75, Gaps: 2}, want.Renditions[3])
	require.Equal(t, 1, want.Lost)
	for _, place := range []string{whole.folder, filepath.Join(whole.folder, "index.m3u8"), whole.serve(id)} {
		got, err := checkRecording(t, place, time.Hour)
		require.NoError(t, err)
		want.SourcesUnchecked = place == whole.folder
		require.Equal(t, want, got)
	}
	_, err = checkRecording(t, whole.serve("news.000000020000000000000000"), 0)
	require.ErrorContains(t, err, "another recording")
	_, err = verify.Recording(t.Context(), verify.RecordingOptions{Place: whole.folder, Network: proof.NewSigner().Key()})
	require.ErrorContains(t, err, "not certified")

	file := func(entry int) string { return recordingtest.SegmentFile("480p", entry) }
	const list, info = "480p.m3u8", "#EXTINF:2.000,\n"
	var waiting sync.WaitGroup // Each failure waits for a newer manifest.
	for name, c := range map[string]struct {
		tamper func(exported)
		want   string
	}{
		"altered bytes":      {func(e exported) { e.write(file(1), "other") }, "480p, segment 1: the bytes .* altered"},
		"another rendition":  {func(e exported) { e.write(file(1), "240p of entry 1") }, "segment 1: the bytes"},
		"a deleted file":     {func(e exported) { e.remove(file(5)) }, "segment 5: .* is missing"},
		"a dropped line":     {func(e exported) { e.replace(list, info+file(1)+"\n", "") }, "dropped"},
		"a gap in its place": {func(e exported) { e.replace(list, info+file(1), "#EXT-X-GAP\n"+info+"480p/1-gap.ts") }, "segment 1: it was dropped"},
		"a filled gap":       {func(e exported) { e.write("480p/2-gap.ts", "other") }, "segment 2: it is a gap"},
		"swapped lines":      {func(e exported) { e.replace(list, file(0), file(1), file(1), file(0)) }, "moved"},
		"a segment moved with its proof": {func(e exported) {
			e.write("1.proof", e.read("0.proof"))
			e.write(file(1), e.read(file(0)))
		}, "segment 1: .* moved"},
		"a lost last line":      {func(e exported) { e.replace(list, info+file(6)+"\n", "") }, "cut short"},
		"a late start":          {func(e exported) { e.replace(list, info+file(0)+"\n", "", "SEQUENCE:0", "SEQUENCE:1") }, "begins at segment 1"},
		"an early end":          {func(e exported) { e.replace(list, file(1), file(1)+"\n#EXT-X-ENDLIST") }, "cut short"},
		"a true, earlier copy":  {asItWasEarlier, "cut short"},
		"a dropped rendition":   {func(e exported) { e.remove(list) }, "480p.m3u8 is missing"},
		"another date":          {func(e exported) { e.replace(list, "2027-01-15", "2027-01-16") }, "dates it"},
		"another duration":      {func(e exported) { e.replace(list, info+file(1), "#EXTINF:0.001,\n"+file(1)) }, "segment 1: .* altered"},
		"no discontinuity":      {func(e exported) { e.replace(list, "#EXT-X-DISCONTINUITY\n", "") }, "segment 5: .* discontinuity"},
		"a byte range":          {func(e exported) { e.replace(list, file(1), "#EXT-X-BYTERANGE:1@0\n"+file(1)) }, "no gateway writes"},
		"another variant":       {func(e exported) { e.replace("index.m3u8", list, "other/"+list) }, "not one of the recording's"},
		"a page that is edited": {func(e exported) { e.replace("0-7.page", "480p", "481p") }, "page 0 is not the one"},
		"an edited manifest":    {func(e exported) { e.replace("manifest", "\x04news", "\x04nows") }, "not signed"},
	} {
		test := func(t *testing.T) {
			e := exported{t, t.TempDir()}
			require.NoError(t, os.CopyFS(e.folder, os.DirFS(whole.folder)))
			c.tamper(e)
			for _, place := range []string{e.folder, e.serve(id)} {
				_, err := checkRecording(t, place, time.Hour)
				require.Error(t, err)
				require.Regexp(t, c.want, err.Error())
			}
		}
		waiting.Go(func() { t.Run(name, test) })
	}
	waiting.Wait()

	asItWasEarlier(whole)
	live, err := checkRecording(t, whole.serve(id), 10*time.Second)
	require.NoError(t, err)
	require.False(t, live.Ready)
	_, err = checkRecording(t, whole.serve(id), playview.MaxReconnectWindow+time.Minute)
	require.NoError(t, err, "a reconnect window keeps a recording live")
}

func TestAnExportOfSeveralPagesGoesOnWhereItStoppedAndSparesOtherFiles(t *testing.T) {
	store := recordingtest.NewStore(t)
	w := recordingtest.Begin(t, store, recordingtest.News, 1).Write("gs" + strings.Repeat("g", 252)).Write("ssssgl.")
	files, folder := filesOf(t, store, w.Name()), t.TempDir()
	without := func(broken string) error {
		_, err := verify.Export(t.Context(), recordingtest.Network, w.Manifest.ID, func(ctx context.Context, name string, limit int64) ([]byte, error) {
			if name == broken {
				return nil, errors.New("unplugged")
			}
			return files(ctx, name, limit)
		}, folder)
		return err
	}
	require.ErrorContains(t, without(recordingtest.SegmentFile("240p", 257)), "unplugged")
	_, err := checkRecording(t, folder, 0)
	require.ErrorContains(t, err, "is missing")
	require.NoError(t, without(recordingtest.SegmentFile("720p", 257)))
	_, err = checkRecording(t, folder, 0)
	require.NoError(t, err)

	folder = filepath.Join(folder, "720p")
	require.ErrorContains(t, without(""), "has other files")
}

func TestGapsWithNoDateDoNotDateARecording(t *testing.T) {
	store := recordingtest.NewStore(t)
	w := recordingtest.Begin(t, store, recordingtest.News, 1).Write("uss.")
	got, err := verify.Export(t.Context(), recordingtest.Network, w.Manifest.ID, filesOf(t, store, w.Name()), t.TempDir())
	require.NoError(t, err)
	require.EqualValues(t, prooftest.Time+2000, got.StartedAt.UnixMilli())
	require.EqualValues(t, prooftest.Time+6000, got.EndedAt.UnixMilli())
}
