// Package changelog is a ledger node's record, outside the ledger's state, of what a restore must not undo.
// It is a file with one change on each line, in JSON.
package changelog

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"io"
	"log/slog"
	"math"
	"os"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

// tailBytes is how much of the file a node reads at its start, since the file grows with every book.
const tailBytes = 1 << 20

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
	*writer
	network string
	// tail has the last changes of the file as it was opened, and before has each life's first serial among them if there are more.
	tail   map[id]*pb.Change
	before map[int64]uint64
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
	l := &Log{writer: newWriter(file), network: networkOf(network), tail: map[id]*pb.Change{}, before: map[int64]uint64{}}
	if bytes.HasSuffix(text, []byte("\n")) {
		l.write("") // What an earlier run wrote may not have been synced.
	} else if size > 0 {
		l.write("\n")
	}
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

// Append passes over a change that the file has, as when a node that starts applies its log again. It never waits for the disk.
func (l *Log) Append(c *pb.Change) {
	if id := idOf(c); id.serial >= l.before[id.life] {
		l.Keep(c)
	}
}

// Keep is Append for a change that is redone, which the file may lack though it has later ones.
func (l *Log) Keep(c *pb.Change) {
	if c.LifeUnixMs != 0 { // Others must stay as an earlier release wrote them.
		c.Network = l.network
	}
	if proto.Equal(l.tail[idOf(c)], c) {
		return
	}
	line := Line(c)
	if c.GetPrize() == nil && c.GetReturnBook() == nil && c.GetVoidTickets() == nil && c.GetWork() == nil {
		slog.Info("ledger change", "change", line)
	}
	if c.GetFollows() != nil && c.Serial == 1 {
		// A redo of format 4 takes all later lines for torn ones. This one it reads, and it then stops at the gap.
		l.write(Line(&pb.Change{RestoredUnixMs: c.LifeUnixMs, Serial: math.MaxUint32, Time: "this release was replaced by one whose lines it cannot read"}) + "\n")
	}
	l.write(line + "\n")
}

// Line returns a change as the file has it.
func Line(c *pb.Change) string { return protojson.MarshalOptions{UseProtoNames: true}.Format(c) }

// parse returns nil for a line that a crash or a full disk has torn. Its serial shows that it is missing.
func parse(line []byte) *pb.Change {
	if c := new(pb.Change); protojson.Unmarshal(bytes.TrimPrefix(line, []byte("\ufeff")), c) == nil && c.Serial > 0 && c.Change != nil {
		return c
	}
	return nil
}
