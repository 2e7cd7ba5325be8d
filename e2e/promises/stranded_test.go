package promises

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
)

func TestABanHoldsThoughOnlyWorkersLinkItsRefereeToTheLedger(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("cuts need root")
	}
	verdict, output, _ := play(t, mutant.Build(t, "./cmd/tombola-lab"), mutant.Build(t, "./cmd/tombola"), "verdict-stranded")
	for _, rule := range verdict.Rules {
		if rule.Promise == "P7" {
			require.Positive(t, rule.Checked, rule.Rule)
		}
	}
	require.NotRegexp(t, `P7 \w+_referee_away`, output, "a cheat was still free 10 s after its finding")
	require.NotContains(t, output, "BROKEN P7")
}
