package cell_test

import (
	"io"
	"testing"

	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/replaylog"
)

// stateless stands for the playlist group whose log the cell shares.
type stateless struct{ raft.Machine }

func (stateless) Freeze() func(io.Writer) error { return func(io.Writer) error { return nil } }

// Commit 1dcd928f recorded the logs of its own tests and simulations. These were picked so that each branch of its code that any took
// is taken up to four times.
func TestALogOfVersion8ReplaysToTheReleasedBytes(t *testing.T) {
	replaylog.RequireReplay(t, "testdata/released-1dcd928f.gz", func() replaylog.Machine { return cell.New().Share([]raft.Machine{stateless{}})[0] })
}
