package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/replaylog"
	"github.com/tombola-live/tombola/proof"
)

// Commit 6ed46092 recorded the logs of its own tests and simulations. These were picked so that each branch of its code that any took
// is taken up to four times. They have every operation of version 7.
func TestALogOfVersion7ReplaysToTheReleasedBytes(t *testing.T) {
	// fromSnapshot begins again at each released snapshot.
	var fromLog, fromSnapshot *Machine
	logs, entries := 0, 0
	for kind, data := range replaylog.Records(t, "testdata/released-6ed46092.gz") {
		switch kind {
		case replaylog.Begin:
			fromLog, fromSnapshot = NewMachine(), NewMachine()
			logs++
		case replaylog.Entry:
			fromLog.replay(t, data)
			fromSnapshot.replay(t, data)
			entries++
		case replaylog.Snapshot:
			require.NoError(t, fromSnapshot.Restore(data))
			require.Equal(t, data, fromSnapshot.Snapshot(), "log %d", logs)
		case replaylog.Hash:
			for _, m := range []*Machine{fromLog, fromSnapshot} {
				sum := proof.Sum(m.Snapshot())
				require.Equal(t, data, sum[:len(data)], "log %d, after entry %d of all", logs, entries)
			}
		}
	}
	require.Greater(t, entries, 1000)
}
