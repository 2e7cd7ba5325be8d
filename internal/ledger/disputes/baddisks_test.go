package disputes

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestALeaderThatCannotWriteStillTellsGatewaysOfADispute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		for _, h := range hosts {
			h.join(t, hosts)
			go h.store.Load().Run(t.Context(), func(string) bool { return false })
		}
		leader := hosts[0].store.Load()
		require.NoError(t, os.Remove(hosts[0].dir)) // Each write fails.
		accuser, _ := serve(t, hosts)
		other, _ := serve(t, hosts)
		receipt, evidence := signed("wrong")
		accuser.Accuse(receipt, proof.Key{}, nil, evidence)
		for _, wait := range []time.Duration{time.Second, 5 * promisedFor} {
			time.Sleep(wait)
			require.True(t, other.View().Failed("news", receipt.Output))
			require.True(t, other.View().Accused[receipt.Worker])
			require.True(t, leader.Accused()[receipt.Worker], "its bond would be returned")
		}

		require.NoError(t, os.Mkdir(hosts[0].dir, 0o700))
		time.Sleep(2 * sweepEvery)
		restarted := &host{dir: hosts[0].dir}
		restarted.start(t)
		referee, _ := follow(t, []*host{restarted})
		time.Sleep(time.Second)
		requireHeard(t, referee, receipt, "wrong")
	})
}

func TestAClaimThatOnlyMemoryHasDoesNotCountAsKept(t *testing.T) {
	h := &host{dir: t.TempDir()}
	s := h.start(t)
	require.NoError(t, os.Remove(h.dir))
	receipt, _ := signed("wrong")
	claim := &pb.Dispute{Receipt: canon.Marshal(receipt), Ruling: Open}
	for range 2 {
		_, err := s.FileDispute(t.Context(), claim)
		require.Error(t, err)
	}
}

func TestEvidenceWaitsAtItsGatewayWhileTheNodesDisksAreLow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var roomy atomic.Bool
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		for _, h := range hosts {
			h.start(t).fits = func(uint64) bool { return roomy.Load() }
		}
		serving, _ := serve(t, hosts, withOutbox(t, &host{dir: t.TempDir()}))
		other, _ := serve(t, hosts)
		referee, _ := follow(t, hosts)
		receipt, evidence := signed("wrong")
		serving.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(3 * promisedFor)
		require.True(t, other.View().Accused[receipt.Worker])
		require.Zero(t, hosts[0].pieces.Load())
		_, _, err := referee.Evidence(t.Context(), receipt)
		require.NotErrorIs(t, err, ErrNoEvidence, "the dispute would be closed unheard")

		roomy.Store(true)
		time.Sleep(5 * time.Second)
		requireHeard(t, referee, receipt, "wrong")
	})
}

func TestEvidenceThatWaitedForRoomIsGivenUpOnceNobodyOffersIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}}
		hosts[0].start(t).fits = func(uint64) bool { return false }
		gateway, die := serve(t, hosts)
		referee, _ := follow(t, hosts)
		receipt, evidence := signed("wrong")
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(5 * time.Second)
		die()
		time.Sleep(promisedFor + time.Second)
		_, _, err := referee.Evidence(t.Context(), receipt)
		require.ErrorIs(t, err, ErrNoEvidence)
	})
}

// To drop evidence frees nothing that the node could see before it next looks at its disk.
func TestALowDiskCostsANodeNoneOfTheEvidenceThatItHas(t *testing.T) {
	s, busy := (&host{dir: t.TempDir()}).start(t), identity.New()
	file := func(worker *identity.Identity, output string) error {
		receipt, evidence := signedBy(worker, output)
		return s.file(&pb.Dispute{Receipt: canon.Marshal(receipt), Ruling: Open, Evidence: evidence}, time.Now())
	}
	for _, output := range []string{"a", "b", "c", "d"} {
		require.NoError(t, file(busy, output))
	}
	kept := s.evidenceBytes
	s.fits = func(uint64) bool { return false }
	require.Error(t, file(identity.New(), "e"))
	require.Equal(t, kept, s.evidenceBytes)
}
