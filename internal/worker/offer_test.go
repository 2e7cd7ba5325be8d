package worker

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// An offer is an attempt as its gateway has it.
type offer struct {
	work.Assign
	trailer work.Trailer
	data    []byte
	// sent counts the bytes that have gone in chunks.
	sent int
}

// offer makes an attempt of the ladder's first renditions, with tickets unless it is for a referee.
func (s *session) offer(renditions int) *offer { return s.offerOf(renditions, 2000, 2000) }

func (s *session) offerOf(renditions int, nominalMs, durationMs uint32) *offer {
	data, frames := filler.Source(1, uint64(s.last), 256<<10, durationMs)
	o := &offer{data: data, Assign: work.Assign{Width: filler.Width, Height: filler.Height, Jobs: 4}}
	o.Header = proof.Header{Channel: "news", Position: proof.Position(s.last), Time: 1, FrameRate: 20_000, NominalMs: nominalMs}
	o.trailer = work.Trailer{Attempt: s.last + 1, Source: o.Header.Source(proof.Sum(data), &proof.Source{DurationMs: durationMs, Frames: frames})}
	for _, profile := range proof.DefaultLadder()[:renditions] {
		s.last++
		task := work.Task{ID: s.last, Profile: profile, Cost: taskCost}
		if s.id.Certificate == nil {
			task.Pay = s.pay(o, profile, nominalMs)
		}
		o.Tasks = append(o.Tasks, task)
	}
	return o
}

func (o *offer) price(profile proof.Profile, durationMs uint32) ticket.Amount {
	return o.Basis().Lasting(durationMs).Price(ticket.DefaultRate, profile)
}

// topPrice is that of an ordinary offer's first task.
var topPrice = work.Basis{Width: filler.Width, Height: filler.Height, Jobs: 4, FrameRate: 20_000, Ms: 2000}.Price(ticket.DefaultRate, proof.DefaultLadder()[0])

// underpaid is a worker's words for a ticket that is worth too little.
func underpaid(pay *work.Pay, price ticket.Amount) string {
	return fmt.Sprintf("worth %d; the price is %d", pay.Ticket.Size, price)
}

func (s *session) pay(o *offer, profile proof.Profile, durationMs uint32) *work.Pay {
	job := work.JobOf(&o.Header, proof.Digest(s.network.Key, &o.Header), profile, s.build.ID)
	slice := ticket.Slice{Offset: s.offset, Size: o.price(profile, durationMs)}
	pay := &work.Pay{Book: s.book, Ticket: ticket.Ticket{Book: s.book.ID, Slice: slice, Worker: s.id.Key(), Job: job.ID()}}
	s.incarnation.Sign(s.network.Key, &pay.Ticket)
	s.offset += slice.Size
	return pay
}

// job is the one that a receipt for that task names.
func (s *session) job(o *offer, task int) proof.Job {
	return work.JobOf(&o.Header, proof.Digest(s.network.Key, &o.trailer.Source), o.Tasks[task].Profile, s.build.ID)
}

func (s *session) expectation(o *offer) *validate.Expectation {
	source, err := engine.Expect(s.network.Engine, &o.trailer.Source, o.data)
	require.NoError(s.t, err)
	return source
}

func (s *session) begin(o *offer) *offer {
	s.send(work.KindAssign, &o.Assign)
	return o
}

func (s *session) chunk(o *offer, p segment.Prefix) {
	s.send(work.KindChunk, &work.Chunk{Attempt: o.trailer.Attempt, Frames: p.Frames, Ms: p.Ms}, p.Data[o.sent:])
	o.sent = len(p.Data)
}

func (s *session) end(o *offer) *offer {
	s.send(work.KindTrailer, &o.trailer, o.data[o.sent:])
	return o
}

// whole sends an attempt as one chunk.
func (s *session) whole(o *offer) *offer { return s.end(s.begin(o)) }

func (s *session) assign(renditions int) *offer { return s.whole(s.offer(renditions)) }
