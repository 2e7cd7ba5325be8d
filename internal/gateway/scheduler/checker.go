package scheduler

import "github.com/tombola-live/tombola/proof"

// A checker decides which jobs are checked (sample.go), compares their outputs (compare.go), keeps the disputes that
// follow (dispute.go), and accepts the outputs that may be listed. It starts and cancels no task, and touches no ticket.
type checker struct {
	*environment
	dispatcher dispatcher
	counts     *Counts
	// disputes counts the outputs that await a referee's ruling.
	disputes int
	// accused holds the workers that are party to a dispute on the ledger, from any gateway.
	accused    map[proof.Key]bool
	fallback   PartFallback
	reruns     awaitedReruns
	checkTimes checkTimes
}

// A dispatcher is all that a checker needs of the Scheduler.
type dispatcher interface {
	// enqueue has the tasks that a segment now lacks started at the next tick.
	enqueue(*Segment)
	openSegments() []*Segment
	hasReferee(engine string) bool
	hasAnyReferee() bool
	hasBetterReferee(than *Worker) bool
	// hasSpareReferee reports whether one could make the job now, and hold up no other.
	hasSpareReferee(*job) bool
}

// jobChecks is the checker's part of a job.
type jobChecks struct {
	// Once set, these stay set: losing a copy never waives a check.
	check, spot, disputed bool
	// spotOwed says that its spot check was drawn while its engine had no referee.
	spotOwed bool
	// unheard says that a copy which could still differ is not waited for. A referee must then confirm the output.
	// With noReferee another operator does, and that copy's link is ended.
	unheard, noReferee bool
	// crossed says that a result which crossed its cancel counts as a copy. Two of those are never paired.
	crossed bool
	// stranded counts the copies that had the trailer when their link ended, and that a later link may hand in.
	stranded int
	// proposedWorkers says that a worker's output of it has been on its way to a playlist.
	proposedWorkers bool

	// verdict is a referee's output, which is right by definition. accepted is the output that may be listed.
	verdict, accepted *task
}

// taskChecks is the checker's part of a task.
type taskChecks struct {
	// unsampled says that its own coins asked for no check. Those of a later hedge do not hold it up.
	unsampled bool
	// unproven says that its output has called for a check.
	unproven bool
	// passed says that it has counted toward its worker's probation.
	passed bool
	// doubted says that its output awaits a referee's ruling, and accused that there is evidence against it.
	doubted, accused bool
	// filed says that the dispute tracker was given its doubt, and evidenceSent that it was told to send that of its accusation.
	filed, evidenceSent bool
	// claims are the tasks that a dispute rules on.
	claims []*task
}

// workerChecks is the checker's part of a worker.
type workerChecks struct {
	// probation counts the checks that it has yet to pass, and passed those that the ledger has yet to hear of.
	probation, passed uint32
	accusations       int
}

// Suspect takes the workers that the dispute tracker has disputes against. All of their work is checked. The map is never changed.
func (s *Scheduler) Suspect(accused map[proof.Key]bool) { s.checker.setAccused(accused) }

func (c *checker) setAccused(accused map[proof.Key]bool) {
	before := c.accused
	c.accused = accused
	for key := range accused {
		if !before[key] {
			c.recheck(key)
		}
	}
}

func (c *checker) suspects(w *Worker) bool { return w.accusations > 0 || c.accused[w.Key] }

// checksAllOf reports whether none of a worker's outputs is listed on its word alone.
func (c *checker) checksAllOf(w *Worker) bool { return w.probation > 0 || c.suspects(w) }

// accept takes an output of an open job that has passed its checks, and reports whether there was one.
func (c *checker) accept(j *job) bool {
	c.replaceSpotCheck(j)
	j.unheard = j.stranded > 0 || j.hasUnanswered(func(t *task) bool { return !c.waitsFor(t) })
	if j.accepted = j.listable(); j.accepted == nil {
		return false
	}
	if c.checksAgainAfterParts(j) {
		c.checkBeforeListing(j)
		return c.accept(j)
	}
	for _, t := range j.tasks {
		if w := t.worker; w.probation > 0 && t.state == delivered && !t.passed && t.agrees(j.accepted) && j.confirms(t) {
			t.passed = true
			w.probation--
			w.passed++
		}
	}
	return true
}

// replaceSpotCheck has another operator check a job while no referee on its engine answers. Colluders could name such an engine
// for that reason. So once it has an output, a referee on any other engine makes the job, and leaveStranded sets that output aside.
func (c *checker) replaceSpotCheck(j *job) {
	if (j.spot || j.spotOwed) && !c.dispatcher.hasReferee(j.engine) {
		hasOutput := j.has(func(t *task) bool { return t.state == delivered })
		j.spot = c.dispatcher.hasAnyReferee() && j.verdict == nil && (hasOutput && !j.left || j.left && len(j.tasks) == 0)
		j.spotOwed, j.check = true, true
	}
	if j.spot && j.refereeFailures > 0 {
		j.spot, j.check = false, true
	}
}

// listable returns a task whose output needs no more checking.
func (j *job) listable() *task {
	switch {
	case j.verdict != nil && !j.disputed && j.has((*task).awaited):
		return nil // A cheat must not dodge referees by being a little slow.
	case j.verdict != nil || j.disputed || j.unheard && !j.noReferee:
		return j.verdict
	}
	for _, t := range j.tasks {
		if t.state == delivered && (!j.unheard || j.confirms(t)) && (t.unsampled || !j.spot && j.confirms(t)) {
			return t
		}
	}
	return nil
}

// confirms reports whether a referee or another operator delivered the same output as t.
func (j *job) confirms(t *task) bool {
	return j.has(func(o *task) bool {
		return o.state == delivered && o.agrees(t) && (o.worker.Referee || o.worker.Operator != t.worker.Operator)
	})
}
