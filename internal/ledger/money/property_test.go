package money_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// A story is a random run of commands, many of them wrong or repeated, and what it has seen.
type story struct {
	*world
	books    []*ticket.Book
	payments map[ticket.BookID]*pb.Payment
	// mirror is a gateway's copy of the workers, kept by Sync alone.
	mirror  map[proof.Key]*pb.Worker
	version uint64

	checkFrozen func()
}

var (
	accountNames = rapid.SampledFrom([]string{"acme", "beta"})
	workerNames  = rapid.SampledFrom([]string{"w0", "w1", "w2", "w3"})
	requestIDs   = rapid.StringMatching("[a-p]")
	amounts      = rapid.OneOf(rapid.Uint64Range(0, 3000), rapid.Uint64Range(0, 3000), rapid.Uint64())
)

func (s *story) someBook(t *rapid.T) *ticket.Book {
	return s.books[len(s.books)-1-rapid.IntRange(0, len(s.books)-1).Draw(t, "book")]
}

func (s *story) buyOne(t *rapid.T) {
	least := rapid.Uint64Range(1, 1000).Draw(t, "least")
	order := s.order(accountNames.Draw(t, "account"), least, max(least, amounts.Draw(t, "most")))
	order.Draw += rapid.Uint64Range(0, 3).Draw(t, "wait")
	order.Rerun = rapid.Bool().Draw(t, "rerun")
	if book := s.buy("g0", order); book != nil {
		s.books = append(s.books, book)
	}
}

func (s *story) registerOne(t *rapid.T) {
	book := s.someBook(t)
	offset := rapid.Uint64Range(0, uint64(book.Prize)/2).Draw(t, "offset")
	s.registerTickets(stub(book, workerNames.Draw(t, "worker"), offset, uint64(book.Prize)-offset))
}

// freeze checks that what came since the last call has changed neither its snapshot nor its inspection.
func (s *story) freeze(t *rapid.T) {
	if s.checkFrozen != nil {
		s.checkFrozen()
	}
	snapshot, frozen, all := s.m.Snapshot(), s.m.Freeze(), s.inspect()
	seen := proto.CloneOf(all)
	s.checkFrozen = func() {
		var later bytes.Buffer
		require.NoError(t, frozen(&later))
		require.Equal(t, snapshot, later.Bytes())
		require.True(t, proto.Equal(seen, all))
	}
}

func (s *story) redeemOne(t *rapid.T) {
	book := s.someBook(t)
	offset := ticket.Amount(rapid.Uint64Range(0, uint64(book.Prize)/2).Draw(t, "offset"))
	result := s.do(nil, claim(book, workerNames.Draw(t, "worker"), offset, book.Prize-offset))
	if result.Err != nil {
		return
	}
	if earlier := s.payments[book.ID]; earlier != nil {
		require.True(t, proto.Equal(earlier, result.Reply), "a book gave two receipts")
	}
	s.payments[book.ID] = result.Reply.(*pb.Payment)
	require.EqualValues(t, book.Prize, s.payments[book.ID].Amount, "a win is paid in full")
}

// judge convicts or overturns. There is so little evidence that it often comes again.
func (s *story) judge(t *rapid.T) {
	worker := workerNames.Draw(t, "worker")
	id := key(worker + rapid.StringMatching("[a-c]").Draw(t, "segment"))
	if rapid.Bool().Draw(t, "convict") {
		s.do(nil, &pb.Conviction{Id: id, Worker: key(worker)})
	} else if all := s.inspect().Convictions; len(all) > 0 {
		s.do(admin, &pb.OverturnRequest{Id: rapid.SampledFrom(all).Draw(t, "conviction").Id})
	}
}

// checkConvictions holds the convictions against the workers, books and totals.
func checkConvictions(t *rapid.T, all *pb.InspectResponse) {
	var burnt, refunded, heldWins uint64
	ids, standing := map[string]bool{}, map[string]*pb.Conviction{}
	for _, c := range all.Convictions {
		require.False(t, ids[string(c.Id)], "the same evidence convicted twice")
		ids[string(c.Id)] = true
		burnt, refunded = burnt+c.Burnt, refunded+c.Refunded
		if c.Overturned || c.HeldUntil > 0 {
			require.Zero(t, c.Burnt+c.Refunded)
		}
		if !c.Overturned {
			standing[string(c.Worker)] = c
			require.Equal(t, all.Round < c.Round+all.Rules.HoldRounds, c.HeldUntil > 0)
		}
	}
	for _, w := range all.Workers {
		c := standing[string(w.Key)]
		require.Equal(t, c != nil, w.Standing == pb.Worker_STANDING_BANNED)
		require.Equal(t, c.GetHeldUntil(), w.HeldUntil)
		require.True(t, c == nil || c.Held == w.Bond, "a convict has only the bond that is held")
		heldWins += w.HeldWins
	}
	for _, b := range all.Books {
		if b.State == pb.Book_STATE_ESCROWED && b.Seed != nil {
			heldWins -= b.Prize
		}
	}
	for _, a := range all.Accounts {
		refunded -= a.Refunded
	}
	require.Equal(t, []uint64{all.Burnt, 0, 0}, []uint64{burnt, refunded - all.Fund.Forfeits, heldWins})
}

func (s *story) anyOtherChange(t *rapid.T) (*moneyv1.Caller, proto.Message) {
	id, account, worker := requestIDs.Draw(t, "id"), accountNames.Draw(t, "account"), workerNames.Draw(t, "worker")
	a, b := amounts.Draw(t, "a"), amounts.Draw(t, "b")
	switch rapid.IntRange(0, 10).Draw(t, "kind") {
	case 0:
		return admin, &pb.FundAccountRequest{RequestId: id, Account: account, Deposit: a, Reserve: b}
	case 1:
		return as(account), &pb.WithdrawFundsRequest{RequestId: id, Account: account, Deposit: a, Reserve: b}
	case 2:
		return admin, &pb.FundOperatorRequest{RequestId: id, Operator: "op", Amount: a}
	case 3:
		return as("op"), &pb.WithdrawEarningsRequest{RequestId: id, Operator: "op", Amount: a}
	case 4:
		return as("op"), s.join("op", worker, uint32(a))
	case 5:
		return as("op"), &pb.RetireWorkerRequest{Worker: key(worker)}
	case 6:
		return admin, &pb.ApproveEngineRequest{RequestId: s.id(), Id: id}
	case 9:
		return admin, &pb.RetireEngineRequest{RequestId: s.id(), Id: id}
	case 8:
		return admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: id, StreamKeyHash: key(s.id())}
	case 7:
		return as(account), &pb.Channel{Name: id, Account: account, StreamKeyHash: key(id)}
	}
	return gateway("g1"), start(id)
}

func (s *story) check(t *rapid.T) {
	all := s.inspect()
	checkConvictions(t, all)
	checkFund(t, all)
	possible := map[string]uint64{}
	for _, b := range all.Books {
		if b.State == pb.Book_STATE_ESCROWED {
			possible[b.Account] += b.Prize
		}
		if id := ticket.BookID(b.Id); b.Payment != nil && s.payments[id] == nil {
			s.payments[id] = b.Payment // It was registered.
		}
	}
	var paid, won, receipts uint64
	held := all.Burnt + all.Fund.Balance + all.Fund.Withdrawn
	for _, a := range all.Accounts {
		require.LessOrEqual(t, max(a.Deposit, a.Reserve, a.Escrow, a.Unlocking), all.Funded, "a balance went below zero")
		require.Equal(t, possible[a.Name], a.Escrow, "possible payout equals escrow")
		own := a.Deposit + a.Reserve + a.Escrow + a.Unlocking + a.Withdrawn
		require.Equal(t, a.Funded+a.Refunded+a.Repaid+a.Advanced+a.PledgesSold, own+a.Paid+a.PledgesWon)
		require.LessOrEqual(t, a.Refunded, a.Paid, "nobody gains from a conviction")
		held, paid = held+own, paid+a.Paid
	}
	for _, o := range all.Operators {
		require.LessOrEqual(t, o.Balance, all.Funded, "a balance went below zero")
		held += o.Balance + o.Unlocking + o.Withdrawn
	}
	changes := s.sync(s.version)
	s.version = changes.Version
	for _, w := range changes.Workers {
		s.mirror[proof.Key(w.Key)] = w
	}
	for _, w := range all.Workers {
		held, won = held+w.Bond, won+w.Won
		require.True(t, proto.Equal(w, s.mirror[proof.Key(w.Key)]), "Sync missed a change")
	}
	for _, p := range s.payments {
		receipts += p.Amount
	}
	require.Equal(t, all.Funded, held, "money is conserved")
	require.Equal(t, []uint64{receipts, receipts}, []uint64{paid, won})
	require.True(t, bytes.Equal(s.m.Snapshot(), s.twin.Snapshot()), "a restored node drifted")
}

func TestRandomCommandsKeepEveryInvariant(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &story{world: newWorld(t, shortRules()), payments: map[ticket.BookID]*pb.Payment{}, mirror: map[proof.Key]*pb.Worker{}}
		s.addAccount("beta", 2000, 1000)
		s.books = append(s.books, s.buy("g0", s.order("acme", 100, 100)))
		restore := func(t *rapid.T) {
			s.twin = money.New()
			require.NoError(t, s.twin.Restore(s.m.Snapshot()))
		}
		restore(t)
		for range 4 { // Long enough for books to expire and bonds to unlock.
			t.Repeat(map[string]func(*rapid.T){
				"":        s.check,
				"buy":     s.buyOne,
				"lodge":   s.registerOne,
				"freeze":  s.freeze,
				"redeem":  s.redeemOne,
				"restore": restore,
				"judge":   s.judge,
				"fund":    s.useFund,
				"other":   func(t *rapid.T) { s.do(s.anyOtherChange(t)) },
				"advance": func(t *rapid.T) { s.advance(rapid.Uint64Range(1, 8).Draw(t, "rounds")) },
				"void": func(t *rapid.T) {
					book := s.someBook(t)
					offset := rapid.Uint64Range(0, uint64(book.Prize)).Draw(t, "offset")
					s.must(gateway("g0"), voids(book, offset, min(amounts.Draw(t, "size"), uint64(book.Prize)-offset)))
				},
			})
		}
	})
}

// A twin is restored from a snapshot after each command. Each is given all later commands, and must give the machine's results and bytes.
func TestAMachineRestoredAfterAnyCommandGoesOnLikeTheOthers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &story{world: newWorld(t, shortRules()), payments: map[ticket.BookID]*pb.Payment{}}
		s.addAccount("beta", 2000, 1000)
		s.books = append(s.books, s.buy("g0", s.order("acme", 100, 100)))
		var twins []*money.Machine
		s.applied = func(entry []byte, result money.Result) {
			for _, twin := range twins {
				other := twin.Apply(entry).(money.Result)
				require.Equal(t, result.Err, other.Err)
				require.True(t, proto.Equal(result.Reply, other.Reply))
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"":        func(t *rapid.T) { twins = append(twins, twinOf(t, s.m)) },
			"buy":     s.buyOne,
			"lodge":   s.registerOne,
			"redeem":  s.redeemOne,
			"judge":   s.judge,
			"fund":    s.useFund,
			"other":   func(t *rapid.T) { s.do(s.anyOtherChange(t)) },
			"advance": func(*rapid.T) { s.advance(1) },
		})
		s.advance(2 * s.rules.HoldRounds) // All that was waiting has then fallen due.
		for _, twin := range twins {
			require.True(t, bytes.Equal(s.m.Snapshot(), twin.Snapshot()), "a restored node drifted")
		}
	})
}

// The tickets tile the book, and the first is void. Each that stands must earn its price.
func TestATicketIsWorthItsPrice(t *testing.T) {
	const books = 400
	rapid.Check(t, func(t *rapid.T) {
		prices := rapid.SliceOfN(rapid.Uint64Range(50, 200), 2, 4).Draw(t, "prices")
		var prize uint64
		for _, price := range prices {
			prize += price
		}
		w := newWorld(t, shortRules())
		w.serial += uint64(rapid.Uint32().Draw(t, "ids"))
		earned := make([]float64, len(prices))
		for range books {
			book := w.buy("g0", w.order("acme", prize, prize))
			w.must(gateway("g0"), voids(book, 0, prices[0]))
			w.advance(1)
			var offset uint64
			for i, price := range prices {
				if w.do(nil, claim(book, "w0", ticket.Amount(offset), ticket.Amount(price))).Err == nil {
					earned[i] += float64(prize) / books
				}
				offset += price
			}
		}
		require.Zero(t, earned[0])
		for i, price := range prices[1:] {
			deviation := math.Sqrt(float64(price*(prize-price)) / books)
			require.InDelta(t, price, earned[i+1], 6.5*deviation)
		}
	})
}
