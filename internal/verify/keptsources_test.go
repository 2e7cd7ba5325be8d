package verify_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func keptSource(signers prooftest.Signers, position proof.Position) (*proof.KeptSource, []byte) {
	data, p := fmt.Append(nil, "the source of ", position), signers.Prove(recordingtest.News.Name, position, true)
	p.Source.Hash = proof.Sum(data)
	signers.Gateway.Sign(recordingtest.Network, &p.Source)
	return &proof.KeptSource{Channel: p.Channel, Delegation: p.Delegation, Source: p.Source, Gateway: p.Gateway}, data
}

// A keptExport is of a recording with four gaps. Two have their sources, and one's was dropped.
type keptExport struct {
	folder     string
	store      *recording.Store
	writer     *recordingtest.Writer
	recorders  *library.Client
	video, its [2]string
}

func newKeptExport(t *testing.T) *keptExport {
	x := exportOf(t, "sggggs.")
	for i := range 3 {
		statement, data := keptSource(prooftest.NewSigners(), proof.Position(1001+i))
		if i == 2 {
			require.NoError(t, x.store.AddDroppedSource(t.Context(), x.writer.Ref, statement.Entry(len(data))))
			continue
		}
		require.NoError(t, x.store.AddSource(t.Context(), x.writer.Ref, statement, data))
		video, its := library.SourceFiles(statement.Entry(len(data)))
		x.video[i], x.its[i] = x.path(video), x.path(its)
	}
	require.NoError(t, x.exportRecording(t))
	require.NoError(t, x.exportSources(t))
	return x
}

// exportOf returns one that has yet to be made, of a recording with these entries.
func exportOf(t *testing.T, letters string) *keptExport {
	x := &keptExport{folder: t.TempDir(), store: recordingtest.NewStore(t)}
	x.writer = recordingtest.Begin(t, x.store, recordingtest.News, 1).Write(letters)
	x.recorders = recordingtest.Serve(t, recordingtest.Handler(recordingtest.NewLibrary(x.store, x.store, nil), proof.RoleAdmin))
	return x
}

func (x *keptExport) exportRecording(t *testing.T) error {
	_, err := verify.Export(t.Context(), recordingtest.Network, x.writer.Manifest.ID, func(ctx context.Context, name string, _ int64) ([]byte, error) {
		file, err := x.recorders.File(ctx, library.FileRequest{Recording: x.writer.Name(), Name: name}, library.AnySize)
		return file.Body, err
	}, x.folder)
	return err
}

func (x *keptExport) addSources(t *testing.T, count int) {
	for i := range count {
		statement, data := keptSource(prooftest.NewSigners(), proof.Position(1001+i))
		require.NoError(t, x.store.AddSource(t.Context(), x.writer.Ref, statement, data))
	}
}

// flip changes one bit in the first object of the store that has a text.
func (x *keptExport) flip(t *testing.T, text []byte) {
	objects, _ := filepath.Glob(filepath.Join(x.store.Folder, recordingtest.News.Prefix(), "*", "*"))
	for _, object := range objects {
		if data, _ := os.ReadFile(object); bytes.Contains(data, text) {
			data[bytes.Index(data, text)] ^= 1
			require.NoError(t, os.WriteFile(object, data, 0o600))
			return
		}
	}
	require.Fail(t, "no object has it")
}

func (x *keptExport) videos(folder string) []string {
	files, _ := filepath.Glob(filepath.Join(x.folder, folder, "*.ts"))
	return files
}

func TestADamagedSourceCostsTheExportNoOther(t *testing.T) {
	t.Parallel()
	x := exportOf(t, "sg.")
	x.addSources(t, 40)
	x.flip(t, []byte("the source of 1001"))
	require.ErrorIs(t, x.exportSources(t), recording.ErrDamaged)
	require.Len(t, x.videos(library.SourcesFolder), 39)
}

func TestADamagedSegmentCostsTheExportNoOther(t *testing.T) {
	t.Parallel()
	x := exportOf(t, strings.Repeat("s", 40)+".")
	first := x.writer.Ladder[0].Name
	x.flip(t, recordingtest.Segment(first, 0))
	require.ErrorContains(t, x.exportRecording(t), first+", segment 0")
	require.Len(t, x.videos("*"), 40*len(x.writer.Ladder)-1)
}

func TestARecordingWithNoEntryOrNoGapExportsItsSourcesAndVerifySaysIfTheyAreGone(t *testing.T) {
	t.Parallel()
	for _, letters := range []string{".", "ss."} {
		x := exportOf(t, letters)
		x.addSources(t, 2)
		require.NoError(t, x.exportRecording(t))
		require.NoError(t, x.exportSources(t))
		report, err := checkRecording(t, x.folder, 0)
		require.NoError(t, err)
		require.Equal(t, 2, report.KeptSources.Sources)

		require.NoError(t, os.RemoveAll(x.path("")))
		_, err = checkRecording(t, x.folder, 0)
		require.ErrorContains(t, err, "sources, is missing")

		require.NoError(t, os.Remove(filepath.Join(x.folder, "sources.txt")))
		report, err = checkRecording(t, x.folder, 0)
		require.NoError(t, err, "an export of an earlier release has neither")
		require.Contains(t, report.String(), "no `sources` folder")
	}
}

func (x *keptExport) path(name string) string {
	return filepath.Join(x.folder, library.SourcesFolder, name)
}

func (x *keptExport) exportSources(t *testing.T) error {
	require.NoError(t, verify.ExpectSources(x.folder))
	_, err := verify.ExportSources(t.Context(), recordingtest.Network, x.writer.Manifest.ID, func(ctx context.Context, name string, _ int64) ([]byte, error) {
		return x.recorders.SourceFile(ctx, library.FileRequest{Recording: x.writer.Name(), Name: name})
	}, x.folder)
	return err
}

func TestAnExportSaysWhatBecameOfEachGapsSource(t *testing.T) {
	t.Parallel()
	x := newKeptExport(t)
	require.NoError(t, os.Truncate(x.video[0], 3))
	require.NoError(t, x.exportSources(t), "a second export mends it")
	report, err := checkRecording(t, x.folder, 0)
	require.NoError(t, err)
	require.Equal(t, &verify.SourcesReport{ID: report.ID, Recorder: "recorder-1", Sources: 2, Seconds: 4, Bytes: 36, Dropped: 1, Missing: 1}, report.KeptSources)
	require.Equal(t, 4, report.Renditions[0].Gaps, "no playlist has them")
}

func TestVerifyFindsEveryChangeToKeptSources(t *testing.T) {
	t.Parallel()
	write := func(file string, data []byte) error { return os.WriteFile(file, data, 0o600) }
	for want, change := range map[string]func(*keptExport) error{
		"not the source that was signed": func(x *keptExport) error { return write(x.video[0], []byte("the source of 1002")) },
		".ts is missing":                 func(x *keptExport) error { return os.Remove(x.video[1]) },
		"sources.index is missing":       func(x *keptExport) error { return os.Remove(x.path(library.SourcesIndexFile)) },
		"sources, is missing":            func(x *keptExport) error { return os.RemoveAll(x.path("")) },
		"did not sign for it":            func(x *keptExport) error { return write(x.path("0-advert.TS"), nil) },
		"for position 1002, not 1001":    func(x *keptExport) error { return errors.Join(os.Remove(x.its[0]), os.Link(x.its[1], x.its[0])) },
		"not signed by the broadcaster or its delegate": func(x *keptExport) error {
			statement, _ := keptSource(prooftest.NewSigners(), 1001)
			proof.NewSigner().Sign(recordingtest.Network, &statement.Source)
			return write(x.its[0], canon.Marshal(statement))
		},
		"not signed by its recorder": func(x *keptExport) error {
			signed, _ := os.ReadFile(x.path(library.SourcesIndexFile))
			index, _ := proof.ReadKeptIndex(recordingtest.Network, signed)
			index.Dropped = nil
			return write(x.path(library.SourcesIndexFile), canon.Marshal(index))
		},
		"another recording": func(x *keptExport) error {
			return os.Rename(newKeptExport(t).path(library.SourcesIndexFile), x.path(library.SourcesIndexFile))
		},
	} {
		x := newKeptExport(t)
		require.NoError(t, change(x))
		_, err := checkRecording(t, x.folder, 0)
		require.ErrorContains(t, err, want)
	}
}

func TestARecorderGivesKeptSourcesToNoGatewayAndNotOfADeletedRecording(t *testing.T) {
	t.Parallel()
	x := newKeptExport(t)
	request := library.FileRequest{Recording: x.writer.Name(), Name: filepath.Base(x.video[0])}
	_, err := x.recorders.File(t.Context(), request, library.AnySize)
	require.ErrorIs(t, err, recording.ErrNotFound)

	_, err = x.recorders.Delete(t.Context(), x.writer.Name())
	require.NoError(t, err)
	_, err = x.recorders.SourceFile(t.Context(), request)
	require.ErrorIs(t, err, recording.ErrNotFound)
	left, _ := filepath.Glob(filepath.Join(x.store.Folder, recordingtest.News.Prefix(), "*", "source*"))
	require.Empty(t, left)
}
