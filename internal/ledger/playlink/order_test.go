package playlink

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func twoGateways(t *testing.T) (c *cluster, a, b *gateway) {
	c = newCluster(t, 3, 2)
	return c, c.gateway("a"), c.gateway("b")
}

func TestOneSegmentAtTwoGatewaysIsListedOnce(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		a.start("c", 1)
		for p := range proof.Position(20) {
			var entries [2]playview.Entry
			var errs [4]error
			var both sync.WaitGroup
			for i, g := range []*gateway{a, b} {
				both.Go(func() {
					now := time.Now()
					_, errs[i] = g.Open(g.ctx(), source("c", 1, p), now)
					entries[i], errs[2+i] = g.decide(g.ctx(), source("c", 1, p), now)
				})
			}
			both.Wait()
			require.NoError(t, errors.Join(errs[:]...))
			require.False(t, entries[0].Gap())
			require.Equal(t, entries[0], entries[1])
			v, err := b.Read(b.ctx(), "c", nil)
			require.NoError(t, err)
			require.Len(t, v.Entries, int(p)+1)
			require.Equal(t, entries[0], v.Entries[p])
		}
		other := source("c", 1, 19)
		other.Hash[0]++
		_, err := b.Open(b.ctx(), other, time.Now())
		require.ErrorIs(t, err, playview.ErrConflict)
	})
}

func TestTwoBroadcastsClaimOneChannel(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		var leases [2]playview.Broadcast
		var errs [2]error
		var both sync.WaitGroup
		for i, g := range []*gateway{a, b} {
			both.Go(func() {
				leases[i], errs[i] = g.Start(g.ctx(), "c", Start{Nonce: [16]byte{byte(i)}, Ladder: proof.DefaultLadder()})
			})
		}
		both.Wait()
		require.NoError(t, errors.Join(errs[:]...))
		require.ElementsMatch(t, []playview.Broadcast{{Number: 1}, {Number: 2}}, leases[:])
		_, err := a.Open(a.ctx(), source("c", 1, 0), time.Now())
		require.ErrorIs(t, err, playview.ErrFenced)
		require.True(t, b.list(source("c", 2, 0), time.Now()))
	})
}

func TestAnOldBroadcastCannotBeReplayed(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		a.start("c", 1)
		require.True(t, a.list(source("c", 1, 0), time.Now()))
		began := time.Now()
		a.open(source("c", 1, 1), began)
		require.Equal(t, playview.Broadcast{Number: 2, Next: 2}, b.start("c", 2))
		require.True(t, b.list(source("c", 2, 2), time.Now()))
		require.True(t, a.list(source("c", 1, 1), began), "what was open is still settled")

		for p := range proof.Position(5) {
			_, err := b.Open(b.ctx(), source("c", 1, p), time.Now())
			require.ErrorIs(t, err, playview.ErrFenced)
		}
		_, err := b.Start(b.ctx(), "c", Start{Nonce: [16]byte{1}, Ladder: proof.DefaultLadder()})
		require.ErrorIs(t, err, playview.ErrFenced)
		require.ErrorIs(t, a.End(a.ctx(), "c", 1, 9), playview.ErrFenced)
		require.NoError(t, b.End(b.ctx(), "c", 2, 3))
		require.Equal(t, "0 1 /2 END", a.playlist(new(proof.Position(3))))
	})
}

// The transcripts of package playlist go to the millisecond. Here the early result leaves room for a commit, and for drift.
func TestAResultJustBeforeAndJustAfterSixSeconds(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		a.start("c", 1)
		ingested := time.Now()
		for p := range proof.Position(3) {
			claim := a.whole(a.ctx(), source("c", 1, p), ingested)
			_, err := claim.Take(a.ctx())
			require.NoError(t, err)
			claim.Close()
		}
		time.Sleep(time.Until(ingested.Add(time.Second)))
		b.open(source("c", 1, 2), time.Now())
		time.Sleep(time.Until(ingested.Add(deadlines.Gap - 100*time.Millisecond)))
		require.True(t, a.list(source("c", 1, 0), ingested))
		time.Sleep(time.Until(ingested.Add(deadlines.Gap)))
		require.False(t, b.list(source("c", 1, 2), time.Now()), "a resend does not start the time again")
		require.Equal(t, "0 1g 2g", b.playlist(new(proof.Position(2))), "the group needs no gateway to declare a gap")

		decided, err := a.Open(a.ctx(), source("c", 1, 3), time.Now().Add(-deadlines.Gap))
		require.NoError(t, err)
		require.True(t, decided.Entry.Gap())
		require.EqualValues(t, 1900, decided.Entry.DurationMs)
	})
}

func TestReadBlocksAndKeepsItsViewUntilAChange(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		_, err := b.Read(b.ctx(), "c", new(proof.Position(0)))
		require.ErrorIs(t, err, playview.ErrUnknownChannel)
		a.start("c", 1)
		first, err := b.Read(b.ctx(), "c", nil)
		require.NoError(t, err)
		require.Equal(t, proof.DefaultLadder(), first.Ladder)
		again, err := b.Read(b.ctx(), "c", nil)
		require.NoError(t, err)
		require.Same(t, first, again)

		brief, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err = b.Read(brief, "c", new(proof.Position(0)))
		require.ErrorIs(t, err, context.DeadlineExceeded)

		time.AfterFunc(100*time.Millisecond, func() { _, _ = a.decide(t.Context(), source("c", 1, 0), time.Now()) })
		require.Equal(t, "0", b.playlist(new(proof.Position(0))))
	})
}

func TestAnEntryIsGoneEverywhereOnceAnyClockPassesItsTime(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := twoGateways(t)
		a.start("c", 1)
		entry, err := a.Decide(a.ctx(), source("c", 1, 0), time.Now(), Offer{Listing: listingBy("a"), Until: a.Clock("c").Add(3 * time.Second)})
		require.NoError(t, err)
		require.Equal(t, "0", b.playlist(nil))
		require.NoError(t, a.End(a.ctx(), "c", 1, 1)) // In an open playlist it would overstay.
		c.until("the holder may drop the bytes", func() bool { return a.Clock("c") >= entry.Until })
		v, err := b.Read(b.ctx(), "c", nil)
		require.NoError(t, err)
		require.Empty(t, v.Entries)
		require.Equal(t, []playview.Entry{entry}, v.Removed)
	})
}

func TestAnIdleWatchIsDroppedAtBothEnds(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := twoGateways(t)
		a.start("c", 1)
		require.Empty(t, b.playlist(nil))
		watched := func() (n int) {
			for _, h := range c.hosts {
				for _, g := range h.run.Load().server.groups {
					g.mu.Lock()
					n += len(g.subscriptions)
					g.mu.Unlock()
				}
			}
			return n
		}
		require.Positive(t, watched())
		c.until("the watch is dropped", func() bool { return watched() == 0 })
		require.True(t, a.list(source("c", 1, 0), time.Now()))
		require.Equal(t, "0", b.playlist(nil))
	})
}

func TestRolesAndBadInput(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, _ := twoGateways(t)
		a.start("c", 1)
		require.True(t, a.list(source("c", 1, 0), time.Now()))

		for _, id := range []*identity.Identity{identity.New(), identity.Issue(c.signer, proof.RoleReferee, "referee")} {
			conn, err := transport.Dial(t.Context(), c.hosts[0].Address, id.ClientTLS(c.network.Key, proof.RoleLedger, protocol.Names()...), clientLimits)
			require.NoError(t, err)
			_, err = conn.Next()
			require.Error(t, err, "only gateways get beats")
			conn.Close()
		}
		_, err := Inspect(t.Context(), c.network, a.id)
		require.ErrorContains(t, err, "admin")
		c.until("an admin sees the segment", func() bool {
			all, err := Inspect(t.Context(), c.network, identity.Issue(c.signer, proof.RoleAdmin, "admin"))
			return err == nil && len(all) == 1 && all[0].Channel == "c" && all[0].Live && all[0].Next == 1
		})

		long := strings.Repeat("x", 100_000)
		_, err = a.Start(a.ctx(), long, Start{Nonce: [16]byte{}, Ladder: proof.DefaultLadder()})
		require.ErrorIs(t, err, playview.ErrInvalid)
		_, err = a.Read(a.ctx(), long, nil)
		require.ErrorIs(t, err, playview.ErrUnknownChannel)
		_, err = a.Open(a.ctx(), source("c", 1, 1<<63), time.Now())
		require.ErrorIs(t, err, playview.ErrTooFarAhead)

		a.stop()
		require.False(t, a.Ready())
		_, err = a.Read(a.ctx(), "c", nil)
		require.ErrorIs(t, err, ErrUnavailable)
	})
}
