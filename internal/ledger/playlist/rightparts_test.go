package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// The gateway has both outputs, and names the one part that differs. The referee has only a hash of the worker's, and names the whole.
func TestAVerdictOnAWholeLeavesItsRightParts(t *testing.T) {
	const symptom = "its right first parts are withdrawn too"
	if knownbug.Fails(t, symptom) {
		return
	}
	l := showingTwoParts(t)
	l.listLastPart(t)
	l.findWrong(t, 23)
	l.findWrong(t, 20)
	require.ElementsMatch(t, []byte{23, 20}, numbersOf(l.machine.View("news").Withdrawals), symptom)
}
