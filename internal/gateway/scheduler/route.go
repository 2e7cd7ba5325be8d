package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// Each job adds hedgeShare to the budget for hedges. The budget holds one for each segment in flight, within these
	// bounds. An attempt that is stuck may overdraw it by half as much.
	hedgeShare             = 0.04
	leastBurst, hedgeBurst = 8, 100
	// A hedge that takes the place of a copy that kept up until its end, and is unpaid, was no waste.
	// It earns back more than it cost, so that only room limits a rescue.
	rescueWorth = 2
	// Beyond this share of jobs and this burst, a worker on probation must be trialHandicap less busy than a proven one, since all its jobs run twice.
	trialShare, trialBurst, trialHandicap = 0.01, 100, 0.3
	// A fleet has plenty of room if one part in plentyShare of it is free.
	plentyShare = 4
	someShare   = 8
	// Ladders seldom fill a worker exactly. So one may be overbooked by one part in squeezeShare, and they take turns at that,
	// while the fleet as a whole is not. Checks may also use one part in slackShare more.
	squeezeShare, slackShare = 4, 20
	// An attempt goes to the best of a few random workers with room, or of more if it has to catch up.
	fewChoices, moreChoices = 3, 32
	// A slow worker takes that much longer over every last chunk, so it gets a segment only when others are this much busier.
	slowHandicap = 0.75
	// An attempt gets at least this share of a line that is full.
	leastLineShare = 0.25
	// Waits this close are a toss-up, or the worker that is a millisecond farther would never have a job.
	waitNoise = 50 * time.Millisecond
	// Workers that would end within shortWait are alike. Each waitPerScore more is as bad as a full worker in place of an idle one.
	shortWait, waitPerScore = 100 * time.Millisecond, 500 * time.Millisecond
)

// fill accepts what it can, starts the tasks that the segment lacks, and reports whether it now has them all.
// Jobs that lack the same kind of task share an attempt, so that the source is sent and decoded once.
func (s *Scheduler) fill(seg *Segment) (full bool) {
	for again := true; again; {
		for _, j := range seg.jobs {
			if !j.closed() && s.checker.accept(j) {
				s.close(j)
			}
		}
		lacking, waits := s.lackingTasks(seg)
		if again, full = s.hearTogether(&lacking), !waits; again {
			continue
		}
		for why, jobs := range lacking {
			if len(jobs) > 0 {
				full = false
				again = s.place(jobs, purpose(why)) || again
			}
		}
	}
	if full {
		seg.waitingSince, seg.noRoomAt = time.Time{}, time.Time{}
	} else {
		s.sendUnheardEvidence(seg)
	}
	return full
}

// lackingTasks groups a segment's jobs by the task that each needs next. waits says that some are left out, since theirs may not start yet.
func (s *Scheduler) lackingTasks(seg *Segment) (lacking [purposes][]*job, waits bool) {
	for _, j := range seg.allJobs {
		why, lacks := s.nextTask(j, keepingUp)
		switch {
		case !lacks:
		case s.hedging(j) && !s.mayHedge(j), why == purposeDispute && s.disputeWaits(j), why != purposeFirst && s.awaitsResults(seg):
			waits = true
			resetReadBy(j)
		default:
			lacking[why] = append(lacking[why], j)
		}
	}
	return lacking, waits
}

// place starts an attempt for some of the jobs, or gives some up, and reports whether it did either.
func (s *Scheduler) place(jobs []*job, why purpose) bool {
	if why == purposeFirst && s.shed(jobs) {
		return true
	}
	seg := jobs[0].seg
	if !s.mayStart(seg, why) {
		resetReadBy(jobs...)
		return false
	}
	if why == purposeFirst {
		return s.placeFirst(jobs)
	}
	if why == purposeCheck && s.checkOnIdleReferee(jobs) {
		return true
	}
	seg.setPricedJobs(len(jobs))
	for i := range jobs {
		if started, mustRead := s.tryToStart(jobs[i:], why); started || mustRead {
			return started
		}
	}
	resetReadBy(jobs...)
	// What no worker can be found or paid for is checked by a referee.
	if why == purposeCheck && s.place(jobs, purposeReferee) {
		return true
	}
	if why == purposeReferee && withoutReferee(jobs) {
		return true
	}
	return s.leaveStranded(jobs, why)
}

// mayStart is false while the gateway's copy of the ledger is stale, if the attempt would end too late, or if the segment may buy nothing.
func (s *Scheduler) mayStart(seg *Segment, why purpose) bool {
	if s.now.After(s.freshUntil) {
		return false
	}
	// shed has judged a first attempt's time, and a dispute has no deadline.
	tooLate := why != purposeFirst && why != purposeDispute && s.timeLeft(seg, 1) < 0
	return !tooLate && seg.mayBuy(why)
}

// placeFirst is place for first attempts, which may cut the top of the ladder.
func (s *Scheduler) placeFirst(jobs []*job) bool {
	seg := jobs[0].seg
	// Jobs before cut are dropped once the rest find a worker. Until then the shortage may pass.
	kept := s.uncut(jobs)
	cut := len(jobs) - len(kept)
	if len(kept) == 0 || len(kept) == 1 && s.catchUpOnReferee(kept[0]) {
		s.drop(jobs[:cut])
		return true
	}
	for i := cut; i < len(jobs); i++ {
		seg.setPricedJobs(len(jobs) - cut)
		started, mustRead := s.tryToStart(jobs[i:], purposeFirst)
		switch {
		case started:
			s.drop(jobs[:cut])
			return true
		case mustRead:
			return false
		case s.lacksRoom(seg, cost(jobs[i:], purposeFirst)):
			s.noRoom(seg)
			if !s.takesScraps(seg) {
				return s.leaveStranded(jobs[:i], purposeFirst) // The rest wait for room.
			}
			cut = i + 1
		}
	}
	if cut == len(jobs) && seg.hasMoreThan(jobs) {
		s.drop(jobs)
		return true
	}
	resetReadBy(jobs...)
	return s.leaveStranded(jobs, purposeFirst)
}

// tryToStart gives a worker the first of the jobs, and as many more as it should take. mustRead says that links must be read first.
func (s *Scheduler) tryToStart(jobs []*job, why purpose) (started, mustRead bool) {
	w, taken := s.choose(jobs, why)
	if w == nil {
		return false, false
	}
	if s.awaitsReading(taken) {
		return false, true
	}
	return s.start(w, taken, why), false
}

// setPricedJobs does nothing once the segment has had an attempt, since that fixed its price.
func (seg *Segment) setPricedJobs(count int) {
	if len(seg.history) == 0 {
		seg.priced = count
	}
}

func (s *Scheduler) noRoom(seg *Segment) {
	seg.waitingSince = cmp.Or(seg.waitingSince, s.now)
	s.partOf(seg.request.RateCap).noRoomAt, seg.noRoomAt = s.now, s.now
}

// lacksRoom reports whether it is known that no worker within the segment's cap has room for that cost.
func (s *Scheduler) lacksRoom(seg *Segment, needed work.CPU) bool {
	return s.noRoomFor > 0 && needed >= s.noRoomFor && s.reach(seg) == s.noRoomCap
}

// reach is the highest rate of the workers whose being full is a shortage for the segment. One that can pay for none waits for no room.
func (s *Scheduler) reach(seg *Segment) ticket.Rate {
	if first := s.parts[0]; seg.request.RateCap < first.from {
		return first.top
	}
	return seg.request.RateCap
}

// awaitsReading reports whether a job would be bought again for lagging, though its result may lie unread.
// The time to read up to is fixed when the purchase becomes possible, so no worker can put it off.
func (s *Scheduler) awaitsReading(jobs []*job) bool {
	awaits := false
	for _, j := range jobs {
		if s.hedging(j) {
			j.readBy = cmp.Or(j.readBy, s.now)
			awaits = awaits || j.has((*task).mayBeUnread)
		}
	}
	if !awaits {
		resetReadBy(jobs...)
	}
	return awaits
}

func (t *task) mayBeUnread() bool {
	return t.state == running && t.hasAll() && !t.worker.link.CaughtUp(t.job.readBy)
}

// resetReadBy is for jobs whose purchase is made, or is held up by something else. The next must first read all that has come meanwhile.
// A time that has not yet been read up to is kept, or brief obstacles would put a hedge off for ever.
func resetReadBy(jobs ...*job) {
	for _, j := range jobs {
		if !j.readBy.IsZero() && !j.has((*task).mayBeUnread) {
			j.readBy = time.Time{}
		}
	}
}

func (s *Scheduler) burst() float64 {
	return float64(min(max(len(s.segments), leastBurst), hedgeBurst))
}

// mayHedge reports whether the fleet and the link have room to spare, and the budget a hedge. A job that is stuck takes its turn for room like any other.
func (s *Scheduler) mayHedge(j *job) bool {
	return !s.ownLinkIsFull() && !s.full(s.partOf(j.seg.request.RateCap)) && s.hedges >= 1 || j.isStuck() && s.hedges > -s.burst()/2
}

// choose returns a worker for the first of the jobs, and those of them that it should take.
// If no worker that can keep up has room for them all, one is overbooked or they are split, but only if the
// fleet has room to spare. So a segment costs no more in overload.
func (s *Scheduler) choose(jobs []*job, why purpose) (*Worker, []*job) {
	if why.forReferee() {
		return s.chooseReferee(jobs, why)
	}
	all := cost(jobs, why)
	if s.lacksRoom(jobs[0].seg, all) {
		return nil, nil
	}
	seg, pace := jobs[0].seg, &jobs[0].seg.channel.pace
	p, reach := s.partOf(seg.request.RateCap), s.reach(seg)
	inReach := func(w *Worker) bool { return w.Rate <= reach }
	// A late rerun ends with its top rendition, so that gets a worker to itself. It costs one more copy and decode.
	if len(jobs) > 1 && jobs[0] == seg.jobs[0] && jobs[0].started() && why <= purposeHedge && 3*seg.input.Ms >= 2*seg.request.Header.NominalMs && !s.full(p) && s.affordable >= 1 {
		if capacity, _, free, _ := s.credit(inReach); free >= capacity/someShare {
			return s.choose(jobs[:1], why)
		}
	}
	w, taken := s.best(s.workers, jobs, why, all, (*Worker).room)
	if w != nil && (pace.suits(w) || why == purposeCheck) {
		return w, taken
	}
	capacity, _, free, spare := s.credit(inReach)
	if s.mayOverbook(jobs, why, capacity, spare) {
		if o, taken := s.best(s.workers, jobs, why, all, (*Worker).squeezedRoom); o != nil && (w == nil || pace.suits(o)) {
			return o, taken
		}
	}
	if w != nil {
		return w, taken
	}
	if free >= capacity/plentyShare {
		return s.best(s.workers, jobs, why, cost(jobs[:1], why), (*Worker).room)
	}
	if !slices.ContainsFunc(s.workers, func(w *Worker) bool { return s.available(w) && inReach(w) && w.room() >= all }) {
		s.noRoomFor, s.noRoomCap = all, reach
	}
	return nil, nil
}

// mayOverbook reports whether some jobs may go to a worker that lacks the credit. It takes the fleet's capacity, and how much of that is not booked.
func (s *Scheduler) mayOverbook(jobs []*job, why purpose, capacity, spare float64) bool {
	seg := jobs[0].seg
	switch {
	case seg.channel.fits && why != purposeHedge, jobs[0].has((*task).withholds):
		spare += 2 * seg.channel.demands[0].cores // Checks come by chance, and a few at once fill a small fleet.
	case s.partOf(seg.request.RateCap).trims:
		return false
	}
	if why == purposeCheck {
		spare += capacity / slackShare
	}
	return spare >= cores(cost(jobs, why))
}

// best returns the best of a few random workers that have the room that is needed, or are idle. One that would fall behind uses up no choice.
// A check goes to the first that has nothing against it, so that nothing a worker says of itself can attract checks.
func (s *Scheduler) best(pool []*Worker, jobs []*job, why purpose, needed work.CPU, room func(*Worker) work.CPU) (best *Worker, taken []*job) {
	seg, choices, bestScore := jobs[0].seg, fewChoices, math.Inf(1)
	if seg.halfIn() {
		choices = moreChoices
	}
	slowChecks, suspectChecks := 0, 0
	for i := 0; i < len(pool) && choices > 0 && suspectChecks < fewChoices; i++ {
		k := i + s.dice.IntN(len(pool)-i)
		pool[i], pool[k] = pool[k], pool[i]
		w := pool[i]
		if !s.available(w) || room(w) < min(needed, w.load.Capacity) || !jobs[0].allows(w) {
			continue
		}
		if why == purposeFirst && s.uncheckable(seg, w) {
			seg.shortfall.NoChecker = true
			continue
		}
		some := w.share(jobs, why, room(w))
		used, added := w.lineShares(some)
		score := s.score(w, seg, used, added) + s.suspicion(w) + float64(len(jobs)-len(some))
		switch handicap := s.handicap(w, jobs[0], why) + s.distanceHandicap(w, seg, why); {
		case handicap > 0:
			score += handicap
		case used+added > 1: // Its score says so, and it uses up no choice.
		case s.looksSlow(w, seg, why):
			// Overstated speeds make honest workers look slow.
			if slowChecks++; why == purposeCheck && slowChecks > fewChoices {
				return w, some
			}
			score += slowHandicap
		case why == purposeCheck && len(some) == len(jobs) && !slices.ContainsFunc(w.attempts, (*attempt).lags):
			if s.suspicion(w) == 0 {
				return w, some
			}
			suspectChecks++
		default:
			choices--
		}
		if score < bestScore {
			best, taken, bestScore = w, some, score
		}
	}
	return best, taken
}

// handicap is what a worker's engine, record or price adds to its score. It is 0 if there is nothing against it.
func (s *Scheduler) handicap(w *Worker, j *job, why purpose) float64 {
	switch {
	case len(s.engines) > 1 && !s.hasReferee(w.Engine):
		return 2 // Only a referee on its engine can convict it.
	case s.wasLate(w):
		return 1
	case w.onTrial() && (why != purposeCheck || s.hedging(j)):
		return 2
	case j.seg.inParts() && !w.MakesParts:
		return 2 // The segment would have no parts.
	case w.probation > 0 && why == purposeFirst && s.trials < 1:
		return trialHandicap * (0.5 + min(float64(w.probation)/40, 0.5)) // Those nearest the end finish first.
	case why != purposeCheck && s.reservedFrom(j.seg, w):
		return 1
	}
	return 0
}

func (s *Scheduler) looksSlow(w *Worker, seg *Segment, why purpose) bool {
	hasSlowCores := w.unmeasured == 0 && paceSlack*w.speed() < s.usualSpeed
	if hasSlowCores || !seg.channel.pace.suits(w) {
		return true
	}
	isLateCheck := why == purposeCheck && seg.halfIn()
	return isLateCheck && slices.ContainsFunc(w.attempts, (*attempt).startedLate)
}

// startedLate reports whether an attempt began with half of its segment or more. Two such slow each other down.
// Unlike catchingUp, it does not end on the worker's word.
func (a *attempt) startedLate() bool { return a.chunks[0].toMs >= a.seg.request.Header.NominalMs/2 }

// score is lower for a better worker. It is mostly how busy that is, so idle workers tie.
// One that overstates its credit or its speed wins no more than the draws that it is in.
func (s *Scheduler) score(w *Worker, seg *Segment, used, added float64) float64 {
	score := max(1-float64(w.room())/float64(w.load.Capacity), used+added) + 0.25*float64(w.Rate)/float64(max(seg.request.RateCap, 1))
	if over := s.expectedWait(seg, w, added/max(1-used, leastLineShare)) - shortWait; over > 0 {
		score += max(float64(over)-s.dice.Float64()*float64(waitNoise), 0) / float64(waitPerScore)
	}
	if s.checker.suspects(w) {
		score += 0.5 // The segment would wait for its check too.
	}
	for _, a := range w.attempts {
		if w.unmeasured > 0 || a.catchingUp() && seg.halfIn() {
			score += 0.5 // It may take far more than the credit that it holds.
		}
	}
	return score + float64(w.backlog(w.load.Capacity))/float64(waitPerScore)
}

// lineShares estimates the share of a worker's uplink that its tasks from all gateways take, and the share that these jobs would.
func (w *Worker) lineShares(jobs []*job) (used, added float64) {
	kbps := float64(w.link.Kbps())
	if kbps == 0 || w.unmeasured > 0 && len(w.attempts) == 0 { // A line that is avoided would never be timed again.
		return 0, 0
	}
	for _, j := range jobs {
		added += float64(j.profile.Kbps) / kbps
	}
	usual := jobs[0].seg.channel.demands[0]
	return cores(w.load.Capacity-w.room()) / usual.cores * usual.kbps / kbps, added
}

// share returns the first job, and the others that the worker may run and has room for.
func (w *Worker) share(jobs []*job, why purpose, room work.CPU) []*job {
	some := append(make([]*job, 0, len(jobs)), jobs[0])
	for _, j := range jobs[1:] {
		if some = append(some, j); !j.allows(w) || cost(some, why) > room {
			some = some[:len(some)-1]
		}
	}
	return some
}

// allows reports whether w may run the job: within the cap, on its engine, and under an operator that holds no other copy.
func (j *job) allows(w *Worker) bool {
	if w.Referee {
		return j.fits(w) && !j.has(func(t *task) bool { return t.worker == w && t.state == running })
	}
	return w.Rate <= j.seg.request.RateCap && j.fits(w) && !slices.Contains(j.avoid, w) &&
		!j.has(func(t *task) bool {
			return t.state != late && (t.worker == w || t.worker.Operator == w.Operator && (t.state != running || !j.isStuck()))
		})
}

// cost is the credit that an attempt of these jobs holds.
func cost(jobs []*job, why purpose) (total work.CPU) {
	for i, j := range jobs {
		seg := j.seg
		if total += work.EncodeCost(seg.request.Header, seg.width, seg.height, j.profile); i == 0 {
			total += work.DecodeCost(seg.request.Header, seg.width, seg.height)
		}
		if purposeAt(jobs, i, why) == purposeDispute {
			total += work.DecodeCost(seg.request.Header, seg.width, seg.height)
			for _, profile := range append(j.beside(), j.profile) {
				total += work.EncodeCost(seg.request.Header, seg.width, seg.height, profile)
			}
		}
	}
	return total
}
