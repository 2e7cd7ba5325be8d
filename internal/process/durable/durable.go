// Package durable writes files that outlast a power loss.
package durable

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteFile replaces a file, all or nothing. renameio syncs the bytes, but not the folder that names them.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	return inFolder(path, func() error { return renameio.WriteFile(path, data, mode, renameio.WithTempDir(filepath.Dir(path))) })
}

// Create has write make a file under another name, and gives it this one unless that is taken. A link, unlike
// a rename, cannot replace a file, and fails with fs.ErrExist. A folder that is missing is made private.
func Create(path string, write func(draft string) error) error {
	folder, draft := filepath.Dir(path), path+"."+rand.Text()
	if _, err := os.Stat(folder); err != nil {
		if err := os.MkdirAll(folder, 0o700); err != nil {
			return err
		}
		if err := inFolder(folder, func() error { return nil }); err != nil {
			return err
		}
	}
	if err := write(draft); err != nil {
		return err
	}
	defer os.Remove(draft)
	return inFolder(path, func() error { return os.Link(draft, path) })
}

// MakeFolder makes a private folder if it is missing, and fails if no file can be written there.
func MakeFolder(dir string) error {
	probe := filepath.Join(dir, "probe")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return errors.Join(WriteFile(probe, nil, 0o600), os.RemoveAll(probe))
}

// Remove deletes a file for good.
func Remove(path string) error { return inFolder(path, func() error { return os.Remove(path) }) }

// inFolder makes a change to the folder that names path, and syncs it.
func inFolder(path string, change func() error) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(change(), dir.Sync(), dir.Close())
}
