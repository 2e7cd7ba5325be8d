package playlist

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof/canon"
)

// The released build wrote a log, and the snapshot after it. Gateway 2 listed position 1 after gateway 1 had opened it.
// Gateways 1 and then 2 have opened position 2, gateways 2 and then 1 position 4, and position 5 is decided.
func TestTheReleasedLogAndSnapshotAgree(t *testing.T) {
	snapshot, err := os.ReadFile("testdata/released-19020d4.snapshot")
	require.NoError(t, err)
	log, err := os.ReadFile("testdata/released-19020d4.entries")
	require.NoError(t, err)
	restored := NewMachine()
	require.NoError(t, restored.Restore(snapshot))

	// Version 2 only added an operation.
	for _, version := range []byte{1, 2} {
		replayed := NewMachine()
		for line := range strings.FieldsSeq(string(log)) {
			entry, err := hex.DecodeString(line)
			require.NoError(t, err)
			entry[0] = version
			var b Batch
			require.NoError(t, canon.Unmarshal(entry, &b))
			replayed.Apply(&b)
		}
		require.Equal(t, restored.Snapshot(), replayed.Snapshot())
	}

	l := &leader{machine: restored, real: 1500, epoch: restored.epoch}
	l.elect(0, 0)
	require.Equal(t, "first=0 breaks=0 0 1", describe(restored.View("c")))
	require.Equal(t, "listed gw1", l.play(t, strings.Fields("list 1 2 c age=1500")))
	require.Equal(t, "reopened", l.play(t, strings.Fields("open 1 4 e via=3")))
	l.wait(4499)
	require.Equal(t, "first=0 breaks=0 0 1 2", describe(restored.View("c")))
	l.wait(1)
	require.Equal(t, "first=0 breaks=0 0 1 2 /3g 4g 5", describe(restored.View("c")))
}

// 21d8135 played each of its transcripts, and wrote its log and the snapshot after every step.
func TestALogOfVersion4ReplaysToEachOfItsSnapshots(t *testing.T) {
	replay(t, "testdata/released-21d8135.gz")
}

// 13baf367 did the same with its transcripts of uploaders, which it knew by their numbers.
func TestAFirstLogOfVersion5ReplaysToEachOfItsSnapshots(t *testing.T) {
	replay(t, "testdata/released-13baf367.gz")
}

func replay(t *testing.T, path string) {
	packed, err := os.ReadFile(path)
	require.NoError(t, err)
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	lines, err := io.ReadAll(unpacker)
	require.NoError(t, err)
	var replayed *Machine
	var transcript string
	for line := range strings.Lines(string(lines)) {
		kind, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if kind == "begin" {
			replayed, transcript = NewMachine(), value
			continue
		}
		data, err := hex.DecodeString(value)
		require.NoError(t, err)
		if kind == "entry" {
			var b Batch
			require.NoError(t, canon.Unmarshal(data, &b))
			replayed.Apply(&b)
			continue
		}
		restored := NewMachine()
		require.NoError(t, restored.Restore(data))
		require.Equal(t, restored.Snapshot(), replayed.Snapshot(), transcript)
	}
	require.NotNil(t, replayed)
}

func TestALaterLogIsRefused(t *testing.T) {
	entry := canon.Marshal(new(Batch))
	require.NoError(t, canon.Unmarshal(entry, new(Batch)))
	entry[0]++
	require.Error(t, canon.Unmarshal(entry, new(Batch)))
}

// 19020d4 wrote this log, in which a broadcast replaces another, and the snapshot after it.
func TestReplicasAgreeOnRevisionsWhereverTheirOldSnapshotsWere(t *testing.T) {
	text, err := os.ReadFile("testdata/released-19020d4-restart.hex")
	require.NoError(t, err)
	lines := strings.Fields(string(text))
	replayed, restored := NewMachine(), NewMachine()
	for i, line := range lines {
		data, err := hex.DecodeString(line)
		require.NoError(t, err)
		if b := new(Batch); i < len(lines)-1 {
			require.NoError(t, canon.Unmarshal(data, b))
			replayed.Apply(b)
		} else {
			require.NoError(t, restored.Restore(data))
		}
	}
	for _, m := range []*Machine{replayed, restored} {
		(&leader{machine: m, epoch: m.epoch}).elect(0, 0)
	}
	require.Equal(t, replayed.View("c").Revision, restored.View("c").Revision)
	require.Equal(t, replayed.Snapshot(), restored.Snapshot())
}
