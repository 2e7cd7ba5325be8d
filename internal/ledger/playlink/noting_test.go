package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestANoteThatWaitedOutAnOutageLeavesAsSoonAsTheGroupIsBack(t *testing.T) {
	const toCommit = 30 * time.Millisecond
	for phase := time.Duration(0); phase < noteEvery; phase += noteEvery / 4 {
		simnet.Run(t, phase.String(), func(t *testing.T) {
			c, a := onAirWithEvents(t)
			c.hosts[0].stop()
			time.Sleep(2*timeout + phase)
			go a.KeepNoting(t.Context(), new(source("c", 1, 1).Header()), nil, time.Now(), func() bool { return true })
			time.Sleep(deadlines.Gap + noteEvery - phase)

			c.hosts[0].start()
			for a.Down("c") {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(toCommit)
			view, err := a.Read(a.ctx(), "c", nil)
			require.NoError(t, err)
			require.EqualValues(t, 2, view.Next(), "position 1 is overdue, and shows no gap")
		})
	}
}
