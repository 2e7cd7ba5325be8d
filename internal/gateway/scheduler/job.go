package scheduler

import (
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

const (
	// maxFailures bounds the tasks of one job that end badly, declines for lack of room apart.
	maxFailures = 8
	// After this many workers fail to transcode a source, a referee has the last word.
	maxEngineFailures = 2
	// After this many failures of referees' own, a job goes to one only in a dispute.
	maxRefereeFailures = 3
)

// A purpose says why a task was started.
type purpose uint8

const (
	purposeFirst purpose = iota // or again, after a task was lost
	purposeHedge
	purposeCheck
	purposeReferee
	purposeDispute
	purposes
)

// Purposes names the entries of Counts.Tasks.
var Purposes = [purposes]string{"first", "hedge", "check", "referee", "dispute"}

func (p purpose) forReferee() bool { return p == purposeReferee || p == purposeDispute }

// A job is one rendition of a segment, with every task of it that is running or has an output.
type job struct {
	seg     *Segment
	profile proof.Profile
	// Its tickets name it by id, which follows from its engine.
	engine string
	id     proof.Hash
	tasks  []*task
	bill   *bill
	// left says that it has left an engine on which it could not be checked.
	left bool
	// readBy is how far its tasks' links must be read before a hedge starts, or zero.
	readBy time.Time

	// avoid holds the workers that failed it. engineFailures counts those whose failure may be the source's.
	avoid          []*Worker
	engineFailures int
	// refereeFailures counts the runs on which a referee's machine failed, and mistrials the disputes.
	// The last of those was on failedReferee, which may try again at retrialAt.
	refereeFailures, mistrials int
	failedReferee              *Worker
	retrialAt                  time.Time

	jobChecks
	jobParts
	hopeless, handedOver bool
}

// closed reports whether the job needs no more output. A dispute may still be owed.
func (j *job) closed() bool { return j.accepted != nil || j.hopeless || j.seg.isDone() }

// started reports whether the job has ever had a task.
func (j *job) started() bool { return j.id != proof.Hash{} }

func (j *job) has(match func(*task) bool) bool { return slices.ContainsFunc(j.tasks, match) }

func (j *job) onTime() bool { return j.has((*task).onTime) }

// nextTask names the next task that the job needs. It counts on none that lags by more than is borne, or whose output cannot be listed.
func (s *Scheduler) nextTask(j *job, borne lag) (why purpose, lacking bool) {
	has := j.countTasks(borne)
	awaitsRuling := func() bool { return j.hasAccused() || j.closed() && j.has((*task).isDoubted) }
	switch {
	case j.mistrials > 0 && !j.closed() && !has.referee && j.refereeFailures == 0:
		return purposeReferee, true // The rendition need not wait for a ruling.
	case !has.dispute && awaitsRuling():
		return purposeDispute, true
	case j.closed() || has.referee:
		return 0, false
	case j.disputed, j.spot, j.unheard && !j.noReferee && has.worker, j.awaitsLastWord() && s.hasReferee(j.engine):
		return purposeReferee, true
	case has.worker:
		return purposeCheck, !has.enoughChecks
	case has.laggard:
		return purposeHedge, !j.seg.isUnwanted()
	}
	return purposeFirst, true
}

// countedTasks says what a job has among its tasks that are running or delivered.
type countedTasks struct {
	// These say that it has one by a worker, one by a referee, and one that is, or goes with, a dispute that is being heard.
	worker, referee, dispute bool
	// enoughChecks says that a worker's task needs no check, or that two operators have the job.
	enoughChecks bool
	// laggard says that one lags by more than is borne. That one counts for nothing else.
	laggard bool
}

func (j *job) countTasks(borne lag) (has countedTasks) {
	var first *task
	for _, t := range j.tasks {
		switch {
		case t.state == running && t.lag > borne:
			has.laggard = true
		case t.state != running && t.state != delivered:
		case t.worker.Referee:
			has.referee = true
			has.dispute = has.dispute || t.attempt.purpose == purposeDispute && t.state == running
		default:
			if first == nil {
				first, has.worker = t, true
			}
			needsNoCheck := t.unsampled && !j.unheard
			has.enoughChecks = has.enoughChecks || needsNoCheck || t.worker.Operator != first.worker.Operator
		}
	}
	return has
}

// awaitsLastWord reports whether the source may be damaged, and no more workers will try it.
func (j *job) awaitsLastWord() bool {
	return j.engineFailures >= maxEngineFailures || j.seg.isUnwanted() && j.engineFailures > 0
}

// hedging reports whether the job needs another task only because one lags. Whatever its purpose, that comes out of the budget for hedges.
func (s *Scheduler) hedging(j *job) bool {
	_, lacking := s.nextTask(j, stuck)
	return !lacking
}

// giveUp ends a job that can have no output, and blames nobody for it. An accusation still needs its ruling.
func (s *Scheduler) giveUp(j *job) {
	j.hopeless = true
	for _, t := range j.tasks {
		if !t.accused {
			s.checker.acquit(t)
		}
	}
	s.close(j)
}

// close cancels every running task of a closed job but its disputes.
func (s *Scheduler) close(j *job) {
	for _, t := range j.seg.failed {
		if t.job == j {
			s.payroll.void(t, v1.Tally_CAUSE_REFUSED)
		}
	}
	for _, t := range slices.Backward(j.tasks) {
		// A worker that fell behind is at fault only if another did the same work sooner. Otherwise the source
		// may be, or what its sender said of its chunks, or the whole fleet's links.
		if t.outrun && j.accepted != nil && !s.loadExplainsLag(t) {
			s.blame(j.seg, t.worker)
		}
		if t.state == running && t.purpose != purposeDispute {
			t.rescued = s.wasRescued(t)
			if t.rescued {
				s.hedges = min(s.hedges+rescueWorth, s.burst())
			}
			s.cancel(t)
		}
	}
}

// wasRescued reports whether a task lagged by its worker's own fault, and a hedge has delivered its job.
func (s *Scheduler) wasRescued(t *task) bool {
	ownFault := t.lagged && !t.laggedEarly && !s.loadExplainsLag(t)
	return ownFault && t.job.has(func(o *task) bool { return o.rescue && o.state == delivered })
}

func (s *Scheduler) loadExplainsLag(t *task) bool {
	return s.linkFullUntil.After(t.chunks[0].sentAt) || s.full(s.partOfWorker(t.worker)) && !t.withholds()
}

// isStuck reports whether the job has running tasks, and all are far behind.
func (j *job) isStuck() bool {
	return j.has(func(t *task) bool { return t.state == running }) && !j.has(func(t *task) bool { return t.state == running && t.lag != stuck })
}

// dismiss gives up a job whose source has no well-formed output. Nobody can be convicted of it.
func (s *Scheduler) dismiss(j *job) {
	for _, t := range j.tasks {
		s.checker.endDispute(t, true)
	}
	s.giveUp(j)
}
