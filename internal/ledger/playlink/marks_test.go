package playlink

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// view reads channel c as a viewer does.
func (g *gateway) view() (next proof.Position, took time.Duration) {
	g.cluster.t.Helper()
	began := time.Now()
	view, err := NewRelays(g.Client, nil).Read(g.ctx(), "c", nil)
	require.NoError(g.cluster.t, err)
	return view.Next(), time.Since(began)
}

func (g *gateway) requirePromptViews(period time.Duration) {
	g.cluster.t.Helper()
	for until := time.Now().Add(period); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
		_, took := g.view()
		require.Less(g.cluster.t, took, 50*time.Millisecond, "a read waited")
	}
}

func TestAfterAnOutageReadsWaitForAsLongAsTheLastGatewayNeeds(t *testing.T) {
	for _, needs := range []time.Duration{0, 700 * time.Millisecond, 2500 * time.Millisecond} {
		simnet.Run(t, needs.String(), func(t *testing.T) {
			c, slow := onAirWithEvents(t)
			quick := c.gateway("quick")
			time.Sleep(time.Second)
			c.hosts[0].stop()
			go slow.reportGapThroughOutage(1, time.Now())
			time.Sleep(7 * time.Second)

			slow.freeze(true, c.hosts...)
			c.hosts[0].start()
			c.until("the group is back", func() bool { return !quick.Down("c") })
			time.AfterFunc(needs, func() { slow.freeze(false, c.hosts...) })
			next, took := quick.view()
			require.EqualValues(t, 2, next, "position 1 is overdue, and shows no gap")
			require.Less(t, took, needs+400*time.Millisecond)
		})
	}
}

// The leader is heard all along, so no gateway sees an outage.
func TestReadsWaitForReportsThatASlowLedgerHasYetToAnswer(t *testing.T) {
	simnet.Run(t, "slow", func(t *testing.T) {
		c, a := onAirWithEvents(t)
		b, idle, end := c.gateway("b"), c.gateway("idle"), time.Now()
		const answered = 9 * time.Second
		time.AfterFunc(answered, b.Owe("c", end.Add(deadlines.Gap)))
		time.AfterFunc(answered, a.Owe("c", end.Add(deadlines.Gap)))
		time.AfterFunc(answered-100*time.Millisecond, func() { a.reportGapThroughOutage(1, end) })

		idle.view()
		idle.requirePromptViews(deadlines.Gap - 300*time.Millisecond)
		time.Sleep(time.Until(end.Add(deadlines.Gap)))
		next, _ := idle.view()
		require.EqualValues(t, 2, next, "position 1 is overdue, and shows no gap")
	})
}

// A segment is watched, and then reported. Its date is worked out afresh at each step.
func TestAPositionThatIsOwedAgainKeepsItsTime(t *testing.T) {
	simnet.Run(t, "again", func(t *testing.T) {
		_, g := onAirWithEvents(t)
		due := time.Now().Add(deadlines.Gap)
		told := g.Owe("c", due)
		for step := range deadlines.Gap / time.Second {
			time.Sleep(time.Second)
			next := g.Owe("c", due.Add(-step*time.Millisecond))
			told()
			told = next
		}
		time.AfterFunc(time.Second, told)
		time.Sleep(time.Second / 2)
		_, took := g.view()
		require.GreaterOrEqual(t, took, time.Second/2)
	})
}

// Its lease would make the gap 6 s after the end that was expected.
func TestReadsWaitForTheNewsOfAnEarlyEnd(t *testing.T) {
	simnet.Run(t, "early", func(t *testing.T) {
		c, slow := onAirWithEvents(t)
		quick, src := c.gateway("quick"), source("c", 1, 1)
		quick.view()
		claim := slow.Claim(t.Context(), new(src.Header()), time.Now().Add(deadlines.SegmentLength), nil)
		defer claim.Close()
		_, err := claim.Take(t.Context())
		require.NoError(t, err)

		slow.mute.Store(true)
		quick.mute.Store(true)
		claim.End(&segment.Trailer{Source: *src, Ingested: time.Now()}, true)
		due := time.Now().Add(deadlines.Gap)
		time.Sleep(time.Until(due))
		require.Equal(t, due, slow.group("c").exchangeMarks(due.Add(time.Hour), true, time.Time{}))
		slow.mute.Store(false)
		quick.mute.Store(false)
		c.until("the group is back", quick.Ready)
		next, _ := quick.view()
		require.EqualValues(t, 2, next)
		quick.requirePromptViews(deadlines.Gap)
	})
}

func TestOneSickGatewayHoldsNoRead(t *testing.T) {
	for name, fail := range map[string]func(*gateway){
		"dead":   func(g *gateway) { g.stop() },
		"frozen": func(g *gateway) { g.freeze(true, g.cluster.hosts...) },
		"mute":   func(g *gateway) { g.mute.Store(true) },
		"stuck":  func(g *gateway) { g.Owe("c", time.Now().Add(-time.Hour)) },
		"flapping": func(g *gateway) {
			g.Owe("c", time.Now())
			go func() {
				for frozen := true; g.cluster.t.Context().Err() == nil; frozen = !frozen {
					g.freeze(frozen, g.cluster.hosts...)
					time.Sleep(map[bool]time.Duration{true: 3200 * time.Millisecond, false: 300 * time.Millisecond}[frozen])
				}
			}()
		},
	} {
		for others := 1; others <= 2; others++ {
			simnet.Run(t, fmt.Sprint(name, " beside ", others), func(t *testing.T) {
				c, well := onAirWithEvents(t)
				if others > 1 {
					c.gateway("third")
				}
				sick := c.gateway("sick")
				time.Sleep(time.Second)
				fail(sick)
				well.requirePromptViews(15 * time.Second)
			})
		}
	}
}

func TestPositionsThatKeepComingOverdueHoldNoRead(t *testing.T) {
	simnet.Run(t, "overdue", func(t *testing.T) {
		_, g := onAirWithEvents(t)
		g.view()
		for range 100 {
			time.AfterFunc(time.Second, g.Owe("c", time.Now().Add(-time.Hour)))
			g.requirePromptViews(100 * time.Millisecond)
		}
	})
}

func TestAGatewayThatDiedInAnOutageIsNotWaitedForLong(t *testing.T) {
	simnet.Run(t, "dead", func(t *testing.T) {
		c, dead := onAirWithEvents(t)
		alive := c.gateway("alive")
		time.Sleep(time.Second)
		c.hosts[0].stop()
		dead.stop()
		time.Sleep(7 * time.Second)
		c.hosts[0].start()
		c.until("the group is back", func() bool { return !alive.Down("c") })
		_, took := alive.view()
		require.InDelta(t, markPatience.Seconds(), took.Seconds(), 0.3)
	})
}

func TestAnElectionHoldsNoReadForMarks(t *testing.T) {
	simnet.Run(t, "election", func(t *testing.T) {
		c := newCluster(t, 3, 1)
		a, b := c.gateway("a"), c.gateway("b")
		a.start("c", 1)
		time.Sleep(time.Second)
		b.stop()
		c.leader("c").kill()
		c.leader("c")
		time.Sleep(heartbeatInterval)
		a.requirePromptViews(10 * time.Second)
	})
}

func TestANewGatewayAnswersViewersAtOnce(t *testing.T) {
	simnet.Run(t, "new", func(t *testing.T) {
		c, _ := onAirWithEvents(t)
		time.Sleep(time.Second)
		g := c.gateway("new")
		_, took := g.view()
		require.Less(t, took, 2*heartbeatInterval)
		require.False(t, g.HoldsFirstReads())
	})
}

// withoutMark returns an echo as a gateway of version 8 sends it.
func withoutMark(e *echo) []byte {
	whole := canon.Marshal(e)
	return whole[:len(whole)-len(canon.Marshal(&e.Mark))-len(canon.Marshal(&e.CutOff))]
}

func TestAGatewayOfVersion8GetsASecondAfterEachOutage(t *testing.T) {
	simnet.Run(t, "gateway", func(t *testing.T) {
		table, began := markTable{gateways: map[uint64]*gatewayMark{}}, time.Now()
		for range 2 {
			for back := time.Now(); time.Since(back) < 2*time.Second; time.Sleep(heartbeatInterval) {
				b := heartbeat{Sent: time.Since(began), Groups: []groupStatus{{Term: 1}}}
				var e echo
				require.NoError(t, canon.Unmarshal(withoutMark(&echo{Sent: b.Sent}), &e))
				table.follow(&b)
				table.hear(b.Sent, &e, 0)
				least, _ := table.least(&b, func() bool { return true })
				require.Equal(t, time.Since(back) >= v8ReportsTake, least > b.Sent)
			}
			time.Sleep(deadlines.Gap)
		}
	})
}

func TestWithALeaderOfVersion8ReadsWaitASecondAfterEachOutage(t *testing.T) {
	simnet.Run(t, "leader", func(t *testing.T) {
		c := newCluster(t, 1, 1)
		client := NewClient(c.network, c.hosts[0].id)
		b := heartbeat{Groups: []groupStatus{{Term: 1}}}
		for range 2 {
			for back := time.Now(); time.Since(back) < 2*time.Second; time.Sleep(heartbeatInterval) {
				client.exchangeMarks(&b)
				moved, err := client.groups[0].markBefore(time.Now())
				require.NoError(t, err)
				require.Equal(t, time.Since(back) >= v8ReportsTake, moved == nil)
			}
			time.Sleep(deadlines.Gap)
		}
	})
}
