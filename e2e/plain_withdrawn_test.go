package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
)

func TestAVerdictInAnOutageWithdrawsAPlainChannelsVideoAtOnceAndThenFromItsRecording(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2, Recorders: 1})
	var refereeLinks sync.Map
	n.impersonate(n.Referees[0], func(cfg *worker.Config) {
		cfg.WrapLink = func(gateway string, conn *transport.Conn) worker.Link {
			refereeLinks.Store(gateway, conn)
			return conn
		}
	})
	b, v := n.broadcaster("news", n.Gateways[0]), n.viewer("news")
	n.tombola("channel", "set", "news", "--recording", "automatic").ok()
	stop := b.stream()
	recording := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Segments > r.Gaps })
	stop()
	var receipts []*proof.Receipt
	for range 2 {
		listed := b.push(b.next())
		n.requireListed(listed)
		served, err := v.get(n.Gateways[1], fmt.Sprintf("%d.proof", listed.Position))
		require.NoError(t, err)
		chain, err := proof.Parse(served)
		require.NoError(t, err)
		origin, _ := chain.Origin(partsRendition)
		receipts = append(receipts, origin.Receipt)
	}
	right, wrong := receipts[0], receipts[1]
	records := func(wrongToo bool) bool {
		_, text := httpGet(t, beside(recording.Playlist, partsRendition+".m3u8"))
		return strings.Contains(string(text), right.Output.String()[:8]) && strings.Contains(string(text), wrong.Output.String()[:8]) == wrongToo
	}
	eventually(t, "the recording to have both", func() bool { return records(true) })
	status := func(g *cluster.Node, r *proof.Receipt) int {
		code, _ := httpGet(t, beside(g.PlaylistURL("news"), fmt.Sprintf("%s/%d-%s.ts", partsRendition, r.Job.Position, r.Output)))
		return code
	}
	referee, err := identity.Load(n.Referees[0].KeyFile())
	require.NoError(t, err)
	for _, g := range n.Gateways {
		require.Equal(t, http.StatusOK, status(g, wrong))
	}

	n.Ledgers[0].Kill()
	for _, g := range n.Gateways {
		link, _ := refereeLinks.Load(g.Name)
		require.NoError(t, link.(*transport.Conn).Send(work.KindVerdict, n.verdictBy(referee, *wrong)))
		eventually(t, "the wrong video to go", func() bool { return status(g, wrong) != http.StatusOK })
		require.Equal(t, []int{http.StatusGone, http.StatusOK}, []int{status(g, wrong), status(g, right)})
	}

	require.NoError(t, cluster.Start(bounded(t), n.Ledgers[0]))
	eventually(t, "the recording to list only the right output", func() bool { return records(false) })
}
