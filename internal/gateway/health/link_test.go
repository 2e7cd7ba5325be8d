package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALinkIsFullOnlyIfMostPathsAreCongested(t *testing.T) {
	good, lossy, queued, idle := Path{Packets: 100}, Path{Packets: 100, Lost: 5}, Path{Packets: 2, Queue: 200 * time.Millisecond}, Path{Packets: 2}
	times := func(n int, p Path) []Path { return slices.Repeat([]Path{p}, n) }
	for name, c := range map[string]struct {
		paths       []Path
		full, clear bool
	}{
		"no witness":                   {nil, false, false},
		"idle paths":                   {times(9, idle), false, false},
		"a shallow queue that drops":   {append(times(4, lossy), times(3, good)...), true, false},
		"a deep queue that holds":      {times(3, queued), true, false},
		"idle paths outvote nothing":   {append(times(3, lossy), times(9, idle)...), true, false},
		"half of the peers are narrow": {append(times(4, lossy), times(4, good)...), false, true},
		"two peers alone":              {times(2, lossy), false, false},
		"a line that loses 1%":         {times(9, Path{Packets: 1000, Lost: 10}), false, true},
		"acknowledgements held back":   {times(9, Path{Packets: 20, Queue: 45 * time.Millisecond}), false, true},
	} {
		link := JudgeLink(c.paths)
		require.Equal(t, [2]bool{c.full, c.clear}, [2]bool{link.Full, link.Clear}, name)
	}
}
