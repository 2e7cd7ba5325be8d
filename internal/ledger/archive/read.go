package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// A Set is what some archive files hold. They may be of any of a network's nodes, overlap, and be of several branches of its history.
type Set struct {
	fs  vfs.FS
	key Key

	Backups []*Backup
	runs    []*run
	// Damaged has the paths of the files that could not be read whole. The rest of them is used.
	Damaged []string
}

// A Backup is a state from which entries can be replayed.
type Backup struct {
	Path string
	Head *moneyv1.BackupPart_Head
	// Snapshots returns one for each group, the money group first.
	Snapshots func() ([][]byte, error)
}

// A run is consecutive entries in one file.
type run struct {
	path string
	// node wrote it, while the ledger had these members.
	node           string
	members        []string
	follows        *moneyv1.Mark
	end            *moneyv1.Moment
	entries        money.Spans
	decisions      []Decided
	starts         []start
	sessions       []session
	endedUploaders []*moneyv1.Batch_EndedUploader
}

// A Place is that of an entry in a ledger's history. The mark may have no hash.
type Place struct {
	Mark *moneyv1.Mark
	Life int64
}

// Decided is a decision, with its command.
type Decided struct {
	*moneyv1.Decision
	Place
}

// A start is a broadcast's. Its place is that of the last entry before it was archived.
type start struct {
	channel string
	Place
}

// A session has its place as a start does.
type session struct {
	shown *moneyv1.Batch_Session
	Place
}

// A Kind is what a file's name says of it.
type Kind int

// The kinds. A file that is Renamed began as one of the network's, but a copy has compressed it or changed its name.
const (
	Unrelated Kind = iota
	Own
	Renamed
	OfAnotherNetwork
	EvidenceRecord
	Broadcasts
)

// KindOf takes a draft for Unrelated.
func (k Key) KindOf(name string) Kind {
	switch n, ok := parseName(name); {
	case ok && n.draft:
		return Unrelated
	case ok && n.network == k.network:
		return Own
	case ok:
		return OfAnotherNetwork
	case strings.HasPrefix(name, k.network+"-") && strings.HasSuffix(name, evidenceRecordSuffix):
		return EvidenceRecord
	case strings.HasPrefix(name, k.network+"-") && strings.HasSuffix(name, broadcastsSuffix):
		return Broadcasts
	case strings.HasSuffix(name, evidenceRecordSuffix+draftSuffix), strings.HasSuffix(name, broadcastsSuffix+draftSuffix):
		return Unrelated
	case strings.Contains(strings.ToLower(name), k.network+"-"):
		return Renamed
	}
	return Unrelated
}

// Read checks every byte of the files, and keeps an index of them.
func Read(fs vfs.FS, key Key, paths []string) (*Set, error) {
	parts := make([]Set, len(paths))
	var reads errgroup.Group
	reads.SetLimit(min(runtime.GOMAXPROCS(0), 4)) // Each has a whole file in memory.
	for i, path := range paths {
		parts[i] = Set{fs: fs, key: key}
		reads.Go(func() error { return parts[i].index(path) })
	}
	all := &Set{fs: fs, key: key}
	err := reads.Wait()
	for _, part := range parts {
		all.Backups, all.runs = append(all.Backups, part.Backups...), append(all.runs, part.runs...)
		all.Damaged = append(all.Damaged, part.Damaged...)
	}
	return all, err
}

var errDamaged = errors.New("the file is damaged")

func (s *Set) index(path string) error {
	var err error
	if name, _ := parseName(s.fs.PathBase(path)); name.kind == backupKind {
		err = s.indexBackup(path)
	} else {
		err = s.readBatches(path, func(b *moneyv1.Batch) { s.indexBatch(path, b) })
	}
	if errors.Is(err, errDamaged) {
		s.Damaged, err = append(s.Damaged, path), nil
	}
	return err
}

func (s *Set) indexBackup(path string) error {
	head, err := s.readBackup(path, func(*moneyv1.BackupPart) {})
	if err != nil {
		return err
	}
	s.Backups = append(s.Backups, &Backup{path, head, func() ([][]byte, error) {
		snapshots := make([][]byte, 1+head.PlaylistGroups)
		_, err := s.readBackup(path, func(part *moneyv1.BackupPart) { snapshots[part.Group] = append(snapshots[part.Group], part.Data...) })
		return snapshots, err
	}})
	return nil
}

func (s *Set) indexBatch(path string, b *moneyv1.Batch) {
	if len(s.runs) == 0 || !bytes.Equal(s.runs[len(s.runs)-1].end.Mark.Hash, b.Follows.GetHash()) {
		name, _ := parseName(s.fs.PathBase(path))
		s.runs = append(s.runs, &run{path: path, node: name.node, follows: b.Follows})
	}
	r := s.runs[len(s.runs)-1]
	r.end, r.members = b.End, b.Members
	for i, entry := range b.Entries {
		count := b.Follows.GetCount() + uint64(i) + 1
		r.entries = r.entries.With(entry.Leadership, count)
		if entry.Decision != nil {
			if len(entry.Decision.Command) == 0 {
				entry.Decision.Command = entry.Command
			}
			r.decisions = append(r.decisions, Decided{entry.Decision, Place{&moneyv1.Mark{Count: count, Leadership: entry.Leadership}, b.End.Life}})
		}
	}
	for _, channel := range b.Started {
		r.starts = append(r.starts, start{channel, Place{b.End.Mark, b.End.Life}})
	}
	for _, shown := range b.Sessions {
		r.sessions = append(r.sessions, session{shown, Place{b.End.Mark, b.End.Life}})
	}
	r.endedUploaders = append(r.endedUploaders, b.EndedUploaders...)
}

func (s *Set) readFile(path string) ([]byte, error) {
	file, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

func (s *Set) readBatches(path string, use func(*moneyv1.Batch)) error {
	data, err := s.readFile(path)
	if err == nil && readFrames(s.key, data, use) {
		return fmt.Errorf("%s: %w", path, errDamaged)
	}
	return err
}

func (s *Set) readBackup(path string, use func(*moneyv1.BackupPart)) (head *moneyv1.BackupPart_Head, err error) {
	data, err := s.readFile(path)
	if err != nil {
		return nil, err
	}
	next, whole := uint64(0), false
	readFrames(s.key, data, func(part *moneyv1.BackupPart) {
		if part.Index != next {
			return
		}
		if next, whole = next+1, part.Last; part.Index == 0 {
			head = part.Head
		}
		use(part)
	})
	if !whole {
		return nil, fmt.Errorf("%s: %w", path, errDamaged)
	}
	return head, nil
}

// Batches gives use each batch of the files that reach a count, on any branch. It may give one twice.
func (s *Set) Batches(from uint64, use func(*moneyv1.Batch)) error {
	var paths []string
	for _, r := range s.runs {
		if r.end.Mark.Count >= from {
			paths = append(paths, r.path)
		}
	}
	for _, path := range slices.Compact(paths) {
		if err := s.readBatches(path, use); err != nil && !errors.Is(err, errDamaged) {
			return err
		}
	}
	return nil
}
