package money_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// busyWorld has 8,000 workers, 10,000 accounts, 60,000 channels and 10 gateways. It buys 100 books a second that are drawn
// ten minutes later and all won, for as many rounds as asked.
func busyWorld(b *testing.B, rounds int) (w *world, step func()) {
	w = newWorld(b, money.DefaultRules())
	w.must(admin, &pb.FundAccountRequest{RequestId: w.id(), Account: "acme", Deposit: 1 << 50})
	w.must(admin, &pb.FundOperatorRequest{RequestId: w.id(), Operator: "op", Amount: 1 << 40})
	for i := range 8000 {
		w.must(as("op"), w.join("op", fmt.Sprint("w", i), 0))
	}
	for i := range 10_000 {
		name := fmt.Sprint("a", i)
		w.addAccount(name, funds, 0)
		for k := range 6 {
			w.must(as(name), &pb.Channel{
				Name: fmt.Sprint(name, "-", k), Account: name, StreamKeyHash: key(name), Certificate: make([]byte, 110), Delegation: make([]byte, 80),
			})
		}
	}
	for i := range 10 {
		w.addGateway(fmt.Sprint("g", i))
	}
	workerOf := func(book *ticket.Book) string { return fmt.Sprint("w", binary.BigEndian.Uint64(book.ID[8:])%8000) }
	waiting := map[uint64][]*ticket.Book{}
	step = func() {
		for i := range 10 {
			name := fmt.Sprint("g", i)
			w.must(gateway(name), &pb.ReportRequest{Run: key(name)})
			for range 20 {
				order := w.order("acme", 500, 125_000)
				order.Draw = w.round() + w.rules.BookRounds
				book := w.buy(name, order)
				waiting[order.Draw] = append(waiting[order.Draw], book)
				l := w.registration(stub(book, workerOf(book), 0, uint64(book.Prize)))
				l.Request.Run = key(name)
				w.must(gateway(name), l)
			}
		}
		w.advance(1)
		for _, book := range waiting[w.round()] {
			w.must(nil, claim(book, workerOf(book), 0, book.Prize))
		}
		delete(waiting, w.round())
	}
	for range rounds {
		step()
	}
	return w, step
}

// longestWait reports the longest that a change waited beside a read.
func (w *world) longestWait(b *testing.B, read func()) {
	var longest time.Duration
	for b.Loop() {
		var done atomic.Bool
		go func() { read(); done.Store(true) }()
		for ; !done.Load(); time.Sleep(time.Millisecond) {
			began := time.Now()
			w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0")})
			longest = max(longest, time.Since(began))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
}

func BenchmarkBusyLedger(b *testing.B) {
	for _, rounds := range []int{400, 2200} {
		w, step := busyWorld(b, rounds)
		b.Run(fmt.Sprint(w.m.Stats().Books, "-books"), func(b *testing.B) {
			b.Run("poll", func(b *testing.B) {
				for b.Loop() {
					w.poll("w7", w.round())
				}
			})
			b.Run("idle-sync", func(b *testing.B) {
				version := w.sync(0).Version
				for b.Loop() {
					w.sync(version)
				}
			})
			b.Run("snapshot", func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(float64(len(w.m.Snapshot()))/1e6, "MB")
				}
			})
			b.Run("freeze", func(b *testing.B) {
				for b.Loop() {
					w.m.Freeze()
				}
			})
			b.Run("change-beside-inspection", func(b *testing.B) { w.longestWait(b, func() { w.inspect() }) })
			b.Run("change-beside-first-sync", func(b *testing.B) { w.longestWait(b, func() { w.sync(0) }) })
			b.Run("restore", func(b *testing.B) {
				snapshot := w.m.Snapshot()
				for b.Loop() {
					require.NoError(b, money.New().Restore(snapshot))
				}
			})
			b.Run("round-of-traffic", func(b *testing.B) {
				for b.Loop() {
					step()
				}
			})
		})
	}
}

// A gateway's 100 ms at 1,200 jobs a second are 120 stubs of 30 books. Each book covers 1,000 jobs.
func BenchmarkRegistration(b *testing.B) {
	w, _ := busyWorld(b, 0)
	var requests [][]byte
	for range 100 {
		books := make([]*ticket.Book, 30)
		for i := range books {
			order := w.order("acme", 125_000, 125_000)
			order.Draw += w.random.Uint64() % (w.rules.BookRounds - 1)
			books[i] = w.buy("g0", order)
			w.registerTickets(stub(books[i], "w0", 0, 125))
		}
		request := &pb.LodgeRequest{Run: key("g0")}
		for i := range 120 {
			request.Stubs = append(request.Stubs, stub(books[i/4], fmt.Sprint("w", w.random.Uint64()%8000), w.random.Uint64()%1000*125, 125))
		}
		data, err := proto.Marshal(request)
		require.NoError(b, err)
		requests = append(requests, data)
	}
	entries := make([][]byte, len(requests))
	lead := func(i int) {
		l := w.registration()
		cmd := &moneyv1.Command{Caller: gateway("g0"), Change: &moneyv1.Command_Lodge{Lodge: l}}
		require.NoError(b, errors.Join(proto.Unmarshal(requests[i], l.Request), w.m.Permit(cmd)))
		w.m.DropLosers(l.Request)
		entries[i] = money.Encode(cmd)
	}
	for i := range requests {
		lead(i)
	}
	b.Run("leader", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			lead(i % len(requests))
		}
		b.ReportMetric(float64(len(requests[0])), "request-bytes")
	})
	b.Run("every-node", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			w.m.Apply(entries[i%len(entries)])
		}
		b.ReportMetric(float64(len(slices.Concat(entries...))/len(entries)), "log-bytes")
	})
}
