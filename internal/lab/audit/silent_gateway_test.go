package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// P10 promises one charge, and not one purchase. See journal/bugs/payments/bought-again-on-a-busy-host.md.
func TestATakeoverFromAGatewayThatItsHostSilencedBreaksNoRule(t *testing.T) {
	if knownbug.Fails(t, "a rendition is bought once") {
		return
	}
	w := newWorld(t)
	w.silence(-sec, 415*ms)
	task, _ := w.work(other, 420*ms, w.right)
	task.Gateway = 1
	require.Empty(t, w.audit(t).Violations)
}
