package playlink

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

func (c *clocks) age(now time.Duration, ingested playlist.Reading) time.Duration {
	b := pb.Batch{Commands: []*pb.Command{{Clock: ingested.Clock, ClockMs: ingested.Ms}}}
	c.stamp(now, &b)
	return time.Duration(b.Commands[0].AgeMs) * time.Millisecond
}

func TestNoDelayOrDriftMakesASegmentLookYoung(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := clocks{known: map[uint64]timedEcho{}}
		offset, drift := rapid.Int64Range(0, 1e15).Draw(t, "offset"), rapid.Float64Range(-0.001, 0.001).Draw(t, "drift")
		gateway := func(now time.Duration) playlist.Reading {
			return playlist.Reading{Clock: 1, Ms: (time.Duration(offset) + now + time.Duration(float64(now)*drift)).Milliseconds()}
		}
		delay := rapid.SampledFrom([]time.Duration{0, 300 * time.Microsecond, 40 * time.Millisecond, 15 * time.Second})
		var now time.Duration
		for range 20 {
			sent, there := now, delay.Draw(t, "there")
			now += there + delay.Draw(t, "back")
			require.True(t, c.observe(now, echo{Sent: sent, Received: gateway(sent + there)}))
			ingested := gateway(now)
			now += delay.Draw(t, "work")
			age, truth := c.age(now, ingested), time.Duration(gateway(now).Ms-ingested.Ms)*time.Millisecond
			require.GreaterOrEqual(t, age, truth)
			require.LessOrEqual(t, age, truth+there+(now-sent)/100+5*time.Millisecond, "nor much older than the last echo allows")
		}
	})
}

func TestAnEchoThatWasHeldUpHidesNoStaleListing(t *testing.T) {
	c := clocks{known: map[uint64]timedEcho{}}
	c.observe(time.Millisecond, echo{Received: playlist.Reading{Clock: 1}})
	c.observe(1100*time.Millisecond, echo{Sent: 100 * time.Millisecond, Received: playlist.Reading{Clock: 1, Ms: 100}})
	early, late := &pb.Decide{Expires: 200}, &pb.Decide{Expires: 1100}
	c.stamp(1100*time.Millisecond, &pb.Batch{Commands: []*pb.Command{{Clock: 1, Op: &pb.Command_Decide{Decide: early}}, {Clock: 1, Op: &pb.Command_Decide{Decide: late}}}})
	require.Equal(t, []bool{true, false}, []bool{early.Stale, late.Stale})
}

func TestAnUnknownClockProvesNothing(t *testing.T) {
	c := clocks{known: map[uint64]timedEcho{}}
	require.Equal(t, math.MaxUint32*time.Millisecond, c.age(0, playlist.Reading{Clock: 7}))
}

func TestTheTableOfClocksIsBounded(t *testing.T) {
	c := clocks{known: map[uint64]timedEcho{}}
	for id := range uint64(playlist.MaxReadings) {
		c.known[id] = timedEcho{}
	}
	late := echo{Sent: 2 * clockMemory, Received: playlist.Reading{Clock: 1 << 40}}
	require.False(t, c.observe(0, echo{Received: late.Received}))
	require.True(t, c.observe(late.Sent, late))
	require.Len(t, c.known, 1)
}

func TestChannelsSpreadEvenlyAndStayPut(t *testing.T) {
	var counts [8]int
	for i := range 6000 {
		counts[groupOf(fmt.Sprintf("channel-%d", i), len(counts))]++
	}
	require.Equal(t, [8]int{732, 762, 748, 748, 750, 736, 734, 790}, counts, "stored state depends on this mapping")
}
