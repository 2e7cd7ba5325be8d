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

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"

	"github.com/tombola-live/tombola/internal/process/durable"
)

// openFolder opens one that may be missing for now, as a network mount can be. fileblob refuses that, so it is given the root.
func openFolder(folder string) (*Store, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	root, err := fileblob.OpenBucket("/", &fileblob.Options{Metadata: fileblob.MetadataDontWrite, NoTempDir: true})
	if err != nil {
		return nil, err
	}
	s := &Store{Bucket: blob.PrefixedBucket(root, folder[1:]+"/"), Folder: folder}
	s.Create = s.createFile
	return s, nil
}

// createFile does not go through fileblob, which syncs nothing, and whose IfNotExist does not hold between processes.
func (s *Store) createFile(_ context.Context, key string, parts [][]byte) error {
	if err := s.folderIsThere(); err != nil && key != labelKey {
		return err
	}
	if _, err := os.Stat(s.Folder); err != nil {
		return fmt.Errorf("%w; create the folder, or mount it", err)
	}
	err := durable.Create(filepath.Join(s.Folder, key), func(draft string) error {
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
	if errors.Is(err, fs.ErrExist) {
		return ErrExists
	}
	return err
}

// folderIsThere tells a folder that is unmounted or unreadable from one that lacks a file.
func (s *Store) folderIsThere() error {
	if s.Folder == "" {
		return nil
	}
	if _, err := os.Stat(filepath.Join(s.Folder, labelKey)); err != nil {
		return fmt.Errorf("the store's folder is missing or cannot be read: %w", err)
	}
	return nil
}

func (s *Store) removeEmptyFolder(prefix string) error {
	if s.Folder == "" {
		return nil
	}
	if err := os.Remove(filepath.Join(s.Folder, prefix)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
