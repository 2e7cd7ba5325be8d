package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/proof"
)

var missedSeeds = flag.Uint64("missed", 2, "how many seeds of restores that a node misses to play")

// work makes some changes by the dice, and waits until the withdrawals among them are paid out, and the prizes refunded, since nobody charges those.
func (n *network) work(dice *rand.Rand) {
	for range 8 {
		switch id := fmt.Sprint(dice.Uint64()); dice.IntN(6) {
		case 0:
			must(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 1 + dice.Uint64N(1000)}))
		case 1:
			must(n.owner.WithdrawFunds(n.ctx, &pb.WithdrawFundsRequest{Account: "acme", Deposit: 1 + dice.Uint64N(1000)}))
		case 2:
			must(n.operator.WithdrawEarnings(n.ctx, &pb.WithdrawEarningsRequest{Operator: "op", Amount: 1 + dice.Uint64N(1000)}))
		case 3:
			must(n.owner.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", StreamKeyHash: bytesOf(proof.Sum([]byte(id)))}))
		case 4:
			must(n.admin.Revoke(n.ctx, &pb.Holder{Role: "admin", Name: id}))
		case 5:
			must(n.redeem(n.worker, n.winner(1+dice.Uint64N(1000))))
		}
	}
	n.until(func() bool {
		all := must(n.admin.Inspect(n.ctx, &pb.InspectRequest{}))
		a := all.Accounts[0]
		return a.Unlocking+all.Operators[0].Unlocking == 0 && a.Paid == a.Owed+a.Repaid
	})
}

func (n *network) confirmed() string {
	all := must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Channels: true}))
	return prototext.Format(&pb.InspectResponse{Accounts: all.Accounts, Operators: all.Operators, Channels: all.Channels, Revoked: all.Revoked, Funded: all.Funded})
}

// restoreWithout starts one node on the folder that it had, and empties that once the node has said what is wrong.
func (n *network) restoreWithout(missed int, backup []byte, suffix string) {
	var ready []<-chan struct{}
	n.health.Clear()
	for i, m := range n.members {
		if i != missed {
			require.NoError(n, os.Rename(n.path(m.Name), n.path(m.Name+suffix)))
			require.NoError(n, ledger.Restore(n.path(m.Name), m.Name, n.members, backup))
			ready = append(ready, n.launch(m))
		}
	}
	m := n.members[missed]
	n.launch(m)
	n.until(func() bool {
		check, started := n.health.Load(m.Name)
		if !started {
			return false
		}
		err := check.(func() error)()
		require.Error(n, err, "the node that missed the restore serves")
		return strings.Contains(err.Error(), "another history")
	})
	n.stops[m.Name]()
	require.NoError(n, os.Rename(n.path(m.Name), n.path(m.Name+suffix)))
	n.await(append(ready, n.launch(m))...)
}

// The seeded test in package money has more kinds of change, and no Raft.
func TestRestoresThatANodeMissesLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *missedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n, dice := layOutWith(t, func(rules *pb.Rules) { rules.BookRounds, rules.UnlockRounds = 9, 10 }), rand.New(rand.NewPCG(seed, 0))
			n.start(n.members...)
			n.populate()
			must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
			for restores := range 3 {
				n.work(dice)
				want := n.confirmed()
				n.stopAll()
				n.restoreWithout(dice.IntN(len(n.members)), n.replay("ledger-*/archive"), fmt.Sprint(".lost-", restores))
				n.release()
				for _, m := range n.members[:2] { // The first that is up leads, so two nodes answer.
					n.stops[m.Name]()
					require.Equal(t, want, n.confirmed(), "without %s", m.Name)
					n.start(m)
				}
			}
		})
	}
}
