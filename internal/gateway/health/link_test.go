package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALinkIsFullOnlyIfMostPathsAreCongested(t *testing.T) {
	good, lossy, queued, idle := Path{Packets: 100}, Path{Packets: 100, Lost: 5}, Path{Packets: 2, Queue: 200 * time.Millisecond}, Path{Packets: 2}
	ledgers := func(n int, p Path) []Path { return slices.Repeat([]Path{p}, n) }
	gateways := func(n int, p Path) []Path {
		p.ToGateway = true
		return ledgers(n, p)
	}
	for name, c := range map[string]struct {
		paths []Path
		full  bool
	}{
		"no witness":                   {nil, false},
		"idle paths":                   {gateways(9, idle), false},
		"a shallow queue that drops":   {append(gateways(4, lossy), gateways(3, good)...), true},
		"a deep queue that holds":      {append(gateways(1, queued), ledgers(3, queued)...), true},
		"idle paths outvote nothing":   {append(gateways(3, lossy), gateways(9, idle)...), true},
		"half of the peers are narrow": {append(gateways(4, lossy), gateways(4, good)...), false},
		"two peers alone":              {gateways(2, lossy), false},
		"the ledger's line is bad":     {append(ledgers(5, lossy), gateways(2, good)...), false},
		"so, and gateways are idle":    {append(ledgers(5, lossy), gateways(2, idle)...), false},
		"a line that loses 1%":         {gateways(9, Path{Packets: 1000, Lost: 10}), false},
		"acknowledgements held back":   {gateways(9, Path{Packets: 20, Queue: 45 * time.Millisecond}), false},
	} {
		require.Equal(t, c.full, JudgeLink(c.paths).Full, name)
	}
}
