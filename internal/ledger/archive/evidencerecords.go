package archive

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
)

// Disputes and convictions' evidence are in no log, so each has a file of one frame. See journal/bugs/restores/restore-loses-evidence.md.

const evidenceRecordSuffix = ".exhibit"

// EvidenceRecords has a reader of each, under a name that changes when it does.
type EvidenceRecords = map[string]func() (*moneyv1.EvidenceRecord, error)

// KeepEvidenceRecords writes those that the archive lacks. If they are all that there are, it then removes the node's others. Calls must not overlap.
func (w *Writer) KeepEvidenceRecords(evidenceRecords EvidenceRecords, areAll bool) error {
	prefix := w.Key.network + "-" + w.Node + "."
	files, err := w.FS.List(w.Dir)
	if err != nil {
		return err
	}
	unwanted := map[string]bool{}
	for _, file := range files {
		if strings.HasPrefix(file, prefix) && strings.HasSuffix(strings.TrimSuffix(file, draftSuffix), evidenceRecordSuffix) {
			unwanted[file] = true
		}
	}
	for name, read := range evidenceRecords {
		file := prefix + name + evidenceRecordSuffix
		if unwanted[file] {
			delete(unwanted, file)
			continue
		}
		delete(unwanted, file+draftSuffix)
		switch evidenceRecord, failure := read(); {
		case failure == nil:
			err = cmp.Or(err, w.writeEvidenceRecord(w.FS.PathJoin(w.Dir, file), evidenceRecord))
		case errors.Is(failure, fs.ErrNotExist): // It has just changed.
			areAll = false
		default:
			err = cmp.Or(err, failure)
		}
	}
	if err != nil || !areAll {
		return err
	}
	for file := range unwanted {
		err = cmp.Or(err, w.FS.Remove(w.FS.PathJoin(w.Dir, file)))
	}
	return err
}

func (f *folder) writeEvidenceRecord(path string, evidenceRecord *moneyv1.EvidenceRecord) error {
	file, err := f.create(path+draftSuffix, func(file io.Writer) error {
		frame, err := f.Key.appendFrame(nil, evidenceRecord)
		if err == nil {
			_, err = file.Write(frame)
		}
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(file.Close(), f.FS.Rename(path+draftSuffix, path), f.sync(f.Dir))
}

// ReadEvidenceRecord returns nil if the file is damaged.
func ReadEvidenceRecord(disk vfs.FS, key Key, path string) (*moneyv1.EvidenceRecord, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	evidenceRecord := new(moneyv1.EvidenceRecord)
	if data, err := io.ReadAll(file); err != nil || key.openFrame(data, evidenceRecord) == 0 {
		return nil, err
	}
	return evidenceRecord, nil
}
