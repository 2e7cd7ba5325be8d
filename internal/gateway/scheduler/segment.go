package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A segment is listed with the renditions it has at settleAfter, and is a gap if it has none at deadlines.Gap.
	// Players punish a missing rendition more than a late one, so a task that is on time has until lastCall.
	settleAfter = deadlines.Late
	lastCall    = deadlines.Gap - 800*time.Millisecond
	// Past that, a segment's first output waits endingGrace for the rest of its attempt, while leastToList is left.
	endingGrace, leastToList = 100 * time.Millisecond, 300 * time.Millisecond
	// A listing waits for the answer to a cancel until at most this long after the cancel.
	answerGrace = time.Second
)

type stage uint8

const (
	arriving stage = iota
	ended          // Its trailer has come.
	done           // Its outputs are handed over. Only disputes go on, unless Review takes it back.
	listed         // Workers can fetch them.
)

// An Owner hears that its segment's Outputs are ready, or that one which is not yet listed has failed a check. Neither call may wait.
type Owner interface {
	OnDone()
	OnDispute()
}

// A Segment is one source and its jobs. The caller fills in the first group of fields, and changes none after Submit.
type Segment struct {
	Header *proof.Header
	// Digest is the header's.
	Digest proof.Hash
	// Width and Height are the source's picture. WorkMs is how long the frames of a whole source last.
	// They alone may be set again, just before End.
	Width, Height int
	WorkMs        uint32
	// Ladder has the highest rendition first.
	Ladder  []proof.Profile
	Account string
	RateCap ticket.Rate
	// Resent says that its jobs may have run before, and failed a check. All of them are checked.
	Resent bool
	// PreferredEngine, if set, made the parts of it that have been shown. Only its output can go on from those.
	PreferredEngine string
	// CheckPercent, if it is above the usual, is the share of its jobs that are checked.
	CheckPercent uint32
	// StandsAlone says that its channel has a rendition that needs no worker, so it is listed in time with no output at all.
	StandsAlone bool
	// Newcomers are trimmed before channels that are established, and then each Priority from the lowest.
	Newcomer bool
	Priority int32
	// MayBuy, if set, is asked before each purchase, and again as that leaves, by any goroutine.
	// While it says no, the segment waits.
	MayBuy func() bool
	Owner  Owner
	// DisputeTracker, if set, keeps its disputes beyond this gateway.
	DisputeTracker DisputeTracker
	// InParts has workers sign for each part too, and needs a DisputeTracker. Parts are handed over in order, with one output for each
	// job whose parts go on. OnPart has each as soon as it is made, unchecked, and must let no worker see any effect.
	// OnRelease has each but the last once it may be shown. The rest come with Outputs. OnWrong has the released
	// parts, and the Outputs and their parts, that a referee has found wrong, even long after the listing. None may wait.
	InParts           bool
	OnPart, OnRelease func([]*Output)
	OnWrong           func([]*Output)

	// Once the segment is done, Outputs holds those that passed their checks, and Tickets the IDs by which its tickets name its jobs.
	Outputs []Output
	Tickets []proof.Hash
	// Cut counts the renditions that were trimmed from its ladder.
	Cut int
	// Attempts says what became of each that it had by then.
	Attempts []Trace
	// Failure is the last reason that a worker gave for failing on it.
	Failure string
	// NoChecker says that nobody could have checked it.
	NoChecker bool

	stage stage
	// began orders the segments that wait. A newcomer's is put back.
	began   time.Time
	input   segment.Prefix
	trailer *segment.Trailer
	segmentParts
	// allJobs also has those that hold outputs on engines that its jobs have left.
	jobs, allJobs []*job
	// attempts holds those that are running, and history all.
	attempts, history []*attempt
	// cancelled holds the tasks whose result may yet cross their cancel.
	cancelled []*task
	// possibleCopies holds the tasks whose results came once its listing may have been public.
	possibleCopies []*task

	channel *channel
	pace    *pace
	// unwanted says that it will not be listed. What has started is finished, checked and paid for, and nothing is replaced.
	unwanted           bool
	queued, placedOnce bool
	// checksAll says that every job of it was to be checked from the start.
	checksAll bool
	// proposed says that a listing of it has passed its review, and gap that its position became one instead.
	proposed, gap bool
	// damageDoubted says that a referee was asked whether its source is damaged.
	damageDoubted bool
	// outputAt is when it first had an output that could be listed.
	outputAt time.Time
	// No worker has had room for its first attempt from waitingSince to noRoomAt.
	waitingSince, noRoomAt time.Time
	// mayHaveFailed says that its outputs may have failed a check at another gateway. A referee with room to spare then makes them too.
	mayHaveFailed bool
	// priced is how many jobs its first attempt left it. They share the price of the decoding.
	priced int
	// failed holds the tasks whose engines failed on it. That is their workers' fault only if others make every
	// rendition, and their tickets stand if the source is found damaged.
	failed []*task
	blamed []*Worker
}

// Submit starts a segment's jobs on what has come of it. With a trailer, that is all of it.
func (s *Scheduler) Submit(seg *Segment, input segment.Prefix, trailer *segment.Trailer) {
	c := s.channelOf(seg.Header.Channel)
	seg.began, seg.input, seg.channel, seg.pace = s.now, input, c, &c.pace
	c.note(s.now, seg)
	seg.hold = s.checker.holdFor(c)
	seg.startHolds(s.now)
	if trailer != nil {
		seg.stage, seg.trailer = ended, trailer
		seg.began = trailer.Ingested.Add(-time.Duration(input.Ms) * time.Millisecond)
	}
	if seg.Newcomer {
		seg.began = seg.began.Add(lateAfter)
	}
	seg.mayHaveFailed = seg.Resent && (trailer != nil || seg.InParts)
	seg.checksAll = seg.Resent || s.now.Before(c.checkUntil)
	jobs, bills := make([]job, len(seg.Ladder)), make([]bill, len(seg.Ladder))
	for i, profile := range seg.Ladder {
		jobs[i] = job{seg: seg, profile: profile, bill: &bills[i], jobChecks: jobChecks{check: seg.checksAll}}
		seg.jobs = append(seg.jobs, &jobs[i])
	}
	s.segments, seg.allJobs = append(s.segments, seg), slices.Clip(seg.jobs)
	s.hedges = min(s.burst(), s.hedges+hedgeShare*float64(len(jobs)))
	s.trials = min(trialBurst, s.trials+trialShare*float64(len(jobs)))
	if s.short() {
		s.enqueue(seg) // Those that wait go first.
	} else {
		s.advance(seg)
	}
}

// Input passes more of a source on to its workers.
func (s *Scheduler) Input(seg *Segment, input segment.Prefix) {
	seg.input = input
	seg.startHolds(s.now)
	for _, a := range slices.Clone(seg.attempts) {
		s.feed(a)
	}
}

// End passes on the rest of a source, whose trailer the caller has checked. If it is not wanted, the trailer is
// the gateway's own, and only lets the workers sign for what they have done.
func (s *Scheduler) End(seg *Segment, input segment.Prefix, trailer *segment.Trailer, wanted bool) {
	if seg.stage == arriving {
		seg.stage, seg.trailer, seg.unwanted = ended, trailer, !wanted
		s.Input(seg, input)
		s.advance(seg)
	}
}

// CheckAll is Resent for a segment that has begun. Call it before End, which starts the checks.
func (seg *Segment) CheckAll() {
	seg.mayHaveFailed = true
	for _, j := range seg.jobs {
		j.requireCheck()
	}
}

// Abandon cancels a segment's tasks. It is then done, with the outputs that it has.
func (s *Scheduler) Abandon(seg *Segment) {
	if seg.stage < done {
		s.finish(seg)
	}
}

// Damaged abandons a segment whose source the gateway itself cannot read, and pays for what its workers have had of it.
func (s *Scheduler) Damaged(seg *Segment) {
	for _, j := range seg.jobs {
		s.payroll.payForDamage(j)
	}
	s.Abandon(seg)
}

// Listed says that the segment's position is decided, so workers can fetch its outputs.
func (s *Scheduler) Listed(seg *Segment) {
	seg.stage = listed
	seg.markFetchable()
}

// Unlisted says that the segment has become a gap. Nobody could fetch it, so all of its results are earned, whenever they come.
func (s *Scheduler) Unlisted(seg *Segment) {
	s.payPossibleCopies(seg)
	seg.gap = true
}

// payPossibleCopies follows a proposal that has come to nothing.
func (s *Scheduler) payPossibleCopies(seg *Segment) {
	for _, t := range seg.possibleCopies {
		s.payroll.countAsInTime(t)
	}
	seg.possibleCopies = nil
}

func (seg *Segment) markUnfetchable() {
	for _, t := range seg.cancelled {
		t.fetchable = false
	}
}

// markFetchable notes how far each link has come, once. Whatever follows on it could be a copy.
func (seg *Segment) markFetchable() {
	for _, t := range seg.cancelled {
		if !t.fetchable && t.job.handedOver {
			t.fetchable, t.fetchableAt = true, t.worker.link.Arrived()
		}
	}
}

// Awaits reports whether a listing that was ready at a time should wait for a result that may have crossed its cancel.
// One that has reached this machine may dispute the listing. One that is still on a slow line would go unpaid after it.
func (s *Scheduler) Awaits(seg *Segment, ready time.Time) bool {
	return slices.ContainsFunc(seg.cancelled, func(t *task) bool {
		w := t.worker
		unpaid := t.pay != nil && w.onTime < onTimePerLate*len(w.cancelled)
		// A withholder that ignores its cancels is soon on trial, and then delays nothing.
		alive := !w.onTrial() && (w.state == serving || w.state == silent && w.lossy())
		mayDiffer := t.job.accepted != nil && !t.job.accepted.worker.Referee && !w.Banned && (s.checker.waitsFor(t) || t.job.lacksOnlyAnswers())
		return mayDiffer || unpaid && alive && t.answerBy.Sub(s.now) > cancelTimeout-answerGrace && seg.age(s.now) < lastCall || !w.link.CaughtUp(ready)
	})
}

// advance follows every change to a segment. It accepts the outputs that have passed
// their checks, and starts the tasks that are missing, or queues the segment until it can.
func (s *Scheduler) advance(seg *Segment) {
	if !s.fill(seg) {
		s.enqueue(seg)
	}
	seg.placedOnce = true
	s.handOverParts(seg)
	s.settle(seg)
}

// settle finishes a segment once it has all that it will get, or its time is up.
func (s *Scheduler) settle(seg *Segment) {
	if seg.stage >= done {
		return
	}
	have, open, limit, ending := 0, 0, settleAfter, false
	for _, j := range seg.jobs {
		if j.accepted != nil {
			have, seg.outputAt = have+1, cmp.Or(seg.outputAt, s.now)
		} else if !j.hopeless {
			if open, ending = open+1, ending || j.has((*task).ending); ending || j.onTime() {
				limit = lastCall
			}
		}
	}
	if ending && s.now.Sub(seg.outputAt) < endingGrace {
		limit = deadlines.Gap - leastToList
	}
	if age := seg.age(s.now); open == 0 || age >= deadlines.Gap || (have > 0 || seg.StandsAlone) && age >= limit {
		s.finish(seg)
	}
}

// age counts from the trailer.
func (seg *Segment) age(now time.Time) time.Duration {
	if seg.trailer == nil {
		return 0
	}
	return now.Sub(seg.trailer.Ingested)
}

func (s *Scheduler) finish(seg *Segment) {
	seg.stage = done
	seg.Outputs, seg.Tickets = slices.Grow(seg.Outputs, len(seg.jobs)), slices.Grow(seg.Tickets, len(seg.jobs))
	for _, j := range seg.jobs {
		if j.handedOver = j.accepted != nil; j.handedOver {
			out := *j.accepted.output
			out.Price = j.price()
			if seg.InParts {
				out.Parts = j.partsOf(j.accepted)
			}
			seg.Outputs = append(seg.Outputs, out)
		}
		seg.Tickets = append(seg.Tickets, j.id)
		for _, t := range j.tasks {
			// It owes a check that has run out of time. Otherwise a cheat on a late segment would risk nothing.
			if j.accepted == nil && (t.unproven || t.state == delivered && !t.worker.Referee && !j.hopeless) {
				s.checker.doubt(t)
			} else if t.doubted {
				s.enqueue(seg)
			}
		}
		s.close(j)
	}
	for _, a := range seg.history {
		seg.Attempts = append(seg.Attempts, a.trace)
	}
	for _, t := range seg.failed {
		if len(seg.Outputs) == seg.priced {
			s.blame(seg, t.worker)
		}
	}
	if !seg.wasDone {
		seg.wasDone = true
		s.checker.drawReruns(seg)
	}
	seg.Owner.OnDone()
}

// blame counts a failure once for each segment, or one hard source would eject a worker that had all of its renditions.
func (s *Scheduler) blame(seg *Segment, w *Worker) {
	if !slices.Contains(seg.blamed, w) {
		seg.blamed = append(seg.blamed, w)
		s.failOperator(w)
		s.fail(w, 1)
	}
}
