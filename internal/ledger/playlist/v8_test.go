package playlist

import (
	"testing"

	"github.com/tombola-live/tombola/internal/testutil/replaylog"
)

type replayed struct {
	*Machine
	t *testing.T
}

func (r replayed) Apply(entry []byte) any {
	r.replay(r.t, entry)
	return nil
}

// Commit 1dcd928f recorded the logs of its own tests and simulations. These were picked so that each branch of its code that any took
// is taken up to four times.
func TestALogOfVersion8ReplaysToTheReleasedBytes(t *testing.T) {
	replaylog.RequireReplay(t, "testdata/released-1dcd928f.gz", func() replaylog.Machine { return replayed{NewMachine(), t} })
}
