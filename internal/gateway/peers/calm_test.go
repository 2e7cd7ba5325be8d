package peers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

func TestNoSenderIsBlamedWhileAnotherGatewayIsSlowOrFull(t *testing.T) {
	for name, c := range map[string]struct {
		answer *vitals.Readiness
		calm   bool
	}{
		"well":    {answer: &vitals.Readiness{Money: true, Headroom: 1}, calm: true},
		"slow":    {},
		"full":    {answer: &vitals.Readiness{Money: true}},
		"cut off": {answer: &vitals.Readiness{Headroom: 1}},
	} {
		require.Equal(t, c.calm, !isTroubled(c.answer), name)
	}
}
