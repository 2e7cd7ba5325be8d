package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestAVerdictThatARestoreLosesStillReachesItsRecording(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2, Recorders: 1})
	b, v := n.lowLatencyBroadcaster("news", n.Gateways[0]), n.viewer("news")
	n.tombola("channel", "set", "news", "--recording", "automatic").ok()
	var wholes []proof.Receipt
	var evidence []*v1.Evidence
	for range 3 {
		a, answer := b.showTwoParts()
		a.finish()
		n.requireListed(<-answer)
		whole, _ := v.receipts(n.Gateways[0], a.Position, 0)
		wholes, evidence = append(wholes, whole), append(evidence, &v1.Evidence{SourceStatement: canon.Marshal(&a.Source)})
	}
	recording := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Segments == 3 })
	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()

	const right, lost, later = 0, 1, 2
	require.NoError(t, n.Recorders[0].Stop(bounded(t)))
	folder := n.restartRefereeWithVerdicts(evidence[lost], wholes[lost])
	eventually(t, "the ledger to take the verdict", func() bool {
		kept, _ := filepath.Glob(filepath.Join(folder, "*.verdict.v1"))
		return len(kept) == 0
	})
	for _, g := range n.Gateways {
		g.Kill() // One that has just heard of the conviction could tell the restored ledger.
	}
	n.restoreAlone(backup)
	require.NoError(t, cluster.Start(bounded(t), n.Gateways...))
	require.NoError(t, cluster.Start(bounded(t), n.Recorders[0]))

	// Once a later verdict has reached the recording, the first has had its time.
	n.withdrawAsReferee(wholes[later], evidence[later])
	var text []byte
	lists := func(i int) bool { return strings.Contains(string(text), wholes[i].Output.String()[:8]) }
	eventually(t, "the later verdict to reach the recording", func() bool {
		_, text = httpGet(t, beside(recording.Playlist, partsRendition+".m3u8"))
		return lists(right) && !lists(later)
	})
	require.False(t, lists(lost), "the recording keeps the wrong video")
}

func (n *network) withdrawAsReferee(claim proof.Receipt, evidence *v1.Evidence) {
	referee, err := identity.Load(n.Referees[0].KeyFile())
	require.NoError(n.t, err)
	var source proof.Source
	require.NoError(n.t, canon.Unmarshal(evidence.SourceStatement, &source))
	ledger := client.New(n.Network, referee)
	defer ledger.Close()
	_, err = ledger.WithdrawOutput(bounded(n.t), &v1.WithdrawOutputRequest{Receipt: canon.Marshal(&claim), Broadcast: source.Broadcast})
	require.NoError(n.t, err)
}
