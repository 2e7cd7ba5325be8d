package payments

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var need = Need{All: 499, One: 200, Jobs: 4}

// A shop is a ledger that sells whatever is ordered while it has funds, and keeps what it is told.
type shop struct {
	// pledged came with the last order that asked the fund, and saleTakes is how long the ledger takes to sell.
	pledged   []*v1.Stub
	saleTakes time.Duration
	// arrears holds the orders that it has taken over.
	arrears []*v1.BuyBooksRequest_Order

	*Payer
	// networkFund pays for late results once the others are dry.
	funds, reserve, networkFund ticket.Amount
	// largestPrize, if set, is the most that it grants.
	largestPrize     ticket.Amount
	sold             map[ticket.BookID]ticket.Book
	voids            map[ticket.BookID][]ticket.Slice
	stubs            map[ticket.Ticket]bool
	charges, flagged []*v1.Stub
	largest          int
	// cutOff fails reports, and paidOut makes their voids too late. unsettled is from the last that it took.
	cutOff, paidOut bool
	unsettled       uint64
	// tallied holds the value of tickets in each report, by its sequence.
	tallied map[uint64]uint64
	// meanwhile, if set, runs while a registration is on its way.
	meanwhile func()
}

type ledger struct{ *shop }

func newShop(funds ticket.Amount) *shop {
	s := &shop{funds: funds, sold: map[ticket.BookID]ticket.Book{}, voids: map[ticket.BookID][]ticket.Slice{}, stubs: map[ticket.Ticket]bool{}}
	s.tallied = map[uint64]uint64{}
	s.Payer = New(ledger{s}, proof.Key{}, money.DefaultRules(), rand.NewPCG(1, 2), func(string, bool) {})
	return s
}

func (s ledger) BuyBooks(_ context.Context, r *v1.BuyBooksRequest) (*v1.BuyBooksResponse, error) {
	time.Sleep(s.saleTakes)
	reply := &v1.BuyBooksResponse{}
	for _, order := range r.GetOrders() {
		funds, most := &s.funds, ticket.Amount(order.GetMost())
		if order.GetRerun() && s.funds < ticket.Amount(order.GetLeast()) {
			funds = &s.reserve
		}
		if len(order.GetPledges()) > 0 && *funds < most {
			funds, s.pledged = &s.networkFund, order.GetPledges()
		}
		b := ticket.Book{ID: ticket.BookID(order.GetId()), Prize: min(most, cmp.Or(s.largestPrize, most), *funds), Draw: ticket.Round(order.GetDraw())}
		sale := &v1.BuyBooksResponse_Sale{NoFunds: b.Prize < ticket.Amount(order.GetLeast()), FromReserve: funds == &s.reserve}
		if reply.Sales = append(reply.Sales, sale); !sale.GetNoFunds() {
			*funds, s.sold[b.ID], sale.Book = *funds-b.Prize, b, canon.Marshal(&b)
		} else if sale.InArrears = len(order.GetEarnedBy()) > 0; sale.InArrears {
			s.arrears = append(s.arrears, order)
		}
	}
	return reply, nil
}

func (s ledger) Lodge(_ context.Context, r *v1.LodgeRequest) (*v1.LodgeResponse, error) {
	if s.meanwhile != nil {
		s.meanwhile()
	}
	if len(r.Stubs)+len(r.Charges)+len(r.Flagged) > money.MaxStubs {
		return nil, io.ErrShortBuffer
	}
	s.charges, s.flagged = append(s.charges, r.Charges...), append(s.flagged, r.Flagged...)
	for _, stub := range r.GetStubs() {
		slice := ticket.Slice{Offset: ticket.Amount(stub.GetOffset()), Size: ticket.Amount(stub.GetSize())}
		s.stubs[ticket.Ticket{Book: ticket.BookID(stub.GetBook()), Slice: slice, Worker: proof.Key(stub.GetWorker())}] = true
	}
	return nil, nil
}

func (s ledger) Report(_ context.Context, r *v1.ReportRequest) (*v1.ReportResponse, error) {
	if s.cutOff {
		return nil, io.EOF
	}
	s.largest, s.unsettled = max(s.largest, proto.Size(r)), r.GetUnsettled()
	for _, t := range r.GetTallies() {
		s.tallied[r.GetSequence()] += t.GetTally().GetValue()
	}
	reply := new(v1.ReportResponse)
	for _, voids := range r.GetVoids() {
		id := ticket.BookID(voids.GetBook())
		if s.paidOut {
			reply.TooLate = append(reply.TooLate, id[:])
		}
		for _, v := range voids.GetSlices() {
			s.voids[id] = append(s.voids[id], ticket.Slice{Offset: ticket.Amount(v.GetOffset()), Size: ticket.Amount(v.GetSize())})
		}
	}
	return reply, nil
}

func (s *shop) run(errand func(context.Context) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = errand(context.Background()) // A shop never fails.
}

func (s *shop) sell() { s.run(s.buy) }

func blank() *v1.ReportRequest { return &v1.ReportRequest{} }

// nextRound takes two seconds off the accounts' times, in place of waiting.
func (s *shop) nextRound() {
	_ = s.Report(context.Background(), blank) // A shop never fails.
	for _, a := range s.accounts {
		for _, at := range []*time.Time{&a.neededAt, &a.usedAt, &a.first.since, &a.rerun.since, &a.first.refusedAt[fromMoney], &a.rerun.refusedAt[fromMoney]} {
			*at = at.Add(-2 * time.Second)
		}
	}
	s.Advance(s.round+1, nil)
}

// over is a context that has ended, so a call that would wait fails.
var over = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func (s *shop) safe(jobs ...proof.Hash) bool { return s.AwaitRegistered(over, jobs) == nil }

// Valid tickets and voids tile each book exactly, and a job is safe exactly when its ticket is registered.
func TestTicketsNeverOverlapAndVoidsCoverTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newShop(rapid.SampledFrom([]ticket.Amount{3000, 1e9}).Draw(t, "funds"))
		var valid []*work.Pay
		var issued uint64
		stubOf := func(pay *work.Pay) ticket.Ticket {
			return ticket.Ticket{Book: pay.Book.ID, Slice: pay.Ticket.Slice, Worker: pay.Ticket.Worker}
		}
		issue := func(t *rapid.T) {
			rerun, price := rapid.Bool().Draw(t, "rerun"), ticket.Amount(rapid.IntRange(1, 400).Draw(t, "price"))
			for range rapid.IntRange(1, 20).Draw(t, "tickets") {
				issued++
				if pay := s.Issue("a", rerun, price, proof.Key{byte(issued)}, proof.Sum(strconv.AppendUint(nil, issued, 10))); pay != nil {
					require.Equal(t, price, pay.Ticket.Size)
					require.Greater(t, pay.Book.Draw, s.round+ticket.WorkerMargin)
					valid = append(valid, pay)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"buy":   func(*rapid.T) { s.Expect("a", need); s.sell() },
			"issue": issue,
			"void": func(*rapid.T) {
				if last := len(valid) - 1; last >= 0 && valid[last].Book.Draw > s.round {
					s.Void(valid[last], 0, 0)
					require.True(t, s.safe(valid[last].Ticket.Job), "a void ticket is waited for")
					valid = valid[:last]
				}
			},
			"round": func(*rapid.T) { s.nextRound() },
			"lodge": func(t *rapid.T) {
				s.meanwhile = func() { issue(t) }
				s.run(s.registerTickets)
				s.meanwhile = nil
			},
			"": func(t *rapid.T) {
				for _, pay := range valid {
					require.Equal(t, s.stubs[stubOf(pay)], s.safe(proof.Hash{}, pay.Ticket.Job))
				}
			},
		})
		for range s.rules.GetBookRounds() + 1 {
			s.nextRound()
			s.run(s.registerTickets)
		}
		for _, pay := range valid {
			s.voids[pay.Book.ID] = append(s.voids[pay.Book.ID], pay.Ticket.Slice)
			require.True(t, s.stubs[stubOf(pay)])
		}
		require.Empty(t, s.unregistered)
		for id, book := range s.sold {
			parts := s.voids[id]
			slices.SortFunc(parts, func(a, b ticket.Slice) int { return int(a.Offset) - int(b.Offset) })
			var end ticket.Amount
			for _, part := range parts {
				require.Equal(t, end, part.Offset)
				end += part.Size
			}
			require.Equal(t, book.Prize, end)
		}
		require.Empty(t, s.books)
		require.Empty(t, s.accounts)
	})
}

func TestSteadyUseNeverWaitsForABook(t *testing.T) { synctest.Test(t, steadyUse) }

func steadyUse(t *testing.T) {
	for _, channels := range []int{1, 90} {
		s := newShop(1e12)
		s.Expect("a", need)
		s.sell()
		for range 700 {
			for i := range channels {
				hold, err := s.Admit(over, "a", need)
				require.NoError(t, err)
				require.NotNil(t, s.Issue("a", false, need.All, proof.Key{}, proof.Hash{}))
				hold.Release()
				if i%4 == 0 {
					s.sell()
				}
			}
			s.nextRound()
			s.run(s.registerTickets)
		}
		require.Less(t, len(s.sold), 10+700*channels*need.Jobs/500, "books cover hundreds of jobs")
	}
}

func TestRefusesWhenDryAndResumesWhenFunded(t *testing.T) { synctest.Test(t, refusesWhenDry) }

func refusesWhenDry(t *testing.T) {
	s := newShop(0)
	_, err := s.Admit(over, "a", need)
	require.ErrorIs(t, err, context.Canceled)
	s.sell()
	_, err = s.Admit(over, "a", need)
	require.ErrorIs(t, err, ingest.ErrNoFunds)
	s.funds = 1e6
	s.Advance(s.round, []*v1.Account{{Name: "a"}})
	s.sell()
	_, err = s.Admit(over, "a", need)
	require.NoError(t, err)
}

// Its most expensive job is more expensive than any of the account's most expensive segment.
func TestSegmentOfOneExpensiveJobGetsABookForItsCheck(t *testing.T) {
	s := newShop(1e12)
	s.Expect("a", Need{All: 100_000, One: 10, Jobs: 10_000})
	s.sell()
	expensive := Need{All: 50_000, One: 50_000, Jobs: 1}
	s.Expect("a", expensive)
	s.sell()
	_, err := s.Admit(over, "a", expensive)
	require.NoError(t, err)
}

func TestSuccessiveRerunTicketsAreRarelySideBySide(t *testing.T) {
	s := newShop(1e12)
	var last ticket.Ticket
	adjacent := 0
	for range 2000 {
		s.Expect("a", need)
		s.sell()
		next := s.Issue("a", true, 100, proof.Key{}, proof.Hash{}).Ticket
		if next.Book == last.Book && next.Offset == last.Offset+last.Size {
			adjacent++
		}
		last = next
	}
	require.Less(t, adjacent, 2000/8)
}

func TestEachReportOfVoidsFitsInARequest(t *testing.T) {
	s := newShop(1e12)
	for i := range 30_000 {
		if s.Expect(strconv.Itoa(i), need); i%(maxOrders/2) == 0 {
			s.sell()
		}
	}
	s.sell()
	require.Len(t, s.sold, 60_000)
	require.NoError(t, s.Close(t.Context(), blank))
	require.Less(t, s.largest, 4<<20)
	require.Len(t, s.voids, len(s.sold))
}

func TestStoppingGatewayBuysNoMoreBooks(t *testing.T) {
	s := newShop(1e12)
	s.Expect("a", need)
	s.sell()
	require.NoError(t, s.Close(t.Context(), blank))
	s.sell()
	require.Len(t, s.sold, 2)
}

func TestNoTicketIsIssuedWhileTooManyAreUnregistered(t *testing.T) {
	s := newShop(1e12)
	issue := func() *work.Pay {
		s.Expect("a", need)
		s.sell()
		return s.Issue("a", false, 1, proof.Key{}, proof.Hash{})
	}
	for range maxUnregistered {
		require.NotNil(t, issue())
	}
	require.Nil(t, issue())
	s.run(s.registerTickets)
	require.Len(t, s.stubs, money.MaxStubs)
	require.NotNil(t, issue())
}

// A segment may need new tickets at its trailer, though its account has had no other since its header.
func TestBookIsReplacedBeforeItsDrawThoughNothingIsIssued(t *testing.T) {
	synctest.Test(t, bookIsReplaced)
}

func bookIsReplaced(t *testing.T) {
	s := newShop(1e9)
	s.rules.BookRounds = 16
	s.Expect("acme", need)
	s.sell()
	s.sell()
	for range idleAfter / (2 * time.Second) {
		s.nextRound()
		s.sell()
		require.NotZero(t, s.accounts["acme"].first.left())
	}
}

func TestTicketCanBeVoidedThoughItsWorkerWithholdsToTheEnd(t *testing.T) {
	const longestSegment, senderSlack, cancelTimeout = 2500 * time.Millisecond, time.Second, 8 * time.Second
	s := newShop(1e9)
	round := time.Duration(s.rules.GetRoundMs()) * time.Millisecond
	require.GreaterOrEqual(t, time.Duration(s.margin())*round, longestSegment+senderSlack+deadlines.Gap+cancelTimeout+round)
}

func TestTrimVoidsOnlyWhatIsBeyondThePrice(t *testing.T) {
	s := newShop(1e9)
	s.Expect("acme", need)
	s.sell()
	pay := s.Issue("acme", false, 200, proof.Key{2}, proof.Hash{3})
	s.Void(pay, 200, 0)
	s.Void(pay, 30, 0)
	s.nextRound()
	require.Equal(t, []ticket.Slice{{Offset: pay.Ticket.Offset + 30, Size: 170}}, s.voids[pay.Book.ID])
}
