package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tombola-live/tombola/internal/process/durable"
)

// A folder may be missing for now, as a network mount can be.
type folder string

func openFolder(path string) (*Store, error) {
	path, err := filepath.Abs(path)
	return &Store{Objects: folder(path), Folder: path}, err
}

func (f folder) path(key string) string { return filepath.Join(string(f), key) }

// List gives all keys in one page.
func (f folder) List(_ context.Context, prefix string, _ []byte, _ int) (keys []string, next []byte, _ error) {
	entries, err := os.ReadDir(f.path(prefix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, entry := range entries {
		key := prefix + entry.Name()
		if entry.IsDir() {
			key += "/"
		}
		keys = append(keys, key)
	}
	return keys, nil, err
}

func (f folder) Read(_ context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	file, err := os.Open(f.path(key))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	if length < 0 {
		length = info.Size()
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, length), file}, info.Size(), nil
}

func (f folder) Create(_ context.Context, key string, parts [][]byte) error {
	if _, err := os.Stat(string(f)); err != nil {
		return fmt.Errorf("%w; create the folder, or mount it", err)
	}
	err := durable.Create(f.path(key), func(draft string) error {
		file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, new(net.Buffers(slices.Clone(parts))))
		if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
			os.Remove(draft)
		}
		return err
	})
	switch {
	case errors.Is(err, fs.ErrExist):
		return ErrExists
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (f folder) Remove(_ context.Context, key string) error { return os.Remove(f.path(key)) }
