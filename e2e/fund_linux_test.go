package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// startWithSureWins starts a network whose books hold one segment each, so that every bookFiller that is worked on wins a prize.
func startWithSureWins(t *testing.T) (*network, *heldEngine) {
	return startWithSureWinsAndReferees(t, -1)
}

func startWithSureWinsAndReferees(t *testing.T, referees int) (*network, *heldEngine) {
	rules := quickRules()
	rules.BookJobs = 1
	settings := map[cluster.Role]cluster.Settings{cluster.Worker: {"slots": 256}}
	return withHeldEngine(startNetwork(t, cluster.Spec{Gateways: 3, Referees: referees, Rules: rules, Settings: settings}))
}

// bookFiller returns two seconds of 720p30, which is the source that a channel's first book is bought for.
func bookFiller() (data []byte, frames uint32) {
	times := make([]mpegts.Time, 60)
	for i := range times {
		times[i] = mpegts.Time(0).Add(int64(i) * 2000 * mpegts.TicksPerMs / int64(len(times)))
	}
	return filler.Fill(1, 1280, 720, times, 20<<10), uint32(len(times))
}

// prizesOf waits until the books that an account has now are settled for good, and returns those that were paid, by their charge.
func (n *network) prizesOf(account string) map[tombolav1.Book_Charge][]*tombolav1.Book {
	n.t.Helper()
	bought := map[string]bool{}
	for _, b := range n.inspect().Books {
		bought[string(b.Id)] = b.Account == account
	}
	var books []*tombolav1.Book
	eventually(n.t, "its prizes to be charged or refunded", func() bool {
		books = slices.DeleteFunc(n.inspect().Books, func(b *tombolav1.Book) bool { return !bought[string(b.Id)] || b.State == tombolav1.Book_STATE_RETURNED })
		return !slices.ContainsFunc(books, func(b *tombolav1.Book) bool {
			return b.Payment == nil || b.Charge != tombolav1.Book_CHARGE_CHARGED && b.Charge != tombolav1.Book_CHARGE_REFUNDED
		})
	})
	prizes := map[tombolav1.Book_Charge][]*tombolav1.Book{}
	for _, b := range books {
		prizes[b.Charge] = append(prizes[b.Charge], b)
	}
	return prizes
}

func (n *network) accountNamed(name string) *tombolav1.Account {
	n.t.Helper()
	account, err := n.Admin.GetAccount(bounded(n.t), &tombolav1.GetAccountRequest{Account: name})
	require.NoError(n.t, err)
	return account
}

// loseToAnOutage has a segment made while the ledger is paused, which lasts until the segment is a gap.
// It needs a referee. Books this small pay for only one check, and a segment that waits for another is a gap of its workers' making.
func (n *network) loseToAnOutage(engine *heldEngine, b *broadcaster) {
	held, answer := engine.hold(b.channel), make(chan *segment)
	go func() { answer <- b.push(b.cut(bookFiller())) }()
	<-held.reached
	for _, l := range n.Ledgers {
		l.Pause()
	}
	held.open()
	<-answer
	for _, l := range n.Ledgers {
		l.Resume()
	}
}

func TestAGapInAnOutageIsOwedByAnEmptyFundAndRepaidOnceItIsFilled(t *testing.T) {
	t.Parallel()
	n, engine := startWithSureWinsAndReferees(t, 1)
	n.loseToAnOutage(engine, n.broadcaster("unlucky", n.Gateways[0]))
	require.Empty(t, n.prizesOf("unlucky")[tombolav1.Book_CHARGE_CHARGED])
	account := n.accountNamed("unlucky")
	require.Positive(t, account.Paid, "its workers are paid")
	require.Equal(t, []uint64{account.Paid, 0, 0}, []uint64{account.Owed, account.Unapproved, account.Repaid})

	require.Contains(t, fmt.Sprint(n.status().Alerts), "The network's fund is empty")
	require.Regexp(t, fmt.Sprintf(`\nunlucky +%d +0 `, account.Owed), n.tombola("fund", "show").ok())

	for range 2 {
		n.tombola("fund", "add", "--amount", fmt.Sprint(plenty), "--id", "invoice-1").ok()
	}
	var shown manage.Account
	n.tombola("account", "show", "unlucky", "--json").into(&shown)
	require.Equal(t, []uint64{plenty, account.Paid, 0}, []uint64{shown.Deposit + shown.Escrow, shown.Repaid, shown.Owed})
	require.Equal(t, plenty-account.Paid, n.inspect().Fund.Balance)
	require.NotContains(t, fmt.Sprint(n.status().Alerts), "fund is empty")
}

func TestARefundBeyondTheLimitsWaitsForStaff(t *testing.T) {
	t.Parallel()
	n, engine := startWithSureWinsAndReferees(t, 1)
	staff := n.serveAPI()
	staff.call(200, `POST /v1/fund/add {"id": "invoice-1", "amount": 9000}`)
	staff.call(200, `PATCH /v1/fund/limits {"allowance": 100}`)
	staff.call(422, `PATCH /v1/fund/limits {}`)
	n.tombola("fund", "limit", "--share-percent", "101").fails(1, "from 0 to 100")
	n.loseToAnOutage(engine, n.broadcaster("unlucky", n.Gateways[0]))
	n.prizesOf("unlucky")

	customer := staff.withToken(`{"name": "customer", "scopes": ["read"], "account": "unlucky"}`)
	customer.call(403, "GET /v1/fund")
	account := customer.call(200, "GET /v1/accounts/unlucky")
	waiting := account["paid"].(float64) - 100
	require.Subset(t, account, object{"repaid": 100.0, "owed": waiting, "unapproved": waiting})
	customer.call(403, `POST /v1/accounts/unlucky/refunds {"id": "mine", "approve": 1}`)

	staff.call(409, `POST /v1/accounts/unlucky/refunds {"id": "review-1", "approve": 1000000}`)
	staff.call(200, `POST /v1/accounts/unlucky/refunds {"id": "review-1", "approve": 30}`)
	n.tombola("fund", "approve", "unlucky", "--amount", "20", "--id", "review-2").ok()
	n.tombola("fund", "deny", "unlucky", "--amount", fmt.Sprint(waiting-50), "--id", "review-3").ok()
	require.Regexp(t, `Trusted +true`, n.tombola("fund", "trust", "unlucky").ok())
	n.tombola("fund", "withdraw", "--amount", "8851", "--id", "back").fails(1, "the fund has 8850")
	require.Subset(t, staff.call(200, "GET /v1/fund"), object{"balance": 8850.0, "repaid": 150.0, "owed": 0.0, "denied": waiting - 50})
	n.inspect()
}

// A gateway blames no sender in its first seconds, or just after any trouble, so each is tried until it is charged.
func TestAGapThatItsSenderMadeIsCharged(t *testing.T) {
	t.Parallel()
	for name, waste := range map[string]func(*broadcaster, *hold){
		"its broadcast is ended as it arrives": func(b *broadcaster, held *hold) {
			held.open()
			a := b.arriving(streamedBytes)
			answer := a.sendBy(b.sender)
			a.writeUntil(1000)
			b.n.tombola("channel", "end", b.channel).ok()
			a.finish()
			<-answer
		},
		"its broadcast is ended": func(b *broadcaster, held *hold) {
			var push sync.WaitGroup
			push.Go(func() { b.push(b.next()) })
			<-held.reached
			b.n.tombola("channel", "end", b.channel).ok()
			held.open()
			push.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, engine := startWithSureWins(t)
			g, tries := n.Gateways[0], 0
			eventually(t, "a charge", func() bool {
				tries++
				b := n.broadcaster(fmt.Sprint("careless", tries), g)
				before := n.metric(g, `billed_total{charge="charged"}`)
				waste(b, engine.hold(b.channel))
				return n.listsNothing(b.channel) && n.metric(g, `billed_total{charge="charged"}`) > before
			})
		})
	}
}

func (n *network) listsNothing(channel string) bool {
	listed, err := n.Admin.ListChannels(bounded(n.t), &tombolav1.ListChannelsRequest{Name: channel, Usage: true})
	require.NoError(n.t, err)
	return len(listed.Activities[0].Usage) == 0
}
