package money_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func stub(book *ticket.Book, worker string, offset, size uint64) *pb.Stub {
	return &pb.Stub{Book: book.ID[:], Offset: offset, Size: size, Worker: key(worker)}
}

func (w *world) registration(stubs ...*pb.Stub) *moneyv1.TicketRegistration {
	entropy := make([]byte, 32)
	_, _ = w.random.Read(entropy)
	return &moneyv1.TicketRegistration{Request: &pb.LodgeRequest{Run: key("g0"), Stubs: slices.Clone(stubs)}, Entropy: entropy}
}

// registerTickets returns how many of the stubs reached the log.
func (w *world) registerTickets(stubs ...*pb.Stub) int {
	l := w.registration(stubs...)
	w.m.DropLosers(l.Request)
	w.must(gateway("g0"), l)
	return len(l.Request.Stubs)
}

func (w *world) point(book *ticket.Book) ticket.Amount {
	return book.Point(ticket.Seed(w.poll("w0", uint64(book.Draw)).Draws[0].Seed))
}

func TestARegisteredWinnerIsPaidAtTheDrawAndRedeemsToTheSameReceipt(t *testing.T) {
	w, workers := newWorld(t, shortRules()), []string{"w0", "w1"}
	won := map[string]uint64{}
	for range 50 {
		book, logged := w.buy("g0", w.order("acme", 1000, 1000)), 0
		for i := range uint64(10) {
			logged += w.registerTickets(stub(book, workers[i%2], 100*i, 100))
		}
		require.LessOrEqual(t, logged, 2, "the first stub, and the winner")
		w.advance(1)
		index := w.point(book) / 100
		winner := workers[index%2]
		won[winner] += 1000
		require.Equal(t, won[winner], w.worker(winner).Won)

		w.advance(1)
		w.must(gateway("g0"), w.registration(stub(book, winner, uint64(100*index), 100)))
		receipt := &pb.Payment{Book: book.ID[:], Worker: key(winner), Amount: 1000, Round: uint64(book.Draw), Offset: uint64(100 * index)}
		require.True(t, proto.Equal(receipt, w.must(nil, claim(book, winner, 100*index, 100))))
		require.Equal(t, won[winner], w.worker(winner).Won)
	}
	require.Len(t, won, 2)
	require.EqualValues(t, 50_000, w.account("acme").Paid)
}

func TestWhatBecomesOfARegisteredTicket(t *testing.T) {
	whole := func(w *world, book *ticket.Book) { w.registerTickets(stub(book, "w1", 0, 1e6)) }
	// All but a millionth, or the book would go back before its draw.
	void := func(w *world, book *ticket.Book) { w.must(gateway("g0"), voids(book, 1, 1e6-1)) }
	ban := func(w *world, _ *ticket.Book) { w.convict("w1") }
	forfeit := func(w *world, _ *ticket.Book) { w.forfeit() }
	retire := func(w *world, _ *ticket.Book) { w.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w1")}) }
	draw := func(w *world, _ *ticket.Book) { w.advance(1) }
	expire := func(w *world, _ *ticket.Book) { w.advance(w.rules.ClaimRounds + 2) }
	restart := func(w *world, _ *ticket.Book) {
		snapshot := w.m.Snapshot()
		w.m = money.New()
		require.NoError(w, w.m.Restore(snapshot))
	}
	stranger := func(w *world, book *ticket.Book) { w.registerTickets(stub(book, "nobody", 0, 1e6)) }
	type steps = []func(*world, *ticket.Book)
	for name, c := range map[string]struct {
		steps
		want pb.Book_State
	}{
		"voided after":      {steps{whole, void, draw}, pb.Book_STATE_RETURNED},
		"voided before":     {steps{void, whole, draw}, pb.Book_STATE_RETURNED},
		"void and late":     {steps{void, draw, whole}, pb.Book_STATE_RETURNED},
		"held":              {steps{whole, ban, draw}, pb.Book_STATE_ESCROWED},
		"banned":            {steps{whole, ban, forfeit}, pb.Book_STATE_RETURNED},
		"banned and late":   {steps{draw, ban, whole, forfeit}, pb.Book_STATE_RETURNED},
		"too late to claim": {steps{expire, whole}, pb.Book_STATE_RETURNED},
		"retired":           {steps{whole, retire, draw}, pb.Book_STATE_PAID},
		"late":              {steps{draw, draw, whole}, pb.Book_STATE_PAID},
		"across a snapshot": {steps{whole, restart, draw}, pb.Book_STATE_PAID},
		"an unknown worker": {steps{stranger, draw}, pb.Book_STATE_ESCROWED},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, shortRules())
			book := w.buy("g0", w.order("acme", 1e6, 1e6))
			for _, step := range c.steps {
				step(w, book)
			}
			require.Equal(t, c.want, w.inspect().Books[0].State)
			require.Equal(t, c.want == pb.Book_STATE_PAID, w.worker("w1").Won == 1e6)
		})
	}
}

func TestATicketThatWasNeverRegisteredCanStillBeRedeemed(t *testing.T) {
	w := newWorld(t, shortRules())
	book := w.buy("g0", w.order("acme", 1e6, 1e6))
	w.registerTickets(stub(book, "w0", 0, 1))
	w.advance(1)
	w.must(nil, claim(book, "w1", 1, 1e6-1))
	require.EqualValues(t, 1e6, w.worker("w1").Won)
}

func TestNoReadShowsWhatWasRegisteredOrWillWin(t *testing.T) {
	w := newWorld(t, shortRules())
	book := w.buy("g0", w.order("acme", 1000, 1000))
	reads := func() []proto.Message {
		sync, err := w.m.Sync(&pb.SyncRequest{DrawsFrom: 1})
		require.NoError(t, err)
		return []proto.Message{w.inspect(), w.poll("w0", 1), sync, w.account("acme"), w.operator("op")}
	}
	before := reads()
	require.Zero(t, proto.Size(w.must(gateway("g0"), w.registration(stub(book, "w0", 0, 500), stub(book, "w0", 500, 500)))))
	for i, after := range reads() {
		require.True(t, proto.Equal(before[i], after), "%v", after)
	}
	w.refused(money.Early, nil, claim(book, "w0", 0, 500))
	w.refused(money.Early, nil, claim(book, "w0", 500, 500))
}

func TestBadStubsAreRefused(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addGateway("g1")
	book, other := w.buy("g0", w.order("acme", 1000, 1000)), w.buy("g1", w.order("acme", 1000, 1000))
	w.refused(money.Denied, gateway("g1"), w.registration(stub(book, "w0", 0, 1)))
	w.refused(money.Denied, gateway("g0"), &moneyv1.TicketRegistration{})
	for _, stubs := range [][]*pb.Stub{
		{stub(other, "w0", 0, 1)}, {stub(book, "w0", 999, 2)}, {stub(book, "w0", 0, 0)}, {{Book: book.ID[:], Size: 1}},
		slices.Repeat([]*pb.Stub{stub(book, "w0", 0, 1)}, money.MaxStubs+1),
	} {
		w.refused(money.Invalid, gateway("g0"), w.registration(stubs...))
	}
}

// An older node stops at a newer command, where it would otherwise give it the older meaning.
func TestEveryCommandHasTheNewestVersion(t *testing.T) {
	for _, change := range []proto.Message{&pb.Draw{}, &pb.Conviction{}, &moneyv1.TicketRegistration{}} {
		var cmd moneyv1.Command
		require.NoError(t, proto.Unmarshal(money.Encode(command(nil, change)), &cmd))
		require.EqualValues(t, 6, cmd.Version)
	}
}
