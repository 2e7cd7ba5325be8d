package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

// Files reads a recording's file of up to limit bytes. For one that is not there it fails with fs.ErrNotExist.
type Files func(ctx context.Context, name string, limit int64) ([]byte, error)

// filesAt reads beside a playlist. It refuses a playlist that is redirected, because a player would then take its segments from elsewhere.
func filesAt(playlist *url.URL) Files {
	return func(ctx context.Context, name string, limit int64) ([]byte, error) {
		u := playlist.ResolveReference(&url.URL{Path: name})
		switch got, err := get(ctx, u, limit); {
		case got.status == http.StatusNotFound:
			return nil, fs.ErrNotExist
		case err == nil && path.Ext(name) == ".m3u8" && got.from.String() != u.String():
			return nil, errors.New("it is redirected away from the recording's other files")
		default:
			return got.body, err
		}
	}
}

func filesIn(folder string) Files {
	return func(_ context.Context, name string, limit int64) ([]byte, error) {
		file, err := os.Open(filepath.Join(folder, name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data, err := io.ReadAll(io.LimitReader(file, limit+1))
		if int64(len(data)) > limit {
			return nil, fmt.Errorf("it is over the limit of %d bytes", limit)
		}
		return data, err
	}
}

// Export writes a recording to a folder, and checks all of it on the way.
func Export(ctx context.Context, network proof.Key, id string, from Files, folder string) (RecordingReport, error) {
	check := recordingCheck{files: from, network: network, id: id}
	if err := check.readManifest(ctx); err != nil {
		return RecordingReport{}, err
	}
	if !check.manifest.Ready {
		return RecordingReport{}, fmt.Errorf("recording %s is live; it can be exported once it is ready, a minute after the broadcast ends", id)
	}
	if present, _ := os.ReadDir(folder); len(present) > 0 {
		if earlier := (recordingCheck{files: filesIn(folder), network: network, id: id}); earlier.readManifest(ctx) != nil {
			return RecordingReport{}, fmt.Errorf("%s has other files; name a new or empty folder", folder)
		}
	}
	check.files = copying(from, folder)
	report, err := check.runAcrossWithdrawals(ctx)
	if err != nil {
		return report, err
	}
	return report, removeWithdrawn(check.manifest, folder)
}

// removeWithdrawn deletes the segments that were written before their withdrawal.
func removeWithdrawn(manifest *proof.Manifest, folder string) (err error) {
	for _, w := range manifest.Withdrawn {
		names, _ := fs.Glob(os.DirFS(folder), fmt.Sprintf("*/%d-*.ts", w.Entry)) // The pattern is well formed.
		for _, name := range names {
			if library.IsSegmentFile(name, string(w.Rendition), int(w.Entry)) {
				err = errors.Join(err, os.Remove(filepath.Join(folder, name)))
			}
		}
	}
	return err
}

// copying writes each file that is read. It does not fetch a segment again that an earlier export has written, unless that has been damaged.
func copying(from Files, folder string) Files {
	return func(ctx context.Context, name string, limit int64) ([]byte, error) {
		if !filepath.IsLocal(name) {
			return nil, errors.New("it is outside the folder")
		}
		if path.Ext(name) == ".ts" {
			if data, err := filesIn(folder)(ctx, name, limit); err == nil && library.NamesHash(name, proof.Sum(data)) {
				return data, nil
			}
		}
		data, err := from(ctx, name, limit)
		if err != nil {
			return nil, err
		}
		return data, writeFile(folder, name, data)
	}
}

func writeFile(folder, name string, data []byte) error {
	file := filepath.Join(folder, name)
	if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
		return err
	}
	return renameio.WriteFile(file, data, 0o644, renameio.WithTempDir(filepath.Dir(file)))
}

func (files Files) read(ctx context.Context, name string, limit int64) ([]byte, error) {
	data, err := files(ctx, name, limit)
	switch {
	case errors.Is(err, fs.ErrNotExist) && name == library.ManifestFile:
		return nil, errors.New("there is no recording here: its manifest is missing")
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s is missing", name)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return data, nil
}
