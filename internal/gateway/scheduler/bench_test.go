package scheduler

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// An instantWorker finishes each chunk as it gets it, and is its own Payer, so that a benchmark times the scheduler alone.
type instantWorker struct {
	*Worker
	s     *Scheduler
	sends *[]instantSend
	tasks map[work.TaskID][]work.Task
}

type instantSend struct {
	*instantWorker
	Send
}

func (w *instantWorker) Heard() time.Time                            { return w.s.now }
func (*instantWorker) CaughtUp(time.Time) bool                       { return true }
func (*instantWorker) Arrived() uint64                               { return 0 }
func (*instantWorker) Kbps() uint32                                  { return 0 }
func (*instantWorker) Void(*work.Pay, ticket.Amount, v1.Tally_Cause) {}

func (*instantWorker) Voided(*ticket.Ticket) (pending, stands bool) { return false, false }
func (*instantWorker) SetAside([]work.Debt)                         {}
func (*instantWorker) MayVoid(work.Debt, ticket.Round) bool         { return true }
func (*instantWorker) Repay(work.Debt) *work.Pay                    { return nil }
func (*instantWorker) Abort()                                       {}
func (*instantWorker) OnDone(Result)                                {}
func (*instantWorker) OnDispute()                                   {}
func (w *instantWorker) Queue(send Send)                            { *w.sends = append(*w.sends, instantSend{w, send}) }
func (*instantWorker) Issue(_ string, _ bool, price ticket.Amount, _ proof.Key, _ proof.Hash) *work.Pay {
	return &work.Pay{Ticket: ticket.Ticket{Slice: ticket.Slice{Size: price}}}
}

func (w *instantWorker) answer(send Send) {
	s := w.s
	s.Heard(s.now, w.Worker, work.Load{Capacity: 7600, Credit: 7600})
	switch m := send.Head.(type) {
	case *work.Assign:
		w.tasks[m.Tasks[0].ID] = m.Tasks
	case *work.Chunk:
		s.Progress(s.now, w.Worker, m.Attempt, m.Ms)
	case *work.Trailer:
		for _, task := range w.tasks[m.Attempt] {
			s.Delivered(w.Worker, task.ID, &Output{})
		}
		delete(w.tasks, m.Attempt)
	case *work.Cancel:
		s.Declined(w.Worker, m.ID, work.Cancelled, "")
	}
}

// BenchmarkScheduler reports the share of one core that a gateway's decisions take. 240 workers have room for about 2,700 channels.
func BenchmarkScheduler(b *testing.B) {
	for _, c := range []struct{ channels, workers int }{{600, 240}, {2000, 240}, {6000, 800}, {2000, 60}, {2000, 15}} {
		b.Run(fmt.Sprintf("%d channels on %d workers", c.channels, c.workers), func(b *testing.B) {
			s, now, source := New(&instantWorker{}, rand.NewChaCha8([32]byte{})), time.Unix(1e9, 0), prefix(2000).Data
			var sends []instantSend
			s.At(now)
			for i := range c.workers + c.workers/20 + 1 {
				w := &instantWorker{s: s, sends: &sends, tasks: map[work.TaskID][]work.Task{}}
				w.Worker = s.Connect(Member{Key: proof.Key{byte(i), byte(i >> 8)}, Operator: fmt.Sprint(i % 50), Cores: 6}, i >= c.workers, w)
				w.answer(Send{})
			}
			const ticks = int(segmentTime / TickEvery)
			segments, ladder := make([]*Segment, c.channels), proof.DefaultLadder()
			for b.Loop() {
				for tick := range ticks {
					now = now.Add(TickEvery)
					s.Fresh(now)
					s.At(now)
					s.Tick()
					for chunk := range 10 {
						input := Input{Prefix: segment.Prefix{Data: source[:200*chunk], Ms: uint32(200 * chunk)}}
						for i := (tick + ticks - chunk*ticks/10) % ticks; i < c.channels; i += ticks {
							switch seg := segments[i]; {
							case chunk == 0:
								if seg != nil {
									trailer := &segment.Trailer{Source: seg.request.Header.Source(proof.Hash{}, &proof.Source{DurationMs: 2000}), Ingested: now}
									s.Feed(seg, Input{Prefix: segment.Prefix{Data: source, Ms: 2000}, End: &End{Trailer: trailer, Width: 1280, Height: 720}})
								}
								header := &proof.Header{Channel: fmt.Sprint(i), NominalMs: 2000, FrameRate: 30_000}
								segments[i] = NewSegment(Request{Header: header, Width: 1280, Height: 720, Ladder: ladder, Owner: (*instantWorker)(nil)})
								s.Submit(segments[i], input)
							case seg != nil:
								s.Feed(seg, input)
							}
						}
					}
					for i := 0; i < len(sends); i++ {
						sends[i].answer(sends[i].Send)
					}
					sends = sends[:0]
				}
			}
			b.ReportMetric(100*b.Elapsed().Seconds()/segmentTime.Seconds()/float64(b.N), "%core")
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*c.channels), "µs/segment")
		})
	}
}

func (*instantWorker) Charge([]*work.Pay, v1.Book_Charge) {}

func (*instantWorker) PutInArrears(work.Debt, v1.Book_Charge) bool { return false }

func (*instantWorker) Keep(work.Debt, v1.Book_Charge) {}
