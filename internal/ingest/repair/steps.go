package repair

// This file is rules 2 to 5: what a step means that has not come back, and how long it waits to do so.

const (
	// A step is proven once its track has gone on from it for proof. Sound that steps alone is given soundProof,
	// since the video usually follows, and judges for both.
	proof, soundProof = Jitter, 750 * ms
	// soundWait is how long a break in the video waits for the sound to come to it.
	soundWait = 1200 * ms
	// maxSoundLead is how far ahead of the video sound can be waited for.
	maxSoundLead = 5 * second
	// A track is taken to have stopped once longPause of the other has come without it.
	longPause = 2500 * ms
	// keptClocks is how many breaks one track may be behind the other, and still follow each.
	keptClocks = 4
)

// placeStep settles the time of a first held frame that has left its track's pace, or reports that it must wait.
func (r *Repairer) placeStep(t *track, h haste) bool {
	best := r.bestClock(t)
	joins := best != t.clock
	resumes := t.resumesOnTime(best)
	if !resumes && t.mend() {
		return true
	}
	proven := t.lasted() >= r.proofFor(t, best, resumes)
	switch breaks := t.breaks(); {
	case h == patient && (!proven || t.yields()):
		return false
	case joins:
		r.join(t, best)
	case !proven && !resumes && t.likelyStray(h):
		t.restamp(len(t.held), t.due(), t.pace())
		t.held[len(t.held)-1].guessed = true
	case breaks && t.takesBackLeap():
		t.hole = hole{}
		r.keepOffOwnFrames(t)
	case breaks:
		r.beginClock(t, t.offsetAfterBreak())
	case t.step() > Jitter, !t.isAudio && t.pause() > 0:
		t.mendAfterHole()
		t.noteHole()
	}
	return true
}

// bestClock is rule 2. It returns the clock that puts the step nearest to now: the track's own, or one that the other track has been on.
func (r *Repairer) bestClock(t *track) clock {
	best, least := t.clock, min(t.missOfNow(t.at(0)), Skew)
	consider := func(c clock) {
		rise := c.offset - t.offset
		if miss := t.missOfNow(t.at(0) + rise); rise != 0 && miss <= least && (t.breaks() || !t.stepsLater(-rise)) {
			best, least = c, miss
		}
	}
	consider(clock{t.number, t.offset - t.late})
	for _, c := range r.recent {
		if c.number > t.number && c.number < t.other.number {
			consider(c)
		}
	}
	// The other's clock is no guide while it has yet to come to this track's break.
	if other := t.other; other.begun && (other.number >= t.number || other.last > r.partedAt) {
		consider(other.clock)
	}
	return best
}

// stepsLater reports whether a held frame after the first makes a step of this length.
func (t *track) stepsLater(length ticks) bool {
	for n := 1; n < len(t.held); n++ {
		if step := t.at(n) - t.at(n-1) - t.lasts(n-1, t.pace()); apart(step, 0) > Jitter && apart(step, length) <= Wobble {
			return true
		}
	}
	return false
}

// proofFor returns for how long a track must have gone on from its step, if that is taken to be on a clock.
func (r *Repairer) proofFor(t *track, c clock, resumes bool) ticks {
	const nextMessage = 1
	joins, rise := c != t.clock, c.offset-t.offset
	switch {
	case joins && rise > 0 && rise <= smallStep && !t.breaks() && t.at(0) < r.partedAt:
		// Arrival is too rough to tell whether a hole has so small a break in it, or ends just before that.
		return min(r.partedAt-t.at(0), smallStep) + Jitter
	case resumes && !t.isAudio:
		return 0
	case resumes, apart(t.step(), 0) <= Jitter:
		return nextMessage
	case joins, t.takesBackLeap():
		return proof
	case t.isAudio && t.other.begun && !t.other.yields() && !t.other.hid(-t.step(), t.last):
		return soundProof
	case !t.isAudio && t.breaks() && t.other.isToComeTo(t):
		return soundWait
	}
	return proof
}

// A hole is where a track last went on after a step forward or a pause.
type hole struct {
	end ticks
	// length is by the track's timestamps, and lapse by how much of the other track came meanwhile.
	length, lapse ticks
}

func (t *track) noteHole() { t.hole = hole{t.at(0), t.step(), t.lapse()} }

// leapt reports whether no pause explains the hole.
func (h hole) leapt() bool { return h.lapse < h.length/2 }

// hid reports whether the track's last hole was so much shorter than its pause that it may have had a step back in it,
// which the other track made at a time.
func (t *track) hid(back, at ticks) bool {
	h := t.hole
	return back > 0 && apart(h.lapse-h.length, back) < back/2 && h.end+back >= at-settle && h.end <= at+longPause
}

// takesBackLeap reports whether the step roughly undoes the track's last leap, which the other did not have. Both are then on their old clock.
func (t *track) takesBackLeap() bool {
	own, others := t.hole, t.other.hole
	shared := others.leapt() && apart(others.end, own.end) <= longPause
	return own.leapt() && !shared && apart(t.step(), -own.length) <= own.length/2 && t.last-own.end <= Skew
}

// yields reports whether both tracks have a step, and the other's is judged first.
// That is the video's, unless only the sound can measure it: a track that has paused cannot tell a jump from the length of its pause.
func (t *track) yields() bool {
	if apart(t.step(), 0) <= Jitter || apart(t.other.step(), 0) <= Jitter {
		return false
	}
	video, audio := t, t.other
	if t.isAudio {
		video, audio = audio, video
	}
	soundMeasures := video.pause()+video.announced() > 0 && video.announced() <= video.pause()+second && audio.pause() <= longPause
	return soundMeasures != t.isAudio
}

// awaitsSoundsStep reports whether this is video that runs on evenly while a short step back of the sound is in doubt. A pause as long may have hidden its own.
func (t *track) awaitsSoundsStep() bool {
	step := t.other.step()
	return !t.isAudio && step < -Jitter && step >= -smallStep && t.pause() == 0 && !t.holdsStep()
}

// isToComeTo reports whether the sound has yet to reach the video's step. Only then does it show how much room a break must leave for it.
func (t *track) isToComeTo(video *track) bool {
	if !t.begun {
		return t.expected
	}
	stepAt := video.lastShown() + video.held[0].Idle
	return t.number == video.number && t.step() == 0 && t.idle <= soundWait && t.last < stepAt+t.message+Jitter/2
}

// resumesOnTime reports whether the step is forward, and ends a pause about where the other track has got to.
func (t *track) resumesOnTime(c clock) bool {
	step, pause := t.step()+c.offset-t.offset, t.pause()
	if pause == 0 || step < pause/2 || c == t.clock && t.undercuts() {
		return false
	}
	return step <= pause+second || t.due()+step <= t.other.last+second
}

// missOfNow returns how far a time is from where the first held frame is expected.
// That is when it was due, if the encoder has kept it, or else after the time for which the other track went on alone.
func (t *track) missOfNow(at ticks) ticks {
	other := t.other
	miss := min(apart(at, t.due()), apart(at, t.due()+t.lapse()))
	if t.pause() > 0 && other.hole.end <= t.last {
		return miss
	}
	// The other has leapt, or would have gone on with this one had it not paused.
	return min(miss, apart(at, other.reached()+max(other.idle-(t.reached()-t.due()), 0)))
}

// breaks reports whether the step cannot be a hole.
func (t *track) breaks() bool {
	goesBack := t.step()+max(t.pace()-Jitter/2, 0) < -Jitter
	return goesBack || t.undercuts() || t.outruns()
}

// undercuts reports whether a step ends well before the pause that the pictures have announced, and not where the sound is.
func (t *track) undercuts() bool {
	// Only the sound can tell such a step from a B-frame that is shown in the middle of the pause.
	sound := t.other
	if !sound.begun || len(t.intervals) == 0 || t.foretold() {
		return false
	}
	shorterThanItsPause := t.pause() > sound.message+leastPause && t.step() < t.pause()/2
	farFromSound := t.step() > Jitter && apart(t.at(0), sound.last) > second
	return (shorterThanItsPause || farFromSound) && t.at(0) < t.last+t.announced()-2*MaxDelay*t.pace()-Jitter
}

// outruns reports whether the step goes further ahead than the other track could be waited for.
func (t *track) outruns() bool {
	now, reach := max(t.due()+t.pause(), t.lastShown()), Skew
	if other := t.other; other.begun {
		// The other has gone on for as long as this one has been held.
		now = max(now, other.last+other.announced()-(t.reached()-t.due()))
		if t.isAudio && t.pause() == 0 {
			reach = maxSoundLead
		}
	}
	return t.at(0) > now+reach
}

// likelyStray reports whether a step that there is no time to prove is taken for a stray. If it is none, the next frame shows it again.
// Believing a stray would use up the time of the frames to come.
func (t *track) likelyStray(h haste) bool {
	switch last := len(t.held) - 1; {
	case t.guessed:
		return h == fileEnd && last > 0 && t.at(last) == t.at(0) // They have stood still through all of another file.
	case h != fileEnd:
		return t.nextMessage(0) == len(t.held) && (t.breaks() || t.isAudio && t.pause() == 0 && t.passesOther(0))
	case t.pause() > 0:
		return false
	case t.at(last) == t.last: // They stand still.
		return true
	}
	announced := t.at(0) <= t.lastShown()
	return t.breaks() || t.step() > Jitter && !announced && t.lapse() < t.step()/2 && t.passesOther(0)
}

// passesOther reports whether a time that long after the first held frame is beyond all that the other track has sent, though that has not stopped.
func (t *track) passesOther(after ticks) bool {
	other := t.other
	return other.begun && other.idle <= longPause && t.at(0)+after > other.reached()+max(other.step(), 0)+Jitter
}

// goesOnAt returns where the first held frame belongs if its timestamp says nothing: after any pause, be it announced or seen.
func (t *track) goesOnAt() ticks {
	at := max(t.firstFree(), t.last+t.announced())
	if t.pause() > second {
		at = max(at, min(t.due()+t.pause(), t.other.reached()+leastPause))
	}
	return at
}

// offsetAfterBreak has the track go on where it was. If the other has a break too, it leaves room for both.
func (t *track) offsetAfterBreak() ticks {
	offset := t.offset + t.goesOnAt() - t.at(0)
	if other := t.other; other.step() != 0 && other.breaks() {
		if room := other.offset - other.step() - offset; room > other.overlap() && room < Skew {
			return offset + room
		}
	}
	return offset
}

// beginClock is rule 3.
func (r *Repairer) beginClock(t *track, offset ticks) {
	r.breaks++
	t.clock, t.late, t.held[0].Jumped = clock{r.breaks, offset}, 0, true
	r.recent = append(r.recent[max(0, len(r.recent)+1-keptClocks):], t.clock)
	r.partedAt = t.at(0)
}

// join puts a track on a clock that the other has been on.
func (r *Repairer) join(t *track, c clock) {
	t.clock, t.late, t.held[0].Jumped = c, 0, c.number != t.number
	if t.step() != 0 && !t.mend() {
		t.mendAfterHole()
	}
	r.keepOffOwnFrames(t)
}
