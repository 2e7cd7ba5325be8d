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

	"golang.org/x/sync/errgroup"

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

// String gives one line, or none for a nil report.
func (r *SourcesReport) String() string {
	if r == nil {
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

// sourcesBeside checks those in a recording's folder, if it has any.
func sourcesBeside(ctx context.Context, network proof.Key, id, folder string) (*SourcesReport, error) {
	folder = filepath.Join(folder, library.SourcesFolder)
	if _, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return Sources(ctx, network, id, folder)
}

// ExportSources writes a recording's kept sources into the folder of its export, and checks them on the way. It does not fetch one again that is there.
// It writes nothing, and returns nil, for a recording that has neither gaps nor sources.
func ExportSources(ctx context.Context, network proof.Key, id string, from Files, folder string) (*SourcesReport, error) {
	index, err := readSourcesIndex(ctx, network, id, from)
	if err != nil || len(index.Kept)+len(index.Dropped)+len(index.Missing) == 0 {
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

func eachSource(ctx context.Context, index *proof.KeptIndex, do func(context.Context, proof.KeptEntry) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(segmentsAtOnce)
	for i := 0; i < len(index.Kept) && running.Err() == nil; i++ {
		group.Go(func() error { return do(running, index.Kept[i]) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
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
