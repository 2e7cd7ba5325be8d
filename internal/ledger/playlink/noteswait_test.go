package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGatewayThatStartsInAnOutageWaitsForTheOthersNotes(t *testing.T) {
	for took, waits := range map[time.Duration]bool{100 * time.Millisecond: false, 1600 * time.Millisecond: true} {
		wait := newRemote(0, nil).notesWait
		heard := wait.started.Add(took)
		wait.hearLeader(heard)
		require.Equal(t, waits, wait.until.After(heard), "its group answered after %s", took)
	}
}
