package disputes

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// flood returns a store's worth of disputes between two workers, without evidence.
func flood(a, b *identity.Identity) (all []*pb.Dispute) {
	parties := []proof.Key{a.Key(), b.Key()}
	for i := range maxDisputes {
		receipt := &proof.Receipt{Output: proof.Sum(fmt.Append(nil, i)), Worker: parties[i%2]}
		all = append(all, &pb.Dispute{Receipt: canon.Marshal(receipt), Rival: parties[1-i%2][:]})
	}
	return all
}

func (s *Store) fill(disputes []*pb.Dispute) {
	for _, d := range disputes {
		s.show(proof.Sum(d.Receipt), recordOf(d, time.Now().Add(-time.Hour)))
	}
}

func TestOneCheatsDisputesDoNotCrowdOutAnothers(t *testing.T) {
	first, checker := identity.New(), identity.New()
	disputes := flood(first, checker)
	for name, second := range map[string]*identity.Identity{"a stranger": identity.New(), "the first one's checker": checker} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}}
				for _, h := range hosts {
					h.start(t).fill(disputes)
				}
				gateway, _ := serve(t, hosts[:1])
				receipt, evidence := signedBy(second, "wrong")
				gateway.Accuse(receipt, proof.Key{7}, nil, evidence)
				for i := range 10 {
					time.Sleep(time.Millisecond)
					more, evidence := signedBy(first, fmt.Sprint(i))
					gateway.Accuse(more, checker.Key(), nil, evidence)
				}
				require.NoError(t, gateway.Flush(t.Context()))

				// The other node is as full, and has it only by copying.
				list, err := hosts[0].ListDisputes(t.Context(), &pb.ListDisputesRequest{Era: hosts[0].store.Load().era, Serial: maxDisputes})
				require.NoError(t, err)
				c := &copier{store: hosts[1].store.Load(), peer: hosts[0], tries: map[proof.Hash]int{}}
				c.takeClaims(list.Disputes)
				require.True(t, c.fetchEvidence(t.Context()))
				require.Empty(t, c.wanted)
				require.Len(t, c.store.records, maxDisputes)
				referee, _ := follow(t, hosts[1:])
				time.Sleep(time.Second)
				requireHeard(t, referee, receipt, "wrong")

				var turns Turns
				var heard []proof.Receipt
				for range 4 {
					heard = append(heard, turns.Next(referee.View().Open, func(*Claim) bool { return true }).Receipt)
				}
				require.Contains(t, heard, *receipt, "it waits behind the first one's")
			})
		})
	}
}

func TestAFloodInAnOutageLeavesAnotherCheatsFiling(t *testing.T) {
	gateway := New(Config{Network: network, MaxBytes: 1 << 20})
	receipt, evidence := signed("wrong")
	gateway.Accuse(receipt, proof.Key{}, nil, evidence)
	for _, d := range flood(identity.New(), identity.New()) {
		gateway.file(d)
	}
	require.Len(t, gateway.filings, maxDisputes)
	require.Equal(t, canon.Marshal(receipt), gateway.filings[0].dispute.Receipt)
	require.Len(t, gateway.own, maxDisputes)
	require.True(t, merge(gateway.records()).Accused[receipt.Worker])
}

func TestEvidenceAgainstACheckerIsKeptThoughItHasItsShare(t *testing.T) {
	s := (&host{dir: t.TempDir()}).start(t)
	checker := identity.New()
	file := func(output string, rival proof.Key) error {
		receipt, evidence := signedBy(checker, output)
		return s.file(&pb.Dispute{Receipt: canon.Marshal(receipt), Rival: rival[:], Evidence: evidence}, time.Now())
	}
	for i := range 5 {
		require.NoError(t, file(fmt.Sprint(i), proof.Key{1}))
	}
	s = (&host{dir: s.dir}).start(t)
	room := s.evidenceBytes
	s.evidenceLimit = room
	require.ErrorContains(t, file("a", proof.Key{1}), "no room")
	require.NoError(t, file("b", proof.Key{2}))
}

func TestADisputeThatNodesTookAndThenDroppedAccusesNobodyForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &host{dir: t.TempDir()}
		s := node.start(t)
		go s.Run(t.Context(), func(string) bool { return false })
		gateway, _ := serve(t, []*host{node})
		receipt, evidence := signed("right")
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(5 * refusedFor)
		require.True(t, gateway.View().Accused[receipt.Worker])
		s.forget([]proof.Hash{proof.Sum(canon.Marshal(receipt))})
		time.Sleep(2 * sweepEvery)
		require.Empty(t, gateway.View().Accused)
		require.True(t, gateway.View().Failed("news", receipt.Output))
	})
}

func TestARulingThatOnlyItsRefereeStillHasIsFiledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
		receipt, _ := signed("right")
		require.NoError(t, hosts[2].start(t).file(&pb.Dispute{Receipt: canon.Marshal(receipt)}, time.Now()))
		hosts[2].store.Store(nil)
		full := []*Store{hosts[0].start(t), hosts[1].start(t)}
		referee, _ := follow(t, hosts)
		referee.Rule(receipt, Cleared)
		require.NoError(t, referee.Flush(t.Context()))
		for _, s := range full {
			s.forget([]proof.Hash{proof.Sum(canon.Marshal(receipt))})
		}
		s := hosts[2].start(t)
		time.Sleep(time.Second)
		require.Empty(t, s.Accused())
	})
}

// The store is bounded, and cannot tell which of a pair's disputes are true. Both workers' jobs are all checked meanwhile.
func TestOfTwoWorkersThatFillTheDisputeStoreAndSwapPartsTheOldestDisputesAreKept(t *testing.T) {
	first, checker := identity.New(), identity.New()
	s := (&host{dir: t.TempDir()}).start(t)
	s.fill(flood(first, checker))
	file := func(output string, rival proof.Key) (kept bool, _ error) {
		receipt, evidence := signedBy(checker, output)
		d := &pb.Dispute{Receipt: canon.Marshal(receipt), Rival: rival[:], Evidence: evidence}
		err := s.file(d, time.Now())
		_, kept = s.records[proof.Sum(d.Receipt)]
		return kept, err
	}
	kept, err := file("wrong, and checked by a stranger", proof.Key{7})
	require.True(t, kept, err)
	kept, err = file("wrong, and checked by the first cheat", first.Key())
	require.False(t, kept, err)
	require.True(t, s.Accused()[first.Key()] && s.Accused()[checker.Key()])
}
