package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// The test signs the verdicts itself, so that the gateway which showed the video is sure to be dead before it can withdraw any.
func TestAllThatWasFoundWrongIsWithdrawnThoughItsGatewayIsDead(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2})
	first, survivor := n.Gateways[0], n.Gateways[1]
	var refereeLink atomic.Pointer[transport.Conn]
	n.impersonate(n.Referees[0], func(cfg *worker.Config) {
		cfg.WrapLink = func(gateway string, conn *transport.Conn) worker.Link {
			if gateway == survivor.Name {
				refereeLink.Store(conn)
			}
			return conn
		}
	})
	b, v := n.lowLatencyBroadcaster("news", first), n.viewer("news")
	var wholes, thirdParts []proof.Receipt
	eventually(t, "four outputs of workers", func() bool {
		a, answer := b.showTwoParts()
		a.finish()
		n.requireListed(<-answer)
		v.requireWholeInParts(survivor, a.Position)
		if whole, part := v.receipts(survivor, a.Position, 2); !n.byReferee(whole) && !n.byReferee(part) {
			wholes, thirdParts = append(wholes, whole), append(thirdParts, part)
		}
		return len(wholes) == 4
	})
	first.Kill()
	n.Gateways = n.Gateways[1:]

	secret, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	referee := identity.Issue(secret.Signer, proof.RoleReferee, "signer")
	against := func(claim proof.Receipt) *work.Verdict { return n.verdictBy(referee, claim) }
	ledger := client.New(n.Network, referee)
	defer ledger.Close()

	// One verdict reaches gateways only as a conviction.
	_, err = ledger.Convict(bounded(t), against(thirdParts[0]).Request())
	require.NoError(t, err)
	v.awaitGone(wholes[0], "--2345 whole")

	// Two come over a referee's link. There are two workers, so at least one is against a convict, and makes no conviction.
	require.NoError(t, refereeLink.Load().Send(work.KindVerdict, against(wholes[1])))
	require.NoError(t, refereeLink.Load().Send(work.KindVerdict, against(thirdParts[2])))
	v.awaitGone(wholes[1], "012345 whole")
	v.awaitGone(wholes[2], "--2345 whole")
	v.requireWholeInParts(survivor, wholes[3].Job.Position)
}

// byReferee reports whether a check has made the listed output, as it does by chance. A verdict on that convicts nobody.
func (n *network) byReferee(receipt proof.Receipt) bool {
	return slices.ContainsFunc(n.Referees, func(referee *cluster.Node) bool { return referee.Key == receipt.Worker })
}

func (n *network) verdictBy(referee *identity.Identity, claim proof.Receipt) *work.Verdict {
	verdict := &work.Verdict{Claim: claim, Finding: proof.Receipt{Job: claim.Job, Worker: referee.Key()}, Referee: *referee.Certificate}
	referee.Sign(n.Network.Key, &verdict.Finding)
	return verdict
}

// A verdictLosingLink is as good as one to a gateway that dies when it hears a verdict.
type verdictLosingLink struct{ worker.Link }

func (l verdictLosingLink) Send(kind transport.Kind, head canon.Value, payload ...[]byte) error {
	if kind == work.KindVerdict {
		return nil
	}
	return l.Link.Send(kind, head, payload...)
}

// restartRefereeWithVerdicts has the referee find verdicts on its disk, which no gateway hears.
func (n *network) restartRefereeWithVerdicts(evidence *v1.Evidence, claims ...proof.Receipt) (folder string) {
	referee, err := identity.Load(n.Referees[0].KeyFile())
	require.NoError(n.t, err)
	n.impersonate(n.Referees[0], func(cfg *worker.Config) {
		cfg.WrapLink = func(_ string, conn *transport.Conn) worker.Link { return verdictLosingLink{conn} }
		folder = cfg.Dir
		for _, claim := range claims {
			kept, err := proto.Marshal(&v1.KeptVerdict{Verdict: canon.Marshal(n.verdictBy(referee, claim)), Evidence: evidence})
			require.NoError(n.t, err)
			require.NoError(n.t, os.WriteFile(filepath.Join(cfg.Dir, proof.Sum(canon.Marshal(&claim)).String()+".verdict.v1"), kept, 0o600))
		}
	})
	return folder
}

func TestVerdictsThatNoGatewayHearsReachViewersRecordingsAndClips(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 3, Gateways: 2, Workers: 2, Recorders: 1})
	b, v := n.lowLatencyBroadcaster("news", n.Gateways[0]), n.viewer("news")
	n.tombola("channel", "set", "news", "--recording", "automatic").ok()
	var wholes, thirdParts []proof.Receipt
	for range 4 {
		a := b.arrivingWithMarks()
		a.Time = uint64(time.Now().UnixMilli()) // verify takes an open recording without dates for one that was cut short.
		b.sender.Sign(&a.Source, a.data)
		answer := b.showTwoPartsOf(a)
		a.finish()
		n.requireListed(<-answer)
		whole, part := v.receipts(n.Gateways[0], a.Position, 2)
		wholes, thirdParts = append(wholes, whole), append(thirdParts, part)
	}
	recording := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Segments == 4 })
	var clip manage.Recording
	n.tombola("clip", "create", recording.ID, "--start", "0s", "--end", "8s", "--json").into(&clip)

	// There are two workers, so at least one of these makes no conviction.
	n.restartRefereeWithVerdicts(new(v1.Evidence), thirdParts[0], wholes[1], thirdParts[2])
	v.awaitGone(wholes[0], "--2345 whole")
	v.awaitGone(wholes[1], "012345 whole")
	v.awaitGone(wholes[2], "--2345 whole")
	v.requireWholeInParts(n.Gateways[0], wholes[3].Job.Position)
	verified := n.tombola("verify", beside(n.Gateways[0].PlaylistURL("news"), partsRendition+".ll.m3u8"), "--segments", "1").ok()
	require.Contains(t, verified, fmt.Sprintf("#%d  withdrawn", wholes[2].Job.Position))
	require.NotContains(t, verified, fmt.Sprintf("ok  news %s #%d ", partsRendition, wholes[2].Job.Position))

	for _, kept := range []manage.Recording{recording, clip} {
		eventually(t, kept.ID+" to list only the right output", func() bool {
			_, text := httpGet(t, beside(kept.Playlist, partsRendition+".m3u8"))
			lists := func(whole proof.Receipt) bool { return strings.Contains(string(text), whole.Output.String()[:8]) }
			return lists(wholes[3]) && !slices.ContainsFunc(wholes[:3], lists)
		})
		require.Contains(t, n.tombola("verify", kept.Playlist).ok(), "4 segments")
	}
}

// The referee's own output has the first two parts that were shown, and differs in the third. The gateway that showed them is dead.
func TestTheRightPartsOfAWrongWholeAreServedAgain(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2})
	g := n.Gateways[0]
	b, v := n.lowLatencyBroadcaster("news", g), n.viewer("news")
	a, answer := b.showTwoParts()
	a.finish()
	n.requireListed(<-answer)
	whole, _ := v.receipts(g, a.Position, 0)
	evidence := &v1.Evidence{SourceStatement: canon.Marshal(&a.Source), Source: a.data}
	for i, part := range v.parts(g, a.Position) {
		if i == 2 {
			part[len(part)-1] ^= 1
		}
		evidence.RefereeOutput = append(evidence.RefereeOutput, part[min(i, 1)*mpegts.TablesBytes:]...)
	}
	g.Kill()
	n.Gateways = n.Gateways[1:]

	referee, err := identity.Load(n.Referees[0].KeyFile())
	require.NoError(t, err)
	ledger := client.New(n.Network, referee)
	defer ledger.Close()
	// This names no part, like a gateway's withdrawal. A conviction would fail whenever a spot check has made the listed output.
	_, err = ledger.WithdrawOutput(bounded(t), &v1.WithdrawOutputRequest{Receipt: canon.Marshal(&whole)})
	require.NoError(t, err)
	v.awaitGone(whole, "012345 whole")
	n.restartRefereeWithVerdicts(evidence, whole)
	v.awaitGone(whole, "--2345 whole")
}

func TestAVerdictReachesARecordingOfABroadcastThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2, Recorders: 1})
	b, v := n.lowLatencyBroadcaster("news", n.Gateways[0]), n.viewer("news")
	n.tombola("channel", "set", "news", "--recording", "automatic").ok()
	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	var wholes []proof.Receipt
	var lastSource []byte
	for range 2 {
		a, answer := b.showTwoParts()
		a.finish()
		n.requireListed(<-answer)
		whole, _ := v.receipts(n.Gateways[0], a.Position, 2)
		wholes, lastSource = append(wholes, whole), canon.Marshal(&a.Source)
	}
	recording := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Segments == 2 })

	n.restoreAlone(backup)
	awaitLog(t, n.Gateways[0], 2, "gateway is serving")
	awaitLog(t, n.Gateways[1], 2, "gateway is serving")
	n.restartRefereeWithVerdicts(&v1.Evidence{SourceStatement: lastSource}, wholes[1])
	eventually(t, "the recording to list only the right output", func() bool {
		_, text := httpGet(t, beside(recording.Playlist, partsRendition+".m3u8"))
		return strings.Contains(string(text), wholes[0].Output.String()[:8]) && !strings.Contains(string(text), wholes[1].Output.String()[:8])
	})
}

func TestAVerdictOnACopyOfAnotherRenditionLeavesTheOriginal(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2})
	g := n.Gateways[0]
	b, v := n.lowLatencyBroadcaster("news", g), n.viewer("news")
	a, answer := b.showTwoParts()
	a.finish()
	n.requireListed(<-answer)
	claim, _ := v.receipts(g, a.Position, 0)
	cheat, err := identity.Load(n.Workers[0].KeyFile())
	require.NoError(t, err)
	claim.Worker, claim.Job.Profile.Name = cheat.Key(), "other"
	cheat.Sign(n.Network.Key, &claim)

	folder := n.restartRefereeWithVerdicts(new(v1.Evidence), claim)
	eventually(t, "the ledger to take the verdict", func() bool {
		kept, _ := filepath.Glob(filepath.Join(folder, "*.verdict.v1"))
		return len(kept) == 0
	})
	httpGet(t, g.PlaylistURL("news")) // The gateway's view is now current.
	code, _ := httpGet(t, beside(g.PlaylistURL("news"), fmt.Sprintf("%s/%d-%s.ts", partsRendition, a.Position, claim.Output)))
	require.Equal(t, http.StatusOK, code, "right video is withdrawn")
}

// receipts returns those of a position's whole rendition and of one of its parts.
func (v *viewer) receipts(g *cluster.Node, position proof.Position, index int) (whole, part proof.Receipt) {
	t := v.n.t
	served, err := v.get(g, fmt.Sprintf("%d.proof", position))
	require.NoError(t, err)
	chain, err := proof.Parse(served)
	require.NoError(t, err)
	origin, _ := chain.Origin(partsRendition)
	served, err = v.get(g, fmt.Sprintf("%s/%d.%d.ts", partsRendition, position, index))
	require.NoError(t, err)
	_, partChain, err := proof.ParsePart(served)
	require.NoError(t, err)
	return *origin.Receipt, *partChain.Receipt
}

// awaitGone waits until every gateway answers 410 for just these of a rendition's six parts, and for the whole. A dash is a part that is served.
func (v *viewer) awaitGone(whole proof.Receipt, want string) {
	for _, g := range v.n.Gateways {
		describe := func(suffix, ifGone string) string {
			code, _ := httpGet(v.n.t, beside(g.PlaylistURL(v.channel), fmt.Sprintf("%s/%d%s.ts", partsRendition, whole.Job.Position, suffix)))
			return map[int]string{http.StatusGone: ifGone, http.StatusOK: "-"}[code]
		}
		eventually(v.n.t, fmt.Sprintf("the withdrawal of %q at position %d", want, whole.Job.Position), func() bool {
			var got string
			for i := range 6 {
				got += describe(fmt.Sprint(".", i), fmt.Sprint(i))
			}
			return got+describe("-"+whole.Output.String(), " whole") == want
		})
	}
}
