package cell

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/version"
)

// A running ledger cannot gain a Raft group, so the cell shares the log of the first playlist group.
// Until its first command, which needs version 8, that group's files are as the last release writes them.

// Group is the Raft group whose log has the cell's commands.
const Group raft.GroupID = 1

// firstByte begins the cell's entries, and a snapshot that has its state. Those of a playlist group begin with a low one.
const firstByte = 0xC0

// Such a snapshot goes on with a delimited Snapshot, the standby money's, the playlist group's, and the length of that.
const lengthBytes = 8

var errDamaged = errors.New("the cell's snapshot is damaged")

// Share returns the playlist groups' machines, with the cell's beside the first.
func (m *Machine) Share(playlists []raft.Machine) []raft.Machine {
	return slices.Concat([]raft.Machine{shared{m, playlists[0]}}, playlists[1:])
}

// ExtendBackup returns what raft.Node.Backup made, with the entry that tells the cell of its restore.
func ExtendBackup(backup []byte) ([]byte, error) {
	m := New()
	return raft.ExtendBackup(backup, Group, shared{m, ignored{}}, m.RestoreCommand)
}

type shared struct {
	cell      *Machine
	playlists raft.Machine
}

func isCells(data []byte) bool { return len(data) > 0 && data[0] == firstByte }

func (s shared) Apply(entry []byte) any {
	if isCells(entry) {
		return s.cell.Apply(entry)
	}
	return s.playlists.Apply(entry)
}

func (s shared) Freeze() func(io.Writer) error {
	writePlaylists, m := s.playlists.Freeze(), s.cell
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.state.Mark == nil {
		return writePlaylists
	}
	state, writeStandby := proto.CloneOf(m.state), m.Standby.Freeze()
	return func(w io.Writer) error {
		_, err := w.Write([]byte{firstByte})
		_, stateErr := protodelim.MarshalTo(w, state)
		counted := &countingWriter{Writer: w}
		if err := cmp.Or(err, stateErr, writeStandby(w), writePlaylists(counted)); err != nil {
			return err
		}
		return binary.Write(w, binary.BigEndian, counted.bytes)
	}
}

func (s shared) Restore(snapshot []byte) error {
	state, standby := new(cellv1.Snapshot), []byte(nil)
	if isCells(snapshot) {
		reader := bytes.NewReader(snapshot[1:])
		if (protodelim.UnmarshalOptions{MaxSize: int64(len(snapshot))}).UnmarshalFrom(reader, state) != nil || reader.Len() < lengthBytes {
			return errDamaged
		}
		end := len(snapshot) - lengthBytes
		both, length := snapshot[len(snapshot)-reader.Len():end], binary.BigEndian.Uint64(snapshot[end:])
		if length > uint64(len(both)) {
			return errDamaged
		}
		standby, snapshot = both[:len(both)-int(length)], both[len(both)-int(length):]
	}
	if err := version.Check(state.Version); err != nil {
		return err
	}
	if err := s.playlists.Restore(snapshot); err != nil {
		return err
	}
	return s.cell.load(state, standby)
}

func (m *Machine) load(state *cellv1.Snapshot, standby []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.Standby.Restore(standby); err != nil {
		return err
	}
	if m.state = state; state.Mark != nil && m.Hooks.Jumped != nil {
		m.Hooks.Jumped()
	}
	return nil
}

type countingWriter struct {
	io.Writer
	bytes uint64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	n, err := w.Writer.Write(data)
	w.bytes += uint64(n)
	return n, err
}

// ignored stands for playlists that nobody will read.
type ignored struct{ raft.Machine }

func (ignored) Apply([]byte) any     { return nil }
func (ignored) Restore([]byte) error { return nil }
