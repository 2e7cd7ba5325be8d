package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func TestJobThatNobodyCouldCheckIsNotBought(t *testing.T) {
	for name, test := range map[string]struct {
		segment func(*outcome)
		fleet   []Member
	}{
		"its channel checks all":          {func(o *outcome) { o.CheckPercent = 100 }, []Member{{Operator: "a"}, {Operator: "a"}}},
		"it was sent again":               {func(o *outcome) { o.Resent = true }, []Member{{Operator: "a"}}},
		"its worker is on probation":      {func(*outcome) {}, []Member{{Operator: "a", Probation: 20}}},
		"the other operator is expensive": {func(o *outcome) { o.Resent = true }, []Member{{Operator: "a"}, {Operator: "b", Rate: ticket.DefaultRateCap + 1}}},
		"the other has another build":     {func(o *outcome) { o.Resent = true }, []Member{{Operator: "a"}, {Operator: "b", Engine: "other"}}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(0, 0)
			for _, m := range test.fleet {
				w.join(m, false)
			}
			o := w.stream(0, test.segment)
			w.until(t, func() bool { return o.done })
			require.Empty(t, w.tickets)
			require.True(t, o.NoChecker)

			o = w.stream(0, test.segment)
			w.run(segmentTime + time.Second)
			w.join(Member{}, true)
			w.until(t, func() bool { return o.done })
			requireComplete(t, o)
			require.False(t, o.NoChecker)
		})
	}
}
