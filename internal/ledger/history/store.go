package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
)

var (
	recordsBucket = []byte("broadcasts")
	damage        = []error{crash.ErrParser, bolterrors.ErrInvalid, bolterrors.ErrChecksum, bolterrors.ErrVersionMismatch}
)

// A Store is one node's history. It is safe for concurrent use.
//
// The file is made by the first write, and one that is damaged is replaced, since other nodes have what it had.
type Store struct {
	path string
	// Added, if it is set before the first write, is given the news that a write has added to the file. It must be quick.
	Added func([]*pb.BroadcastRecord)

	mu      sync.Mutex
	waiting backlog
	// whole is false until the store has what its peers had when it was opened or replaced.
	whole bool

	// file is held for each transaction.
	file sync.Mutex
	db   *bbolt.DB
}

// NewStore returns one that must be closed.
func NewStore(path string) *Store { return &Store{path: path, waiting: backlog{}} }

// Save returns once the news is on the disk, since its sender then forgets it. Calls that come during a write share the next.
func (s *Store) Save(records []*pb.BroadcastRecord, now time.Time) error {
	s.Merge(records, now)
	return s.Flush()
}

// SaveWithOthers is Save, but waits for up to sharedWriteEvery, so that the writes do not grow with the number of gateways.
func (s *Store) SaveWithOthers(records []*pb.BroadcastRecord, now time.Time) error {
	const sharedWriteEvery = 250 * time.Millisecond
	s.Merge(records, now)
	time.Sleep(pace.Until(sharedWriteEvery))
	return s.Flush()
}

// Merge takes news, which waits in memory for the next Flush. Records with no date get this one.
func (s *Store) Merge(records []*pb.BroadcastRecord, now time.Time) {
	for _, r := range records {
		if r.ChangedUnixMs == 0 {
			r.ChangedUnixMs = now.UnixMilli()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting.add(records...)
}

// Flush writes the news. They wait for the next if it fails.
func (s *Store) Flush() error { return s.flush(anyRecord) }

func (s *Store) flush(wanted func(*pb.BroadcastRecord) bool) error {
	s.file.Lock() // A read must find each record either waiting or written.
	defer s.file.Unlock()
	s.mu.Lock()
	news := s.waiting.take(wanted)
	s.mu.Unlock()
	if len(news) == 0 {
		return nil
	}
	var added []*pb.BroadcastRecord
	err := s.transact(true, func(bucket *bbolt.Bucket) (changed bool, _ error) {
		for _, r := range news {
			key := keyOf(r.Channel, r.Number)
			stored := decode(bucket.Get(key))
			if merged := merge(stored, r); addsTo(merged, stored) {
				value, err := proto.Marshal(merged)
				if err = errors.Join(err, bucket.Put(key, value)); err != nil {
					return false, err
				}
				added = append(added, r)
			}
		}
		return len(added) > 0, nil
	})
	if err == nil && len(added) > 0 && s.Added != nil {
		s.Added(added)
	}
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.waiting.add(news...)
	}
	return err
}

// scan runs a read of the file, if there is one.
func (s *Store) scan(read func(*bbolt.Cursor)) error {
	s.file.Lock()
	defer s.file.Unlock()
	return s.transact(false, func(bucket *bbolt.Bucket) (bool, error) { read(bucket.Cursor()); return false, nil })
}

// transact replaces a file that turns out to be damaged. Its caller holds the file.
func (s *Store) transact(writes bool, do func(*bbolt.Bucket) (changed bool, _ error)) error {
	// The library panics at a damaged page, and its map of the file faults at a bad sector. Neither may stop the ledger.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	err := crash.Contain(func() error { return s.commitIfChanged(writes, do) })
	if slices.ContainsFunc(damage, func(sign error) bool { return errors.Is(err, sign) }) {
		s.discard(err)
	}
	return err
}

// commitIfChanged spares the disk the syncs of a commit that would add nothing.
func (s *Store) commitIfChanged(writes bool, do func(*bbolt.Bucket) (changed bool, _ error)) (err error) {
	if s.db == nil {
		if _, err := os.Stat(s.path); !writes && errors.Is(err, os.ErrNotExist) {
			return nil
		}
		if s.db, err = bbolt.Open(s.path, 0o600, &bbolt.Options{Timeout: time.Second}); err != nil {
			return err
		}
	}
	tx, err := s.db.Begin(writes)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // It fails only after a commit.
	bucket := tx.Bucket(recordsBucket)
	if bucket == nil && !writes {
		return nil
	} else if bucket == nil {
		if bucket, err = tx.CreateBucket(recordsBucket); err != nil {
			return err
		}
	}
	if changed, err := do(bucket); err != nil || !changed {
		return err
	}
	return tx.Commit()
}

func (s *Store) discard(cause error) {
	slog.Error("the history of broadcasts is damaged here, and will be copied from the other nodes", "file", s.path, "error", cause)
	if s.db != nil {
		go s.db.Close() // A panic may have left it locked.
	}
	s.db = nil
	_ = os.Rename(s.path, s.path+".damaged") // If that fails, so will the next open.
	s.setWhole(false)
}

// Close writes the news first.
func (s *Store) Close() error {
	err := s.Flush()
	s.file.Lock()
	defer s.file.Unlock()
	if s.db == nil {
		return err
	}
	return errors.Join(err, s.db.Close())
}

// keyOf puts a channel's records together, in order. No name has a zero byte.
func keyOf(channel string, number uint64) []byte {
	return binary.BigEndian.AppendUint64(prefixOf(channel), number)
}

func prefixOf(channel string) []byte { return append([]byte(channel), 0) }

// decode returns nil for no value. It panics at one that is damaged, as the library does.
func decode(value []byte) *pb.BroadcastRecord {
	if value == nil {
		return nil
	}
	r := new(pb.BroadcastRecord)
	if err := proto.Unmarshal(value, r); err != nil {
		panic(err)
	}
	return r
}

// Page returns the records that follow one, in the order of the file. It is empty at the end.
func (s *Store) Page(afterChannel string, afterNumber uint64) (records []*pb.BroadcastRecord, _ error) {
	after, fits := keyOf(afterChannel, afterNumber), onePage()
	err := s.scan(func(c *bbolt.Cursor) {
		for key, value := c.Seek(after); key != nil; key, value = c.Next() {
			if bytes.Equal(key, after) {
				continue
			}
			r := decode(value)
			if !fits(r) {
				return
			}
			records = append(records, r)
		}
	})
	return records, err
}

// Pages yields the whole file. It holds that only while it reads a page.
func (s *Store) Pages(yield func([]*pb.BroadcastRecord, error) bool) {
	for last := new(pb.BroadcastRecord); ; {
		page, err := s.Page(last.Channel, last.Number)
		if len(page) == 0 && err == nil || !yield(page, err) || err != nil {
			return
		}
		last = page[len(page)-1]
	}
}
