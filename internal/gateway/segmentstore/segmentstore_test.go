package segmentstore

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestAnyGatewayGetsWhatOneHeld(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 4)
		f.clock.Store(500)
		h := f.hold("g0", "news", 700_000, 40_000, 3_000, 0, 1)
		require.EqualValues(t, 12_500, h.until)
		require.Equal(t, "g0", h.holders[0])
		require.Subset(t, f.holdersOf(h), h.holders[:])
		require.NotEqual(t, h.holders[0], h.holders[1])
		for name := range f.nodes {
			f.requireGets(name, h)
		}

		_, err := f.get("g1", h, proof.Hash{1})
		require.ErrorIs(t, err, ErrNotFound)

		for _, name := range []string{"g0", "g1", "g2"} {
			f.kill(name)
		}
		f.requireGets("g3", h) // From its cache, if it is no holder.
		_, err = f.get("g3", h, proof.Hash{1})
		require.ErrorIs(t, err, ErrUnreachable)
	})
}

func TestOneCopyOnlyInANetworkOfOne(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		h := f.hold("g0", "news", 100)
		require.Equal(t, [2]string{"g0", ""}, h.holders)

		require.True(t, f.nodes["g0"].CanHold())

		newcomer := f.start("g1", 0)
		_, _, err := newcomer.Hold(t.Context(), "news", 0, randomBlobs(100))
		require.ErrorIs(t, err, ErrNoCopy, "it does not know yet whether it is alone")
		f.announce()
		f.eventually("the newcomer gets a copy", func() bool { return len(f.holdersOf(h)) == 2 })

		require.True(t, f.nodes["g0"].CanHold())

		f.kill("g1")
		f.eventually("it knows that nobody can take a copy", func() bool { return !f.nodes["g0"].CanHold() })
		before := f.nodes["g0"].cache.heldBytes.Load()
		_, _, err = f.nodes["g0"].Hold(t.Context(), "news", 0, randomBlobs(100))
		require.ErrorIs(t, err, ErrNoCopy)
		require.Equal(t, before, f.nodes["g0"].cache.heldBytes.Load())
	})
}

// owed counts the requests, but for pings.
func owed(l *link) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(l.pending), func(p pending) bool { return p.answers == nil }))
}

func TestAPausedPeerIsTriedOnce(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		paused := f.favourite("g0", "news")
		resume := f.pause(paused.name)
		for range 5 {
			require.NotEqual(t, paused.name, f.hold("g0", "news", 100).holders[1])
		}
		require.LessOrEqual(t, owed(paused), 1)

		resume()
		f.eventually("it is used again", func() bool { return f.hold("g0", "news", 100).holders[1] == paused.name })
	})
}

func TestAPausedHolderIsAskedOnce(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		h := f.hold("g0", "news", 10, 20, 30, 40, 50)
		reader := map[string]string{"g1": "g2", "g2": "g1"}[h.holders[1]]
		f.pause("g0")
		f.requireGets(reader, h)
		for _, l := range f.nodes[reader].ranked("news") {
			require.LessOrEqual(t, owed(l), 1)
		}
	})
}

func TestASlowCopyIsNotMistakenForSilence(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		slow := f.favourite("g0", "news")
		f.nodes["g1"].readDelay.Store(int64(10 * time.Millisecond))
		sent, done := time.Now(), make(chan error, 1)
		go func() {
			_, _, err := f.nodes["g0"].Hold(t.Context(), "news", 0, randomBlobs(1_400_000))
			done <- err
		}()
		f.eventually("a sign of incarnation comes before the answer", func() bool {
			return slow.conn.Heard().After(sent.Add(silenceTimeout)) && owed(slow) == 1
		})
		require.NoError(t, <-done)
	})
}

func TestFullMemory(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		name := f.favourite("g0", "news").name
		f.kill(name)
		small := f.start(name, 100_000)
		f.announce()

		first := f.hold(name, "news", 80_000)
		require.True(t, hasRoom(small, 5_000))
		require.False(t, hasRoom(small, 10_000))
		_, _, err := small.Hold(t.Context(), "news", 0, randomBlobs(30_000))
		require.ErrorIs(t, err, ErrFull)

		elsewhere := f.hold("g0", "news", 30_000)
		require.NotEqual(t, name, elsewhere.holders[1])
		f.requireGets(name, elsewhere)
		require.True(t, has(&small.cache, first.blobs[0]), "fetched bytes must not push held ones out")

		f.clock.Store(75_000)
		f.eventually("memory is free again", func() bool { return hasRoom(small, 80_000) })
	})
}

func TestALostCopyIsMadeAgain(t *testing.T) {
	for name, lose := range map[string]func(f *fleet, name string){
		"killed":    func(f *fleet, name string) { f.kill(name) },
		"restarted": func(f *fleet, name string) { f.kill(name); f.start(name, 0); f.announce() },
		"paused":    func(f *fleet, name string) { f.pause(name); delete(f.nodes, name) },
	} {
		simnet.Run(t, name, func(t *testing.T) {
			f := newFleet(t, 8)
			h := f.hold("g0", "news", 50_000, 100)
			for _, holder := range h.holders {
				lose(f, holder)
				f.eventually("there are two copies", func() bool { return len(f.holdersOf(h)) >= 2 })
			}
			for name := range f.nodes {
				f.requireGets(name, h)
			}
		})
	}
}

func TestRollingRestartLosesNothing(t *testing.T) {
	for _, size := range []int{2, 3, 10} {
		simnet.Run(t, fmt.Sprint(size, " gateways"), func(t *testing.T) {
			f := newFleet(t, size)
			var all []held
			for i := range 200 {
				all = append(all, f.hold(fmt.Sprint("g", i%size), fmt.Sprint("channel", i), 2_000, 100))
			}
			for i := range size {
				name := fmt.Sprint("g", i)
				require.NoError(t, f.nodes[name].Drain(t.Context()))
				f.kill(name)
				f.start(name, 0)
				f.announce()
			}
			for name := range f.nodes {
				for _, h := range all {
					f.requireGets(name, h)
				}
			}
		})
	}
}

func TestDrainLeavesTwoCopiesAndTakesNoMore(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		h := f.hold("g0", "news", 100)
		require.NoError(t, f.nodes["g0"].Drain(t.Context()))
		require.Len(t, f.holdersOf(h), 3)
		for i := range 10 {
			require.Equal(t, "g2", f.hold("g1", fmt.Sprint("channel", i), 100).holders[1])
		}

		f.kill("g1")
		f.kill("g2")
		require.ErrorIs(t, f.nodes["g0"].Drain(t.Context()), ErrNoCopy)
	})
}

func TestDrainWaitsForALinkToAGatewayThatHasJustStarted(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		h := f.hold("g0", "news", 100)
		f.kill("g1")
		f.nodes["g0"].SetPeers([]Peer{f.start("g1", 0).peer})
		require.NoError(t, f.nodes["g0"].Drain(t.Context()))
		f.kill("g0")
		f.requireGets("g1", h)
	})
}

func TestOnlyGatewaysMayAsk(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		for _, id := range []*identity.Identity{identity.New(), identity.Issue(f.network, proof.RoleReferee, "referee")} {
			conn, err := transport.Dial(t.Context(), f.nodes["g0"].peer.Address, id.ClientTLS(f.network.Key(), proof.RoleGateway, protocol.Names()...), limits)
			require.NoError(t, err)
			_, err = conn.Next()
			require.Error(t, err)
			conn.Close()
		}
	})
}

func TestAPeerThatFreezesInMidCopyKeepsNoRoom(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		n, id := f.nodes["g0"], identity.Issue(f.network, proof.RoleGateway, "frozen")
		raw, err := transport.DialContext(t.Context(), "tcp", n.peer.Address)
		require.NoError(t, err)
		conn := tls.Client(raw, id.ClientTLS(f.network.Key(), proof.RoleGateway, protocol.Names()...))
		defer conn.Close()
		const size = 1 << 20
		head := canon.Marshal(&copyRequest{channel: "news", blobs: []blobHead{{dataBytes: size}}})
		prefix := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{byte(kindCopy)}, uint32(len(head))), size)
		_, err = conn.Write(slices.Concat(prefix, head, make([]byte, size/8)))
		require.NoError(t, err)
		f.eventually("the copy has its room", func() bool { return n.reserved.Load() == size })
		f.eventually("the room is given back", func() bool { return n.reserved.Load() == 0 })
	})
}

func TestACopyIsQueuedOnceAndNotAtAllIfItWouldComeTooLate(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		slow := f.favourite("g1", "late")
		f.nodes["g0"].readDelay.Store(int64(10 * time.Millisecond))
		hold := func(within time.Duration, bytes int) error {
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			_, _, err := f.nodes["g1"].Hold(ctx, "late", 0, randomBlobs(bytes))
			return err
		}
		done := make(chan error, 1)
		go func() { done <- hold(time.Minute, 16<<20) }()
		f.eventually("the copy outlasts a silent one", func() bool { return slow.queued() > giveUpAfter+silenceTimeout })
		require.Error(t, hold(time.Second, 1000))
		require.Equal(t, 1, owed(slow))
		f.nodes["g0"].readDelay.Store(0)
		require.NoError(t, <-done)
	})
}

func TestASlowCopyOutlivesOneSilenceOfItsOnlyPeer(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		slow, peer := f.favourite("g1", "late"), f.nodes["g0"]
		peer.readDelay.Store(int64(10 * time.Millisecond))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		done := make(chan error, 1)
		go func() {
			_, _, err := f.nodes["g1"].Hold(ctx, "late", 0, randomBlobs(16<<20))
			done <- err
		}()
		f.eventually("the copy is sent", func() bool { return slow.queued() > 0 })
		peer.paused.Store(true)
		f.eventually("the peer seems silent", func() bool { return slow.silence() > silenceTimeout*3/2 })
		peer.paused.Store(false)
		f.eventually("the copy outlasts a silent one", func() bool { return slow.queued() > giveUpAfter+silenceTimeout })
		peer.readDelay.Store(0)
		require.NoError(t, <-done)
	})
}

func TestAFetchGoesAroundALinkThatIsBackedUp(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		h := f.hold("g0", "news", 100, 200)
		reader := map[string]string{"g1": "g2", "g2": "g1"}[h.holders[1]]
		channel := "other"
		for f.favourite(reader, channel).name != "g0" {
			channel += "+"
		}
		slow := f.favourite(reader, channel)
		f.nodes["g0"].readDelay.Store(int64(10 * time.Millisecond))
		big := &segment{channel: channel, blobs: randomBlobs(16 << 20)}
		go copyTo(t.Context(), []*link{slow}, big, 0, alreadySent{}) //nolint:errcheck // It only fills the link.
		f.eventually("the copy is sent", func() bool { return owed(slow) == 1 })
		for i, limit := range []time.Duration{fetchPatience + 200*time.Millisecond, 100 * time.Millisecond} {
			start := time.Now()
			_, err := f.get(reader, h, h.blobs[i].Hash)
			require.NoError(t, err)
			require.Less(t, time.Since(start), limit)
		}
	})
}

func TestAGatewaysOwnPauseMakesNoPeerLookSilent(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		f := newFleet(t, 3)
		h := f.hold("g0", "news", 100)
		second := f.favourite("g0", "news")
		resume := f.pause(second.name)
		require.True(t, second.send(request{kind: kindPing}, nil))
		f.nodes["g0"].slept.Store(int64(time.Minute))
		time.Sleep(2 * hangUpAfter)
		require.True(t, second.answering())
		require.ElementsMatch(t, h.holders[:], f.holdersOf(h))
		resume()
	})
}

func TestARemovedSegmentOutlivesEitherHolderThoughBothAreNearlyFull(t *testing.T) {
	for dies := range 2 {
		simnet.Run(t, fmt.Sprint("holder ", dies), func(t *testing.T) {
			f := sizedFleet(t, 100_000, 100_000)
			all := []held{f.hold("g0", "news", 30_000), f.hold("g0", "news", 30_000), f.hold("g0", "news", 30_000)}
			f.clock.Store(24_000)
			time.Sleep(2 * sweepInterval)
			f.kill(all[0].holders[dies])
			for _, h := range all {
				f.requireGets(h.holders[1-dies], h)
			}
		})
	}
}
