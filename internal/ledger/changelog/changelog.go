// Package changelog is a ledger node's record, outside the ledger's state, of what a restore must not undo.
// It is a file with one change on each line, in JSON.
package changelog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// tailBytes is how much of the file a node reads at its start, since the file grows with every book.
	tailBytes = 1 << 20
	syncEvery = time.Second
)

// An id names a change.
type id struct {
	life   int64
	serial uint64
}

func idOf(c *pb.Change) id { return id{money.LifeOf(c), c.Serial} }

func networkOf(key proof.Key) string { return hex.EncodeToString(key[:8]) }

// A Log is an open file. After a failure it takes no more lines, and its node must stop:
// the ledger's own log has them until the next snapshot, and gives them again at the next start.
type Log struct {
	file    *os.File
	network string
	// tail has the last changes of the file as it was opened, and before has each life's first serial among them if there are more.
	tail   map[id]*pb.Change
	before map[int64]uint64
	// torn says that the file does not end with a whole line.
	torn bool

	// syncing is held for a whole Sync, and mu only for these two.
	syncing, mu sync.Mutex
	dirty       bool
	err         error
}

// Open makes the file if there is none.
func Open(path string, network proof.Key) (*Log, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	var text []byte
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		text, err = io.ReadAll(io.NewSectionReader(file, max(size-tailBytes, 0), min(size, tailBytes)))
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	l := &Log{file: file, network: networkOf(network), tail: map[id]*pb.Change{}, before: map[int64]uint64{}}
	// What an earlier run wrote may not have been synced.
	l.torn, l.dirty = size > 0 && !bytes.HasSuffix(text, []byte("\n")), size > 0
	for line := range bytes.Lines(text) {
		if c := parse(line); c != nil {
			id := idOf(c)
			if l.tail[id] = c; size > tailBytes && c.Network == l.network {
				l.before[id.life] = min(c.Serial, cmp.Or(l.before[id.life], c.Serial))
			}
		}
	}
	return l, nil
}

// Append passes over a change that the file has, as when a node that starts applies its log again.
func (l *Log) Append(c *pb.Change) {
	if c.LifeUnixMs != 0 { // Others must stay as an earlier release wrote them.
		c.Network = l.network
	}
	if id := idOf(c); id.serial < l.before[id.life] || proto.Equal(l.tail[id], c) || l.failure() != nil {
		return
	}
	line := Line(c)
	if c.GetPrize() == nil && c.GetReturnBook() == nil {
		slog.Info("ledger change", "change", line)
	}
	if l.torn {
		line, l.torn = "\n"+line, false
	}
	_, err := l.file.WriteString(line + "\n")
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dirty, l.err = true, cmp.Or(l.err, err)
}

func (l *Log) failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return fmt.Errorf("could not write the change log: %w", l.err)
	}
	return nil
}

// Sync returns once all that was appended is on the disk. It may run beside Append.
func (l *Log) Sync() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	dirty := l.dirty
	l.dirty = false
	l.mu.Unlock()
	if dirty {
		err := l.file.Sync()
		l.mu.Lock()
		l.err = cmp.Or(l.err, err)
		l.mu.Unlock()
	}
	return l.failure()
}

// Run syncs the file until ctx ends or the log fails.
func (l *Log) Run(ctx context.Context) (err error) {
	for err == nil && pace.Sleep(ctx, syncEvery) {
		err = l.Sync()
	}
	return err
}

// Close syncs and closes the file.
func (l *Log) Close() error { return cmp.Or(l.Sync(), l.file.Close()) }

// Line returns a change as the file has it.
func Line(c *pb.Change) string { return protojson.MarshalOptions{UseProtoNames: true}.Format(c) }

// parse returns nil for a line that a crash or a full disk has torn. Its serial shows that it is missing.
func parse(line []byte) *pb.Change {
	if c := new(pb.Change); protojson.Unmarshal(bytes.TrimPrefix(line, []byte("\ufeff")), c) == nil && c.Serial > 0 {
		return c
	}
	return nil
}
