package recording

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/tombola-live/tombola/internal/process/durable"
)

// A folder may be missing for now, as a network mount can be.
type folder string

func openFolder(path string) (*Store, error) {
	path, err := filepath.Abs(path)
	return &Store{Objects: interruptibleFolder{folder(path), semaphore.NewWeighted(folderCallsAtOnce)}, Folder: path}, err
}

func (f folder) path(key string) string { return filepath.Join(string(f), key) }

func (f folder) list(prefix string) (keys []string, _ error) {
	entries, err := os.ReadDir(f.path(prefix))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	}
	for _, entry := range entries {
		key := prefix + entry.Name()
		if entry.IsDir() || entry.Type() == fs.ModeSymlink && isFolder(f.path(key)) {
			key += "/"
		}
		keys = append(keys, key)
	}
	return keys, err
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

type fileRange struct {
	data     []byte
	fileSize int64
}

func (f folder) read(key string, offset, length int64) (fileRange, error) {
	file, err := os.Open(f.path(key))
	if err != nil {
		return fileRange{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return fileRange{}, err
	}
	if rest := max(info.Size()-offset, 0); length < 0 || length > rest {
		length = rest
	}
	data := make([]byte, length)
	_, err = file.ReadAt(data, offset)
	return fileRange{data, info.Size()}, err
}

func (f folder) create(key string, body *io.SectionReader) error {
	if _, err := os.Stat(string(f)); err != nil {
		return fmt.Errorf("%w; create the folder, or mount it", err)
	}
	err := durable.Create(f.path(key), func(draft string) error {
		file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = io.CopyN(file, body, body.Size())
		if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
			os.Remove(draft)
		}
		return err
	})
	switch {
	case errors.Is(err, fs.ErrExist):
		// A folder with this name is listed as no object, and would fail each try. The final slash keeps a file from being moved.
		_ = os.Rename(f.path(key)+"/", f.path(key)+".folder")
		return ErrExists
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (f folder) remove(key string) error {
	if !strings.HasSuffix(key, "/") {
		return os.Remove(f.path(key))
	}
	_ = syscall.Rmdir(f.path(key)) // It stays if it is not empty, or is a link or a mount point.
	return nil
}
