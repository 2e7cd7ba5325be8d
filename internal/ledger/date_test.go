package ledger_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/proof"
)

func TestALeadersWrongClockFilesNoMoneyUnderTheWrongDay(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	const day = 24 * time.Hour
	// The nodes have this machine's clock, so here the true date is a later one. Each node has a gateway that knows it.
	trueDate := func() time.Time { return time.Now().Add(400 * day) }
	ctx, stop := context.WithCancel(n.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, m := range n.members {
		network := *n.public
		network.Ledgers = []string{m.Address}
		gateway := playlink.NewClient(&network, identity.Issue(n.secret.Signer, proof.RoleGateway, "at-"+m.Name))
		gateway.Wall = trueDate
		running.Go(func() { _ = gateway.Run(ctx) })
	}
	today := uint32(trueDate().Unix() / int64(day.Seconds()))
	var filed uint32
	for tries := 0; filed < today && tries < 600; tries++ { // The gateways take a moment to connect.
		time.Sleep(50 * time.Millisecond)
		must(n.admin.FundOperator(n.ctx, &pb.FundOperatorRequest{Operator: "op", Amount: 1}))
		days := must(n.operator.GetOperator(n.ctx, &pb.GetOperatorRequest{Operator: "op"})).Days
		filed = days[len(days)-1].Day
	}
	require.InDelta(t, today, filed, 1, "a funding is filed under the leader's own date")
}
