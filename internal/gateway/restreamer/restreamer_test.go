package restreamer

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/restream"
)

func simulate(t *testing.T, story func(*testing.T, *world, *gateway), hosts ...string) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, hosts...)
		story(t, w, w.startGateway())
	})
}

func requireEveryFrame(t *testing.T, w *world, sessions []session) {
	t.Helper()
	var all []int
	for _, s := range sessions {
		require.Equal(t, numbers(s.pictures[0], s.pictures[0]+len(s.pictures)), s.pictures)
		require.Zero(t, s.pictures[0]%framesPerGOP, "it begins at a keyframe")
		all = append(all, s.pictures...)
	}
	slices.Sort(all)
	require.Equal(t, numbers(0, w.frame), slices.Compact(all))
}

func TestEachFrameIsSentOnceAndInRealTime(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		w.broadcast(g, 10)
		w.end()
		sessions := w.service("a").seen()
		require.Equal(t, 1, len(sessions))
		requireEveryFrame(t, w, sessions)
		require.Equal(t, w.frame, sessions[0].sounds)
		require.True(t, sessions[0].finished)
		for n, came := range sessions[0].came {
			due := w.listedAt[n/framesPerSegment].Add(time.Duration(n%framesPerSegment) * 40 * time.Millisecond)
			require.WithinDuration(t, due, came, 100*time.Millisecond, "picture %d", n)
		}
		require.Equal(t, "live, idle", w.told("a"))
	}, "a")
}

func TestAnEncodersReconnectKeepsTheConnectionAndItsTimestamps(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		w.broadcast(g, 3)
		time.Sleep(8 * time.Second)
		w.zero = w.frame
		w.broadcast(g, 3)
		w.end()
		sessions := w.service("a").seen()
		require.Equal(t, 1, len(sessions))
		requireEveryFrame(t, w, sessions)
		require.IsIncreasing(t, sessions[0].stamps)
		last := len(sessions[0].came) - 1
		require.WithinDuration(t, sessions[0].came[0].Add(duration(sessions[0].stamps[last])), sessions[0].came[last], 1100*time.Millisecond, "they count its absence")
		require.Equal(t, "live, idle", w.told("a"))
	}, "a")
}

func TestAServiceThatHangsUpForWantOfVideoHasNotFailed(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		w.broadcast(g, 3)
		time.Sleep(12 * time.Second)
		w.service("a").sessions[0].abort()
		w.broadcast(g, 3)
		time.Sleep(time.Minute) // The playlist stays open, and silent.
		requireEveryFrame(t, w, w.service("a").seen())
		require.Equal(t, "live, idle", w.told("a"))
	}, "a")
}

func TestARestreamStaysAtItsGatewayWhenItsChannelMoves(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, first *gateway) {
		w.broadcast(first, 3)
		w.broadcast(w.startGateway(), 20)
		w.with(func() { // A new leader.
			w.roster = playlist.Roster{}
			w.beginEpoch()
		})
		w.broadcast(first, 3)
		w.end()
		require.Equal(t, 1, len(w.service("a").seen()))
		requireEveryFrame(t, w, w.service("a").seen())
	}, "a")
}

func TestTheNextGatewayGoesOnWhereTheLastStoppedAndCatchesUp(t *testing.T) {
	for name, fault := range map[string]func(*world, *gateway){
		"killed":   func(_ *world, g *gateway) { g.kill() },
		"cut off":  func(w *world, g *gateway) { w.with(func() { g.cutOff = true }) },
		"draining": func(w *world, g *gateway) { w.with(func() { g.draining = true }) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world, first *gateway) {
				w.broadcast(first, 4)
				time.Sleep(700 * time.Millisecond)
				fault(w, first)
				second := w.startGateway()
				w.broadcast(second, 5)
				w.with(func() { first.cutOff = false })
				w.broadcast(second, 5)
				w.end()
				sessions := w.service("a").seen()
				require.Equal(t, 2, len(sessions))
				requireEveryFrame(t, w, sessions)
				require.True(t, sessions[0].closed && !sessions[0].finished)
				require.Less(t, sessions[0].pictures[len(sessions[0].pictures)-1], 4*framesPerSegment, "the first sent nothing without its lease")
				next, last := sessions[1], len(sessions[1].came)-1
				caughtUp := duration(next.stamps[last]) - next.came[last].Sub(next.came[0])
				require.True(t, caughtUp > mostAhead/2 && caughtUp <= mostAhead+2*writeEvery, caughtUp)
				require.Equal(t, "live, idle", w.told("a"))
			}, "a")
		})
	}
}

func TestFailingAndSlowServicesHarmNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		down, slow := w.service("down"), w.service("slow")
		down.refusal, slow.perPicture = restream.Unreachable, 80*time.Millisecond
		w.broadcast(g, 30)
		require.Equal(t, "failed unreachable", w.told("down"))
		require.Equal(t, "live, failed too_slow", w.told("slow"))
		tries := slow.seen()
		require.Greater(t, tries[1].pictures[0], slices.Max(tries[0].pictures), "it is connected again at the newest video")
		returned := w.frame
		down.with(func() { down.refusal = nil })
		w.broadcast(g, 10)
		w.end()
		require.Equal(t, "failed unreachable, live, idle", w.told("down"))
		require.GreaterOrEqual(t, down.seen()[0].pictures[0], returned-2*framesPerGOP, "it gets no old video")
		require.Equal(t, 1, len(w.service("good").seen()))
		requireEveryFrame(t, w, w.service("good").seen())
	}, "good", "down", "slow")
}

func TestADroppedConnectionIsMadeAgainWithNoFrameLost(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		w.broadcast(g, 10)
		time.Sleep(time.Second)
		w.service("a").sessions[0].abort()
		w.broadcast(g, 5)
		w.end()
		requireEveryFrame(t, w, w.service("a").seen())
		require.Equal(t, "live, failed disconnected, live, idle", w.told("a"))
	}, "a")
}

func TestRestreamsAreAddedAndRemovedOnAir(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		w.broadcast(g, 4)
		w.add("a")
		w.broadcast(g, 3)
		w.with(func() { w.restreams = nil })
		time.Sleep(2 * renewEvery)
		removed := w.service("a").seen()
		require.True(t, removed[0].closed)
		require.Equal(t, 2*framesPerGOP, removed[0].pictures[0], "the keyframe of the next segment")
		w.broadcast(g, 3)
		require.Equal(t, removed, w.service("a").seen())
		require.Equal(t, "live, idle", w.told("a"))
	})
}

func TestWhatAServiceMissedOfAnEndedBroadcastIsNotSentWithTheNext(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		s := w.service("a")
		s.refusal = restream.Unreachable
		w.broadcast(g, 5)
		w.end()
		s.with(func() { s.refusal = nil })
		w.zero = w.frame
		w.broadcast(g, 3)
		w.end()
		require.Equal(t, numbers(w.zero, w.frame), s.seen()[0].pictures)
	}, "a")
}

func TestAServiceThatKeepsUpGetsAllOfABacklog(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		w.with(func() { w.keptFor = 25 * time.Second })
		w.burst(g, 30)
		w.end()
		w.zero = w.frame
		w.broadcast(g, 1) // It begins and ends while the last is being sent.
		w.end()
		time.Sleep(30 * time.Second)
		sessions := w.service("a").seen()
		require.Len(t, sessions, 2)
		require.Equal(t, numbers(0, w.frame), slices.Concat(sessions[0].pictures, sessions[1].pictures))
		require.Equal(t, "live, idle, live, idle", w.told("a"))
		w.with(func() {
			require.Equal(t, []int{0}, slices.Compact(slices.Collect(maps.Values(w.lent))), "every loan has ended")
		})
	}, "a")
}

func TestARestreamBeginsWithAFirstSegmentThatWasReadyAfterLaterOnes(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		g.Listed(channel, 2)
		w.broadcast(g, 3)
		w.end()
		require.Equal(t, numbers(0, w.frame), w.service("a").seen()[0].pictures)
	}, "a")
}

func TestAGatewayThatWasCutOffSendsAndReportsNothingStale(t *testing.T) {
	for _, away := range []time.Duration{0, 10 * time.Second, time.Minute} {
		simulate(t, func(t *testing.T, w *world, first *gateway) {
			w.broadcast(first, 4)
			w.with(func() { first.cutOff = true })
			w.broadcast(w.startGateway(), 15)
			require.Equal(t, "live", w.told("a"))
			w.end()
			before := w.service("a").seen()
			require.Len(t, before, 2)
			require.Less(t, before[1].came[0].Sub(before[0].came[len(before[0].came)-1]), 4*time.Second)

			time.Sleep(away)
			w.with(func() { first.cutOff = false })
			time.Sleep(time.Minute)
			require.Equal(t, before, w.service("a").seen())
			require.Regexp(t, "^live, idle(, idle)?$", w.told("a"))
		}, "a")
	}
}

func TestAnOutageOfTheLedgerMovesNoRestream(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, holder *gateway) {
		w.broadcast(holder, 2)
		other := w.startGateway()
		w.broadcast(other, 2)
		time.Sleep(1100 * time.Millisecond)
		w.with(func() { w.ledgerDown = true })
		time.Sleep(8 * time.Second)
		// The same leader wakes, and another gateway's request comes before the holder's, and before the next epoch.
		w.with(func() {
			answer := w.roster.LeaseRestreams(time.Now(), w.machine, []*pb.RestreamLease{{Channel: channel, Id: "a", Holder: 2}})
			require.NotEqualValues(t, 2, answer[0].Holder)
			w.beginEpoch()
			w.ledgerDown = false
		})
		w.broadcast(other, 4)
		w.end()
		require.Len(t, w.service("a").seen(), 1)
		requireEveryFrame(t, w, w.service("a").seen())
		require.Equal(t, "live, idle", w.told("a"))
	}, "a")
}

func TestABroadcastThatEndsInALongOutageIsReportedIdleAfterIt(t *testing.T) {
	simulate(t, func(t *testing.T, w *world, g *gateway) {
		w.broadcast(g, 4)
		w.with(func() { w.ledgerDown = true })
		time.Sleep(time.Minute)
		require.Equal(t, "live", w.told("a"))
		before := w.service("a").seen()
		require.True(t, before[0].closed)
		w.with(func() { w.roster, w.ledgerDown = playlist.Roster{}, false; w.beginEpoch() })
		w.end()
		require.Equal(t, before, w.service("a").seen())
		require.Equal(t, "live, idle", w.told("a"))
	}, "a")
}

func TestAnEarlierHolderDoesNotTakeBackALeaseThatItsSuccessorHasReleased(t *testing.T) {
	simulate(t, func(t *testing.T, _ *world, g *gateway) {
		ask := func(holder, next uint64, released bool) *pb.RestreamLease {
			lease := &pb.RestreamLease{Channel: channel, Id: "a", Holder: holder, Next: &next, State: "live", Released: released}
			return g.LeaseRestreams(t.Context(), []*pb.RestreamLease{lease})[0]
		}
		ask(2, 9, true)
		require.EqualValues(t, 2, ask(1, 5, false).Holder)
		require.EqualValues(t, 9, ask(1, 5, true).GetNext())
	})
}
