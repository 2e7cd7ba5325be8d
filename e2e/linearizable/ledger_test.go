package linearizable

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/proof"
)

var (
	repeats  = flag.Int("repeats", 1, "how many times to make each fault")
	accounts = flag.Int("accounts", 4, "how many accounts are in use at once")
)

const (
	round         = 100 * time.Millisecond
	operatorFunds = 10_000_000
)

func TestMoneyUnderFaults(t *testing.T) {
	t.Parallel()
	tombola := mutant.Build(t, "./cmd/tombola")
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, tombola, nodes)
			require.NoError(t, w.play(t))
			w.checkBooks(t)
			for _, c := range w.customers {
				result, info := w.check(c)
				if !assert.Equal(t, porcupine.Ok, result, c.name) {
					page, err := os.CreateTemp("", "history-*.html")
					require.NoError(t, err)
					t.Log("its history is in", page.Name(), porcupine.Visualize(model(w.firstRound), info, page), page.Close())
				}
			}
			answers := w.answers()
			t.Log(answers)
			assert.Subset(t, slices.Collect(maps.Keys(answers)), []answer{sold, noFunds, early, lost, taken, paid, held})
		})
	}
}

func TestBrokenLedgersAreCaught(t *testing.T) {
	t.Parallel()
	for name, edits := range map[string][]mutant.Edit{
		"any node answers a read": {{
			File: "internal/ledger/service.go", Old: "(none T, err error) {",
			New: "(none T, err error) {\n_, balances := any(none).(interface{ GetEscrow() uint64 })\nif value, err := read(); balances && err == nil { return value, nil }",
		}, {
			// Or the check of the caller's key would bring the node up to date.
			File: "internal/ledger/revocations.go", Old: "map[string]keyCheck{", New: "map[string]keyCheck{\napi.LedgerServiceGetAccountProcedure: byMethod,",
		}},
		"a void after the draw": {{File: "internal/ledger/money/voids.go", Old: "b == nil || b.Draw <= s.round", New: "b == nil"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, mutant.Build(t, "./cmd/tombola", edits...), 3)
			require.NoError(t, w.play(t))
			assert.True(t, slices.ContainsFunc(w.customers, func(c *customer) bool {
				result, _ := w.check(c)
				return result == porcupine.Illegal
			}))
		})
	}
}

type world struct {
	*cluster.Cluster
	watcher    *watcher
	judge      *judge
	customers  []*customer
	firstRound uint64
}

func newWorld(t *testing.T, tombola string, nodes int) *world {
	t.Helper()
	rules := money.DefaultRules()
	rules.RoundMs, rules.ReceiptRounds = uint32(round.Milliseconds()), 1_000_000
	c, err := cluster.Create(t.TempDir(), tombola, cluster.Spec{Ledgers: nodes, Workers: 2, PlaylistGroups: 1, Rules: rules})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, cluster.Start(ctx, c.Ledgers...))
	require.NoError(t, c.AddOperators(ctx, &cluster.Operator{Name: "north", Funds: operatorFunds, Workers: c.Workers}))
	network, err := identity.Load(c.NetworkKey())
	require.NoError(t, err)
	connect := func(role proof.Role, name string) *client.Client {
		ledger := client.New(c.Network, identity.Issue(network.Signer, role, name))
		t.Cleanup(ledger.Close)
		return ledger
	}

	w := &world{Cluster: c, watcher: &watcher{admin: c.Admin}}
	w.judge = &judge{cluster: c, referee: identity.Issue(network.Signer, proof.RoleReferee, "referee"), job: proof.Job{Engine: "engine"}}
	w.judge.ledger = client.New(c.Network, w.judge.referee)
	t.Cleanup(w.judge.ledger.Close)
	w.judge.suspect, err = identity.Load(c.Workers[suspect].KeyFile())
	require.NoError(t, err)
	_, err = c.Admin.ApproveEngine(ctx, &pb.ApproveEngineRequest{Id: w.judge.job.Engine})
	require.NoError(t, err)
	for i := range *accounts {
		name := fmt.Sprint("account-", i)
		customer := &customer{
			name: name, cluster: c, watcher: w.watcher, run: identity.New(),
			admin: connect(proof.RoleAdmin, "admin"), gateway: connect(proof.RoleGateway, fmt.Sprint("gateway-", i)),
		}
		require.NoError(t, c.AddAccounts(ctx, &cluster.Account{Name: name}))
		run := customer.run.Key()
		_, err = customer.gateway.StartRun(ctx, &pb.StartRunRequest{Run: run[:], LinkAddress: "127.0.0.1:1", Url: "http://127.0.0.1:1"})
		require.NoError(t, err)
		_, err = customer.gateway.Report(ctx, &pb.ReportRequest{Run: run[:], Sequence: 1}) // No void will come late.
		require.NoError(t, err)
		w.customers = append(w.customers, customer)
	}
	require.NoError(t, w.watcher.look(ctx))
	w.firstRound, w.watcher.ops = w.watcher.round.Load(), nil
	return w
}

// play runs the customers for as long as there are faults to make.
func (w *world) play(t *testing.T) error {
	t.Helper()
	limit, cancel := context.WithTimeout(t.Context(), time.Duration(*repeats)*3*time.Minute)
	defer cancel()
	group, ctx := errgroup.WithContext(limit)
	var over atomic.Bool
	keep := func(do func(context.Context) error) {
		group.Go(func() (err error) {
			for err == nil && !over.Load() {
				err = do(ctx)
			}
			return err
		})
	}
	keep(func(ctx context.Context) error {
		pause(round / 4)
		return w.watcher.look(ctx)
	})
	keep(w.judge.convictAndOverturn)
	for _, c := range w.customers {
		keep(c.fund)
		keep(c.read)
		keep(c.read)
		for buyer := range buyers {
			keep(func(ctx context.Context) error { return c.useBook(ctx, buyer) })
		}
	}
	group.Go(func() error {
		defer over.Store(true)
		return injectFaults(ctx, w.Cluster, *repeats, t.Logf)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for _, c := range w.customers {
		if err := c.read(limit); err != nil {
			return err
		}
	}
	return w.watcher.look(limit)
}

func (w *world) check(c *customer) (porcupine.CheckResult, porcupine.LinearizationInfo) {
	return porcupine.CheckOperationsVerbose(model(w.firstRound), slices.Concat(c.ops, narrowByReceipts(narrowDraws(w.watcher.ops, c.ops), c.ops), w.judge.ops), 2*time.Minute)
}

// narrowDraws starts each draw no sooner than the last call that found it, or an earlier one, still to come. Every valid order has that anyway.
// Without it, the search tries a whole outage's draws too soon, and may not back out of them in time.
func narrowDraws(draws, calls []porcupine.Operation) []porcupine.Operation {
	draws = slices.Clone(draws)
	var awaited [buyers]uint64
	for _, call := range calls {
		toCome := uint64(math.MaxUint64)
		if op, ok := call.Input.(buy); ok && op.answer == sold {
			awaited[op.buyer], toCome = op.draw, op.draw
		} else if op, ok := call.Input.(void); ok && op.accepted {
			toCome = awaited[op.buyer]
		} else if op, ok := call.Input.(redeem); ok && op.answer == early {
			toCome = awaited[op.buyer]
		}
		for i, d := range draws {
			if d.Input.(draw).round >= toCome {
				draws[i].Call = min(max(d.Call, call.Call), d.Return)
			}
		}
	}
	return draws
}

// narrowByReceipts starts each draw no sooner than the first claim of a win that was paid in an earlier round. Every valid order has that too.
func narrowByReceipts(draws, calls []porcupine.Operation) []porcupine.Operation {
	var bought [buyers]ticket.BookID
	firstClaim, paidIn := map[ticket.BookID]int64{}, map[ticket.BookID]uint64{}
	for _, call := range calls {
		if op, ok := call.Input.(buy); ok && op.answer == sold {
			bought[op.buyer] = op.id
		}
		if op, ok := call.Input.(redeem); ok && op.answer != early && op.answer != lost {
			book := bought[op.buyer]
			firstClaim[book] = min(cmp.Or(firstClaim[book], call.Call), call.Call)
			if op.answer == paid {
				paidIn[book] = op.receipt.round
			}
		}
	}
	draws = slices.Clone(draws)
	for book, round := range paidIn {
		for i, d := range draws {
			if d.Input.(draw).round > round {
				draws[i].Call = min(max(d.Call, firstClaim[book]), d.Return)
			}
		}
	}
	return draws
}

// checkBooks finds every acknowledged win on the ledger, and all the money that was paid in.
func (w *world) checkBooks(t *testing.T) {
	t.Helper()
	ledger, err := w.Admin.Inspect(t.Context(), &pb.InspectRequest{Books: true})
	require.NoError(t, err)
	payments := map[ticket.BookID]*pb.Payment{}
	for _, b := range ledger.Books {
		payments[ticket.BookID(b.Id)] = b.Payment
	}
	var funded, won, held, bonds uint64
	for _, c := range w.customers {
		for id := range c.held.Range {
			payment := payments[id.(ticket.BookID)]
			assert.Equal(t, w.Workers[suspect].Key[:], payment.GetWorker(), "the held win of book %s", id)
			c.wins.LoadOrStore(id, payment)
		}
		for id, told := range c.wins.Range {
			won += prize
			assert.True(t, proto.Equal(told.(*pb.Payment), payments[id.(ticket.BookID)]), "the win of book %s is gone", id)
		}
		for _, op := range c.ops {
			if f, ok := op.Input.(fund); ok {
				funded += f.amount
			}
		}
	}
	for _, a := range ledger.Accounts {
		held += a.Deposit + a.Reserve + a.Escrow
	}
	for _, worker := range ledger.Workers {
		bonds += worker.Bond
	}
	assert.Equal(t, funded, held+won, "what accounts hold and have paid")
	assert.Equal(t, operatorFunds+won, ledger.Operators[0].Balance+bonds, "what the operator holds")
	t.Logf("%d wins", won/prize)
}

func (w *world) answers() map[answer]int {
	counts := map[answer]int{}
	for _, c := range w.customers {
		counts["all calls"] += len(c.ops)
		for _, op := range c.ops {
			switch op := op.Input.(type) {
			case buy:
				counts[op.answer]++
			case redeem:
				counts[op.answer]++
			}
		}
	}
	return counts
}
