package scheduler

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// A job's one coin covers its parts too. A part that differs is disputed in the dispute tracker, and not over a referee's link,
// so its worker is judged whether or not it ever signs for the segment, and whether or not the segment ends.

// jobParts is what a job knows of its parts.
type jobParts struct {
	// partMakers holds every task that has delivered one, whatever has become of it since, in the order in which they were started.
	partMakers []*task
	// releasedParts holds those that may have been shown. refuted says that a referee has found one of them wrong,
	// and releasedUnchecked that one was released while the job had no check.
	releasedParts              []*Output
	refuted, releasedUnchecked bool
	// outlastedHold says that a part had not passed by the end of its hold, and checkedInHold that the job had a check by the end of one.
	outlastedHold, checkedInHold bool
	secondCoinFlipped            bool
}

// taskParts is what a task knows of its parts.
type taskParts struct {
	parts []*Output
	// accusedPart is the one that the dispute tracker has. One is enough to convict.
	accusedPart *Output
	// pastHold says that one came after the end of its hold.
	pastHold bool
}

func (out *Output) flawed() bool { return out.Malformed || out.Missing }

func sameBytes(a, b *Output) bool { return a.Receipt.Output == b.Receipt.Output }

// comparePart sets a new part beside its job's wholes, and its other copies. After any difference, only a referee's output counts.
func (c *checker) comparePart(j *job, out *Output) {
	for _, t := range j.tasks {
		if t.output != nil && c.comparePartsWithWhole(j, t) {
			c.dispute(j)
		}
	}
	index := int(out.Part.Index)
	// Workers on another engine made another job.
	makers := slices.DeleteFunc(slices.Clone(j.partMakers), func(t *task) bool {
		return len(t.parts) <= index || t.parts[index].Receipt.Job != out.Receipt.Job
	})
	if !slices.ContainsFunc(makers, func(t *task) bool { return t.parts[index].Malformed || !sameBytes(t.parts[index], out) }) {
		return
	}
	j.markDisputed()
	c.dispatcher.enqueue(j.seg)
	for _, t := range makers {
		own, rival := t.parts[index], proof.Key{}
		for _, o := range makers {
			if !sameBytes(o.parts[index], own) {
				rival = o.worker.Key
			}
		}
		if t.worker.Referee && index < len(j.releasedParts) && !j.changedEngine() && !sameBytes(own, j.releasedParts[index]) {
			j.refutePart(index)
		}
		if j.refereeMade(t, own) {
			t.clearPart(own)
		} else {
			c.accusePart(t, own, rival)
		}
	}
}

// comparePartsWithWhole accuses the first part of each worker's that a whole output contradicts, and reports whether there is any.
// The whole may be that worker's own, or come from one that signs no parts.
func (c *checker) comparePartsWithWhole(j *job, whole *task) (differs bool) {
	if whole.output.flawed() {
		return false
	}
	for _, t := range j.partMakers {
		if t.engine != whole.engine || t.worker.Referee && whole.worker.Referee {
			continue
		}
		if part := t.accusedPart; part != nil && j.refereeMade(t, part) {
			t.clearPart(part)
		}
		within := partsWithin(whole.output, t.parts)
		if within == len(t.parts) {
			continue
		}
		differs = true
		if part := t.parts[within]; !j.refereeMade(t, part) {
			c.accusePart(t, part, t.rivalIn(whole))
		}
	}
	return differs
}

// rivalIn returns no key for a worker that contradicts itself.
func (t *task) rivalIn(other *task) proof.Key {
	if other.worker == t.worker {
		return proof.Key{}
	}
	return other.worker.Key
}

// refereeMade reports whether a referee has made the bytes of a task's part, as a part or within its whole.
func (j *job) refereeMade(t *task, part *Output) bool {
	index := int(part.Part.Index)
	if j.verdict != nil && part.Data != nil && !part.flawed() && partsWithin(j.verdict.output, t.parts) > index {
		return true
	}
	return slices.ContainsFunc(j.partMakers, func(o *task) bool {
		return o.worker.Referee && len(o.parts) > index && sameBytes(o.parts[index], part)
	})
}

func (c *checker) accusePart(t *task, part *Output, rival proof.Key) {
	if t.accusedPart == nil && !t.worker.Banned {
		t.accusedPart = part
		t.seg.request.DisputeTracker.Accuse(part, rival, t.beside())
		c.recheck(t.worker.Key)
	}
}

func (t *task) clearPart(part *Output) {
	if t.accusedPart == part {
		t.accusedPart = nil
		t.seg.request.DisputeTracker.Rule(part, true)
	}
}

// clearPartIfWithin clears an accused part that was cut from a whole output which a referee has made too.
func (t *task) clearPartIfWithin(verdict *task) {
	if part := t.accusedPart; part != nil && !part.Malformed && !part.Missing && !t.output.Missing && t.agrees(verdict) {
		t.clearPart(part)
	}
}

// passedPart returns a copy of a job's part that needs no more checking, or nil.
// A part's proof names its worker, so of the copies with those bytes it returns the first worker's, and never its checker's.
func (c *checker) passedPart(j *job, index int) *Output {
	trusted := slices.IndexFunc(j.partMakers, func(t *task) bool { return t.offersPart(index) && c.trustsPart(t, index) })
	if trusted < 0 {
		return nil
	}
	passed := j.partMakers[trusted].parts[index]
	if j.disputed {
		return passed // It is a referee's, and the job has no secret left.
	}
	first := slices.IndexFunc(j.partMakers, func(t *task) bool { return t.offersPart(index) && sameBytes(t.parts[index], passed) })
	return j.partMakers[first].parts[index]
}

// madePart returns the copy of a job's part that is likely to be released, or nil. During its hold only the first worker's
// will do: a checker's would have to be sealed and copied again, and that time would give the check away.
func (j *job) madePart(index int) *Output {
	for _, t := range j.partMakers {
		isFirst := len(j.tasks) > 0 && t == j.tasks[0]
		if t.offersPart(index) && (isFirst || index < j.seg.holdsEnded) {
			return t.parts[index]
		}
	}
	return nil
}

func (j *job) addPartMaker(t *task) {
	j.partMakers = append(j.partMakers, t)
	slices.SortFunc(j.partMakers, func(a, b *task) int {
		return slices.Index(j.seg.history, a.attempt) - slices.Index(j.seg.history, b.attempt)
	})
}

// offersPart reports whether the task has a well-formed part, and made those that were released too. So two outputs are never spliced.
func (t *task) offersPart(index int) bool {
	released := t.job.releasedParts[:min(index, len(t.job.releasedParts))]
	return len(t.parts) > index && !t.parts[index].flawed() && !t.worker.Banned && slices.EqualFunc(t.parts[:len(released)], released, sameBytes)
}

func (c *checker) trustsPart(t *task, index int) bool {
	j, out := t.job, t.parts[index]
	switch {
	case t.worker.Referee:
		return true
	case j.disputed || j.seg.request.DisputeTracker.Failed(out.Receipt.Output):
		return false
	case t.unsampled && !j.check && !c.suspects(t.worker):
		return true
	}
	return !j.spot && slices.ContainsFunc(j.partMakers, func(o *task) bool {
		return len(o.parts) > index && sameBytes(o.parts[index], out) && !o.worker.Banned && o.worker.Operator != t.worker.Operator
	})
}
