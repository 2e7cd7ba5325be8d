package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestGatewayKilledAHundredTimesNeverRepeatsATicket(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	tap, victim := n.tapWorkers(), n.Gateways[0]
	var stops []func()
	for i := range 6 {
		stops = append(stops, n.broadcaster(fmt.Sprint("channel-", i), victim).stream())
		time.Sleep(pace / 6)
	}

	runs := map[proof.Key]bool{}
	for life := 1; ; life++ {
		eventually(t, fmt.Sprint("a ticket of run ", life), func() bool {
			for _, o := range tap.offers() {
				runs[o.Pay.Book.Gateway] = true
			}
			return len(runs) == life
		})
		if life > 100 {
			break
		}
		time.Sleep(mathrand.N(50 * time.Millisecond))
		victim.Kill()
		require.NoError(t, victim.Start())
	}
	for _, stop := range stops {
		stop()
	}

	byBook := map[ticket.BookID][]offer{}
	for _, o := range tap.offers() {
		for _, earlier := range byBook[o.Pay.Book.ID] {
			require.Equal(t, earlier.Pay.Book, o.Pay.Book)
			require.False(t, overlap(earlier.Pay.Ticket.Slice, o.Pay.Ticket.Slice), "%+v repeats %+v", o.Pay.Ticket, earlier.Pay.Ticket)
		}
		byBook[o.Pay.Book.ID] = append(byBook[o.Pay.Book.ID], o)
	}
	t.Logf("%d tickets of %d books, from %d runs", len(tap.offers()), len(byBook), len(runs))
	n.requireNobodyConvicted()
}

// A twinPlan gives a process the incarnation key and the books of a gateway, as a cloned machine would have them.
type twinPlan struct {
	Network, GatewayKey, RunKey string
	Books                       []ticket.Book
	Worker                      proof.Key
}

// runTwin gives each book, whole, to its own worker. It redeems them all as they are drawn, and prints what it was paid.
func runTwin(ctx context.Context, _ []string) error {
	var plan twinPlan
	if err := json.NewDecoder(os.Stdin).Decode(&plan); err != nil {
		return err
	}
	network, err := identity.LoadNetwork(plan.Network)
	if err != nil {
		return err
	}
	gateway, err := identity.Load(plan.GatewayKey)
	if err != nil {
		return err
	}
	run, err := identity.Load(plan.RunKey)
	if err != nil {
		return err
	}
	ledger := client.New(network, gateway)
	return json.NewEncoder(os.Stdout).Encode(together(plan.Books, func(book ticket.Book) uint64 {
		whole := ticket.Ticket{Book: book.ID, Slice: ticket.Slice{Size: book.Prize}, Worker: plan.Worker}
		run.Sign(network.Key, &whole)
		for {
			payment, err := ledger.Redeem(ctx, &tombolav1.RedeemRequest{Ticket: canon.Marshal(&whole)})
			if connect.CodeOf(err) != connect.CodeOutOfRange {
				return payment.GetAmount()
			}
			time.Sleep(50 * time.Millisecond)
		}
	}))
}

func TestTwoProcessesThatShareBooksCannotMakeOnePayTwice(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: 2})
	gateway := n.Gateways[0]
	gateway.Kill()
	id, err := identity.Load(gateway.KeyFile())
	require.NoError(t, err)
	ledger := client.New(n.Network, id)
	defer ledger.Close()
	run, plan := identity.New(), twinPlan{Network: n.NetworkFile(), GatewayKey: gateway.KeyFile(), RunKey: filepath.Join(t.TempDir(), "run.key")}
	require.NoError(t, run.Save(plan.RunKey))
	key := run.Key()
	_, err = ledger.StartRun(bounded(t), &tombolav1.StartRunRequest{Run: key[:], LinkAddress: gateway.Link(), Url: gateway.URL()})
	require.NoError(t, err)
	_, err = ledger.Report(bounded(t), &tombolav1.ReportRequest{Run: key[:], Sequence: 1}) // No void will come late.
	require.NoError(t, err)

	const books, prize = 48, 1000
	first, request := n.inspect().Round+4, &tombolav1.BuyBooksRequest{Run: key[:]}
	for i := range uint64(books) {
		request.Orders = append(request.Orders, &tombolav1.BuyBooksRequest_Order{
			Id: []byte(rand.Text()[:16]), Account: "demo", Least: prize, Most: prize, Draw: first + i%6,
		})
	}
	bought, err := ledger.BuyBooks(bounded(t), request)
	require.NoError(t, err)
	plan.Books = make([]ticket.Book, books)
	for i, sale := range bought.Sales {
		require.NoError(t, canon.Unmarshal(sale.Book, &plan.Books[i]), sale.Refusal)
	}

	var twins []*exec.Cmd
	var printed [2]bytes.Buffer
	for i, w := range n.Workers {
		plan.Worker = w.Key
		text, err := json.Marshal(plan)
		require.NoError(t, err)
		twin := exec.CommandContext(bounded(t), os.Args[0], "twin")
		twin.Stdin, twin.Stdout, twin.Stderr = bytes.NewReader(text), &printed[i], os.Stderr
		require.NoError(t, twin.Start())
		twins = append(twins, twin)
	}
	eventually(t, "the second draw", func() bool { return n.inspect().Round > first })
	n.Node(n.moneyLeader()).Kill()

	var paid [2][]uint64
	for i, twin := range twins {
		require.NoError(t, twin.Wait())
		require.NoError(t, json.Unmarshal(printed[i].Bytes(), &paid[i]))
	}
	for i := range books {
		require.EqualValues(t, prize, paid[0][i]+paid[1][i], "what book %d paid", i)
	}
	require.EqualValues(t, books*prize, n.inspect().Accounts[0].Paid)
}

func TestWinIsPaidThoughTheGatewayAndTheWorkersDiskAreLost(t *testing.T) {
	t.Parallel()
	rules := quickRules()
	rules.BookJobs = 4 // Each segment has a book, so the last one listed has a winner too.
	n := startNetwork(t, cluster.Spec{Workers: 1, Rules: rules})
	payroll, b, victim := n.payroll(), n.broadcaster("wages", n.Gateways[0]), n.Workers[0]
	for range 24 {
		b.push(b.next())
	}
	// Nothing is given time after the last listing.
	n.Gateways[0].Kill()
	victim.Kill()
	b.requireAllListed()
	require.NoError(t, os.RemoveAll(victim.DataDir()))
	lost := n.inspect().Round
	require.NoError(t, cluster.Start(bounded(t), n.Gateways[0], victim))

	wins := payroll.requirePaid(n.viewer(b.channel).confirm(b.answers()...))
	require.True(t, slices.ContainsFunc(wins, func(win *tombolav1.Payment) bool { return win.Round > lost }), "no win was paid after the loss")
	var own struct{ Wins, Earned uint64 }
	tombola(t, "worker", "status", "--config", victim.ConfigFile(), "--json").into(&own)
	require.Zero(t, own.Wins, "wins that the worker claimed itself")
	require.Positive(t, own.Earned)
}

func TestBroadcasterWithoutFundsIsToldAndResumesAfterATopUp(t *testing.T) {
	t.Parallel()
	const deposit = 6000
	n := startNetwork(t, cluster.Spec{})
	rich, poor := n.broadcaster("rich", n.Gateways...), n.broadcasterOf(n.addAccount("poor", deposit), n.Gateways...)
	stopRich, stopPoor := rich.stream(), poor.stream()

	var refused []*segment
	eventually(t, "refusals", func() bool {
		refused = slices.DeleteFunc(poor.answers(), func(s *segment) bool { return s.err == nil })
		return len(refused) >= 5
	})
	for _, s := range refused {
		require.ErrorIs(t, s.err, ingest.ErrNoFunds)
		require.Regexp(t, `"poor".*deposit`, s.err.Error())
	}
	require.Equal(t, push.Listed, poor.answers()[0].outcome)

	n.tombola("account", "fund", "poor", "--deposit", fmt.Sprint(plenty), "--id", "top-up").ok()
	poor.awaitListed(8)
	stopPoor()
	stopRich()

	for _, s := range poor.answers() {
		require.True(t, s.err != nil || s.outcome == push.Listed, "a segment that was admitted is whole: %s", s)
	}
	proofs := n.viewer("poor").confirm(poor.answers()...)
	for _, s := range refused {
		require.NotContains(t, proofs, s.Position)
	}
	rich.requireAllListed()
	n.viewer("rich").confirm(rich.answers()...)
	n.requireNobodyConvicted()
}
