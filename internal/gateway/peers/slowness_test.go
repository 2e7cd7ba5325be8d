package peers

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/proof"
)

func withRoom(headroom int) *vitals.Readiness {
	return &vitals.Readiness{Money: true, Copy: true, Workers: true, Headroom: headroom}
}

func slowBy(symptom health.Symptom) *slowReading {
	var s slowReading
	var delays health.Delays
	delays[symptom] = 300 * time.Millisecond
	for range 3 {
		s.Observe(delays[symptom], delays)
	}
	return &s
}

// startedSlowWatch has one other gateway. It returns once those delays count. Nothing then measures for it, so each sleep of its test is a freeze.
func startedSlowWatch(delays health.Delays) *slowWatch {
	s := newSlowWatch(func(time.Time) health.Delays { return delays }, func() int { return 1 })
	s.note("peer", time.Now(), withRoom(1))
	s.measure()
	for delays != (health.Delays{}) && s.measure().Episodes() < 2 {
		time.Sleep(measureEvery)
	}
	s.note("peer", time.Now(), withRoom(1))
	s.measure()
	return s
}

func TestAFreezeShowsToTheFirstRequestAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startedSlowWatch(health.Delays{})
		asked := time.Now()
		time.Sleep(time.Second)
		require.EqualValues(t, 373, s.read().Delay().Milliseconds(), "a peer that asks must hear of it")
		require.Len(t, s.onsets, 1)

		s.note("peer", asked, withRoom(1))
		require.Equal(t, health.Unknown, s.measure().State(), "that answer may be from before a freeze that both had")
		require.False(t, s.note("peer", asked, nil), "its own freeze has timed the question out")
		s.note("peer", time.Now(), withRoom(1))
		require.Equal(t, "its process has frozen, with a mean delay of 373 ms", s.measure().reason())
		require.Equal(t, time.Now(), s.read().avoidedSince)
		require.Len(t, s.turned, 1)
	})
}

func TestAGatewayWhoseFullLinkLosesAnswersStaysAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startedSlowWatch(health.Delays{health.FullLink: 200 * time.Millisecond})
		require.False(t, s.note("peer", time.Now(), nil))
		require.Equal(t, health.DownHere, s.measure().State())
	})
}

func TestAGatewayThatIsTooStarvedToReadAnswersInTimeStaysAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startedSlowWatch(health.Delays{health.Backlog: 800 * time.Millisecond})
		require.Equal(t, health.DownHere, s.measure().State())
		require.False(t, s.note("peer", time.Now(), nil))
		require.Equal(t, health.DownHere, s.measure().State())
	})
}

func TestChannelsMoveToAGatewayThatIsNotAvoidedAndHasRoom(t *testing.T) {
	s, now := newSurvey(), time.Now()
	avoided := withRoom(100)
	avoided.Avoided = true
	s.note(now, "full", withRoom(0))
	s.note(now, "avoided", avoided)
	require.Empty(t, s.move(now, &proof.Header{Channel: "a"}, slowBy(health.Freeze), nil))
	url, _ := s.pick(now, "of a gateway that stops", 0)
	require.Equal(t, "avoided", url)

	s.note(now, "steady", withRoom(1))
	for _, channel := range []string{"a", "b", "c"} {
		require.Equal(t, "steady", s.move(now, &proof.Header{Channel: channel}, slowBy(health.Freeze), nil), "channels that are on air need only some room")
	}
	url, _ = s.pick(now, "new", 0)
	require.Equal(t, "steady", url)
}

func TestChannelsSpreadOverSteadyGatewaysAndPassEmptyOnesThatAreSlow(t *testing.T) {
	s, now, got := newSurvey(), time.Now(), map[string]int{}
	for name, r := range map[string]struct{ channels, delayMs int }{"slow": {0, 250}, "back": {0, 0}, "a": {400, 0}, "b": {400, 5}, "far": {400, 0}} {
		answer := withRoom(10)
		answer.Channels, answer.WaitMs = r.channels, int64(r.delayMs)
		s.note(now, name, answer)
	}
	s.noteDistance("far", true)
	for range 300 {
		s.episode = episode{}
		got[s.move(now, &proof.Header{}, slowBy(health.FullLink), nil)]++
	}
	require.Len(t, got, 3, got)
	for _, name := range []string{"back", "a", "b"} {
		require.Greater(t, got[name], 30, got) // Over eight standard deviations from a third.
		s.note(now, name, nil)
	}
	require.Equal(t, "far", s.move(now, &proof.Header{}, slowBy(health.FullLink), nil))
}

func TestTheFewSteadyGatewaysAmongManySlowOnesTakeAtMostTwiceTheirShare(t *testing.T) {
	s, now := newSurvey(), time.Now()
	note := func(name string, headroom, channels int) {
		answer := withRoom(headroom)
		answer.Channels = channels
		s.note(now, name, answer)
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		note(name, 0, 30)
	}
	note("quick", 10, 80)
	require.Equal(t, "quick", s.move(now, &proof.Header{}, slowBy(health.FullLink), nil))
	note("quick", 10, 81)
	require.Empty(t, s.move(now, &proof.Header{}, slowBy(health.FullLink), nil))
}

func TestASenderThatBringsARefusedSegmentBackIsLeftAloneForAWhile(t *testing.T) {
	s, now := newSurvey(), time.Now()
	s.note(now, "steady", withRoom(1))
	for _, channel := range []string{"stays", "moves"} {
		require.NotEmpty(t, s.move(now, &proof.Header{Channel: channel, Position: 1}, slowBy(health.Freeze), nil))
	}
	require.True(t, s.cameBack(&proof.Header{Channel: "stays", Position: 1}))
	require.True(t, s.cameBack(&proof.Header{Channel: "stays", Position: 2}), "its next segment")
	require.False(t, s.cameBack(&proof.Header{Channel: "moves", Position: 2}), "one that moved, and has returned since")
	s.expire(now.Add(2 * leftAloneFor))
	require.False(t, s.cameBack(&proof.Header{Channel: "stays", Position: 30}))
}

func TestOnlyChannelsThatWouldLoseVideoMoveToAGatewayThatIsNearlyFull(t *testing.T) {
	s, now, busy := newSurvey(), time.Now(), withRoom(10)
	busy.Used = mostUsed
	s.note(now, "busy", busy)
	require.Empty(t, s.move(now, &proof.Header{Channel: "a"}, slowBy(health.Freeze), nil))
	require.Equal(t, "busy", s.move(now, &proof.Header{Channel: "a"}, slowBy(health.FullLink), nil))
}

func TestOneBriefDelayMovesNoChannelAndEachFurtherOneTwiceAsMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, own, budget := newSurvey(), new(slowReading), extra.NewBudget()
		s.note(time.Now(), "steady", withRoom(1000))
		freeze := func() (moved int) {
			own.Observe(time.Second, health.Delays{})
			own.Observe(300*time.Millisecond, health.Delays{health.Freeze: 300 * time.Millisecond})
			own.Compare(make([]health.PeerDelay, 1), 1)
			for s.move(time.Now(), &proof.Header{}, own, budget) != "" && moved < 600 {
				moved++
			}
			return moved
		}
		require.Equal(t, []int{0, 32, 64, 0}, []int{freeze(), freeze(), freeze(), freeze()}, "no segment has been on time to pay for the fourth")
		for range 2000 {
			budget.Listed(0)
		}
		require.Equal(t, []int{256, 512}, []int{freeze(), freeze()})
		own.Observe(10*time.Second, health.Delays{})
		require.Zero(t, freeze(), "the others are forgotten")
		own = new(slowReading)
		own.Observe(time.Second, health.Delays{health.Freeze: time.Second})
		require.NotEmpty(t, s.move(time.Now(), &proof.Header{}, own, budget), "a long one")
	})
}

func TestAGatewayThatRunsOnTimeMeasuresEvenlyAndFindsNoFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measured := 0
		s := newSlowWatch(func(time.Time) health.Delays { measured++; return health.Delays{} }, func() int { return 1 })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second+measureEvery/2)
		defer cancel()
		s.run(ctx)
		require.EqualValues(t, time.Second/measureEvery, measured)
		require.Zero(t, s.read().Delay())
	})
}
