package playlist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/rank"
)

// send lists a channel's next segment, with a reconnect window of so many seconds.
func (l *leader) send(t *testing.T, channel string, windowS uint32) {
	ch := l.machine.channels[channel]
	decide := decideOf(l.openOf(channel, ch.broadcast.Number, ch.next(), fmt.Sprint(ch.next()), 1, 0), listingBy("one"), l.machine.now+30_000)
	decide.GetDecide().Reconnect = &pb.ReconnectSettings{WindowS: windowS}
	require.Zero(t, l.apply(decide).Results[0].Refusal)
}

func (l *leader) rankOf(channel string) rank.Rank {
	return rank.Of(channel, 0, l.machine.SinceMs(channel))
}

func TestAChannelKeepsItsPlaceThroughRefusalsRestartsAndOutages(t *testing.T) {
	l := newLeader()
	l.wall = 1e12
	l.apply(newStart("c", "first"))
	since := l.machine.SinceMs("c")
	require.EqualValues(t, l.wall, since)
	for range 60 {
		l.wait(2000)
		l.send(t, "c", 0)
	}
	for range 20 {
		l.wait(2000)
		l.apply(as("note", l.openOf("c", 1, l.machine.channels["c"].next(), "refused", 1, 0)))
	}
	l.elect(60_000, 0)
	l.apply(newStart("c", "failover"))
	l.send(t, "c", 0)
	l.restart(t)
	require.Equal(t, since, l.machine.SinceMs("c"))
	require.Equal(t, since, l.machine.View("c").SinceMs)

	l.apply(newEnd("c", 2, l.machine.channels["c"].next()))
	l.wait(10_000)
	require.Zero(t, l.machine.View("c").SinceMs)
}

func TestNoTenantGetsAheadOfAChannelThatIsOnAir(t *testing.T) {
	const window = 600
	for name, comeBack := range map[string]func(*testing.T, *leader){
		"by resuming an idle broadcast": func(t *testing.T, l *leader) { l.send(t, "early", 0) },
		"by a reconnect window":         func(_ *testing.T, l *leader) { l.apply(newStart("early", "again")) },
		"by a sender's old connection":  func(_ *testing.T, l *leader) { l.apply(l.from(newStart("early", "again"), 1, 1e6)) },
		"by a report of a gap": func(t *testing.T, l *leader) {
			l.apply(as("note", l.openOf("early", 1, 1, "refused", 1, 0)))
			l.send(t, "early", window)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader()
			l.wall = 1e12
			l.apply(newStart("early", "first"))
			l.send(t, "early", window)
			l.wait(playview.OffAir.Milliseconds())
			l.apply(newStart("honest", "first"))
			l.wait(1)
			require.Negative(t, l.rankOf("honest").Compare(l.rankOf("early")))
			comeBack(t, l)
			l.restart(t)
			require.NotZero(t, l.machine.SinceMs("early"))
			require.Negative(t, l.rankOf("honest").Compare(l.rankOf("early")))
			require.Equal(t, l.machine.SinceMs("early"), l.machine.View("early").SinceMs)
		})
	}
}

func TestAChannelThatHardlySendsHoldsNoPlace(t *testing.T) {
	for name, keepAlive := range map[string]func(*testing.T, *leader, int){
		"restarts": func(_ *testing.T, l *leader, i int) { l.apply(newStart("early", fmt.Sprint(i))) },
		"gaps": func(_ *testing.T, l *leader, _ int) {
			for range 5 {
				l.apply(as("note", l.openOf("early", 1, l.machine.channels["early"].next(), "unsent", 1, 0)))
			}
		},
		"few segments": func(t *testing.T, l *leader, _ int) { l.send(t, "early", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader()
			l.wall = 1e12
			l.apply(newStart("early", "first"))
			l.wait(1)
			l.apply(newStart("uploader", "first"))
			for i := range 6 {
				l.wait(10_000)
				keepAlive(t, l, i)
				for range 5 {
					l.send(t, "uploader", 0)
				}
				l.restart(t)
			}
			require.EqualValues(t, l.wall+1, l.machine.SinceMs("uploader"))
			require.Negative(t, l.rankOf("uploader").Compare(l.rankOf("early")))
		})
	}
}
