package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A leader that needs 2 s for each answer has not taken the gap reports that were sent meanwhile. See journal/bugs/ledger/read-overtakes-notes-at-a-busy-ledger.md.
func TestReadsWaitForGapReportsAtALeaderThatStaysBehind(t *testing.T) {
	const symptom, answerTakes = "reads no longer wait for gap reports", 2 * time.Second
	if knownbug.Fails(t, symptom) {
		return
	}
	var w gapReportWait
	back := time.Now()
	w.hearLeader(back.Add(-time.Minute))
	w.hearLeader(back)
	for since := answerTakes; since < 30*time.Second; since += answerTakes {
		now := back.Add(since)
		w.hearLeader(now)
		w.hearAnswer(now, now.Add(-answerTakes))
		if since < longestGapReportWait {
			require.True(t, now.Before(w.until))
		}
		require.True(t, now.Before(w.until), "%s after %s", symptom, since)
	}
}
