package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// stallAfter is how long a busy worker may be silent. It must speak every work.PulseEvery.
	stallAfter = 230 * time.Millisecond
	// A worker's first sign of life cannot come before the start of the source has reached it.
	slowestBytesPerSecond = 50 << 20
	maxRoundTrip          = 400 * time.Millisecond
	longestBench          = time.Minute
)

// A Member is what the ledger says of a worker, and the engine that its link named.
type Member struct {
	Key       proof.Key
	Operator  string
	Engine    string
	Rate      ticket.Rate
	Probation uint32
	Retired   bool
	Banned    bool
}

// A Worker is the gateway's view of a worker or a referee. It outlives its links, so reconnecting clears no record.
type Worker struct {
	Member
	referee bool

	link      Link
	slots     int
	load      work.Load
	lastTask  work.TaskID
	runs      []*run
	cancelled []*run // whose cancels it has yet to answer, oldest first
	readyAt   int    // 1 + its index in Dispatcher.ready, or 0
	pingedAt  time.Time
	roundTrip time.Duration
	busySince time.Time
	transit   time.Duration
	// excused is how long the gateway itself has stalled since it last heard the worker, or made it busy.
	excused time.Duration
	// silent is set from linking or stalling until the next message.
	silent bool
	// closing says that its link has been aborted.
	closing bool

	speed   estimate
	timedAt time.Time

	strikes      int
	benchedUntil time.Time
	// onTime counts its results that came before any cancel, less those that have paid for a late one.
	onTime int
	// warned is the deliveries that it owes for warnings that have not come true.
	warned       int
	starvedUntil time.Time
	// emptyOffers counts the times that it had no room after all; offerEnd is the last task sent on the latest.
	emptyOffers int
	offerEnd    work.TaskID

	probation   uint32
	passed      uint32
	accusations int
}

// IsReferee reports whether it linked with a referee's key.
func (w *Worker) IsReferee() bool { return w.referee }

// Idle reports whether it has answered every task that it was sent, so that closing its link would lose nothing.
func (w *Worker) Idle() bool { return len(w.runs)+len(w.cancelled) == 0 }

// room is how many more tasks the worker should have room for.
func (w *Worker) room() int {
	unseen := w.lastTask - min(w.load.Seen, w.lastTask)
	return min(int(w.load.Free)-int(unseen), w.slots-len(w.runs))
}

func (w *Worker) run(id work.TaskID) *run { return findRun(w.runs, id) }

func findRun(runs []*run, id work.TaskID) *run {
	if i := slices.IndexFunc(runs, func(r *run) bool { return r.id == id }); i >= 0 {
		return runs[i]
	}
	return nil
}

func (w *Worker) release(r *run) {
	w.runs = slices.DeleteFunc(w.runs, func(o *run) bool { return o == r })
}

func transit(w *Worker, sourceBytes int) time.Duration {
	return w.roundTrip + time.Duration(sourceBytes)*time.Second/slowestBytesPerSecond
}

// Connect adds a link on which a Welcome has just been sent. Any earlier link of that worker must be disconnected first.
func (d *Dispatcher) Connect(now time.Time, m Member, referee bool, slots int, link Link) *Worker {
	d.at(now)
	w := d.workers[m.Key]
	if w == nil {
		w = &Worker{Member: Member{Key: m.Key}, referee: referee, speed: d.speeds.newcomer()}
		d.workers[m.Key] = w
	}
	w.link, w.slots, w.load, w.lastTask, w.offerEnd = link, slots, work.Load{}, 0, 0
	w.silent, w.closing, w.pingedAt, w.roundTrip, w.Engine = true, false, now, 0, m.Engine
	d.engines[w.Engine]++
	d.linked = append(d.linked, w)
	if referee {
		d.referees = append(d.referees, w)
	}
	d.Update(now, m)
	return w
}

// Disconnect follows the last message of a link. It moves the worker's jobs elsewhere.
func (d *Dispatcher) Disconnect(now time.Time, w *Worker) {
	d.at(now)
	is := func(o *Worker) bool { return o == w }
	w.link = nil
	d.linked = slices.DeleteFunc(d.linked, is)
	d.referees = slices.DeleteFunc(d.referees, is)
	if d.engines[w.Engine]--; d.engines[w.Engine] == 0 {
		delete(d.engines, w.Engine)
	}
	if len(w.runs) > 0 {
		d.strike(w)
	}
	d.reassign(w)
	d.voidCancelled(w)
}

// Update applies a change on the ledger, or a referee's verdict. Only a new link changes a worker's engine.
func (d *Dispatcher) Update(now time.Time, m Member) {
	d.at(now)
	w := d.workers[m.Key]
	if w == nil {
		return
	}
	// The ledger's count lags the passes seen here, so only a rise is news.
	if m.Probation > w.Probation || m.Probation < w.probation {
		w.probation = m.Probation
	}
	newlyBanned := m.Banned && !w.Banned
	m.Engine = w.Engine
	w.Member = m
	d.topRate = max(d.topRate, m.Rate)
	d.rank(w)
	if newlyBanned {
		d.distrust(w)
	}
}

// Heard takes the Load in any message from a worker. It comes before what the message says.
func (d *Dispatcher) Heard(now time.Time, w *Worker, load work.Load) {
	d.at(now)
	if w.roundTrip == 0 {
		w.roundTrip = min(max(now.Sub(w.pingedAt), time.Microsecond), maxRoundTrip)
	}
	w.load, w.silent, w.excused = load, false, 0
	d.rank(w)
}

// Pump starts waiting jobs. It follows each message from a worker. Top renditions wait for
// the next tick, which lets other gateways have the slot first for their lower ones.
func (d *Dispatcher) Pump(w *Worker) {
	if d.available(w) {
		d.pump(queueTop)
	}
}

// TakePasses returns and resets each worker's count of checked jobs that were right while it was on probation.
func (d *Dispatcher) TakePasses() map[proof.Key]uint32 {
	passes := map[proof.Key]uint32{}
	for key, w := range d.workers {
		if w.passed > 0 {
			passes[key], w.passed = w.passed, 0
		}
	}
	return passes
}

// serving reports whether the worker would be given jobs, if it had room.
func (w *Worker) serving() bool {
	return w.link != nil && !w.silent && !w.closing && !w.Banned && !w.Retired
}

func (d *Dispatcher) available(w *Worker) bool {
	return w.serving() && w.room() > 0 && !d.now.Before(w.benchedUntil) && len(w.cancelled) < maxCancelled
}

// rank keeps the ready list true to the worker's state.
func (d *Dispatcher) rank(w *Worker) {
	switch ready := !w.referee && d.available(w); {
	case ready && w.readyAt == 0:
		d.ready = append(d.ready, w)
		w.readyAt = len(d.ready)
	case !ready && w.readyAt != 0:
		last := d.ready[len(d.ready)-1]
		d.ready[w.readyAt-1], last.readyAt = last, w.readyAt
		d.ready, w.readyAt = d.ready[:len(d.ready)-1], 0
	}
}

// watch takes the jobs of a worker that has gone silent.
func (d *Dispatcher) watch(w *Worker) {
	d.rank(w)
	if len(w.runs) == 0 {
		return
	}
	// Heard is asked again, since it may have moved while the link caught up.
	silent := func() bool {
		return d.now.Sub(later(w.link.Heard(), w.busySince.Add(w.transit))) >= stallAfter+w.excused
	}
	if !silent() || !w.link.CaughtUp(d.now) || !silent() {
		return
	}
	d.Counts.Stalls++
	d.strike(w)
	// An operator's machines often fail together, so each must answer before it gets another job.
	for _, sibling := range d.linked {
		if sibling.Operator == w.Operator && !sibling.silent && (sibling == w || !w.referee) {
			sibling.silent = true
			d.rank(sibling)
			d.ping(sibling)
		}
	}
	d.reassign(w)
}

func (d *Dispatcher) ping(w *Worker) {
	w.pingedAt = d.now
	w.link.Ping()
}

func (d *Dispatcher) reassign(w *Worker) {
	d.rank(w)
	lost := slices.Clone(w.runs)
	for _, r := range lost {
		d.cancel(r)
	}
	for _, r := range lost {
		d.advance(r.job)
	}
}

// strike notes a failure. Failures with no delivery between them set a worker aside, for ever longer.
func (d *Dispatcher) strike(w *Worker) {
	if d.now.Before(w.benchedUntil) {
		return // The rest of one burst, which would otherwise double the time with each run.
	}
	if w.strikes++; w.strikes < 3 || w.referee {
		return
	}
	until := d.now.Add(min(time.Second<<min(w.strikes-3, 8), longestBench))
	if until.After(w.benchedUntil) {
		w.benchedUntil = until
	}
	d.rank(w)
}

// sweep does the upkeep that is needed about once a second.
func (d *Dispatcher) sweep() {
	d.topRate = 0
	for _, w := range d.linked {
		d.topRate = max(d.topRate, w.Rate)
		// In case its news of a free slot never comes.
		if !w.silent && len(w.runs) == 0 && w.room() <= 0 {
			d.ping(w)
		}
		if d.now.Sub(w.timedAt) > 10*time.Second {
			d.speeds.fade(&w.speed)
		}
	}
	d.speeds.sweep(d.now, d.linked)
}
