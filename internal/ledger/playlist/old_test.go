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

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/version"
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
			replayed.replay(t, entry)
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

// 0855db6f did the same with its own. It also replayed random logs that go from version 2, 3 or 4 up to version 5.
func TestALogOfVersion5ReplaysToEachOfItsSnapshots(t *testing.T) {
	replay(t, "testdata/released-0855db6f.gz")
}

// f416694f wrote the logs of its transcripts, of its other tests and of random commands, with the snapshot after every fourth entry.
func TestALogOfVersion6ReplaysToEachOfItsSnapshots(t *testing.T) {
	replay(t, "testdata/released-f416694f.gz")
}

func (m *Machine) replay(t *testing.T, entry []byte) {
	_, err := m.ApplyEntry(entry)
	require.NoError(t, err)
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
			replayed.replay(t, data)
			continue
		}
		restored := NewMachine()
		require.NoError(t, restored.Restore(data))
		require.Equal(t, restored.Snapshot(), replayed.Snapshot(), transcript)

		// The upgrade gives a state that the new snapshot holds whole.
		upgraded := &leader{machine: restored, epoch: restored.epoch}
		upgraded.elect(0, 0)
		twin := upgraded.twin(t)
		require.Equal(t, upgraded.wait(deadlines.Gap.Milliseconds()), twin.wait(deadlines.Gap.Milliseconds()), transcript)
		require.Equal(t, upgraded.machine.Snapshot(), twin.machine.Snapshot(), transcript)
	}
	require.NotNil(t, replayed)
}

func TestALaterLogIsRefused(t *testing.T) {
	m := NewMachine()
	entry := Encode(&pb.Batch{Version: version.Newest})
	m.replay(t, entry)
	entry[0]++
	for _, later := range [][]byte{entry, Encode(&pb.Batch{Version: version.Newest + 1})} {
		_, err := m.ApplyEntry(later)
		require.ErrorContains(t, err, "this build")
	}
}

func TestABroadcastFromBeforeThereWereControlsOutlivesTheOrdersOfThatTimeAndEndsAtANewOne(t *testing.T) {
	snapshot, err := os.ReadFile("testdata/released-19020d4.snapshot")
	require.NoError(t, err)
	l := &leader{machine: NewMachine(), real: 1500}
	require.NoError(t, l.machine.Restore(snapshot))
	l.elect(0, 0)
	l.apply(newControl("c", ChannelControl{Ends: 2}))
	l.restart(t)
	require.Equal(t, "listed gw1", l.play(t, strings.Fields("list 1 2 c age=1500")))
	require.False(t, l.machine.View("c").Ended)
	l.apply(newControl("c", ChannelControl{Ends: 3, Fresh: true}))
	require.True(t, l.machine.View("c").Ended)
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
		if i < len(lines)-1 {
			replayed.replay(t, data)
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
