package scheduler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const segmentTime = 2 * time.Second

// A world is one scheduler, with a fleet of pretend workers on a pretend clock.
type world struct {
	*Scheduler
	clock    time.Time
	noise    *rand.Rand
	fleet    []*fakeWorker
	arriving []*outcome
	position proof.Position
	// stale stops the view of bans from being renewed, and unlisted stops segments that are done from being listed.
	stale, unlisted bool
	sends           []func()
	finished        []*outcome
	// decide, if set, takes each segment that is done, in place of its listing. everyTick, if set, follows each tick.
	decide    func(*outcome)
	everyTick func()
	// misstates says that a chunk's Ms need not be its bytes.
	misstates bool
	// expiry is that of the last attempt sent.
	expiry time.Time

	voidsPending, voidsLate bool
	noReruns, noBooks       bool
	tickets                 []*work.Pay
	rerun, void             map[*work.Pay]bool
	trimmed                 map[*work.Pay]ticket.Amount
	charges                 map[*work.Pay]v1.Book_Charge
	// fundIsFull says that the network's fund covers a debt whose account is dry.
	fundIsFull bool
	// covers holds the debts that are set aside, and whether there was money for each. drawsNear says that no ticket can wait for that.
	covers    map[work.Debt]bool
	drawsNear bool
}

// An outcome is a segment, and what became of it.
type outcome struct {
	// Changes to Request count until it is submitted, which makes its Segment.
	Request
	*Segment
	Result
	world *world
	first time.Time
	// lastMs is where its sender ends it.
	lastMs uint32
	// marked has its parts so far.
	marked []*Part
	done   bool
	wait   time.Duration
}

func newWorld(workers, referees int) *world { return seeded(1, workers, referees) }

func seeded(seed uint64, workers, referees int) *world {
	w := &world{clock: time.Unix(1e9, 0), noise: rand.New(rand.NewPCG(seed, 1)), rerun: map[*work.Pay]bool{}, void: map[*work.Pay]bool{}}
	w.trimmed, w.charges = map[*work.Pay]ticket.Amount{}, map[*work.Pay]v1.Book_Charge{}
	w.Scheduler = New(w, rand.NewPCG(seed, 2))
	w.At(w.clock)
	for i := range workers {
		w.join(Member{Operator: fmt.Sprint("operator", i)}, false)
	}
	for range referees {
		w.join(Member{}, true)
	}
	w.run(TickEvery)
	return w
}

// warm returns a world with a referee, whose first channels have been timed.
func warm(t *testing.T, workers int) *world {
	t.Helper()
	w := newWorld(workers, 1)
	requireComplete(t, w.load(2*workers, 20*time.Second)...)
	for _, f := range w.fleet {
		f.history = nil
	}
	return w
}

// highRolls are dice that sample no job.
type highRolls struct{}

func (highRolls) Uint64() uint64 { return math.MaxUint64 }

func highDice() *rand.Rand { return rand.New(highRolls{}) }

// alone is warm with one worker, whose jobs go to the referee only for a cause.
func alone(t *testing.T) *world {
	t.Helper()
	w := warm(t, 1)
	w.dice = highDice()
	return w
}

func (w *world) Issue(_ string, rerun bool, price ticket.Amount, worker proof.Key, job proof.Hash) *work.Pay {
	if w.noBooks || rerun && w.noReruns {
		return nil
	}
	return w.ticket(rerun, price, worker, job)
}

func (w *world) SetAside(debts []work.Debt) {
	covers := map[work.Debt]bool{}
	for _, d := range debts {
		covers[d] = w.covers[d] || !w.noBooks || w.fundIsFull
	}
	w.covers = covers
}

func (w *world) MayVoid(d work.Debt, _ ticket.Round) bool { return w.covers[d] || w.drawsNear }

func (w *world) Repay(d work.Debt) *work.Pay {
	if w.noBooks && !w.covers[d] {
		return nil
	}
	return w.ticket(d.Rerun, d.Price, d.First.Worker, d.First.Job)
}

func (w *world) ticket(rerun bool, price ticket.Amount, worker proof.Key, job proof.Hash) *work.Pay {
	pay := &work.Pay{Ticket: ticket.Ticket{Slice: ticket.Slice{Offset: ticket.Amount(len(w.tickets)), Size: price}, Worker: worker, Job: job}}
	w.tickets, w.rerun[pay] = append(w.tickets, pay), rerun
	return pay
}

func (w *world) Void(pay *work.Pay, stands ticket.Amount, _ v1.Tally_Cause) {
	if w.void[pay] {
		panic("a ticket was made void twice")
	}
	if w.void[pay] = stands == 0; stands > 0 {
		w.trimmed[pay] = stands
	}
}

func (w *world) Voided(*ticket.Ticket) (pending, stands bool) { return w.voidsPending, w.voidsLate }

func (o *outcome) OnDone(r Result) { o.Result, o.world.finished = r, append(o.world.finished, o) }

func (*outcome) OnDispute() {}

// TakePasses returns the checks that each worker has passed on probation.
func (w *world) TakePasses() map[proof.Key]uint32 {
	passes := map[proof.Key]uint32{}
	for _, passed := range w.Report().GetPassed() {
		passes[proof.Key(passed.GetWorker())] = passed.GetJobs()
	}
	return passes
}

// act passes on what the scheduler has sent and finished.
func (w *world) act() {
	sends, finished := w.sends, w.finished
	w.sends, w.finished = nil, nil
	for _, receive := range sends {
		receive()
	}
	for _, o := range finished {
		if o.done {
			panic("a segment was done twice")
		}
		if o.done, o.wait = true, o.age(w.clock); w.decide != nil {
			w.decide(o)
		} else if !w.unlisted {
			w.list(o)
		}
	}
}

func (w *world) newSegment(channel int, changes []func(*outcome)) *outcome {
	w.At(w.clock)
	w.position++
	o := &outcome{world: w, first: w.clock, lastMs: 2000, Request: Request{
		Header: &proof.Header{Channel: fmt.Sprint("channel", channel), Position: w.position, NominalMs: 2000, FrameRate: 30_000},
		Width:  1280, Height: 720, Ladder: proof.DefaultLadder(), RateCap: ticket.DefaultRateCap,
	}}
	o.Owner = o
	for _, change := range changes {
		change(o)
	}
	o.Segment = NewSegment(o.Request)
	return o
}

// prefix has a byte for each ms.
func prefix(ms uint32) segment.Prefix {
	return segment.Prefix{Data: make([]byte, ms), Frames: ms * 30 / 1000, Ms: ms}
}

// ending is the input that ends a segment now.
func (w *world) ending(o *outcome, whole segment.Prefix) Input {
	trailer := &segment.Trailer{Source: o.Header.Source(proof.Hash{}, &proof.Source{DurationMs: o.lastMs}), Ingested: w.clock}
	return Input{Prefix: whole, Parts: o.marked, End: &End{Trailer: trailer, Width: o.Width, Height: o.Height}}
}

// whole submits a segment as one chunk.
func (w *world) whole(channel int, changes ...func(*outcome)) *outcome {
	o := w.newSegment(channel, changes)
	w.Submit(o.Segment, w.ending(o, prefix(o.lastMs)))
	w.act()
	return o
}

// stream begins a segment that arrives in real time.
func (w *world) stream(channel int, changes ...func(*outcome)) *outcome {
	o := w.newSegment(channel, changes)
	w.arriving = append(w.arriving, o)
	w.Submit(o.Segment, Input{Prefix: prefix(30)})
	w.act()
	return o
}

func (w *world) arrive(o *outcome) (ended bool) {
	switch ms := uint32(w.clock.Sub(o.first).Milliseconds()); {
	case o.stage != arriving:
		return true
	case ms >= o.lastMs:
		o.markParts(o.lastMs)
		w.Feed(o.Segment, w.ending(o, prefix(o.lastMs)))
	case ms >= o.input.Ms+250 || ms >= 1880 && o.input.Ms < 1880 || o.inParts() && ms >= o.input.Ms+60:
		o.markParts(ms)
		w.Feed(o.Segment, Input{Prefix: prefix(ms), Parts: o.marked})
	}
	w.act()
	return false
}

// load streams each channel a segment every two seconds, and then lets the last ones finish.
func (w *world) load(channels int, length time.Duration) []*outcome {
	all := w.offer(channels, length, w.stream)
	w.run(segmentTime + deadlines.Gap + TickEvery)
	return all
}

func (w *world) offer(channels int, length time.Duration, submit func(int, ...func(*outcome)) *outcome) (all []*outcome) {
	const steps = int(segmentTime / TickEvery)
	for step := range int(length / TickEvery) {
		for channel := step % steps * channels / steps; channel < (step%steps+1)*channels/steps; channel++ {
			all = append(all, submit(channel))
		}
		w.run(TickEvery)
	}
	return all
}

func (w *world) run(length time.Duration) {
	for range length / TickEvery {
		w.clock = w.clock.Add(TickEvery)
		if !w.stale {
			w.Fresh(w.clock.Add(5 * time.Second))
		}
		w.At(w.clock)
		w.Tick()
		w.act()
		if w.everyTick != nil {
			w.everyTick()
		}
		w.arriving = slices.DeleteFunc(w.arriving, w.arrive)
		for _, f := range w.fleet {
			if !f.frozen && !f.unread && f.state != gone {
				f.step()
			}
			if f.aborted && !f.unread && !f.lingers {
				f.reconnect(f.Engine)
			}
		}
	}
}

// until runs while the condition is false, for a minute at most.
func (w *world) until(t *testing.T, condition func() bool) {
	t.Helper()
	for limit := w.clock.Add(time.Minute); !condition(); w.run(TickEvery) {
		require.True(t, w.clock.Before(limit))
	}
}

func (w *world) ban(key proof.Key) {
	m := w.known[key].Member
	m.Banned = true
	w.Update(m)
	w.act()
}

// holder returns the first task of a segment's top rendition, at both ends.
func (w *world) holder(o *outcome) (*fakeWorker, *fakeTask) { return w.find(o.jobs[0].tasks[0]) }

func (w *world) find(t *task) (*fakeWorker, *fakeTask) {
	f := t.worker.link.(*fakeWorker)
	return f, f.history[slices.IndexFunc(f.history, func(ft *fakeTask) bool { return ft.ID == t.id })]
}

func (w *world) everyWorker(change func(*fakeWorker)) {
	for _, f := range w.fleet {
		if !f.Referee {
			change(f)
		}
	}
}

func count(all []*outcome) (complete, wrong int) {
	for _, o := range all {
		if len(o.Outputs) == len(o.Ladder) {
			complete++
		}
		for _, out := range o.Outputs {
			if out.Receipt.Output != out.Receipt.Job.ID() {
				wrong++
			}
		}
	}
	return complete, wrong
}

func requireComplete(t *testing.T, all ...*outcome) {
	t.Helper()
	complete, wrong := count(all)
	require.Equal(t, len(all), complete)
	require.Zero(t, wrong)
}
