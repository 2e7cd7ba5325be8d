package restore

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/raft"
)

// files is a request's paths, by kind.
type files struct {
	archives, renamed, evidenceRecords []string
	// backups are those that staff took with `ledger backup`.
	backups []*archive.Backup
	// broadcasts has the copies of their history.
	broadcasts []string
	// restoredEvidenceRecords are in the outcomes of earlier restores.
	restoredEvidenceRecords []*moneyv1.EvidenceRecord
	// These are from before there were archives.
	oldBackups []*ledger
	changeLogs []string
}

func findFiles(r Request) (*files, error) {
	f := &files{}
	for _, path := range r.Paths {
		if err := f.add(r, path); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func (f *files) add(r Request, path string) error {
	info, err := r.FS.Stat(path)
	if err != nil {
		return err
	}
	found := map[archive.Kind][]string{}
	if err := search(r, path, found); err != nil {
		return err
	}
	f.archives, f.renamed = append(f.archives, found[archive.Own]...), append(f.renamed, found[archive.Renamed]...)
	f.evidenceRecords, f.broadcasts = append(f.evidenceRecords, found[archive.EvidenceRecord]...), append(f.broadcasts, found[archive.Broadcasts]...)
	switch {
	case len(found[archive.Own])+len(found[archive.Renamed]) > 0:
		return nil
	case len(found[archive.OfAnotherNetwork]) > 0:
		return fmt.Errorf("%s is the archive of another network; check the network's secret key", path)
	case info.IsDir():
		return fmt.Errorf("%s has no archive; give the folder at ledger.archive, or an earlier release's backup and change logs as files", path)
	}
	return f.addOther(r, path)
}

// search adds the files at or under a path to found.
func search(r Request, path string, found map[archive.Kind][]string) error {
	info, err := r.FS.Stat(path)
	if err != nil || !info.IsDir() { // A link that leads nowhere is judged by its name too.
		kind := archive.NewKey(r.Network).KindOf(r.FS.PathBase(path))
		found[kind] = append(found[kind], path)
		return nil //nolint:nilerr // If it is needed, reading it fails.
	}
	if r.FS.PathBase(path) == "lost+found" { // Only root can read that of a mounted disk.
		return nil
	}
	names, err := r.FS.List(path)
	for _, name := range slices.Sorted(slices.Values(names)) {
		err = cmp.Or(err, search(r, r.FS.PathJoin(path, name), found))
	}
	return err
}

// addOther takes a backup or a change log.
func (f *files) addOther(r Request, path string) error {
	file, err := r.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	restored, err := Unpack(data)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	f.restoredEvidenceRecords = append(f.restoredEvidenceRecords, restored.EvidenceRecords...)
	l := &ledger{network: r.Network.Key()}
	if err := raft.ReplayBackup(restored.Backup, l.network, l.reset); err != nil {
		if start := strings.TrimLeft(string(data[:min(len(data), 64)]), "\ufeff \r\n"); start != "" && start[0] != '{' {
			return fmt.Errorf("%s is not a file of an archive or a change log, and %w", path, err)
		}
		f.changeLogs = append(f.changeLogs, path)
		return nil
	}
	if head, _ := l.money.FreezeWithHead(); head.Moment.Mark == nil {
		f.oldBackups = append(f.oldBackups, l)
	} else {
		f.backups = append(f.backups, &archive.Backup{Path: path, Head: head, Snapshots: l.snapshots})
	}
	return nil
}
