package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const maxSourcesIndexBytes = 64 << 20

// A SourcesReport says which of a recording's kept sources passed.
type SourcesReport struct {
	ID       string  `json:"recording"`
	Recorder string  `json:"recorder"`
	Sources  int     `json:"sources"`
	Seconds  float64 `json:"duration_seconds"`
	Bytes    int64   `json:"bytes"`
	// Dropped counts those that the recorders had no room for, and Missing the gaps whose sources reached no recorder.
	Dropped int `json:"dropped"`
	Missing int `json:"missing"`
}

// String gives one line, or none if there is nothing to tell.
func (r *SourcesReport) String() string {
	if r == nil || r.Sources+r.Dropped+r.Missing == 0 {
		return ""
	}
	return fmt.Sprintf("ok  kept sources  %d segments  %.1f s  %d bytes  dropped for want of room: %d  gaps with no source: %d\n", r.Sources, r.Seconds, r.Bytes, r.Dropped, r.Missing)
}

// IsSources reports whether a place is a folder of kept sources.
func IsSources(place string) bool {
	_, err := os.Stat(filepath.Join(place, library.SourcesIndexFile))
	return err == nil
}

// Sources checks that a folder has the kept sources that a recorder signed for, and no other video. id is their recording's, or empty for any.
func Sources(ctx context.Context, network proof.Key, id, folder string) (*SourcesReport, error) {
	files := filesIn(folder)
	index, err := readSourcesIndex(ctx, network, id, files)
	if err != nil {
		return nil, err
	}
	if err := eachSource(ctx, index, func(ctx context.Context, e proof.KeptEntry) error { return checkSource(ctx, network, index, e, files) }); err != nil {
		return nil, err
	}
	return summarizeSources(index), checkNoOtherVideo(index, folder)
}

// expectedFile says that an export is not whole without its folder of sources. Those of earlier releases have no such file, and may have no such folder.
const expectedFile = "sources.txt"

// ExpectSources marks an export, so that it does not verify if its sources are never written, or are left out of a copy.
func ExpectSources(folder string) error {
	return writeFile(folder, expectedFile, []byte("The folder `"+library.SourcesFolder+"` is part of this export. It has the sources of segments that were not listed.\n"))
}

// checkSourcesBeside checks those in the folder of a recording's export.
func checkSourcesBeside(ctx context.Context, network proof.Key, folder string, report *RecordingReport) (err error) {
	sources := filepath.Join(folder, library.SourcesFolder)
	if _, err = os.Stat(sources); !errors.Is(err, fs.ErrNotExist) {
		report.KeptSources, err = Sources(ctx, network, report.ID, sources)
		return err
	}
	if _, err = os.Stat(filepath.Join(folder, expectedFile)); err == nil {
		return fmt.Errorf("the folder of the kept sources, %s, is missing; export the recording again, or verify %s to check the rest",
			sources, filepath.Join(folder, library.IndexFile))
	}
	report.SourcesUnchecked = !recording.IsClip(report.ID)
	return nil
}

// ExportSources writes a recording's kept sources into the folder of its export, and checks them on the way. It does not fetch one again that is there.
// It writes their index even if that is empty, and goes on past any source that fails.
func ExportSources(ctx context.Context, network proof.Key, id string, from Files, folder string) (*SourcesReport, error) {
	index, err := readSourcesIndex(ctx, network, id, from)
	if err != nil {
		return nil, err
	}
	folder = filepath.Join(folder, library.SourcesFolder)
	if err := writeFile(folder, library.SourcesIndexFile, canon.Marshal(index)); err != nil {
		return nil, err
	}
	return summarizeSources(index), eachSource(ctx, index, func(ctx context.Context, e proof.KeptEntry) error {
		if checkSource(ctx, network, index, e, filesIn(folder)) == nil {
			return nil
		}
		return checkSource(ctx, network, index, e, copying(from, folder))
	})
}

func readSourcesIndex(ctx context.Context, network proof.Key, id string, files Files) (*proof.KeptIndex, error) {
	data, err := files.read(ctx, library.SourcesIndexFile, maxSourcesIndexBytes)
	if err != nil {
		return nil, err
	}
	index, err := proof.ReadKeptIndex(network, data)
	if err == nil && id != "" && index.ID != id {
		return nil, fmt.Errorf("the kept sources are those of another recording, %q", index.ID)
	}
	return index, err
}

// eachSource goes on past one that fails, unless the recorders seem to be out of reach altogether.
func eachSource(ctx context.Context, index *proof.KeptIndex, do func(context.Context, proof.KeptEntry) error) error {
	var failed failedFiles
	var unansweredInARow atomic.Int32
	var group errgroup.Group
	group.SetLimit(segmentsAtOnce)
	for i := 0; i < len(index.Kept) && ctx.Err() == nil && unansweredInARow.Load() < segmentsAtOnce; i++ {
		group.Go(func() error {
			err := do(ctx, index.Kept[i])
			if errors.Is(err, library.ErrUnavailable) {
				unansweredInARow.Add(1)
			} else {
				unansweredInARow.Store(0)
			}
			if err != nil {
				failed.add(err)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), failed.err(), ctx.Err())
}

func checkSource(ctx context.Context, network proof.Key, index *proof.KeptIndex, e proof.KeptEntry, files Files) error {
	videoFile, statementFile := library.SourceFiles(e)
	encoded, err := files.read(ctx, statementFile, maxProofBytes)
	if err != nil {
		return fmt.Errorf("kept source %w", err)
	}
	video, err := files.read(ctx, videoFile, proof.MaxSourceBytes)
	if err != nil {
		return fmt.Errorf("kept source %w", err)
	}
	var statement proof.KeptSource
	if err = canon.Unmarshal(encoded, &statement); err == nil {
		err = statement.Verify(network, index.Channel, e, video)
	}
	if err != nil {
		return fmt.Errorf("kept source %s: %w", videoFile, err)
	}
	return nil
}

// checkNoOtherVideo is for whoever plays the folder's files in the order of their names.
func checkNoOtherVideo(index *proof.KeptIndex, folder string) error {
	signed := map[string]bool{}
	for _, e := range index.Kept {
		video, _ := library.SourceFiles(e)
		signed[video] = true
	}
	files, err := os.ReadDir(folder)
	for _, file := range files {
		if strings.EqualFold(filepath.Ext(file.Name()), ".ts") && !signed[file.Name()] {
			return fmt.Errorf("%s is among the kept sources, and the recorder did not sign for it", file.Name())
		}
	}
	return err
}

func summarizeSources(index *proof.KeptIndex) *SourcesReport {
	r := &SourcesReport{ID: index.ID, Recorder: index.Recorder.Name, Sources: len(index.Kept), Dropped: len(index.Dropped), Missing: len(index.Missing)}
	var ms int64
	for _, e := range index.Kept {
		ms, r.Bytes = ms+int64(e.DurationMs), r.Bytes+int64(e.Bytes)
	}
	r.Seconds = float64(ms) / 1000
	return r
}
