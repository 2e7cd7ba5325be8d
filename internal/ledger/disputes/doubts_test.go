package disputes

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestADoubtIsKeptAndAccusesNobodyUntilItsOutputFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts, disk := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}, &host{dir: t.TempDir()}
		gateway, kill := serve(t, hosts, withOutbox(t, disk))
		receipt, evidence := signed("unchecked")
		gateway.Doubt(receipt, nil, evidence)
		time.Sleep(time.Second)
		kill()
		synctest.Wait()
		gateway, _ = serve(t, hosts[:1], withOutbox(t, disk))
		hosts[0].start(t)
		hosts[1].join(t, hosts)
		referee, _ := follow(t, hosts[1:])
		time.Sleep(time.Hour)
		require.Len(t, referee.View().Doubted, 1)
		require.Empty(t, gateway.View().Doubted, "gateways are not sent what they have no use for")
		for _, view := range []*View{gateway.View(), referee.View()} {
			require.Empty(t, view.Accused)
			require.False(t, view.Failed("news", receipt.Output))
		}
		_, _, err := referee.Evidence(t.Context(), receipt)
		require.NoError(t, err)

		gateway.Accuse(receipt, proof.Key{7}, nil, evidence)
		time.Sleep(time.Second)
		hosts[2].join(t, hosts[:1])
		last, _ := follow(t, hosts[2:])
		time.Sleep(time.Second)
		for _, d := range []*Tracker{referee, last} {
			requireHeard(t, d, receipt, "unchecked")
			require.Empty(t, d.View().Doubted)
			require.Equal(t, proof.Key{7}, d.View().Open[0].Rival)
		}
	})
}

func TestDoubtsGiveWayToAccusationsAndBars(t *testing.T) {
	s := (&host{dir: t.TempDir()}).start(t)
	worker := identity.New()
	file := func(output string, ruling pb.Dispute_Ruling) error {
		receipt, evidence := signedBy(worker, output)
		return s.file(disputeOf(receipt, ruling, proof.Key{}, nil, evidence), time.Now())
	}
	require.NoError(t, file("a", Doubted))
	room := s.evidenceBytes
	s.evidenceLimit = room
	require.NoError(t, file("b", Open))
	require.ErrorContains(t, file("c", Doubted), "no room")

	disputes := flood(identity.New(), identity.New())[len(s.records):]
	for _, d := range disputes {
		d.Ruling = Rejected
	}
	s.fill(disputes)
	require.NoError(t, file("d", Rejected))
	require.NoError(t, file("e", Rejected))
	require.ErrorContains(t, file("f", Doubted), "its limit")
	for _, r := range s.records {
		require.NotEqual(t, Doubted, r.ruling)
	}
}

// By chance this fails less than once in 10^18 runs.
func TestACheatCannotTellWhichOfItsDoubtsAreKept(t *testing.T) {
	const kept, all = 100, 300
	records := map[proof.Hash]record{}
	for i := range all {
		id, r := proof.Sum(fmt.Append(nil, i)), record{ruling: Doubted, filedAt: time.Unix(int64(i), 0)}
		if records[id] = r; len(records) > kept {
			delete(records, leastNeeded(records, id, r))
		}
	}
	thirds := map[int64]bool{}
	for _, r := range records {
		thirds[r.filedAt.Unix()/kept] = true
	}
	require.Len(t, thirds, 3)
}

func TestAGatewayFilesASampleOfManyDoubtsAndAccusationsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := New(Config{Network: network, MaxBytes: 1 << 40})
		evidence := &pb.Evidence{Source: make([]byte, 1<<20)}
		const seconds, batch = 300, 8
		for i := range seconds * batch {
			gateway.Doubt(&proof.Receipt{Job: proof.Job{Position: proof.Position(i)}}, nil, evidence)
			if i%batch == batch-1 {
				time.Sleep(time.Second)
			}
		}
		require.InDelta(t, seconds, len(gateway.filings), doubtBurst>>20)
		require.True(t, slices.ContainsFunc(gateway.filings[seconds/2:], func(f *filing) bool {
			var receipt proof.Receipt
			require.NoError(t, canon.Unmarshal(f.record.receipt, &receipt))
			return receipt.Job.Position%batch >= batch/2
		}), "only the first of each segment are filed")

		receipt, evidence := signed("wrong")
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		require.Equal(t, Open, gateway.filings[0].record.ruling)
	})
}
