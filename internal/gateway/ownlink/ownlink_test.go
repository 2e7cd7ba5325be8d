package ownlink

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

type fakeConn struct {
	name  string
	heard time.Time
	path  transport.Path
}

func (c *fakeConn) Peer() identity.Peer  { return identity.Peer{Name: c.name, Role: proof.RoleGateway} }
func (c *fakeConn) Heard() time.Time     { return c.heard }
func (c *fakeConn) Path() transport.Path { return c.path }

// A rig is a link that drops a tenth of every path's packets while it is offered more than its capacity. Rates are in bytes a second.
type rig struct {
	*Monitor
	conns                       []*fakeConn
	capacity, channels, viewers float64
	othersAreFull               bool
	// change, if set, is applied to each connection at each reading.
	change func(*fakeConn)
}

// counts say what a stretch of time brought.
type counts struct {
	// served is the viewers' rate, and the rest count readings.
	served                       float64
	full, cut, asked, overloaded int
}

func onRig(t *testing.T, test func(r *rig)) {
	synctest.Test(t, func(*testing.T) {
		r := &rig{capacity: 10e6, channels: 2e6, viewers: 4e6}
		r.Monitor = New(Config{OthersHaveRoom: func() bool { return !r.othersAreFull }})
		var conns []Conn
		for i := range 6 {
			r.conns = append(r.conns, &fakeConn{name: fmt.Sprint("node-", i)})
			conns = append(conns, r.conns[i])
		}
		r.Conns = func() []Conn { return conns }
		r.run(5 * time.Second)
		test(r)
	})
}

func (r *rig) run(length time.Duration) (c counts) {
	const answer = 20_000
	r.OnFull, r.AskToBeSpared = func() { c.full++ }, func() { c.asked++ }
	r.OnCut = func() { c.cut++ }
	for range length / readEvery {
		var served float64
		for range int(r.viewers * readEvery.Seconds() / answer) {
			// A viewer who would be held goes elsewhere.
			if time.Until(r.Monitor.viewers.free) < readEvery {
				r.Monitor.viewers.reserve(time.Now(), answer)
				served += answer / readEvery.Seconds()
			}
		}
		time.Sleep(readEvery)
		for _, conn := range r.conns {
			conn.heard, conn.path.Sent, conn.path.Received = time.Now(), conn.path.Sent+10, conn.path.Received+10
			if r.channels+served > r.capacity {
				conn.path.Resent += 2
			}
			if r.change != nil {
				r.change(conn)
			}
		}
		r.step(time.Now())
		if c.served += served / float64(length/readEvery); r.Delay() > 0 {
			c.overloaded++
		}
	}
	return c
}

func TestALinkWithRoomHoldsNothingBack(t *testing.T) {
	onRig(t, func(r *rig) {
		c := r.run(time.Minute)
		require.InEpsilon(t, r.viewers, c.served, 0.01)
		require.Zero(t, c.full+c.cut+c.asked+c.overloaded)
	})
}

func TestAFloodOfViewersGetsWhatIsLeftAndMovesNoChannel(t *testing.T) {
	for _, flood := range []float64{12e6, 100e6} {
		onRig(t, func(r *rig) {
			r.viewers = flood
			require.Zero(t, r.run(10*time.Second).overloaded)
			c := r.run(time.Minute)
			require.Zero(t, c.overloaded)
			require.Less(t, c.full, 90, "of 600 readings")
			require.Greater(t, c.served, (r.capacity-r.channels)/2)
		})
	}
}

func TestALinkThatIsTooNarrowForItsChannelsSaysSoUntilTheyFit(t *testing.T) {
	onRig(t, func(r *rig) {
		r.capacity = 1.5e6
		require.Equal(t, 1, r.run(2*readEvery).asked)
		r.run(time.Second)
		require.GreaterOrEqual(t, r.Delay(), lossDelay)
		r.channels, r.viewers = 1e6, 0
		r.run(time.Second)
		require.Zero(t, r.Delay())
	})
}

func TestViewersSoonHaveTheirBandwidthBackAfterAHiccup(t *testing.T) {
	onRig(t, func(r *rig) {
		r.capacity = 0
		r.run(2 * time.Second)
		r.capacity = 10e6
		r.run(2 * time.Second)
		require.Greater(t, r.run(time.Second).served, r.viewers/2)
		r.run(3 * time.Second)
		require.InEpsilon(t, r.viewers, r.run(time.Second).served, 0.05)
	})
}

func TestALargeSegmentThatPassedAtTheWorstMomentHoldsNobodyUpForLong(t *testing.T) {
	for viewers, within := range map[float64]time.Duration{4e6: 2 * time.Second, 0: 5 * time.Second} {
		onRig(t, func(r *rig) {
			r.viewers = viewers
			r.run(10 * time.Second)
			r.capacity = 0
			r.run(2 * time.Second)
			r.capacity, r.viewers = 10e6, 0
			require.NoError(t, r.AwaitRoom(context.Background(), 1_500_000))
			r.run(within)
			require.NoError(t, r.AwaitRoom(context.Background(), 1_500_000))
		})
	}
}

func TestViewersWithNowhereElseToGoAreNotHeld(t *testing.T) {
	onRig(t, func(r *rig) {
		r.capacity, r.othersAreFull = 5e6, true
		require.InEpsilon(t, r.viewers, r.run(10*time.Second).served, 0.01)
	})
}

func TestALinkIsSparedOnlyForSecondsHoweverOftenItHasFilled(t *testing.T) {
	onRig(t, func(r *rig) {
		for range 4 {
			r.capacity = 0
			r.run(time.Second)
			r.capacity = 10e6
			require.Positive(t, r.run(8*time.Second).asked)
			require.Zero(t, r.run(askEvery).asked)
		}
	})
}

func TestWhatOnlyLooksLikeCongestionIsNone(t *testing.T) {
	for name, change := range map[string]func(*fakeConn){
		"packets that were sent again but not lost": func(c *fakeConn) { c.path.Resent, c.path.Needless = c.path.Resent+2, c.path.Needless+2 },
		"peers that are cut off":                    func(c *fakeConn) { c.path.Resent, c.heard = c.path.Resent+2, time.Time{} },
		"connections that have closed":              func(c *fakeConn) { c.path = transport.Path{} },
	} {
		onRig(t, func(r *rig) {
			r.change = change
			require.Zero(t, r.run(5*time.Second).full, name)
		})
	}
}

func TestTheEndOfACutIsNoCongestion(t *testing.T) {
	onRig(t, func(r *rig) {
		lastHeard := time.Now()
		r.change = func(c *fakeConn) { c.path.Resent, c.path.TimedOut, c.heard = c.path.Resent+1, true, lastHeard }
		require.Equal(t, 10-cutAfter+1, r.run(time.Second).cut)
		r.change = func(c *fakeConn) { c.path.Resent, c.path.TimedOut = c.path.Resent+5, false }
		require.Zero(t, r.run(2*readEvery).full)
		r.change = nil
		require.Equal(t, counts{served: r.viewers, cut: mendedAfter - 2}, r.run(time.Second))
	})
}

func TestALossOnAnIdleConnectionIsNoCut(t *testing.T) {
	onRig(t, func(r *rig) {
		lastHeard, resent := time.Now(), r.conns[0].path.Resent
		r.change = func(c *fakeConn) { c.path.Resent, c.heard = resent+1, lastHeard }
		require.Zero(t, r.run(time.Second).cut)
	})
}

func TestADeepQueueCountsOnlyUntilItBeginsToDrain(t *testing.T) {
	onRig(t, func(r *rig) {
		r.change = func(c *fakeConn) { c.path.Queue = time.Second }
		require.Equal(t, 10, r.run(time.Second).full)
		r.change = func(c *fakeConn) { c.path.Queue -= c.path.Queue / 8 }
		require.Less(t, r.run(2*time.Second).full, window)
	})
}

func TestMediaWaitsAndIsThenRefusedWhilePlaylistsPass(t *testing.T) {
	onRig(t, func(r *rig) {
		r.capacity, r.viewers = 0, 0
		r.run(3 * time.Second)
		start := time.Now()
		require.NoError(t, r.AwaitRoom(context.Background(), leastAllowance))
		require.NoError(t, r.AwaitRoom(context.Background(), 2*leastAllowance))
		require.Equal(t, time.Second-burst, time.Since(start))
		require.ErrorIs(t, r.AwaitRoom(context.Background(), smallAnswer), ErrFull)
		require.NoError(t, r.AwaitRoom(context.Background(), smallAnswer-1))
		require.Equal(t, time.Second-burst, time.Since(start))
	})
}
