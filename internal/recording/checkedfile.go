package recording

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// WriteChecked replaces a file whose data can be made again, and so does not sync it. It puts a hash first, by which ReadChecked finds a torn one.
func WriteChecked(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	hash, draft := proof.Sum(data), path+".draft"
	if err := os.WriteFile(draft, slices.Concat(hash[:], data), 0o600); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// ReadChecked returns nil for a file that is missing or damaged.
func ReadChecked(path string) []byte {
	file, _ := os.ReadFile(path)
	data := file[min(len(file), len(proof.Hash{})):]
	if hash := proof.Sum(data); !bytes.HasPrefix(file, hash[:]) {
		return nil
	}
	return data
}
