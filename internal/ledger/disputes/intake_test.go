package disputes

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// piecesPerSecond is how many small pieces a node takes in, and burstPieces how many more at once.
const piecesPerSecond, burstPieces = intakeBytesPerSecond / leastIntakeBytes, int(urgentLead/time.Second)*intakeBytesPerSecond/leastIntakeBytes + 1

// floodWith has each of many gateways accuse one worker many times.
func floodWith(t *testing.T, hosts []*host, gateways, each int) (receipts []*proof.Receipt) {
	cheat := identity.New()
	for g := range gateways {
		gateway, _ := serve(t, hosts)
		for i := range each {
			receipt, evidence := signedBy(cheat, fmt.Sprint(g, "/", i))
			gateway.Accuse(receipt, proof.Key{}, nil, evidence)
			receipts = append(receipts, receipt)
		}
	}
	return receipts
}

func TestANodeTakesEvidenceAtOneRateFromAnyNumberOfGatewaysAndLosesNone(t *testing.T) {
	const disputes = 300
	for _, gateways := range []int{1, 30} {
		synctest.Test(t, func(t *testing.T) {
			hosts := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}, {dir: t.TempDir()}}
			for _, h := range hosts {
				h.join(t, hosts)
			}
			other, _ := serve(t, hosts)
			time.Sleep(time.Second)
			receipts := floodWith(t, hosts, gateways, disputes/gateways)
			moved := func() (pieces int) {
				for _, h := range hosts {
					pieces += int(h.pieces.Load() + h.fetches.Load())
				}
				return pieces
			}
			for second := 1; second <= 15; second++ {
				time.Sleep(time.Second)
				require.LessOrEqual(t, moved(), len(hosts)*(burstPieces+second*piecesPerSecond))
				require.Len(t, other.View().Open, disputes, "claims do not wait for their evidence")
			}
			require.Equal(t, len(hosts)*disputes, moved(), "each node takes each piece once")
			for _, h := range hosts {
				for _, receipt := range receipts {
					got, err := h.store.Load().GetDispute(t.Context(), &pb.GetDisputeRequest{Receipt: canon.Marshal(receipt)})
					require.NoError(t, err)
					require.NotEmpty(t, got.Evidence.Source)
				}
			}
		})
	}
}

func TestTheFirstEvidenceAgainstAWorkerPassesAFloodAndDoubtsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}}
		hosts[0].start(t)
		floodWith(t, hosts, 10, 40)
		gateway, _ := serve(t, hosts)
		referee, _ := follow(t, hosts)
		time.Sleep(time.Second)
		doubted, evidence := signed("unchecked")
		gateway.Doubt(doubted, nil, evidence)
		receipt, evidence := signed("wrong")
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(offerWait + 2*askEvery)
		requireHeard(t, referee, receipt, "wrong")
		require.Empty(t, referee.View().Doubted)
		time.Sleep(20 * time.Second)
		require.Len(t, referee.View().Doubted, 1)
	})
}

func TestARulingSavesTheEvidenceThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}}
		hosts[0].start(t)
		receipts := floodWith(t, hosts, 10, 20)
		referee, _ := follow(t, hosts)
		time.Sleep(time.Second)
		for _, receipt := range receipts {
			referee.Rule(receipt, Rejected)
		}
		time.Sleep(time.Minute)
		require.LessOrEqual(t, int(hosts[0].pieces.Load()), burstPieces+piecesPerSecond)
	})
}

// The node has the claim, and no time for the evidence before the gateway dies.
func TestADisputeWhoseEvidenceComesHoursLaterIsStillHeardAndMeanwhileAccusesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts, disk := []*host{{dir: t.TempDir()}, {dir: t.TempDir()}}, &host{dir: t.TempDir()}
		for _, h := range hosts {
			h.start(t).intake.busyUntil = time.Now().Add(time.Minute)
		}
		gateway, kill := serve(t, hosts, withOutbox(t, disk))
		receipt, evidence := signed("wrong")
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(time.Second)
		kill()
		other, _ := serve(t, hosts)
		referee, _ := follow(t, hosts)
		time.Sleep(time.Second)
		require.True(t, other.View().Accused[receipt.Worker])
		require.True(t, referee.View().Open[0].EvidenceFollows)

		for _, h := range hosts {
			h.start(t)
		}
		time.Sleep(2 * promisedFor)
		require.Empty(t, other.View().Accused, "its worker may be honest, and the gateway lost for good")
		require.True(t, other.View().Failed("news", receipt.Output))
		require.True(t, hosts[0].store.Load().Accused()[receipt.Worker], "its bond must stay")
		_, _, err := referee.Evidence(t.Context(), receipt)
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrNoEvidence, "it would be closed unheard")

		time.Sleep(time.Hour)
		serve(t, hosts, withOutbox(t, disk))
		time.Sleep(time.Second)
		requireHeard(t, referee, receipt, "wrong")
		require.False(t, referee.View().Open[0].EvidenceFollows)
	})
}

func TestEvidenceThatItsGatewayHasLostIsNoLongerAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts, disk := []*host{{dir: t.TempDir()}}, &host{dir: t.TempDir()}
		hosts[0].start(t).intake.busyUntil = time.Now().Add(10 * time.Second)
		gateway, _ := serve(t, hosts, withOutbox(t, disk))
		referee, _ := follow(t, hosts)
		receipt, evidence := signed(strings.Repeat("x", 1000))
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		time.Sleep(time.Second)
		require.NoError(t, os.Truncate(disk.store.Load().path(proof.Sum(canon.Marshal(receipt)), evidenceSuffix), 500))
		time.Sleep(10 * time.Second)
		_, _, err := referee.Evidence(t.Context(), receipt)
		require.ErrorIs(t, err, ErrNoEvidence)
	})
}

func TestANodeIsNotSentEvidenceThatItWouldNotKeep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []*host{{dir: t.TempDir()}}
		hosts[0].start(t).evidenceLimit = 0
		gateway, _ := serve(t, hosts)
		referee, _ := follow(t, hosts)
		receipt, evidence := signed("wrong")
		gateway.Accuse(receipt, proof.Key{}, nil, evidence)
		require.NoError(t, gateway.Flush(t.Context()))
		require.Zero(t, hosts[0].pieces.Load())
		_, _, err := referee.Evidence(t.Context(), receipt)
		require.ErrorIs(t, err, ErrNoEvidence)
	})
}

func TestANodeThatWritesSlowlyAsksForLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := (&host{dir: t.TempDir()}).start(t)
		for took, delay := range map[time.Duration]time.Duration{time.Millisecond: 0, 100 * time.Millisecond: 875 * time.Millisecond, time.Hour: longestWriteDelay} {
			s.wrote(1<<20, took)
			require.Equal(t, delay, time.Until(s.intake.busyUntil))
			time.Sleep(time.Minute)
		}
	})
}

func TestEvidenceThatARefereeHasGoesToTheNodesOnlyIfItDoesNotRule(t *testing.T) {
	for name, c := range map[string]struct {
		then func(gateway *Tracker, receipt *proof.Receipt)
		// The pieces that a node has had just afterwards, and in the end.
		soon, later int64
	}{
		"it rules":     {func(d *Tracker, r *proof.Receipt) { d.Rule(r, Rejected) }, 0, 0},
		"it is lost":   {(*Tracker).SendEvidence, 1, 1},
		"it is silent": {func(*Tracker, *proof.Receipt) {}, 0, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			hosts := []*host{{dir: t.TempDir()}}
			hosts[0].start(t)
			gateway, _ := serve(t, hosts)
			other, _ := serve(t, hosts)
			receipt, evidence := signed("wrong")
			gateway.AccuseBeforeReferee(receipt, proof.Key{}, nil, evidence)
			time.Sleep(hearingTime / 2)
			require.True(t, other.View().Failed("news", receipt.Output), "its bytes are barred meanwhile")
			c.then(gateway, receipt)
			synctest.Wait()
			require.Equal(t, c.soon, hosts[0].pieces.Load(), name)
			time.Sleep(hearingTime)
			require.Equal(t, c.later, hosts[0].pieces.Load(), name)
		})
	}
}
