package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

func TestALeaseMakesItsGapThoughItsGatewayDies(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		a.start("c", 1)
		require.False(t, a.lease(source("c", 1, 0), time.Now().Add(time.Second)))
		entry, err := a.decideUnchecked(source("c", 1, 0), time.Now())
		require.NoError(t, err)
		require.False(t, entry.Gap())

		nominalEnd := time.Now().Add(-3 * time.Second)
		a.lease(source("c", 1, 1), nominalEnd)
		a.stop()
		require.Equal(t, "0 /1g", b.playlist(new(proof.Position(1))))
		require.Greater(t, time.Since(nominalEnd), deadlines.Gap-time.Second)
	})
}

func TestASecondLeaseWaitsOnlyForALiveGateway(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := underOneLeader(t)
		a.start("c", 1)
		src, end := source("c", 1, 0), time.Now().Add(2*time.Second)
		a.lease(src, end)
		waiting := c.pin(a)
		second := make(chan Opened)
		go func() {
			opened, _ := b.Lease(b.ctx(), new(src.Header()), end)
			second <- opened
		}()
		c.until("the second lease is held", waiting)
		first, err := a.decideUnchecked(src, time.Now())
		require.NoError(t, err, "a gateway that waits takes nothing over")
		require.Equal(t, &first, (<-second).Entry)

		src, end = source("c", 1, 1), time.Now().Add(2*time.Second)
		a.claim(src, end).Close()
		b.claim(src, end).Close()
		require.True(t, a.lease(src, end))
		require.True(t, a.list(src, time.Now()))

		a.lease(source("c", 1, 2), time.Now())
		require.NoError(t, a.Abort(a.ctx(), new(source("c", 1, 2).Header())))
		require.Equal(t, "0 1 /2g", a.playlist(nil))

		a.lease(source("c", 1, 3), time.Now())
		a.freeze(true, c.hosts...)
		require.True(t, b.lease(source("c", 1, 3), time.Now()))
		require.True(t, b.list(source("c", 1, 3), time.Now()))
	})
}

func TestAGatewayThatWasTakenOverListsNothingUnchecked(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := underOneLeader(t)
		a.start("c", 1)
		takeOver := func(p proof.Position) (*proof.Source, time.Time) {
			src, ended := source("c", 1, p), time.Now()
			a.claim(src, ended).Close()
			opened, err := b.Open(b.ctx(), src, ended)
			require.NoError(t, err)
			require.True(t, opened.Reopened)
			return src, ended
		}

		src, ended := takeOver(0)
		waiting := c.pin(b)
		stands := make(chan playview.Entry)
		go func() {
			entry, _ := a.decideUnchecked(src, ended)
			stands <- entry
		}()
		c.until("the first gateway waits for the second", waiting)
		require.True(t, b.list(src, ended))
		require.Equal(t, b.name, (<-stands).Holders[0])

		src, ended = takeOver(1)
		b.stop()
		_, err := a.decideUnchecked(src, ended)
		require.ErrorIs(t, err, playview.ErrTakenOver)
		require.True(t, a.list(src, ended), "the segment is not lost with the second gateway")
	})
}

func TestOnlyASlowSegmentIsOpenedAfterItsLease(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, _ := twoGateways(t)
		a.start("c", 1)
		const far = time.Hour // So that only its rule can open a segment.
		for p, test := range []struct {
			endsIn, late time.Duration
			opens        bool
		}{
			{far, 0, false},
			{far, lateLimit, false},
			{far, -time.Millisecond, true},
			{far, 2 * lateLimit, true},
			{-openAfter, 0, true},
		} {
			src, ended := source("c", 1, proof.Position(p)), time.Now().Add(test.endsIn)
			claim := a.claim(src, ended.Add(-test.late))
			claim.End(&segment.Trailer{Source: *src, Ingested: ended}, false)
			// A repeated lease is a resend only once the position is open.
			opened := func() bool { return a.lease(src, time.Now()) }
			if test.opens {
				c.until("the position is open", opened)
			} else {
				require.False(t, opened())
				require.False(t, opened(), "nor after a whole commit")
			}
			claim.Close()
			require.True(t, a.list(src, time.Now()))
		}
	})
}

func (g *gateway) claim(src *proof.Source, nominalEnd time.Time) *Claim {
	claim := g.Claim(g.ctx(), new(src.Header()), nominalEnd, nil)
	_, err := claim.Take(g.ctx())
	require.NoError(g.cluster.t, err)
	return claim
}

func TestAClaimIsInDoubtAfterAPauseUntilTheGroupConfirmsIt(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := underOneLeader(t)
		a.start("c", 1)
		later := time.Now().Add(time.Minute)
		kept, taken := a.claim(source("c", 1, 0), later), a.claim(source("c", 1, 1), later)
		c.until("the claims are sure", func() bool { return kept.Sure() && taken.Sure() })

		a.freeze(true, c.hosts...)
		a.lag.Store(int64(time.Second)) // The leader does not hear what it then asks for.
		b.open(source("c", 1, 1), time.Now())
		require.False(t, taken.Sure(), "another gateway has the position")
		require.True(t, b.list(source("c", 1, 1), time.Now()))
		a.freeze(false, c.hosts...)
		<-taken.Lost()
		require.False(t, taken.Sure())
		c.until("the other is confirmed", kept.Sure)
	})
}

func TestAListingThatWaitedForTheLedgerIsRefusedUntilItIsReviewed(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, _ := underOneLeader(t)
		a.start("c", 1)
		src, offer := source("c", 1, 0), Offer{Listing: listingBy("a"), Until: a.Clock("c").Add(testWindow), Expires: time.Now().Add(100 * time.Millisecond)}
		a.freeze(true, c.hosts...)
		time.AfterFunc(time.Second, func() { a.freeze(false, c.hosts...) })
		_, err := a.Decide(a.ctx(), src, time.Now(), offer)
		require.ErrorIs(t, err, playview.ErrStale)

		offer.Expires = time.Now().Add(testTimeout)
		entry, err := a.Decide(a.ctx(), src, time.Now(), offer)
		require.NoError(t, err)
		require.False(t, entry.Gap())
	})
}

func TestARetractedOfferListsNothingAndTellsOfAnEarlierOneThatStands(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, _ := underOneLeader(t)
		a.start("c", 1)
		src, offer := source("c", 1, 0), Offer{Listing: listingBy("a"), Until: a.Clock("c").Add(testWindow), Expires: time.Now().Add(testTimeout)}
		retracted := offer
		retracted.Retracted = true
		_, err := a.Decide(a.ctx(), src, time.Now(), retracted)
		require.ErrorIs(t, err, playview.ErrStale)

		_, err = a.Decide(a.ctx(), src, time.Now(), offer)
		require.NoError(t, err)
		entry, err := a.Decide(a.ctx(), src, time.Now(), retracted)
		require.NoError(t, err)
		require.False(t, entry.Gap())
	})
}

func TestAControlEndsABroadcastWhoseGatewayIsGone(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := twoGateways(t)
		a.start("c", 1)
		require.True(t, a.list(source("c", 1, 0), time.Now()))
		a.stop()
		c.until("every node has the channel control", func() (all bool) {
			all = true
			for _, h := range c.hosts {
				all = h.run.Load().server.Control("c", playlist.ChannelControl{Ends: 1, Suspended: true}) && all
			}
			return all
		})
		require.Equal(t, "0 END", b.playlist(nil))
		_, err := b.Start(b.ctx(), "c", Start{Nonce: [16]byte{2}, Ladder: proof.DefaultLadder()})
		require.ErrorIs(t, err, playview.ErrSuspended)
	})
}

func TestAReadAtTheDeadlineShowsTheGap(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		a.start("c", 1)
		for p := range proof.Position(8) {
			// Deadlines fall between the group's ticks.
			ended := time.Now().Add(200*time.Millisecond + time.Duration(p)*13*time.Millisecond - deadlines.Gap)
			if p%2 == 0 {
				a.open(source("c", 1, p), ended)
			} else {
				a.lease(source("c", 1, p), ended)
			}
			time.Sleep(time.Until(ended.Add(deadlines.Gap - 10*time.Millisecond)))
			view, err := b.Read(b.ctx(), "c", nil)
			require.NoError(t, err)
			require.Equal(t, p, view.Next(), "the gap is early")
			time.Sleep(time.Until(ended.Add(deadlines.Gap)))
			view, err = b.Read(b.ctx(), "c", nil)
			require.NoError(t, err)
			require.Equal(t, p+1, view.Next())
		}
	})
}

func TestAClaimLearnsThatAnOrderHasMadeItsPositionAGap(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, _ := underOneLeader(t)
		a.start("c", 1)
		began := time.Now()
		claim := a.whole(a.ctx(), source("c", 1, 0), began)
		defer claim.Close()
		_, err := claim.Take(a.ctx())
		require.NoError(t, err)
		lostAfterRecheck := func() bool {
			a.Recheck(func(channel string) bool { return channel == "c" })
			select {
			case <-claim.Lost():
				return true
			case <-time.After(time.Second):
				return false
			}
		}
		require.False(t, lostAfterRecheck(), "the order was for an earlier broadcast")
		c.until("the order is applied", func() bool {
			return c.leader("c").run.Load().server.Control("c", playlist.ChannelControl{Ends: 1, Suspended: true})
		})
		require.True(t, lostAfterRecheck())
		require.Less(t, time.Since(began), deadlines.Gap)
	})
}
