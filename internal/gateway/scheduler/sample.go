package scheduler

const (
	// checkRate and spotRate are the shares of jobs that run again, under another operator and on a referee.
	checkRate = 0.05
	spotRate  = 0.005
	// Colluders cheat safely only on a job of which they hold both copies, so referees run this share of those.
	pairSpotRate = 0.05
)

// firstScrutiny is for a segment that has just been submitted. No output can have failed elsewhere before a trailer or a mark.
func (c *checker) firstScrutiny(seg *Segment) scrutiny {
	switch resent := seg.request.Resent; {
	case resent && (seg.end != nil || seg.inParts()):
		return everyJobAndReferee
	case resent, c.now.Before(seg.channel.checkUntil):
		return everyJob
	}
	return bySample
}

// sample flips the coins for a task that has been sent. Until then nothing could give them away.
func (c *checker) sample(t *task) {
	j := t.job
	switch t.purpose {
	case purposeFirst:
		j.check, j.spot = c.flip(j.seg.checkRate()) || j.check, c.flip(spotRate) || j.spot
	case purposeHedge:
		// A second worker would show colluders that this is a hedge, and so that the first copy is unsampled.
		j.spot = c.flip(j.hedgeRate()) || j.spot
	case purposeCheck:
		j.requireCheck()
		// Two colluders may be making again what has failed a check at a gateway that could tell nobody.
		j.spot = c.flip(pairSpotRate) || j.spot || j.seg.scrutiny == everyJobAndReferee && c.dispatcher.hasSpareReferee(j)
	default:
		return
	}
	t.unsampled = !j.check && !j.spot && !c.checksAllOf(t.worker)
}

// sampleDelivered is for a result that came before any cancel.
// A cheat that falls behind on purpose learns from what the gateway does about it. So its coins are flipped again.
func (c *checker) sampleDelivered(t *task) {
	if t.lagged && c.flip(t.job.hedgeRate()) {
		t.job.spot, t.unsampled = true, false
	}
	t.unsampled = t.unsampled && !c.suspects(t.worker)
}

// sampleCrossed is for a result that crossed its cancel. Its worker chose the moment, so its coins are always flipped again.
func (c *checker) sampleCrossed(t *task) {
	j := t.job
	j.spot = c.flip(j.hedgeRate()) || j.spot
	t.unsampled = t.unsampled && !j.check && !j.spot && !c.checksAllOf(t.worker)
}

func (seg *Segment) checkRate() float64 { return max(checkRate, float64(seg.request.CheckPercent)/100) }

// hedgeRate is the chance that a referee runs a job whose hedge, or late result, could be listed.
// One that is checked already has met its channel's rate.
func (j *job) hedgeRate() float64 {
	if j.check {
		return checkRate + spotRate
	}
	return j.seg.checkRate() + spotRate
}

func (c *checker) flip(rate float64) bool { return c.dice.Float64() < rate }

// requireCheck lets no copy be listed on one worker's word.
func (j *job) requireCheck() {
	j.check = true
	for _, t := range j.tasks {
		t.unsampled = false
	}
}
