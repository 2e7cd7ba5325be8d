// Package replaylog reads the logs that a released build recorded, with the states that it reached. It is for tests only.
package replaylog

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"iter"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

// A Kind says what a record holds.
type Kind byte

// The kinds of record.
const (
	// Begin starts another log, on a new machine.
	Begin Kind = 'b'
	// Entry is the next of the log.
	Entry Kind = 'e'
	// Snapshot is one that the released build wrote here.
	Snapshot Kind = 's'
	// Hash is the start of the hash of that build's snapshot here.
	Hash Kind = 'h'
)

// Records returns those of a compressed file. Each is a kind, a length of four bytes, and the data.
func Records(t testing.TB, path string) iter.Seq2[Kind, []byte] {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	require.NoError(t, err)
	records, err := io.ReadAll(unzipped)
	require.NoError(t, err)
	return func(yield func(Kind, []byte) bool) {
		for rest := records; len(rest) > 0; {
			end := 5 + binary.BigEndian.Uint32(rest[1:])
			if !yield(Kind(rest[0]), rest[5:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// A Machine is one that a Raft group replicates.
type Machine interface {
	Apply(entry []byte) any
	Freeze() func(io.Writer) error
	Restore(snapshot []byte) error
}

// RequireReplay applies a file's logs, and requires each state that it has a hash of. A snapshot starts a log, as Begin does.
func RequireReplay(t testing.TB, path string, newMachine func() Machine) {
	m, compared := newMachine(), 0
	for kind, data := range Records(t, path) {
		switch kind {
		case Begin:
			m = newMachine()
		case Snapshot:
			m = newMachine()
			require.NoError(t, m.Restore(data))
		case Entry:
			m.Apply(data)
		case Hash:
			var state bytes.Buffer
			require.NoError(t, m.Freeze()(&state))
			sum := proof.Sum(state.Bytes())
			require.Equal(t, data, sum[:len(data)], "state %d", compared)
			compared++
		}
	}
	require.Greater(t, compared, 500)
}
