package scheduler

import (
	"slices"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// An attempt may leave this long after the view of bans that it was started under goes stale.
	// With the view's age and work.AckTimeout, that is less than the 10 s in which a ban must hold.
	leaveWithin = time.Second
	// cancelTimeout is how long a worker has to answer a cancel before it loses its link, and with that the pay for results still to come.
	// It gets no work meanwhile, so this is as long as can be, if a void is to come before its draw.
	cancelTimeout = 8 * time.Second
)

// An attempt is one copy of a source on one worker.
type attempt struct {
	id      work.TaskID
	seg     *Segment
	worker  *Worker
	purpose purpose
	engine  string
	// rate is its worker's when it started, which was within the account's cap. A later change does not touch it.
	rate ticket.Rate
	// tasks holds those that are running, and profiles the renditions of all.
	profiles  []proof.Profile
	tasks     []*task
	cost      work.CPU
	sentBytes int
	trace     Trace
	// resultAt is when it gave its first result, or zero.
	resultAt time.Time
	progress
	// inParts says that its worker is asked for parts. partChunks has, for each so far, the index of the chunk that asked.
	inParts    bool
	partChunks []int

	// Its link's writer drops all of it after startBy, and the rest of its source once it is over. unsent is the writer's own.
	startBy time.Time
	over    atomic.Bool
	unsent  bool
}

// A Trace tells staff what became of one attempt.
type Trace struct {
	Worker   proof.Key
	Operator string
	// Purpose is one of Purposes, or "retry".
	Purpose string
	// Outcome is "delivered", "failed", "declined", "stalled", "link lost", "convicted", "cancelled" or "pending".
	Outcome        string
	Started, Ended time.Time
}

const pending = "pending"

// note keeps the first outcome that it is given.
func (a *attempt) note(outcome string) {
	if a.trace.Outcome == pending {
		a.trace.Outcome = outcome
	}
}

type taskState uint8

const (
	running   taskState = iota
	cancelled           // Its worker has yet to answer the cancel.
	delivered           // Its output came before any cancel, or stands in for its replacement, and may be listed.
	// A late output answered a cancel. It can accuse another, but vouches for none, since its worker chose the moment.
	late
	flawed // It has a receipt, but the bytes are malformed or did not come.
)

// A task is one job of an attempt.
type task struct {
	*attempt
	id    work.TaskID
	job   *job
	cost  work.CPU
	state taskState
	// purpose is its attempt's, unless it only shares a dispute's source.
	purpose purpose
	// recalled is set once its link has ended without its answer, and recalledAt when a later one asks for that.
	recalled   *Recalled
	recalledAt time.Time
	// answerBy is when the answer to its cancel is overdue.
	answerBy time.Time
	// Once its rendition is listed, fetchable is set, and fetchableAt is how much of its link's stream had come by then.
	fetchable   bool
	fetchableAt uint64
	output      *Output

	// rescue says that it was started because another lagged, and rescued that such a task took its place.
	rescue, rescued bool
	// outrun says that it was lagging when another, which never did, delivered its job.
	outrun bool

	taskPay
	taskChecks
	taskParts
}

// hasAll reports whether the attempt has been sent the whole source. No result can come before.
func (a *attempt) hasAll() bool { return a.chunks[len(a.chunks)-1].last }

func (t *task) onTime() bool { return t.state == running && t.lag == keepingUp }

// ending reports whether its attempt has given another result. Its own is then just behind, and would be paid for even if it were not listed.
func (t *task) ending() bool { return t.state == running && !t.resultAt.IsZero() }

// awaited reports whether a referee's output waits for the task's. On a link that loses packets, one that
// is behind has probably been sent, and would go unpaid if it came after the listing.
func (t *task) awaited() bool {
	return t.onTime() || t.state == running && t.lag == behind && t.worker.lossy()
}

func (t *task) isDoubted() bool { return t.doubted }

func (t *task) isAccused() bool { return t.accused }

func (t *task) agrees(o *task) bool { return t.output.Receipt.Output == o.output.Receipt.Output }

// start gives a worker the jobs, or as many as the account can pay for, and reports whether that was any.
func (s *Scheduler) start(w *Worker, jobs []*job, why purpose) bool {
	seg := jobs[0].seg
	a := s.newAttempt(w, jobs[0], why)
	assign := &work.Assign{
		Header: *seg.request.Header, Width: uint16(seg.width), Height: uint16(seg.height), Jobs: uint8(seg.priced), Rate: a.rate,
		InParts: a.inParts, Tasks: make([]work.Task, 0, len(jobs)),
	}
	send := Send{Kind: work.KindAssign, Head: assign, Expiry: s.freshUntil.Add(leaveWithin), Owner: seg.request.Owner, attempt: a}
	for i, j := range jobs {
		if len(j.tasks) == 0 {
			j.engine, j.id = w.Engine, new(work.JobOf(seg.request.Header, seg.request.Digest, j.profile, w.Engine)).ID()
		}
		t := &task{attempt: a, id: w.lastTask + 1, job: j, purpose: purposeAt(jobs, i, why), cost: cost(jobs[:i+1], why) - cost(jobs[:i], why)}
		if !w.Referee {
			if t.pay = s.payroll.issue(t, seg.firstPrice(a.rate, j.profile)); t.pay == nil {
				break
			}
		}
		t.rescue = s.hedging(j)
		s.spendBudget(t)
		offered := work.Task{ID: t.id, Profile: j.profile, Cost: t.cost, Pay: t.pay}
		if t.purpose == purposeDispute {
			t.addClaims(&offered, &send)
		}
		assign.Tasks = append(assign.Tasks, offered)
		a.addTask(t)
		s.Counts.Tasks[t.purpose]++
	}
	if len(a.tasks) == 0 {
		return false
	}
	if len(w.attempts) == 0 {
		sendingTime := time.Duration(len(seg.input.Data)) * time.Second / slowestBytesPerSecond
		w.quietFrom, w.excused = s.now.Add(w.roundTrip+sendingTime), 0
	}
	w.attempts = append(w.attempts, a)
	seg.attempts = append(seg.attempts, a)
	seg.history = append(seg.history, a)
	if why == purposeFirst {
		seg.shortfall.NoChecker = false
	}
	w.link.Queue(send)
	for _, t := range a.tasks {
		s.checker.sample(t)
	}
	s.feed(a)
	return true
}

// newAttempt returns one without tasks.
func (s *Scheduler) newAttempt(w *Worker, first *job, why purpose) *attempt {
	seg := first.seg
	a := &attempt{
		id: w.lastTask + 1, seg: seg, worker: w, purpose: why, engine: w.Engine, rate: w.Rate,
		startBy: s.freshUntil.Add(leaveWithin),
		trace:   Trace{Worker: w.Key, Operator: w.Operator, Purpose: Purposes[why], Outcome: pending, Started: s.now},
	}
	a.inParts = seg.inParts() && w.MakesParts && why != purposeDispute
	if lastChance := s.now.Add(s.timeLeft(seg, lowestShare)); why != purposeDispute && lastChance.Before(a.startBy) {
		a.startBy = lastChance
	}
	if why == purposeFirst && first.started() {
		a.trace.Purpose = "retry"
	}
	return a
}

// spendBudget counts a new task against the budget for hedges, or that for workers on probation.
func (s *Scheduler) spendBudget(t *task) {
	if t.rescue {
		s.hedges--
	} else if t.purpose == purposeFirst && t.worker.probation > 0 {
		s.trials = max(s.trials-1, -proof.MaxRenditions)
	}
}

// addClaims puts the job's doubted outputs before the referee of a dispute.
func (t *task) addClaims(offered *work.Task, send *Send) {
	for _, other := range t.job.tasks {
		if other.doubted && len(t.claims) < work.MaxClaims {
			t.claims = append(t.claims, other)
			offered.Claims = append(offered.Claims, other.output.Receipt)
			offered.Beside = t.job.beside()
			send.Evidence = append(send.Evidence, other.output)
		}
	}
}

// addTask enters a task in the records of its worker, its job and its attempt.
func (a *attempt) addTask(t *task) {
	w := a.worker
	w.tasks[t.id] = t
	w.lastTask = t.id
	w.held += t.cost
	t.job.tasks = append(t.job.tasks, t)
	a.tasks = append(a.tasks, t)
	a.profiles = append(a.profiles, t.job.profile)
	a.cost += t.cost
}

// feed sends an attempt all of the source that it lacks, as one chunk unless there are marks in it.
func (s *Scheduler) feed(a *attempt) {
	seg := a.seg
	a.askForParts()
	rest := seg.input.Data[a.sentBytes:]
	a.sentBytes = len(seg.input.Data)
	if seg.end == nil {
		a.sent(s.now, seg.input, false)
		s.noteQueue(a)
		if len(rest) > 0 || !a.inParts {
			a.send(work.KindChunk, &work.Chunk{Attempt: a.id, Frames: seg.input.Frames, Ms: seg.input.Ms}, rest)
		}
	} else if repays := s.reprice(a); len(a.tasks) > 0 {
		a.sent(s.now, seg.input, true)
		s.noteQueue(a)
		a.send(work.KindTrailer, &work.Trailer{Attempt: a.id, Source: seg.end.Source, Repays: repays, Parts: a.partsInAll()}, rest)
		s.noteEnding(a)
	}
}

// reprice returns the extra tickets that go with an attempt's trailer.
// A task whose extra frames no book can pay for is cancelled, and its job starts again when one can.
func (s *Scheduler) reprice(a *attempt) (extras []work.Repay) {
	for _, t := range slices.Clone(a.tasks) {
		switch {
		case t.pay == nil:
		case !s.payroll.reprice(t):
			s.cancel(t)
		case t.extra != nil:
			extras = append(extras, work.Repay{Task: t.id, Pay: *t.extra})
		}
	}
	return extras
}

// noteEnding frees the credit of an attempt that has all but ended, as its worker does.
func (s *Scheduler) noteEnding(a *attempt) {
	if a.hasAll() && a.finished > 0 && work.IsEnding(a.chunks[a.finished-1].toMs, a.seg.input.Ms) {
		for _, t := range a.tasks {
			s.release(t)
		}
	}
}

func (s *Scheduler) release(t *task) { t.worker.held, t.cost, s.noRoomFor = t.worker.held-t.cost, 0, 0 }

// stop takes a task off its attempt, and frees its credit.
func (s *Scheduler) stop(t *task, state taskState) {
	if a, w := t.attempt, t.worker; t.state == running {
		s.release(t)
		if a.tasks = remove(a.tasks, t); len(a.tasks) == 0 {
			w.attempts, a.seg.attempts = remove(w.attempts, a), remove(a.seg.attempts, a)
			w.unmeasured, w.idleAt, a.trace.Ended = max(w.unmeasured-1, 0), s.now, s.now
			a.note([]string{cancelled: "cancelled", delivered: "delivered", flawed: "failed"}[state])
			a.over.Store(!t.owed) // A source that is paid for is sent.
		}
	}
	t.state = state
}

// cancel stops a running task. If the worker has been sent the whole source, the ticket stands until it answers.
func (s *Scheduler) cancel(t *task) {
	if s.stop(t, cancelled); !t.hasAll() {
		s.payroll.void(t, v1.Tally_CAUSE_CANCELLED)
	} else {
		t.seg.cancelled = append(t.seg.cancelled, t)
	}
	t.job.tasks = remove(t.job.tasks, t)
	s.demandAnswer(t)
}

func (s *Scheduler) demandAnswer(t *task) {
	w := t.worker
	t.answerBy, w.tasks[t.id], w.cancelled = s.now.Add(cancelTimeout), t, append(w.cancelled, t)
	if w.state < closing {
		t.send(work.KindCancel, &work.Cancel{ID: t.id}, nil)
	}
}

func remove[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(o T) bool { return o == item })
}
