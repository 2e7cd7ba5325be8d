package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A busy worker must speak every work.HeartbeatEvery. It may be silent for that much more than it has lately been, or half as much again.
	// A full link loses packets, and is silent until they are sent again. Moving its segments would only fill others. So silences up to
	// briefSilence count, and wear off by a twentieth each second. A link begins at lossyGap, and only a stall takes it further.
	lossyGap, briefSilence = 170 * time.Millisecond, 2 * time.Second
	// Looking at every attempt at every tick would take a fortieth of a gateway's CPU.
	judgeEvery = 5 * TickEvery / 2
	// An idle link is pinged after this much silence. The answer has the worker's credit, of which it tells only large changes unasked.
	pingAfter = 500 * time.Millisecond
	// A worker's first sign of life cannot come before the start of the source has reached it.
	slowestBytesPerSecond = 50 << 20
	maxRoundTrip          = 400 * time.Millisecond
	// At ejectAt failures a worker is ejected for a second, and for twice as long with each one more. It is then on trial:
	// it has one attempt at a time, and only checks while others have room, until one succeeds. Each success takes successWorth off its score.
	ejectAt, successWorth = 3.0, 0.25
	// An operator is scored the same way. One bad machine cannot bring it this far.
	operatorTrialAt = 8
	longestEjection = time.Minute
	// A worker knows its capacity after measuredAfter attempts. One that has had none for measureEvery is tried again, however slow it was.
	measuredAfter, measureEvery = 3, time.Minute
	// maxCapacity keeps the sum over a fleet within its type.
	maxCapacity = 1000 * work.Core
)

// A Member is what the ledger says of a worker, and the engine and cores that its link named.
type Member struct {
	Key       proof.Key
	Operator  string
	Engine    string
	Cores     int
	Rate      ticket.Rate
	Probation uint32
	Retired   bool
	Banned    bool
}

type linkState uint8

const (
	serving linkState = iota
	silent            // It has just linked, or has stalled, and gets nothing until it speaks.
	closing           // Its link is aborted, and is being read to its end.
	gone
)

// A Worker is the gateway's view of a worker or a referee. It outlives its links, so reconnecting clears no record.
type Worker struct {
	Member
	Referee bool
	// MakesParts says that its link's protocol has them. The link's owner sets it.
	MakesParts bool

	link      Link
	state     linkState
	roundTrip time.Duration
	// distance follows roundTrip down at once, and up slowly.
	distance time.Duration
	// timedFrom is when it was sent the message whose answer times its round trip, or zero.
	timedFrom, pingedAt, judgedAt time.Time
	// Its silence counts from quietFrom, or from when it was last heard, and the gateway's own pauses since are excused.
	quietFrom, heardAt time.Time
	excused            time.Duration
	// longestGap is about its longest recent silence while it owed a word, and stalled says that this one has cost it its tasks.
	longestGap time.Duration
	stalled    bool

	// load is as much as is believed of what it states.
	load     work.Load
	delivery delivery
	// held is the cost of its tasks, less those that are ending.
	held work.CPU
	// carried is the most that it has held here while it delivered on time.
	carried work.CPU
	// unmeasured is how many more of its attempts must end before its capacity is more than a guess. The last ended at idleAt.
	unmeasured int
	idleAt     time.Time
	attempts   []*attempt
	// congested says that it lags on more than one channel, or in answering a cancel. Its link or its machine has less room than its credit shows.
	congested bool
	lastTask  work.TaskID
	// tasks holds those that it has yet to answer, and cancelled those among them that are, oldest first.
	tasks     map[work.TaskID]*task
	cancelled []*task

	failures     float64
	ejectedUntil time.Time
	workerPay
	workerChecks
	refereeHealth
	// A referee that has refused a dispute for lack of room is offered no other before disputesAfter.
	disputesAfter time.Time
	// wanted is the most that a segment has lately wanted of a referee, and counts until wantedUntil.
	wanted      work.CPU
	wantedUntil time.Time
}

// Connect adds a link on which a Welcome has just been sent. Any earlier link of that worker must be disconnected first.
func (s *Scheduler) Connect(m Member, referee bool, link Link) *Worker {
	w := s.known[m.Key]
	if w == nil {
		w = &Worker{Referee: referee, tasks: map[work.TaskID]*task{}}
		s.known[m.Key] = w
	}
	w.link, w.state, w.timedFrom, w.roundTrip, w.load, w.Engine, w.Cores = link, silent, s.now, 0, work.Load{}, m.Engine, m.Cores
	w.delivery.stated = work.Load{}
	w.unmeasured, w.pingedAt, w.longestGap = measuredAfter, s.now, lossyGap
	if s.engines[w.Engine]++; referee {
		s.referees = append(s.referees, w)
	} else {
		s.workers = append(s.workers, w)
	}
	s.Update(m)
	s.recall()
	return w
}

// Disconnect follows the last message of a link. It moves the worker's tasks elsewhere.
func (s *Scheduler) Disconnect(w *Worker) {
	w.state, s.workers, s.referees = gone, remove(s.workers, w), remove(s.referees, w)
	if s.engines[w.Engine]--; s.engines[w.Engine] == 0 {
		delete(s.engines, w.Engine)
	}
	if len(w.attempts) > 0 && !s.ownLinkIsFull() && !slices.ContainsFunc(w.attempts, func(a *attempt) bool { return a.heldUp(s.now) }) {
		s.fail(w, 1)
	}
	s.reassign(w, "link lost")
	for _, t := range w.cancelled {
		s.leaveUnanswered(t)
		t.seg.cancelled = remove(t.seg.cancelled, t)
	}
	w.link, w.cancelled, w.congested = nil, nil, false
	clear(w.tasks)
	s.payroll.coverDebts(s.recallable())
}

// Update applies a change on the ledger, or a referee's verdict. Only a new link changes a worker's engine.
func (s *Scheduler) Update(m Member) {
	w := s.known[m.Key]
	if w == nil {
		return
	}
	// The ledger's count lags the passes seen here, so only a rise is news.
	if m.Probation > w.Probation || m.Probation < w.probation {
		w.probation = m.Probation
	}
	newlyBanned := m.Banned && !w.Banned
	m.Engine, m.Cores = w.Engine, w.Cores
	w.Member = m
	if newlyBanned {
		s.distrust(w)
	}
}

// Heard takes the Load in any message from a worker. It comes before what the message says. The time is when it was read.
func (s *Scheduler) Heard(came time.Time, w *Worker, load work.Load) {
	if s.now.Sub(came) > ownStallAfter {
		s.laggedAt = s.now
	}
	if took := came.Sub(w.timedFrom); !w.timedFrom.IsZero() && took >= 0 {
		// An answer that took longer than the next ping shows a freeze, and no distance.
		if w.timedFrom = (time.Time{}); took < pingAfter {
			w.roundTrip = min(took, maxRoundTrip)
		}
	}
	if gap := came.Sub(later(w.heardAt, w.quietFrom)) - w.excused; gap < briefSilence && (w.stalled || len(w.attempts) > 0) {
		if !w.stalled && !w.lossy() {
			gap = min(gap, lossyGap)
		}
		w.longestGap = max(w.longestGap, gap)
	}
	if w.heardAt, w.stalled = came, false; w.state == silent {
		w.state = serving
	}
	load.Capacity = min(load.Capacity, maxCapacity)
	load.Credit = min(load.Credit, load.Capacity)
	w.delivery.stated = load
	w.load, w.excused = w.delivery.believed(), 0
}

// Idle reports whether the worker has answered every task.
func (w *Worker) Idle() bool { return len(w.tasks) == 0 }

// usable reports whether the worker would be given jobs, if it had room.
func (w *Worker) usable() bool { return w.state == serving && !w.Banned && !w.Retired }

// speed is the capacity of one of its cores, by its own word. If its ceiling made it look slow, it would not get the work to raise that.
func (w *Worker) speed() float64 {
	return float64(max(w.delivery.stated.Capacity, 1)) / float64(max(w.Cores, 1))
}

func (w *Worker) room() work.CPU {
	if w.congested {
		return 0
	}
	return w.load.Credit - min(w.held, w.load.Credit)
}

// booked reports whether the worker has next to no credit left.
func (w *Worker) booked() bool { return w.held+w.load.Capacity/someShare > w.load.Credit }

func (w *Worker) squeezedRoom() work.CPU { return w.room() + w.load.Capacity/squeezeShare }

func (s *Scheduler) available(w *Worker) bool {
	return w.usable() && w.room() > 0 && !s.now.Before(w.ejectedUntil) && (!w.onTrial() || len(w.attempts) == 0) && !s.isStopped(w)
}

// fail adds to a worker's score. Failures during an ejection are the rest of one burst, and do not count.
func (s *Scheduler) fail(w *Worker, weight float64) {
	if w.Referee || s.now.Before(w.ejectedUntil) {
		return
	}
	if w.failures += weight; w.failures >= ejectAt {
		w.ejectedUntil = s.now.Add(min(time.Second<<min(int(w.failures-ejectAt), 8), longestEjection))
	}
}

// failOperator puts all of an operator's workers on trial once several have failed, or each key would cost segments of its own.
func (s *Scheduler) failOperator(w *Worker) {
	if w.Referee || w.onTrial() {
		return
	}
	if s.operators[w.Operator]++; s.operators[w.Operator] >= operatorTrialAt {
		delete(s.operators, w.Operator)
		for _, sibling := range s.workers {
			if sibling.Operator == w.Operator {
				sibling.failures = max(sibling.failures, ejectAt)
			}
		}
	}
}

func (s *Scheduler) succeed(w *Worker) {
	w.punctualAt = s.now
	w.failures = max(min(w.failures, ejectAt)-successWorth, 0)
	if score := s.operators[w.Operator]; score > successWorth {
		s.operators[w.Operator] = score - successWorth
	} else {
		delete(s.operators, w.Operator)
	}
}

func (w *Worker) onTrial() bool { return w.failures >= ejectAt }

func (w *Worker) lossy() bool { return w.longestGap > lossyGap }

// forgetSilences is called once a second. A lossy link that is idle cannot show that it still is, so it is forgotten more slowly.
func (w *Worker) forgetSilences() {
	step := w.longestGap / 20
	if w.lossy() && len(w.attempts) == 0 {
		step /= 4
	}
	w.longestGap = max(w.longestGap-step, work.HeartbeatEvery)
}

// silence is how long the worker has not been heard since a time, less the gateway's own pauses.
func (s *Scheduler) silence(w *Worker, since time.Time) time.Duration {
	return s.now.Sub(later(w.link.Heard(), since)) - w.excused
}

// Responds reports whether a worker has answered lately. An idle one is pinged.
func (s *Scheduler) Responds(w *Worker) bool { return s.silence(w, w.heardAt) < pingAfter+briefSilence }

func (s *Scheduler) quiet(w *Worker) bool {
	limit := w.longestGap + max(work.HeartbeatEvery, w.longestGap/2)
	if s.ownLinkIsFull() {
		limit = max(limit, silenceOnFullLink)
	}
	return s.silence(w, w.quietFrom) >= limit
}

// Excuse takes a delay of the gateway's own out of the worker's time.
func (w *Worker) Excuse(pause time.Duration) {
	w.excused += pause
	w.delivery.spell.since = w.delivery.spell.since.Add(pause)
	for _, a := range w.attempts {
		if a.starved = a.starved || pause >= starvedAfter; a.finished < len(a.chunks) && a.lag == keepingUp {
			a.finishedAt = later(a.finishedAt, a.chunks[a.finished].sentAt).Add(pause)
		}
	}
	for _, t := range w.cancelled {
		t.answerBy = t.answerBy.Add(pause)
	}
}

// watch applies a worker's three timeouts: to answer a cancel, to show that it is alive, and to keep up.
// It pings an idle worker, so that one that has frozen is found before it is given a job, and a link that is cut fails.
func (s *Scheduler) watch(w *Worker) {
	switch owes := len(w.attempts) > 0 || w.state == serving && !w.timedFrom.IsZero(); {
	case w.state == closing:
		return
	case len(w.cancelled) > 0 && s.overdue(w, w.cancelled[0].answerBy), slices.ContainsFunc(w.cancelled, s.barsListing):
		w.state = closing
		w.link.Abort()
		s.reassign(w, "link lost")
	case owes && s.quiet(w) && w.link.CaughtUp(s.now) && s.quiet(w): // It may have been heard while the link caught up.
		s.stall(w)
	case len(w.attempts) == 0 && s.now.Sub(later(w.link.Heard(), w.pingedAt)) >= pingAfter:
		if s.ping(w); w.timedFrom.IsZero() && !w.stalled {
			w.timedFrom, w.quietFrom = s.now, s.now.Add(w.roundTrip)
		}
	}
	if s.now.Sub(w.judgedAt) >= judgeEvery-TickEvery/4 || w.congested {
		s.judge(w)
	}
}

func (s *Scheduler) judge(w *Worker) {
	w.judgedAt = s.now
	var changed []*Segment
	var lagging *channel
	w.congested = len(w.cancelled) > 0 && w.cancelled[0].answerBy.Sub(s.now) < cancelTimeout-progressGrace-w.roundTrip
	for _, a := range w.attempts {
		if lag := s.lagOf(a); lag != a.lag {
			a.lag, a.lagged, changed = lag, true, append(changed, a.seg)
			a.laggedEarly = a.laggedEarly || !a.hasAll() || a.finished < len(a.chunks)-1
		}
		if a.lag > keepingUp {
			w.lateAt = s.now
			w.congested, lagging = w.congested || lagging != nil && lagging != a.seg.channel, a.seg.channel
		}
	}
	for _, seg := range changed {
		s.advance(seg)
	}
}

func (s *Scheduler) stall(w *Worker) {
	if w.state = silent; len(w.attempts) == 0 {
		return
	}
	if s.Counts.Stalls++; !s.ownLinkIsFull() {
		s.fail(w, 1)
	}
	w.stalled, w.lateAt = true, s.now
	s.ping(w)
	// An operator's machines often fail together, so each must answer before it gets another job.
	for _, sibling := range s.workers {
		if sibling.Operator == w.Operator && sibling.state == serving && !w.Referee {
			sibling.state = silent
			s.ping(sibling)
		}
	}
	s.reassign(w, "stalled")
}

func (s *Scheduler) ping(w *Worker) {
	market := s.market
	w.pingedAt, market.Unrefereed = s.now, (len(s.referees) > 0 || s.checker.suspects(w)) && !s.hasReferee(w.Engine)
	w.link.Queue(Send{Kind: work.KindPing, Head: &market})
}

// reassign cancels a worker's running tasks, and starts their jobs elsewhere. Those nearest their end choose first.
func (s *Scheduler) reassign(w *Worker, outcome string) {
	lost := slices.Clone(w.attempts)
	for _, a := range lost {
		a.note(outcome)
		for _, t := range slices.Clone(a.tasks) {
			s.cancel(t)
		}
	}
	for _, a := range lost {
		s.advance(a.seg)
	}
}

// distrust takes a cheat's tasks away, and drops its unlisted outputs.
func (s *Scheduler) distrust(w *Worker) {
	s.reassign(w, "convicted")
	for _, seg := range s.segments {
		if !seg.isDone() && s.checker.dropOutputs(seg, w) {
			s.advance(seg)
		}
	}
}
