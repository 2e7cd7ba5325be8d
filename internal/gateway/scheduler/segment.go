package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// This file has a segment's life, in order. states.go has the states that it goes through.
//
//	Submit     makes its jobs, and starts their first attempt
//	Feed       passes on more of the source, and at last its end
//	advance    follows every event: it accepts outputs, starts the tasks that are missing, and calls
//	settle     which waits for all outputs or for the deadline, and then calls
//	finish     which gives the owner its Result
//	Review     comes before each try to list that, and may take the segment back for more checks (review.go)
//	Listed     or Unlisted says what its position became (fetchable.go)
//	Bill       says who bears its tickets (bills.go)

const (
	// A segment is listed with the renditions it has at settleAfter, and is a gap if it has none at deadlines.Gap.
	// Players punish a missing rendition more than a late one, so a task that is on time has until lastCall.
	settleAfter = deadlines.Late
	lastCall    = deadlines.Gap - 800*time.Millisecond
	// Past that, a segment's first output waits endingGrace for the rest of its attempt, while leastToList is left.
	endingGrace, leastToList = 100 * time.Millisecond, 300 * time.Millisecond
)

// A Segment is the scheduler's own record of a Request. Its owner only passes it back, to say which segment a call is about.
type Segment struct {
	request Request
	channel *channel

	stage    stage
	listing  listing
	scrutiny scrutiny

	segmentSource
	segmentJobs
	segmentWait
	segmentParts
	shortfall Shortfall
}

// segmentSource is the last Input.
type segmentSource struct {
	input segment.Prefix
	// end is nil while the source is arriving. The picture is the request's until then.
	end           *End
	width, height int
}

// segmentJobs is the work on a segment.
type segmentJobs struct {
	// allJobs also has those that hold outputs on engines that its jobs have left.
	jobs, allJobs []*job
	// attempts holds those that are running, and history all.
	attempts, history []*attempt
	// cancelled holds the tasks whose result may yet cross their cancel.
	cancelled []*task
	// possibleCopies holds the tasks whose results came once its listing may have been public.
	possibleCopies []*task
	// failed holds the tasks whose engines failed on it. That is their workers' fault only if others make every
	// rendition, and their tickets stand if the source is found damaged.
	failed []*task
	blamed []*Worker
	// priced is how many jobs its first attempt left it. They share the price of the decoding.
	priced int
	// preferredEngine is the request's during the first try to place its jobs, and then empty, so that it does not wait for an engine.
	preferredEngine string
	// damageDoubted says that a referee was asked whether its source is damaged.
	damageDoubted bool
	// outputAt is when it first had an output that could be listed.
	outputAt time.Time
}

// NewSegment returns one for Submit. Any goroutine may call it.
func NewSegment(request Request) *Segment {
	seg := &Segment{request: request}
	seg.width, seg.height, seg.preferredEngine = request.Width, request.Height, request.PreferredEngine
	return seg
}

// Submit starts a segment's jobs on what has come of it, which may be all.
func (s *Scheduler) Submit(seg *Segment, in Input) {
	c := s.channelOf(seg.request.Header.Channel)
	s.holdBackWoken(c, seg)
	c.note(s.now, &seg.request)
	seg.channel, seg.hold = c, s.checker.holdFor(c)
	seg.take(s.now, in)
	seg.began, seg.scrutiny = seg.placeInQueue(s.now), s.checker.firstScrutiny(seg)
	seg.makeJobs()
	s.segments = append(s.segments, seg)
	s.hedges = min(s.burst(), s.hedges+hedgeShare*float64(len(seg.jobs)))
	s.trials = min(trialBurst, s.trials+trialShare*float64(len(seg.jobs)))
	if s.short() {
		s.enqueue(seg) // Those that wait go first.
	} else {
		s.advance(seg)
	}
}

func (seg *Segment) makeJobs() {
	ladder := seg.request.Ladder
	jobs, bills := make([]job, len(ladder)), make([]bill, len(ladder))
	for i, profile := range ladder {
		jobs[i] = job{seg: seg, profile: profile, bill: &bills[i], jobChecks: jobChecks{check: seg.scrutiny > bySample}}
		seg.jobs = append(seg.jobs, &jobs[i])
	}
	seg.allJobs = slices.Clip(seg.jobs)
}

// take is for a segment that is arriving.
func (seg *Segment) take(now time.Time, in Input) {
	seg.input, seg.parts = in.Prefix, in.Parts
	seg.startHolds(now)
	if end := in.End; end != nil {
		seg.stage, seg.end, seg.width, seg.height = ended, end, end.Width, end.Height
	}
}

// Feed passes more of a source on to its workers. It does nothing once the segment has ended, or is done.
func (s *Scheduler) Feed(seg *Segment, in Input) {
	if seg.stage != arriving {
		return
	}
	seg.take(s.now, in)
	for _, a := range slices.Clone(seg.attempts) {
		s.feed(a)
	}
	if in.End != nil {
		s.advance(seg)
	}
}

// Close is the last Feed of a segment that will not be listed. Its End is the gateway's own, and only lets the workers sign for what they have done.
func (s *Scheduler) Close(seg *Segment, in Input) {
	if seg.stage == arriving {
		seg.listing = unwanted
		s.Feed(seg, in)
	}
}

// CheckAll is Resent for a segment that has begun. Call it before the Feed that ends it, which starts the checks.
func (s *Scheduler) CheckAll(seg *Segment) {
	seg.scrutiny = everyJobAndReferee
	for _, j := range seg.jobs {
		j.requireCheck()
	}
}

// Abandon cancels a segment's tasks. It is then done, with the outputs that it has.
func (s *Scheduler) Abandon(seg *Segment) {
	if !seg.isDone() {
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

// advance follows every change to a segment. It accepts the outputs that have passed
// their checks, and starts the tasks that are missing, or queues the segment until it can.
func (s *Scheduler) advance(seg *Segment) {
	if !s.fill(seg) {
		s.enqueue(seg)
	}
	seg.preferredEngine = ""
	s.handOverParts(seg)
	s.settle(seg)
}

// settle finishes a segment once it has all that it will get, or its time is up.
func (s *Scheduler) settle(seg *Segment) {
	if seg.isDone() {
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
	if age := seg.age(s.now); open == 0 || age >= deadlines.Gap || (have > 0 || seg.request.StandsAlone) && age >= limit {
		s.finish(seg)
	}
}

// age counts from the trailer.
func (seg *Segment) age(now time.Time) time.Duration {
	if seg.end == nil {
		return 0
	}
	return now.Sub(seg.end.Ingested)
}

// finish closes the jobs that are still open, and hands the outputs over.
func (s *Scheduler) finish(seg *Segment) {
	firstTime := seg.stage != rechecking
	seg.stage = done
	result := Result{Outputs: make([]Output, 0, len(seg.jobs)), Tickets: make([]proof.Hash, 0, len(seg.jobs)), Shortfall: seg.shortfall}
	for _, j := range seg.jobs {
		if j.handedOver = j.accepted != nil; j.handedOver {
			result.Outputs = append(result.Outputs, j.acceptedOutput())
		}
		result.Tickets = append(result.Tickets, j.id)
		s.doubtUnchecked(j)
		s.close(j)
	}
	for _, a := range seg.history {
		result.Attempts = append(result.Attempts, a.trace)
	}
	if len(result.Outputs) == seg.priced {
		for _, t := range seg.failed {
			s.blame(seg, t.worker)
		}
	}
	if firstTime {
		s.checker.drawReruns(seg)
	}
	seg.request.Owner.OnDone(result)
}

func (j *job) acceptedOutput() Output {
	out := *j.accepted.output
	if out.Price = j.price(); j.seg.inParts() {
		out.Parts = j.partsOf(j.accepted)
	}
	return out
}

// doubtUnchecked has a referee judge the outputs whose checks have run out of time. Otherwise a cheat on a late segment would risk nothing.
func (s *Scheduler) doubtUnchecked(j *job) {
	for _, t := range j.tasks {
		if j.accepted == nil && (t.unproven || t.state == delivered && !t.worker.Referee && !j.hopeless) {
			s.checker.doubt(t)
		} else if t.doubted {
			s.enqueue(j.seg)
		}
	}
}

// blame counts a failure once for each segment, or one hard source would eject a worker that had all of its renditions.
func (s *Scheduler) blame(seg *Segment, w *Worker) {
	if !slices.Contains(seg.blamed, w) {
		seg.blamed = append(seg.blamed, w)
		s.failOperator(w)
		s.fail(w, 1)
	}
}
