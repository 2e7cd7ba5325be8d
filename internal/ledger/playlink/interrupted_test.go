package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// broadcastEvents takes channel c's events, and returns each one's broadcast and turn.
func (g *gateway) broadcastEvents() (events [][2]uint64) {
	for round := (outbox.Round{}); ; {
		collected, err := g.Outbox(g.Group("c")).Collect(g.ctx(), round)
		require.NoError(g.cluster.t, err)
		if round.Answers = nil; len(collected.Notices) == 0 {
			return events
		}
		for _, n := range collected.Notices {
			round.Answers = append(round.Answers, outbox.Answer{Number: n.Number, Taken: true})
			events = append(events, event(n.Broadcast, n.Turn))
		}
	}
}

func event(broadcast uint64, turn outbox.Turn) [2]uint64 {
	return [2]uint64{broadcast, uint64(turn)}
}

func TestABroadcastEndsAsInterruptedAfterAnOutageOfOverADay(t *testing.T) {
	for name, c := range map[string]struct {
		broadcast uint64
		then      outbox.Turn
	}{
		"its sender starts another":    {2, outbox.Started},
		"its sender was only mistaken": {1, outbox.Resumed},
	} {
		simnet.Run(t, name, func(t *testing.T) {
			a := newCluster(t, 1, 1).gateway("a")
			a.Announce = playlist.AnnounceAll
			a.start("other", 1)
			time.Sleep(playview.OffAir) // No group is younger than that after an outage.
			a.start("c", 1)
			require.True(t, a.list(source("c", 1, 0), time.Now()))
			for range 2 {
				_, err := a.Open(a.ctx(), source("c", 1, playlist.MaxLeap+1000), time.Now())
				require.ErrorIs(t, err, playview.ErrTooFarAhead)
			}
			if c.broadcast == 2 {
				a.start("c", 2)
			}
			require.True(t, a.list(source("c", c.broadcast, 1), time.Now()))
			require.Equal(t, [][2]uint64{event(1, outbox.Started), event(1, outbox.Interrupted), event(c.broadcast, c.then)}, a.broadcastEvents())
		})
	}
}
