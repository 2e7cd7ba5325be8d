package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// clientWithKeyOf calls the ledger as that node does.
func (n *network) clientWithKeyOf(node *cluster.Node) *client.Client {
	id, err := identity.Load(node.KeyFile())
	require.NoError(n.t, err)
	c := client.New(n.Network, id)
	n.t.Cleanup(c.Close)
	return c
}

// fileRejected bars some bytes on a channel, in one cell. It returns their receipt.
func (n *network) fileRejected(referee *client.Client, cell uint32, channel string) []byte {
	worker := identity.New()
	receipt := &proof.Receipt{Job: proof.Job{Channel: channel}, Output: proof.Sum([]byte("wrong")), Worker: worker.Key()}
	worker.Sign(n.Network.Key, receipt)
	in := referee.InCell(cell)
	stores := disputes.NewCell(disputes.Nodes{Addresses: in.Nodes, Client: in.DisputeStores()})
	eventually(n.t, "the dispute to be filed", func() bool {
		return stores.File(bounded(n.t), []*tombolav1.Dispute{{Receipt: canon.Marshal(receipt), Ruling: disputes.Rejected}}) == nil
	})
	return canon.Marshal(receipt)
}

func (n *network) hasDispute(referee *client.Client, cell uint32, receipt []byte) bool {
	in := referee.InCell(cell)
	list, _ := in.DisputeStores()(in.Nodes()[0]).ListDisputes(bounded(n.t), new(tombolav1.ListDisputesRequest))
	return slices.ContainsFunc(list.GetDisputes(), func(d *tombolav1.Dispute) bool { return slices.Equal(d.Receipt, receipt) })
}

func TestAChannelGoesOnInItsCellWhileTheNextIsDeadAndItsBarsFollowItThere(t *testing.T) {
	t.Parallel()
	n := startTwoCells(t, cluster.Spec{CellNodes: 1})
	released, referee := n.accountIn(1, "released"), n.clientWithKeyOf(n.Referees[0])
	n.accountIn(1, "barred")
	early := n.fileRejected(referee, 1, "barred")
	n.CellNodes(2)[0].Kill()
	n.tombola("channel", "move", "--from", "1", "--to", "2").ok()

	t.Log("as if the cell had died between the two steps of a move")
	_, err := n.clientWithKeyOf(n.Ledgers[0]).InCell(1).Cell.ReleaseChannel(bounded(t), &tombolav1.ReleaseChannelRequest{Channel: "released", Epoch: 1})
	require.NoError(t, err)
	n.backOnAir(released, n.gatewaysIn(1)...)
	require.EqualValues(t, 2, *n.describeChannel("released").MovingToCell)

	require.NoError(t, cluster.Start(bounded(t), n.CellNodes(2)...))
	eventually(t, "the channel that is off air to move", func() bool { return n.describeChannel("barred").Cell == 2 })
	require.True(t, n.hasDispute(referee, 2, early))
	late := n.fileRejected(referee, 1, "barred")
	eventually(t, "a later ruling to follow it", func() bool { return n.hasDispute(referee, 2, late) })
}
