package scheduler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A world is one dispatcher, with a fleet of pretend workers on a pretend clock.
type world struct {
	*Dispatcher
	clock    time.Time
	noise    *rand.Rand
	fleet    []*fakeWorker
	position proof.Position
	// stale stops the lease from being renewed.
	stale bool
	// unlisted stops segments that are done from being listed.
	unlisted bool
	// expiry is that of the last task sent.
	expiry time.Time

	noReruns bool
	tickets  []*work.Pay
	rerun    map[*work.Pay]bool
	void     map[*work.Pay]bool
}

type fakeWorker struct {
	*Worker
	world  *world
	slots  int
	slow   float64
	frozen bool
	// unread says that the gateway reads nothing that the worker sends.
	unread bool
	// flooding says that the worker sends without pause. Otherwise its link was last found empty at drained.
	flooding bool
	drained  time.Time
	// deaf says that it never answers a cancel.
	deaf, aborted bool
	// answer says what the worker makes of a task; nil means the right output.
	answer func(*fakeTask)

	tasks    []*fakeTask
	history  []*fakeTask
	seen     work.TaskID
	declines []work.Decline
	heard    time.Time
	pinged   bool
}

type fakeTask struct {
	work.Task
	job              *proof.Job
	sent, ready      time.Time
	cancelled        time.Time
	wrong, malformed bool
	missing          bool
	decline          work.Cause
}

type outcome struct {
	done    bool
	wait    time.Duration
	outputs []Output
	segment *Segment
}

func newWorld(seed uint64, workers, referees int) *world {
	w := &world{clock: time.Unix(1e9, 0), noise: rand.New(rand.NewPCG(seed, 1)), rerun: map[*work.Pay]bool{}, void: map[*work.Pay]bool{}}
	w.Dispatcher = New(w, rand.NewPCG(seed, 2))
	for i := range workers {
		w.join(Member{Operator: fmt.Sprint("operator", i)}, false)
	}
	for range referees {
		w.join(Member{}, true)
	}
	w.run(TickEvery)
	return w
}

func (w *world) join(m Member, referee bool) *fakeWorker {
	f := &fakeWorker{world: w, slots: 6, slow: 1, pinged: true}
	m.Key = proof.Key{byte(len(w.fleet)), byte(len(w.fleet) >> 8), 1}
	if referee {
		f.slots = 32
	} else if m.Rate == 0 {
		m.Rate = ticket.DefaultRate
	}
	f.Worker = w.Connect(w.clock, m, referee, f.slots, f)
	w.fleet = append(w.fleet, f)
	return f
}

func (w *world) Issue(_ string, rerun bool, price ticket.Amount, worker proof.Key, job proof.Hash) *work.Pay {
	if rerun && w.noReruns {
		return nil
	}
	pay := &work.Pay{Ticket: ticket.Ticket{Slice: ticket.Slice{Size: price}, Worker: worker, Job: job}}
	w.tickets, w.rerun[pay] = append(w.tickets, pay), rerun
	return pay
}

func (w *world) Void(pay *work.Pay) { w.void[pay] = true }

func (w *world) submit(channel int, sourceBytes int, changes ...func(*Segment)) *outcome {
	w.position++
	o, began := new(outcome), w.clock
	var seg *Segment
	seg = &Segment{
		Source: &proof.Source{Channel: fmt.Sprint("channel", channel), Position: w.position, DurationMs: 2000},
		Data:   make([]byte, sourceBytes), RateCap: ticket.DefaultRateCap, Ingested: began,
		Done: func(outputs []Output) {
			if o.done {
				panic("a segment was handed over twice")
			}
			*o = outcome{true, w.clock.Sub(began), outputs, seg}
			if !w.unlisted {
				w.Listed(w.clock, seg)
			}
		},
	}
	for _, p := range proof.DefaultLadder() {
		seg.Jobs = append(seg.Jobs, proof.Job{Channel: seg.Source.Channel, Position: w.position, Profile: p})
	}
	for _, change := range changes {
		change(seg)
	}
	w.Submit(w.clock, seg)
	return o
}

// load offers each channel a segment every two seconds, and then lets the last ones finish.
func (w *world) load(channels int, length time.Duration) (all []*outcome) {
	const steps = int(2 * time.Second / TickEvery)
	for step := range int(length / TickEvery) {
		for channel := step % steps * channels / steps; channel < (step%steps+1)*channels/steps; channel++ {
			all = append(all, w.submit(channel, 0))
		}
		w.run(TickEvery)
	}
	w.run(gapAfter + TickEvery)
	return all
}

func (w *world) run(length time.Duration) {
	for range length / TickEvery {
		w.clock = w.clock.Add(TickEvery)
		if !w.stale {
			w.Lease(w.clock.Add(5 * time.Second))
		}
		w.Tick(w.clock)
		for _, f := range w.fleet {
			if !f.frozen && !f.unread && f.link != nil {
				f.step()
			}
			if f.aborted && !f.unread {
				f.reconnect()
			}
		}
	}
}

var serviceTime = map[uint16]float64{720: 0.4, 480: 0.25, 360: 0.15, 240: 0.1}

func (f *fakeWorker) Assign(seg *Segment, tasks []work.Task, expiry time.Time) {
	f.world.expiry = expiry
	for _, task := range tasks {
		f.seen = task.ID
		if len(f.tasks) >= f.slots {
			f.declines = append(f.declines, work.Decline{ID: task.ID, Cause: work.Full})
			continue
		}
		took := serviceTime[task.Profile.Height] * f.slow * (1 + 0.1*f.world.noise.NormFloat64())
		t := &fakeTask{Task: task, sent: f.world.clock, ready: f.world.clock.Add(time.Duration(took * float64(time.Second)))}
		t.job = &proof.Job{Channel: seg.Source.Channel, Position: seg.Source.Position, Profile: task.Profile, Engine: f.Engine}
		if f.answer != nil {
			f.answer(t)
		}
		f.tasks, f.history = append(f.tasks, t), append(f.history, t)
	}
}

func (f *fakeWorker) Cancel(id work.TaskID) {
	if i := slices.IndexFunc(f.tasks, func(t *fakeTask) bool { return t.ID == id }); i >= 0 {
		t := f.tasks[i]
		if t.cancelled = f.world.clock; !f.unread || t.ready.After(t.cancelled) {
			f.tasks = slices.Delete(f.tasks, i, i+1)
			if !f.deaf {
				f.declines = append(f.declines, work.Decline{ID: id, Cause: work.Cancelled})
			}
		}
	}
}

func (f *fakeWorker) Abort() { f.aborted = true }

func (f *fakeWorker) reconnect() {
	f.world.Disconnect(f.world.clock, f.Worker)
	f.tasks, f.declines, f.seen, f.pinged, f.aborted = nil, nil, 0, true, false
	f.world.Connect(f.world.clock, f.Member, f.referee, f.slots, f)
}

func (w *world) ban(key proof.Key) {
	m := w.workers[key].Member
	m.Banned = true
	w.Update(w.clock, m)
}

func (f *fakeWorker) CaughtUp(t time.Time) bool {
	behind := f.unread || f.flooding || slices.ContainsFunc(f.tasks, func(t *fakeTask) bool { return !t.cancelled.IsZero() })
	return !behind || !t.After(f.drained)
}

func (f *fakeWorker) Ping() { f.pinged = true }

func (f *fakeWorker) Heard() time.Time { return f.heard }

func (f *fakeWorker) say(message func(now time.Time)) {
	f.heard, f.pinged = f.world.clock, false
	f.world.Heard(f.heard, f.Worker, work.Load{Free: uint16(f.slots - len(f.tasks)), Seen: f.seen})
	message(f.heard)
	f.world.Pump(f.Worker)
}

func (f *fakeWorker) step() {
	w := f.world
	for ; len(f.declines) > 0; f.declines = f.declines[1:] {
		f.say(func(now time.Time) { w.Declined(now, f.Worker, f.declines[0].ID, f.declines[0].Cause) })
	}
	for {
		i := slices.IndexFunc(f.tasks, func(t *fakeTask) bool { return !t.ready.After(w.clock) })
		if i < 0 {
			break
		}
		t := f.tasks[i]
		f.tasks = slices.Delete(f.tasks, i, i+1)
		out := &Output{Receipt: proof.Receipt{Job: *t.job, Worker: f.Key, Output: t.job.ID()}, Malformed: t.malformed, Missing: t.missing}
		if t.wrong || t.malformed {
			out.Receipt.Output = proof.Hash{}
		}
		f.say(func(now time.Time) {
			if t.decline != 0 {
				w.Declined(now, f.Worker, t.ID, t.decline)
				return
			}
			for _, claim := range t.Claims {
				if claim.Job == *t.job && claim.Output != out.Receipt.Output {
					w.ban(claim.Worker)
				}
			}
			task, _ := f.Assignment(t.ID)
			out.AfterListing = task.Listed
			w.Delivered(now, f.Worker, t.ID, out)
		})
	}
	if f.pinged || len(f.tasks) > 0 && w.clock.Sub(f.heard) >= work.PulseEvery {
		f.say(func(time.Time) {})
	}
	if !f.flooding {
		f.drained = w.clock
	}
}

// give has a run's worker deliver at once, ahead of any answer to a cancel.
func (w *world) give(r *run, wrong bool) {
	f := w.fleet[slices.IndexFunc(w.fleet, func(f *fakeWorker) bool { return f.Worker == r.worker })]
	f.declines = slices.DeleteFunc(f.declines, func(d work.Decline) bool { return d.ID == r.id })
	job := *r.job.Job
	job.Engine = f.Engine
	f.tasks = append(slices.DeleteFunc(f.tasks, func(t *fakeTask) bool { return t.ID == r.id }),
		&fakeTask{Task: work.Task{ID: r.id}, job: &job, wrong: wrong})
	f.step()
}

func count(all []*outcome) (complete, wrong int) {
	for _, o := range all {
		if len(o.outputs) == len(proof.DefaultLadder()) {
			complete++
		}
		for _, out := range o.outputs {
			if out.Receipt.Output != out.Receipt.Job.ID() {
				wrong++
			}
		}
	}
	return complete, wrong
}

// largeSource is the size of a segment of real video.
const largeSource = 1 << 20

// spread has the dispatcher believe that a whole ladder takes one worker a minute, so that it sends renditions apart.
func (w *world) spread() *world {
	w.speeds.priors[rung{proof.DefaultLadder()[0].Height, true}] = &estimate{mean: math.Log(60)}
	return w
}
