package disputes

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestClaimsThatALeaderlessNodeRefusesBindAtOnceUnlessTheirGatewayIsRevoked(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // On several threads, two simulated timers that fire at once can crash the race detector.
	for _, revoked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			leading, apart := &host{dir: t.TempDir()}, &host{dir: t.TempDir()}
			leading.start(t)
			apart.leaderless.Store(true)
			go apart.start(t).SettleHeld(t.Context(), func(context.Context, string) (bool, error) {
				if apart.leaderless.Load() {
					return false, errors.New("no leader")
				}
				return revoked, nil
			})
			accuser, killAccuser := serve(t, []*host{apart})
			other, _ := serve(t, []*host{leading, apart}, func(c *Config) { c.IsRevoked = func(string) bool { return revoked } })
			referee, _ := follow(t, []*host{leading, apart})
			synctest.Wait()
			other.Hear(&pb.DisputeNews{SilentNodes: []string{apart.address()}})

			const each = 20
			for round := 1; round <= 2; round++ { // The second round's claims do not wait behind the first's retries.
				for i := range each {
					receipt, evidence := signed(fmt.Sprint("wrong", round, i))
					accuser.Accuse(receipt, proof.Key{}, nil, evidence)
				}
				time.Sleep(4 * askEvery)
				require.Len(t, other.View().Open, unless(revoked, round*each))
			}
			require.Empty(t, referee.View().Open, "a reader that cannot judge the gateway goes by its claims")

			killAccuser()
			synctest.Wait()
			apart.leaderless.Store(false)
			time.Sleep(4 * askEvery)
			require.Len(t, referee.View().Open, unless(revoked, 2*each))
			require.Empty(t, apart.store.Load().copyOfHeld())
		})
	}
}

func unless(revoked bool, count int) int {
	if revoked {
		return 0
	}
	return count
}

func TestANodeHoldsOnlyClaimsThatBarAndSoManyOfEachGateway(t *testing.T) {
	s := new(host{dir: t.TempDir()}).start(t)
	hold := func(gateway, output string, ruling pb.Dispute_Ruling) {
		receipt, _ := signed(output)
		s.Hold(&pb.Dispute{Receipt: canon.Marshal(receipt), Ruling: ruling}, gateway)
	}
	hold("good", "cleared", Cleared)
	hold("good", "doubted", Doubted)
	s.Hold(&pb.Dispute{Receipt: canon.Marshal(new(proof.Receipt))}, "good")
	require.Empty(t, s.copyOfHeld())

	for i := range maxHeld + 1 {
		hold("stolen", fmt.Sprint(i), Open)
	}
	hold("good", "rejected", Rejected)
	require.Len(t, s.copyOfHeld()["stolen"], maxHeld)
	require.Len(t, s.copyOfHeld()["good"], 1)
}
