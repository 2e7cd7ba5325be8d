package e2e

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestANetworkGainsACellOnAirAndItsChannelsMoveThere(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Workers: 4, Recorders: 1, Customize: func(node *cluster.Node) {
		if node.Role == cluster.Gateway {
			node.Settings["window"] = "13.5s" // A channel moves once its last segment has left the playlist.
		}
	}})
	require.NoError(t, cluster.Start(bounded(t), n.Recorders...))
	home := slices.Clone(n.Gateways)
	staying, account := n.broadcaster("staying", home...), n.addAccount("show", plenty)
	stopStaying := staying.stream()
	n.tombola("channel", "set", "show", "--recording", "automatic").ok()
	show, viewer := n.broadcasterOf(account, home...), n.viewer("show")
	early := show.requireListed()
	receipts := viewer.confirm(early)[early.Position].Receipts
	require.NoError(t, show.sender.End(bounded(t), early.Broadcast, show.requireListed().Position+1))
	first := n.awaitNewestRecording("show", func(r manage.Recording) bool { return r.Segments == 2 })

	require.NoError(t, n.AddCells(cluster.Spec{Cells: 1, Gateways: 2, Referees: 1, Recorders: 1}))
	require.NoError(t, cluster.Start(bounded(t), n.Cells...))
	require.NoError(t, cluster.Start(bounded(t), cluster.InCell(1, slices.Concat(n.Gateways, n.Recorders))...))
	require.NoError(t, cluster.Start(bounded(t), cluster.InCell(1, n.Referees)...))
	n.tombola("operator", "set-cells", "operator-3", "1").ok()
	n.tombola("operator", "set-cells", "operator-4", "1").ok()
	require.Contains(t, n.tombola("channel", "move", "--from", "0", "--to", "1").ok(), ": 2\n")
	eventually(t, "the workers to move", func() bool {
		return len(slices.DeleteFunc(n.inspect().Workers, func(w *tombolav1.Worker) bool { return w.Cell != 1 })) == 2
	})
	eventually(t, "the channel that is off air to move", func() bool { return n.describeChannel("show").Cell == 1 })
	require.Regexp(t, `Cell +0, moving to 1`, n.tombola("channel", "show", "staying").ok())
	require.Nil(t, n.describeChannel("show").MovingToCell)
	require.NoError(t, n.Recorders[0].Stop(bounded(t)))

	recordingHasEarly := func() bool {
		_, text := httpGet(t, home[0].URL()+"/vod/"+first.ID+"/"+receipts[0].Job.Profile.Name+".m3u8")
		require.Contains(t, string(text), "#EXT-X-ENDLIST")
		return bytes.Contains(text, []byte(receipts[0].Output.String()[:8]))
	}
	require.True(t, recordingHasEarly(), "the new cell's recorder has the old recording")
	n.withdrawAsReferee(receipts[0], &tombolav1.Evidence{SourceStatement: canon.Marshal(&early.Source)})
	eventually(t, "a verdict of the old cell's referee to reach the recording", func() bool { return !recordingHasEarly() })

	before, next := n.firstUsage("show"), n.broadcasterOf(account, home...).requireListed()
	require.Equal(t, []uint64{2, 2}, []uint64{next.Broadcast, uint64(next.Position)})
	require.EqualValues(t, 1, n.Node(n.viewer("show").confirm(next)[next.Position].Gateway.Name).Cell)
	second := n.awaitNewestRecording("show", func(r manage.Recording) bool { return r.ID != first.ID })
	require.Equal(t, []uint32{1, 0}, []uint32{second.Segments, second.LostSegments})
	n.tombola("recording", "sources", second.ID).ok()
	require.Greater(t, n.firstUsage("show").Seconds, before.Seconds)

	require.NoError(t, cluster.Start(bounded(t), n.Recorders[0]))
	require.NoError(t, n.Recorders[1].Stop(bounded(t)))
	eventually(t, "the old cell's recorder to serve a cell that has none", func() bool {
		_, text := httpGet(t, home[0].URL()+"/vod/"+first.ID+"/index.m3u8")
		return bytes.HasPrefix(text, []byte("#EXTM3U"))
	})
	stopStaying()
	staying.requireAllListed()
}
