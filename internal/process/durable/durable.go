// Package durable writes files that outlast a power loss.
package durable

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteFile replaces a file, all or nothing. renameio syncs the bytes, but not the folder that names them.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(renameio.WriteFile(path, data, mode, renameio.WithTempDir(dir.Name())), dir.Sync(), dir.Close())
}
