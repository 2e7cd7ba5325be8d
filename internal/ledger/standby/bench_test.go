package standby

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// BenchmarkHandingOverAFullOutage queues 330 s of 6,000 channels, from ten gateways that call ten times a second, and hands that over.
func BenchmarkHandingOverAFullOutage(b *testing.B) {
	const channels, gateways, callsEach, workers, prize = 6000, 10, 3300, 800, 100_000
	for b.Loop() {
		w, random := newWorld(b), rand.New(rand.NewPCG(1, 2))
		w.addWorkers(workers)
		w.addChannels(channels)
		w.settle()
		var (
			books [channels][]byte
			used  [channels]uint64
		)
		for call := range gateways * callsEach {
			r := &pb.UseStandbyRequest{Run: named(fmt.Sprint(call % gateways)), Sequence: uint64(call + 1), LifeUnixMs: w.cell.life, Tickets: &pb.LodgeRequest{}}
			for i := range channels / gateways / 20 {
				channel, worker := (call*channels/gateways/20+i)%channels, named(fmt.Sprint("w", random.IntN(workers)))
				if books[channel] == nil {
					books[channel] = named(w.id())[:16]
					r.Orders = append(r.Orders, &pb.BuyBooksRequest_Order{Id: books[channel], Account: "acme", Least: prize, Most: prize, Draw: 200})
				}
				for _, price := range []uint64{237, 123, 83, 55} {
					r.Tickets.Stubs = append(r.Tickets.Stubs, &pb.Stub{Book: books[channel], Offset: used[channel], Size: price, Worker: worker})
					r.Tickets.Charges = append(r.Tickets.Charges, &pb.Stub{Book: books[channel], Offset: used[channel], Size: price})
					used[channel] += price
				}
			}
			require.NoError(b, w.use(r))
		}
		b.ReportMetric(float64(w.cell.QueuedBytes())/1e6, "MB-queued")
		var batches []time.Duration
		for w.cell.QueuedBytes() > 0 {
			began := time.Now()
			w.apply(w.answer(w.cell.Request()))
			batches = append(batches, time.Since(began))
		}
		require.Len(b, w.inspect().Books, channels)
		slices.Sort(batches)
		b.ReportMetric(float64(len(batches)), "batches")
		b.ReportMetric(batches[len(batches)/2].Seconds()*1000, "ms/batch")
		b.ReportMetric(batches[len(batches)*99/100].Seconds()*1000, "p99-ms/batch")
	}
}

func (w *world) addWorkers(count int) {
	w.must(&moneyv1.Command{Caller: admin, Change: &moneyv1.Command_CreateOperator{CreateOperator: &pb.CreateOperatorRequest{Name: "op", Key: admin.Key}}})
	w.must(&moneyv1.Command{Caller: admin, Change: &moneyv1.Command_FundOperator{FundOperator: &pb.FundOperatorRequest{RequestId: "1", Operator: "op", Amount: 1e12}}})
	for i := range count {
		join := &pb.JoinWorkerRequest{RequestId: w.id(), Operator: "op", Worker: named(fmt.Sprint("w", i)), Consent: []byte("checked")}
		w.must(&moneyv1.Command{Caller: admin, Change: &moneyv1.Command_JoinWorker{JoinWorker: &moneyv1.Join{Request: join}}})
	}
}

func (w *world) addChannels(count int) {
	w.fund(1e12)
	for range count {
		w.addChannel("c" + w.id())
	}
}
