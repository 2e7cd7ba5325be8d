package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof"
)

const (
	// Evidence holds its source in memory, so it waits here only so long for a referee, and only so much of it. Referees then take it from the dispute tracker.
	disputeFor  = 30 * time.Second
	maxDisputes = 256
)

// A DisputeTracker keeps a segment's disputes where every gateway and referee finds them. No call may wait.
type DisputeTracker interface {
	// Accuse takes an output that has failed a check, the maker of one that differs if there is any, and the other renditions of its attempt.
	// The evidence of a whole output is left to a referee for a moment, and goes to the ledger only if there is no ruling.
	Accuse(out *Output, rival proof.Key, beside []proof.Profile)
	// SendEvidence says that no referee has taken an accusation.
	SendEvidence(out *Output)
	// Doubt takes one that nothing speaks against, and that no referee has judged here.
	Doubt(out *Output, beside []proof.Profile)
	// Rule ends its dispute. Unless it is cleared, it stays one that has failed.
	Rule(out *Output, cleared bool)
	// Failed reports whether these bytes have failed a check in the channel, at any position or gateway.
	Failed(output proof.Hash) bool
}

// doubt has a referee judge an output, though nothing speaks against it. That costs its worker nothing meanwhile.
func (c *checker) doubt(t *task) {
	if !t.doubted {
		t.doubted = true
		c.disputes++
		c.dispatcher.enqueue(t.seg)
	}
}

func (c *checker) accuse(t *task) {
	if c.doubt(t); t.accused {
		return
	}
	t.accused = true
	t.worker.accusations++
	c.recheck(t.worker.Key)
	if tracker := t.seg.request.DisputeTracker; tracker != nil {
		var rival proof.Key
		if i := slices.IndexFunc(t.job.tasks, func(o *task) bool { return o.output != nil && !o.agrees(t) }); i >= 0 {
			rival = t.job.tasks[i].worker.Key
		}
		tracker.Accuse(t.output, rival, t.beside())
	}
}

// fileDoubt leaves a doubt to the dispute tracker, which has every accusation already.
func (t *task) fileDoubt() {
	if t.doubted && !t.accused && !t.filed && t.seg.request.DisputeTracker != nil {
		t.filed = true
		t.seg.request.DisputeTracker.Doubt(t.output, t.beside())
	}
}

// beside returns the other renditions of its attempt.
func (t *task) beside() []proof.Profile { return remove(slices.Clone(t.profiles), t.job.profile) }

// endDispute acquits a task here, and ends its dispute in the dispute tracker too.
func (c *checker) endDispute(t *task, cleared bool) {
	if tracker := t.seg.request.DisputeTracker; tracker != nil && (t.accused || t.doubted && (t.filed || !cleared)) {
		tracker.Rule(t.output, cleared)
	}
	c.acquit(t)
}

// recheck lets nothing of an accused worker's be listed on its word alone, whether it is running or in hand. Review sees to segments that are done.
func (c *checker) recheck(worker proof.Key) {
	for _, seg := range c.dispatcher.openSegments() {
		for _, j := range seg.jobs {
			for _, t := range j.tasks {
				if t.worker.Key != worker || seg.isDone() {
					continue
				}
				if t.unsampled = false; t == j.accepted && !j.confirms(t) {
					j.accepted = nil
				}
				c.dispatcher.enqueue(seg)
			}
		}
	}
}

// beside returns the other renditions of the attempt that made the job's first disputed output.
func (j *job) beside() []proof.Profile {
	return j.tasks[slices.IndexFunc(j.tasks, (*task).isDoubted)].beside()
}

func (c *checker) acquit(t *task) {
	if t.accused {
		t.worker.accusations--
	}
	if t.doubted {
		c.disputes--
	}
	t.doubted, t.accused = false, false
}

// rule applies a referee's output to the claims that it was sent, and clears any other that agrees with it. A ban comes just before, through Update.
// A wrong output keeps its ticket: the ledger holds a convict's wins, and pays them only if the conviction is overturned.
func (c *checker) rule(verdict *task) {
	claims := slices.Clone(verdict.claims)
	for _, t := range verdict.job.tasks {
		if t.doubted && t.agrees(verdict) && !slices.Contains(claims, t) {
			claims = append(claims, t)
		}
	}
	for _, claim := range claims {
		claim.clearPartIfWithin(verdict)
		if c.endDispute(claim, claim.agrees(verdict)); !claim.agrees(verdict) {
			if claim.worker.Banned {
				c.counts.FoundWrong++
			} else {
				// Honest runs of this source can differ, so only checks keep wrong pictures out.
				claim.seg.channel.checkUntil = c.now.Add(checkFullyFor)
			}
			claim.job.tasks = remove(claim.job.tasks, claim)
		}
	}
}

// dropOutputs takes a convict's outputs out of a segment that is not done, and reports whether it had any.
func (c *checker) dropOutputs(seg *Segment, convict *Worker) (dropped bool) {
	for _, j := range seg.jobs {
		for _, t := range slices.Backward(j.tasks) {
			if t.worker != convict {
				continue
			}
			c.endDispute(t, false)
			j.tasks, dropped = remove(j.tasks, t), true
			// What it confirmed, or what takes its place, is not listed on one worker's word.
			if j.requireCheck(); j.accepted != j.verdict {
				j.accepted = nil
			}
		}
	}
	return dropped
}

// dropStaleEvidence lets go of a finished segment's disputes that no referee has taken, or that a conviction has made needless. Mere doubts go first.
// A doubt is filed only then, or once no referee seems able to hear it, since most are heard here and filing costs every ledger node a write.
func (c *checker) dropStaleEvidence(seg *Segment) {
	if !seg.isDone() {
		return
	}
	for _, j := range seg.allJobs {
		for _, t := range j.tasks {
			if t.accused && t.worker.Banned && j.needsOnlyConviction() {
				c.endDispute(t, false)
			}
			stale := min(seg.age(c.now), c.now.Sub(t.recalledAt)) > disputeFor || c.disputes > maxDisputes || !t.accused && c.disputes > maxDisputes/2
			if stale || t.doubted && (!c.dispatcher.hasReferee(j.engine) || j.mistrials > 0) {
				t.fileDoubt()
			}
			if stale {
				c.acquit(t)
			}
		}
	}
}
