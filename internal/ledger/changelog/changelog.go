// Package changelog is a ledger node's record, outside the ledger's state, of what a restore must not undo.
// It is a file with one change on each line, in JSON.
package changelog

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A Log is an open file. A failure to write it is logged, and does not stop the ledger: every node keeps one.
type Log struct {
	file *os.File
	// last has the newest serial after each restore.
	last map[int64]uint64
	// torn says that the file does not end with a whole line.
	torn bool
}

// Open makes the file if there is none.
func Open(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	if err != nil {
		file.Close()
		return nil, err
	}
	l := &Log{file: file, last: map[int64]uint64{}, torn: len(text) > 0 && text[len(text)-1] != '\n'}
	for _, c := range parse(text) {
		l.last[c.RestoredUnixMs] = max(l.last[c.RestoredUnixMs], c.Serial)
	}
	return l, nil
}

// Append passes over a change that the file has, as when a node that starts applies its log again.
func (l *Log) Append(c *pb.Change) {
	if c.Serial <= l.last[c.RestoredUnixMs] {
		return
	}
	l.last[c.RestoredUnixMs] = c.Serial
	line := Line(c)
	slog.Info("ledger change", "change", line)
	if l.torn {
		line = "\n" + line
	}
	_, err := l.file.WriteString(line + "\n")
	if l.torn = err != nil; l.torn {
		slog.Error("could not write a change to the change log", "serial", c.Serial, "error", err)
	}
}

// Sync may run beside Append.
func (l *Log) Sync() {
	if err := l.file.Sync(); err != nil {
		slog.Error("could not sync the change log", "error", err)
	}
}

// Close closes the file.
func (l *Log) Close() error { return l.file.Close() }

// Line returns a change as the file has it.
func Line(c *pb.Change) string { return protojson.MarshalOptions{UseProtoNames: true}.Format(c) }

// parse passes over a line that a crash or a full disk has torn. Its serial shows that it is missing.
func parse(text []byte) (changes []*pb.Change) {
	for line := range bytes.Lines(bytes.TrimPrefix(text, []byte("\ufeff"))) {
		if c := new(pb.Change); protojson.Unmarshal(line, c) == nil && c.Serial > 0 {
			changes = append(changes, c)
		}
	}
	return changes
}

// Read returns the changes in the files of any of one network's nodes, each once and in order.
func Read(paths ...string) (all []*pb.Change, _ error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		changes := parse(text)
		if len(changes) == 0 && len(text) > 0 {
			return nil, fmt.Errorf("%s is not a change log; that is changes.jsonl in a ledger node's folder, or at ledger.change_log", path)
		}
		all = append(all, changes...)
	}
	order := func(a, b *pb.Change) int {
		return cmp.Or(cmp.Compare(a.RestoredUnixMs, b.RestoredUnixMs), cmp.Compare(a.Serial, b.Serial))
	}
	slices.SortFunc(all, order)
	all = slices.CompactFunc(all, func(a, b *pb.Change) bool { return proto.Equal(a, b) })
	for i := 1; i < len(all); i++ {
		if order(all[i-1], all[i]) == 0 {
			return nil, fmt.Errorf("the files differ in change %d, so they are not all of one network", all[i].Serial)
		}
	}
	return all, nil
}
