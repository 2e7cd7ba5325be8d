package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
)

func TestNoSenderIsBlamedWhileAnotherGatewayIsSlowOrFull(t *testing.T) {
	for name, c := range map[string]struct {
		answer       *vitals.Readiness
		absent, calm bool
	}{
		"well":            {answer: &vitals.Readiness{Money: true, Headroom: 1}, calm: true},
		"gone long since": {absent: true, calm: true},
		"slow":            {},
		"full":            {answer: &vitals.Readiness{Money: true}},
		"cut off":         {answer: &vitals.Readiness{Headroom: 1}},
	} {
		w := &Watch{startedAt: time.Now().Add(-time.Hour)}
		w.notePeer(&v1.Gateway{Absent: c.absent}, c.answer)
		require.Equal(t, c.calm, w.Calm(), name)
	}
}
