package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A fakeWorker gives each task a core of its own. Its capacity is for 12 ladders.
type fakeWorker struct {
	*Worker
	world                  *world
	capacity, heldByOthers work.CPU
	slow                   float64
	kbps                   uint32
	// frozen says that it does nothing, and unread that the gateway reads nothing that it sends.
	frozen, unread bool
	// flooding says that it sends without pause, which keeps the gateway half a second behind. All that it sent by drained has been read.
	flooding bool
	drained  time.Time
	// deaf says that it never answers a cancel.
	deaf, aborted bool
	// crosses says that it answers the cancel of a task that has its whole source with the result.
	crosses bool
	// finite says that its tasks also queue for its capacity, which is taken until busyUntil.
	finite    bool
	busyUntil time.Time
	// overstated is the share by which its capacity is more than it can do.
	overstated float64
	// lingers says that its link does not end once it is aborted.
	lingers bool
	// answer says what it makes of a task; nil means the right output.
	answer func(*fakeTask)

	running, history []*fakeTask
	declines         []work.Decline
	assigns          int
	heard, pingedAt  time.Time
	pinged           bool
}

type fakeTask struct {
	work.Task
	extra   *work.Pay
	attempt work.TaskID
	job     proof.Job
	// jobs is how many its segment has.
	jobs int
	// It has had bytes of the source, in chunks, and will have finished each at its time in marks.
	bytes            int
	marks, chunks    []mark
	ended, signed    bool
	slow             float64
	ready, cancelled time.Time
	// delay is added to its last chunk.
	delay time.Duration
	fakeParts

	wrong, malformed, missing, withheld bool
	// unprovable says that a referee convicts nobody of it, and stamped that its output says that the source is damaged.
	unprovable, stamped bool
	decline             work.Cause
	// makeWhole, if set, has the last word on its output.
	makeWhole func(*Output)
}

type mark struct {
	ms uint32
	at time.Time
}

func lie(task *fakeTask)      { task.wrong = true }
func withhold(task *fakeTask) { task.withheld = true }

func (w *world) join(m Member, referee bool) *fakeWorker {
	f := &fakeWorker{world: w, capacity: 7600, slow: 1, pinged: true}
	m.Cores = 6
	m.Key = proof.Key{byte(len(w.fleet)), byte(len(w.fleet) >> 8), 1}
	if referee {
		f.capacity *= 5
	} else if m.Rate == 0 {
		m.Rate = ticket.DefaultRate
	}
	f.Worker = w.Connect(m, referee, f)
	w.fleet = append(w.fleet, f)
	return f
}

func (f *fakeWorker) reconnect(engine string) {
	w, m := f.world, f.Member
	w.Disconnect(f.Worker)
	w.act()
	f.running, f.declines, f.pinged, f.aborted, m.Engine = nil, nil, true, false, engine
	w.Connect(m, f.Referee, f)
}

func (f *fakeWorker) Queue(send Send) {
	f.world.sends = append(f.world.sends, func() { f.receive(send) })
}

func (f *fakeWorker) Abort() { f.aborted = true }

func (f *fakeWorker) Heard() time.Time { return f.heard }

func (f *fakeWorker) CaughtUp(t time.Time) bool {
	return !f.unread && !f.flooding || !t.After(f.drained)
}

// Arrived counts a byte for each ms, since an output's offset is when it was ready. Only an unread link has any waiting.
func (f *fakeWorker) Arrived() uint64 {
	if !f.unread {
		return 0
	}
	return uint64(f.world.clock.UnixMilli())
}

func (f *fakeWorker) Kbps() uint32 { return f.kbps }

var serviceTime = map[uint16]float64{720: 400, 480: 250, 360: 150, 240: 100}

func (f *fakeWorker) receive(send Send) {
	switch m := send.Head.(type) {
	case *work.Assign:
		f.world.expiry = send.Expiry
		f.assigns++
		for _, task := range m.Tasks {
			t := &fakeTask{Task: task, attempt: m.Tasks[0].ID, job: work.JobOf(&m.Header, proof.Hash{}, task.Profile, f.Engine), jobs: int(m.Jobs), slow: f.slow}
			if f.answer != nil {
				f.answer(t)
			}
			f.running, f.history = append(f.running, t), append(f.history, t)
		}
	case *work.Chunk:
		f.feed(m.Attempt, len(send.Payload), m.Ms, false)
		f.askedForParts(m.Attempt, m.Parts)
	case *work.Trailer:
		f.feed(m.Attempt, len(send.Payload), m.Source.DurationMs, true)
		f.askedForParts(m.Attempt, m.Parts)
		for _, repay := range m.Repays {
			f.running[slices.IndexFunc(f.running, func(t *fakeTask) bool { return t.ID == repay.Task })].extra = f.world.tickets[repay.Pay.Ticket.Offset]
		}
	case *work.Cancel:
		if send.Kind == work.KindCancel {
			f.cancel(m.ID)
		} else if !f.deaf {
			f.declines = append(f.declines, work.Decline{ID: m.ID, Cause: work.Cancelled})
		}
	case *work.Repay:
	default:
		f.pinged, f.pingedAt = true, f.world.clock
	}
}

func (f *fakeWorker) feed(attempt work.TaskID, bytes int, ms uint32, last bool) {
	for _, t := range f.running {
		if t.attempt == attempt {
			if t.bytes += bytes; t.bytes != int(ms) && (last || !f.world.misstates) {
				panic("the chunks do not join up")
			}
			took := serviceTime[t.Profile.Height] * float64(bytes) / 2000 * t.slow * (1 + 0.1*f.world.noise.NormFloat64())
			t.ready, t.ended = later(t.ready, f.world.clock).Add(time.Duration(took*float64(time.Millisecond))), last
			if f.finite {
				f.busyUntil = later(f.busyUntil, f.world.clock).Add(time.Duration(bytes) * time.Millisecond * time.Duration(float64(t.Cost)*(1+f.overstated)) / time.Duration(f.capacity))
				t.ready = later(t.ready, f.busyUntil)
			}
			if last {
				t.ready = t.ready.Add(t.delay)
			}
			t.marks, t.chunks = append(t.marks, mark{ms, t.ready}), append(t.chunks, mark{ms, f.world.clock})
		}
	}
}

func (f *fakeWorker) cancel(id work.TaskID) {
	if i := slices.IndexFunc(f.running, func(t *fakeTask) bool { return t.ID == id }); i >= 0 {
		t := f.running[i]
		if f.crosses && t.ended {
			t.ready = f.world.clock
			return
		}
		if t.cancelled = f.world.clock; f.unread && t.due(t.cancelled) {
			return // Its result is on the way.
		}
		if f.running = slices.Delete(f.running, i, i+1); !f.deaf {
			f.declines = append(f.declines, work.Decline{ID: id, Cause: work.Cancelled})
		}
	}
}

func (t *fakeTask) due(now time.Time) bool {
	return t.decline != 0 || t.ended && !t.withheld && !t.ready.After(now)
}

func (f *fakeWorker) say(message func(now time.Time)) {
	f.heard, f.pinged = f.world.clock, false
	f.world.Heard(f.heard, f.Worker, work.Load{Capacity: f.capacity, Credit: f.capacity - f.heldByOthers})
	message(f.heard)
	f.world.act()
}

func (f *fakeWorker) step() {
	w := f.world
	for ; len(f.declines) > 0; f.declines = f.declines[1:] {
		f.say(func(time.Time) { w.Declined(f.Worker, f.declines[0].ID, f.declines[0].Cause, "") })
	}
	for _, t := range slices.Clone(f.running) {
		f.deliverParts(t)
		behind := func(o *fakeTask) bool {
			return o.attempt == t.attempt && len(o.marks) > 0 && o.marks[0].at.After(w.clock)
		}
		if t.due(w.clock) && slices.Contains(f.running, t) {
			f.deliver(t)
		} else if len(t.marks) > 0 && !slices.ContainsFunc(f.running, behind) {
			ms := t.marks[0].ms
			for _, o := range f.running {
				if o.attempt == t.attempt {
					o.marks = o.marks[1:]
				}
			}
			f.say(func(now time.Time) { w.Progress(now, f.Worker, t.attempt, ms) })
		}
	}
	// The answer to a ping takes a tick, like every other.
	if f.pinged && w.clock.After(f.pingedAt) || len(f.running) > 0 && w.clock.Sub(f.heard) >= work.HeartbeatEvery {
		f.say(func(time.Time) {})
	}
	if f.drained = w.clock; f.flooding {
		f.drained = w.clock.Add(-500 * time.Millisecond)
	}
}

// deliver answers a task now, ahead of any answer to its cancel. An output follows from its job's ID, so two engines never agree.
func (f *fakeWorker) deliver(t *fakeTask) {
	w := f.world
	f.running = remove(f.running, t)
	f.declines = slices.DeleteFunc(f.declines, func(d work.Decline) bool { return d.ID == t.ID })
	out := &Output{Receipt: proof.Receipt{Job: t.job, Worker: f.Key, Output: t.job.ID()}, Malformed: t.malformed, Missing: t.missing}
	if t.stamped {
		out.Data = mpegts.Stamp(nil, validate.ConcealedStamp)
	}
	if t.wrong || t.malformed {
		out.Receipt.Output = proof.Hash{}
	}
	if t.makeWhole != nil {
		t.makeWhole(out)
	}
	f.say(func(time.Time) {
		if t.decline != 0 {
			w.Declined(f.Worker, t.ID, t.decline, "")
			return
		}
		for _, claim := range t.Claims {
			if claim.Job == t.job && claim.Output != out.Receipt.Output && !t.unprovable {
				w.ban(claim.Worker)
			}
		}
		t.signed, out.Offset = true, uint64(t.ready.UnixMilli())
		w.Delivered(f.Worker, t.ID, out)
	})
}
