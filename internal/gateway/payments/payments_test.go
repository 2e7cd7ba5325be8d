package payments

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

var need = Need{All: 499, One: 200, Jobs: 4}

// A shop sells whatever is ordered while it has funds, and keeps what it is told.
type shop struct {
	*Payer
	now   time.Time
	funds ticket.Amount
	sold  map[ticket.BookID]ticket.Book
	voids map[ticket.BookID][]ticket.Slice
}

func newShop(funds ticket.Amount) *shop {
	return &shop{
		Payer: New(money.DefaultRules(), rand.NewPCG(1, 2)), now: time.Unix(1e9, 0), funds: funds,
		sold: map[ticket.BookID]ticket.Book{}, voids: map[ticket.BookID][]ticket.Slice{},
	}
}

func (s *shop) sell() {
	for _, order := range s.Orders(s.now) {
		prize := min(ticket.Amount(order.GetMost()), s.funds)
		if prize < ticket.Amount(order.GetLeast()) {
			s.Refused(s.now, order, true)
			continue
		}
		s.funds -= prize
		b := ticket.Book{ID: ticket.BookID(order.GetId()), Prize: prize, Draw: ticket.Round(order.GetDraw())}
		s.sold[b.ID] = b
		s.Bought(order, b)
	}
}

func (s *shop) nextRound() {
	report, _ := s.TakeVoids()
	for _, voids := range report {
		id := ticket.BookID(voids.GetBook())
		for _, v := range voids.GetSlices() {
			s.voids[id] = append(s.voids[id], ticket.Slice{Offset: ticket.Amount(v.GetOffset()), Size: ticket.Amount(v.GetSize())})
		}
	}
	s.now = s.now.Add(2 * time.Second)
	s.Advance(s.now, s.round+1)
}

// Valid tickets and voids tile each book exactly, and a job is safe exactly when its ticket is lodged.
func TestTicketsNeverOverlapAndVoidsCoverTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newShop(rapid.SampledFrom([]ticket.Amount{3000, 1e9}).Draw(t, "funds"))
		var valid []*work.Pay
		var issued uint64
		lodged := map[ticket.Ticket]bool{}
		stubOf := func(pay *work.Pay) ticket.Ticket {
			return ticket.Ticket{Book: pay.Book.ID, Slice: pay.Ticket.Slice, Worker: pay.Ticket.Worker}
		}
		// A lodging is answered only when the next one is sent.
		stubs, mark := s.Unlodged()
		lodge := func(*rapid.T) {
			for _, stub := range stubs {
				slice := ticket.Slice{Offset: ticket.Amount(stub.GetOffset()), Size: ticket.Amount(stub.GetSize())}
				lodged[ticket.Ticket{Book: ticket.BookID(stub.GetBook()), Slice: slice, Worker: proof.Key(stub.GetWorker())}] = true
			}
			s.Lodged(mark)
			stubs, mark = s.Unlodged()
		}
		t.Repeat(map[string]func(*rapid.T){
			"buy": func(*rapid.T) { s.Expect(s.now, "a", need); s.sell() },
			"issue": func(t *rapid.T) {
				rerun, price := rapid.Bool().Draw(t, "rerun"), ticket.Amount(rapid.IntRange(1, 400).Draw(t, "price"))
				for range rapid.IntRange(1, 20).Draw(t, "tickets") {
					issued++
					if pay := s.Issue("a", rerun, price, proof.Key{byte(issued)}, proof.Sum(strconv.AppendUint(nil, issued, 10))); pay != nil {
						require.Equal(t, price, pay.Ticket.Size)
						require.Greater(t, pay.Book.Draw, s.round+ticket.WorkerMargin)
						valid = append(valid, pay)
					}
				}
			},
			"void": func(*rapid.T) {
				if last := len(valid) - 1; last >= 0 && valid[last].Book.Draw > s.round {
					s.Void(valid[last], 0)
					require.True(t, s.Safe([]proof.Hash{valid[last].Ticket.Job}), "a void ticket is waited for")
					valid = valid[:last]
				}
			},
			"round": func(*rapid.T) { s.nextRound() },
			"lodge": lodge,
			"": func(t *rapid.T) {
				for _, pay := range valid {
					require.Equal(t, lodged[stubOf(pay)], s.Safe([]proof.Hash{{}, pay.Ticket.Job}))
				}
			},
		})
		for range s.rules.GetBookRounds() + 1 {
			s.nextRound()
			lodge(t)
		}
		for _, pay := range valid {
			s.voids[pay.Book.ID] = append(s.voids[pay.Book.ID], pay.Ticket.Slice)
			require.True(t, lodged[stubOf(pay)])
		}
		require.Empty(t, s.unlodged)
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

func TestSteadyUseNeverWaitsForABook(t *testing.T) {
	for _, channels := range []int{1, 90} {
		s := newShop(1e12)
		s.Expect(s.now, "a", need)
		s.sell()
		for range 700 {
			for i := range channels {
				require.Equal(t, Admitted, s.Admit(s.now, "a", need))
				require.NotNil(t, s.Issue("a", false, need.All, proof.Key{}, proof.Hash{}))
				s.Release("a", need)
				if i%4 == 0 {
					s.sell()
				}
			}
			s.nextRound()
			_, mark := s.Unlodged()
			s.Lodged(mark)
		}
		require.Less(t, len(s.sold), 10+700*channels*need.Jobs/500, "books cover hundreds of jobs")
	}
}

func TestRefusesWhenDryAndResumesWhenFunded(t *testing.T) {
	s := newShop(0)
	require.Equal(t, Buying, s.Admit(s.now, "a", need))
	s.sell()
	require.Equal(t, NoFunds, s.Admit(s.now, "a", need))
	s.funds = 1e6
	s.Funded("a")
	s.sell()
	require.Equal(t, Admitted, s.Admit(s.now, "a", need))
}

func TestSuccessiveRerunTicketsAreRarelySideBySide(t *testing.T) {
	s := newShop(1e12)
	var last ticket.Ticket
	adjacent := 0
	for range 2000 {
		s.Expect(s.now, "a", need)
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
		s.Expect(s.now, strconv.Itoa(i), need)
		s.sell()
	}
	s.CloseAll()
	reported := 0
	for more := true; more; {
		var report v1.ReportRequest
		report.Voids, more = s.TakeVoids()
		require.Less(t, proto.Size(&report), 4<<20)
		reported += len(report.GetVoids())
	}
	require.Equal(t, len(s.sold), reported)
}

func TestStoppingGatewayBuysNoMoreBooks(t *testing.T) {
	s := newShop(1e12)
	s.Expect(s.now, "a", need)
	s.sell()
	s.CloseAll()
	require.Zero(t, len(s.Orders(s.now)))
}

func TestNoTicketIsIssuedWhileTooManyAreUnlodged(t *testing.T) {
	s := newShop(1e12)
	issue := func() *work.Pay {
		s.Expect(s.now, "a", need)
		s.sell()
		return s.Issue("a", false, 1, proof.Key{}, proof.Hash{})
	}
	for range maxUnlodged {
		require.NotNil(t, issue())
	}
	require.Nil(t, issue())
	stubs, mark := s.Unlodged()
	require.Len(t, stubs, money.MaxStubs)
	s.Lodged(mark)
	require.NotNil(t, issue())
}

// A segment may need new tickets at its trailer, though its account has had no other since its header.
func TestBookIsReplacedBeforeItsDrawThoughNothingIsIssued(t *testing.T) {
	s := newShop(1e9)
	s.rules.BookRounds = 16
	s.Expect(s.now, "acme", need)
	s.sell()
	s.sell()
	for range idleAfter / (2 * time.Second) {
		s.nextRound()
		s.sell()
		require.NotZero(t, s.accounts["acme"].first.left())
	}
}

func TestTicketCanBeVoidedThoughItsWorkerWithholdsToTheEnd(t *testing.T) {
	const longestSegment, senderSlack, gapAfter, cancelTimeout = 2500 * time.Millisecond, time.Second, 6 * time.Second, 4 * time.Second
	s := newShop(1e9)
	round := time.Duration(s.rules.GetRoundMs()) * time.Millisecond
	require.GreaterOrEqual(t, time.Duration(s.margin())*round, longestSegment+senderSlack+gapAfter+cancelTimeout+round)
}

func TestTrimVoidsOnlyWhatIsBeyondThePrice(t *testing.T) {
	s := newShop(1e9)
	s.Expect(s.now, "acme", need)
	s.sell()
	pay := s.Issue("acme", false, 200, proof.Key{2}, proof.Hash{3})
	s.Trim(pay, 200)
	s.Trim(pay, 30)
	s.nextRound()
	require.Equal(t, []ticket.Slice{{Offset: pay.Ticket.Offset + 30, Size: 170}}, s.voids[pay.Book.ID])
}
