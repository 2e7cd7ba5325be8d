package segmenter

// This file alone judges whether the sender's clock has jumped, and it alone changes a track's offset.
//
//   - Frames that leave their track's pace and soon come back are strays, and are restamped.
//   - A step forward that the other track could catch up with is a hole. It changes no offset, so it cannot put the tracks out of sync.
//   - A step back, or further forward, is a jump. The track gets the other's offset if that has jumped first, and otherwise a new one.
//   - A track that has paused cannot tell a jump from the length of its pause, so the other track measures it.

// A step is a track's first held frame, where that has left its pace.
type step struct {
	// by is how far it has strayed, and idle for how long its track had paused, or 0.
	by, idle ticks
	// jumps says that it is no hole.
	jumps bool
}

// place settles the time of a track's first held frame, or reports that it must wait.
func (c *clock) place(own *pacer, final bool) bool {
	other := c.other(own)
	if !own.begun {
		return c.start(own, other, final)
	}
	if own.audio && c.parted() {
		c.reunite()
	}
	s := step{by: own.strayed(), idle: own.held[0].idle}
	if s.idle-s.by > other.run+jitter {
		own.lulledAt = own.at(0)
	}
	if s.by == 0 {
		if !own.audio && !own.mendDisplay() {
			if !final {
				return false
			} else if c.fileEnds && c.passesOther(own, ticks(own.held[0].picture.pts.Sub(own.held[0].picture.dts))) {
				own.showNext()
			}
		}
		c.keepUp(own, other)
		return true
	}
	if s.idle <= slack+own.pace() {
		s.idle = 0
	}
	s.jumps = own.goesBack(s.by) || own.undercuts(other) || c.outruns(own, other, s.idle)
	return c.placeStep(own, other, s, final)
}

func (c *clock) placeStep(own, other *pacer, s step, final bool) bool {
	if final && own.held[0].woke {
		return own.wake(other, final) // Nothing has come to say otherwise.
	}
	defers := !own.audio && c.soundMeasures(s)
	if defers && apart(other.strayed(), 0) > jitter && !final {
		return false
	}
	shared, joins := s.by+other.offset-own.offset, c.joins(own, other, s)
	// A hole that ends just before the other track's jump may not be this one's part in it.
	unsure := joins && !s.jumps && own.at(0) < c.jumpedAt && own.at(0) > c.jumpedAt-basePatience && apart(shared, 0) > jitter
	if joins && !unsure && s.idle > 0 && shared > 0 && apart(shared, s.idle) <= pause {
		c.join(own, other)
		return true
	}
	// A track that has paused is expected about where the other has got to.
	paused := s.idle > 0 && s.by > 0 && (s.by <= s.idle+pause || own.at(0) <= other.last+pause)
	// A mute that seems shorter than it was may hide the step back that the video has yet to prove.
	short := s.by < s.idle/2 || own.undercuts(other) || own.audio && other.strayed() < -jitter && s.by < own.lapse()+other.strayed()/2
	if paused && !short && !joins && len(own.held) <= own.waking() {
		return own.wake(other, final)
	}

	mended, lasted := own.mend(s.by)
	if mended {
		return true
	}
	if n := own.loneSound(final); n > 0 && !joins && s.idle == 0 && other.begun && own.at(0) > other.reached()+slack {
		own.restamp(n, own.pace())
		return true
	}
	hidden := s.jumps && other.wokeSince(own.at(0)) && apart(other.hole.short, -s.by) < -s.by/2
	proof := videoProof
	if apart(s.by, 0) <= jitter {
		proof = 1
	} else if unsure || other.begun && !joins && !hidden && (own.audio || s.jumps && defers) {
		proof = audioProof
	}
	if !final && (lasted < proof || !own.audio && s.jumps && !joins && lasted < videoLead && c.soundIsToCome()) {
		return false
	}
	switch {
	case !joins && !own.guessed && lasted < proof && c.guesses(own, s):
		own.restamp(len(own.held), own.pace())
		own.held[len(own.held)-1].guessed = true
	case joins:
		c.join(own, other)
	case hidden:
		c.jump(own, other, own.resumes())
		other.lengthenPause(own.offset)
	case s.jumps && s.idle > pause:
		c.jump(own, other, max(min(own.due()+s.idle, other.reached()+slack), own.resumes()))
	case s.jumps:
		c.jump(own, other, own.resumes())
	default:
		own.endHole(other, other.hole.length)
	}
	return true
}

// waking is how many frames are held when a track's return from a pause is judged. Sound that strays there would
// take the time of what follows, so its next message must have begun.
func (p *pacer) waking() int {
	if p.audio && ticks(len(p.held))*p.pace() < audioProof {
		return p.message() + 1
	}
	return 1
}

// wake ends a pause, or reports that it must wait.
func (p *pacer) wake(other *pacer, final bool) bool {
	if len(p.held) < p.waking() && !final {
		p.held[0].woke = true
		return false
	}
	p.endHole(other, p.lapse())
	return true
}

// endHole believes a step forward. The first message of sound after it has strayed, if the next goes back to about the length that was expected.
func (p *pacer) endHole(other *pacer, expected ticks) {
	if n, by := p.message(), p.strayed(); p.audio && n < len(p.held) {
		back := p.at(n) - p.at(n-1) - p.held[n-1].length
		if back < -audioWobble && by+back > 0 && apart(by+back, expected) < -back/2 {
			for i := range n {
				p.held[i].at += back
			}
		}
	}
	p.move(p.strayed(), other)
}

// guesses reports whether a step that there is no time to prove is taken for a stray. If it is none, the next frame shows it again.
// Believing a stray would use up the time of the frames to come.
func (c *clock) guesses(own *pacer, s step) bool {
	if !c.fileEnds {
		return s.jumps && len(own.held) == 1
	}
	foretold := own.at(0) <= own.last+own.ahead // B-frames are decoded before a pause that they are shown after.
	return s.idle == 0 && (s.jumps || s.by > jitter && !foretold && own.lapse() < s.by/2 && c.passesOther(own, 0))
}

// passesOther reports whether a time that long after a track's first held frame is beyond all that the other has sent, though that has not paused.
func (c *clock) passesOther(own *pacer, after ticks) bool {
	other := c.other(own)
	if !other.begun || other.idle > basePatience {
		return false
	}
	return own.at(0)+after > other.reached()+max(other.strayed(), 0)+jitter
}

// soundMeasures reports whether the video has paused before its step and the sound has gone on, so that only the sound can measure a jump.
func (c *clock) soundMeasures(s step) bool {
	announced, sound := c.video.announced(), c.audio.held
	return (s.idle > 0 || announced > 0) && announced <= s.idle+pause && (len(sound) == 0 || sound[0].idle <= basePatience)
}

// soundIsToCome reports whether the sound has yet to reach the video's step. Only then does it show how much room a jump must leave for it.
func (c *clock) soundIsToCome() bool {
	v, a := &c.video, &c.audio
	if !a.begun {
		return a.expected
	}
	// Video that has moved alone is no guide to where the sound should be.
	if v.moved != 0 && v.last-v.movedAt <= skew && !c.bothMoved() {
		return false
	}
	return a.strayed() == 0 && a.idle <= videoLead && !a.wokeSince(v.last) && a.last < v.last+v.ahead+v.held[0].idle+a.run+jitter/2
}

// joins reports whether a step fits better with the other track's offset than with its own.
func (c *clock) joins(own, other *pacer, s step) bool {
	by := other.offset - own.offset
	if !other.begun || by == 0 {
		return false
	}
	// A hole is only a hole if the other track has yet to come to this one's jump, or if this one's part in the other's comes later.
	later := own.nextStep()
	if !s.jumps && (c.jumper == own && other.last < c.jumpedAt || apart(later, -by) <= audioWobble) {
		return false
	}
	// The video may have made several steps, of which this is only the first.
	if own.audio && s.jumps && s.by+by > s.idle+jitter && (later != 0 || own.at(0)+by > other.reached()+slack) {
		return false
	}
	// If the other has paused, it would have gone on with this one.
	there := other.reached() + max(other.idle-(own.reached()-own.due()), 0)
	miss := func(strayed ticks) ticks {
		return min(apart(strayed, 0), apart(strayed, own.held[0].idle), apart(own.due()+strayed, there))
	}
	allowed := min(miss(s.by), skew)
	// Arrival measures a pause only roughly, and a jump that came during one was most likely of both tracks.
	if s.idle > 0 && c.jumper == other && own.last <= c.jumpedAt+slack {
		allowed = max(allowed, basePatience)
	}
	return miss(s.by+by) <= allowed
}

func (p *pacer) goesBack(strayed ticks) bool {
	return strayed+max(p.pace()-jitter/2, 0) < -jitter
}

// undercuts reports whether a step forward ends well before the pause that the pictures have announced, and not where the sound is.
func (p *pacer) undercuts(sound *pacer) bool {
	// Only the sound can tell such a step from a B-frame that is shown in the middle of the pause.
	if !sound.begun || len(p.steps) == 0 || p.foretold() {
		return false
	}
	return p.strayed() > jitter && p.at(0) < p.last+p.announced()-2*maxDelay*p.pace()-jitter && apart(p.at(0), sound.last) > pause
}

// move notes that a track has gone on from another time than was due. A pause says nothing of its clock.
func (p *pacer) move(by ticks, other *pacer) {
	if apart(by, 0) <= jitter {
		return
	}
	idle := p.held[0].idle
	p.hole = hole{end: p.at(0), length: by, short: idle - by}
	if by < 0 || p.lapse() < by/2 && other.idle <= pause {
		p.moved, p.movedAt = by, p.at(0)
	}
}

// wokeSince reports whether a track's last hole is recent, and ended after the other track went back to a time. It may then have hidden that step.
func (p *pacer) wokeSince(t ticks) bool {
	return p.hole.length > 0 && p.hole.end >= t-slack && p.last-p.hole.end <= skew
}

// lengthenPause gives a track the offset that it should have had since its last hole. Its next frame comes after another.
func (p *pacer) lengthenPause(offset ticks) {
	p.offset, p.hole = offset, hole{}
}

// outruns reports whether a track has gone further ahead than the other could ever be waited for. Any shorter step forward is a hole.
func (c *clock) outruns(own, other *pacer, idle ticks) bool {
	from, reach := max(own.due()+idle, own.last+own.ahead), skew
	if other.begun {
		// The other has gone on for as long as this one has been held.
		if from = max(from, other.last+other.announced()-(own.reached()-own.due())); own.audio && idle == 0 {
			reach = maxVideoLag + second
		}
	}
	return own.at(0) > from+reach
}

// leaps takes the frames of both tracks in the order of their times, and reports whether one ends a pause of all. That moves neither track.
// Sound that is taken before its turn may end a mute whose pictures are yet to come.
func (c *clock) leaps(q *queued, video *videoTrack, soundLead ticks) bool {
	if c.reached == nil {
		c.reached = new(q.at)
	}
	gap := q.at - min(q.sound.idle, soundLead) - *c.reached
	*c.reached = max(*c.reached, q.at+q.length)
	if video.begun() && video.steps[1] == 0 {
		return gap > maxLength // Its pace is not known yet.
	}
	// Video may pass that far ahead of sound that has yet to come.
	return outpaces(gap, video.step()) && (gap > videoLead || !c.audio.begun || !c.video.begun)
}

// start places a track's first frame, once another has borne it out. Sound comes in long messages, so it does not wait for its next if the video is near.
func (c *clock) start(own, other *pacer, final bool) bool {
	own.offset, own.last = other.offset, other.last
	if vouched := own.audio && other.begun && apart(own.at(0), other.last) <= pause; !vouched && !own.mendFirst() && !final {
		return false
	}
	if other.begun && apart(own.at(0), other.last) > skew {
		own.offset += other.last - own.at(0)
	}
	own.begun, own.last = true, own.at(0)
	return true
}

// keepUp moves a track whose own pace leaves it far behind the other while that goes on.
// A backlog does not count, nor do the frames that an encoder has kept through a pause, nor a hole that this track has yet to come to.
func (c *clock) keepUp(own, other *pacer) {
	kept, behind := maxLate, other.last-own.at(0)
	if own.audio {
		kept = maxKept
	}
	if own.at(0) < other.hole.end && other.last-other.hole.end <= basePatience {
		behind -= other.hole.length
	}
	if own.far++; !other.begun || behind <= skew {
		own.far = 0
	} else if own.far <= kept {
		own.farSince = other.last
	} else if other.last-own.farSince > slack {
		c.jump(own, other, other.last)
	}
}

// jump changes a track's offset, so that its first held frame comes at a time.
func (c *clock) jump(own, other *pacer, to ticks) {
	by := to - own.at(0)
	// If the audio has jumped as well, and by more than it can be nudged, the timeline leaves room for both.
	room, most := other.offset-other.strayed()-own.offset-by, min(max(apart(by, 0), own.held[0].idle+other.run+jitter), skew)
	if !own.audio && other.strayed() != 0 && room > other.pace()+audioWobble && room < most {
		by += room
	}
	// The other track will not follow a step that only takes back this one's last hole.
	if c.jumper, c.jumpedAt = own, to; own.moved > 0 && apart(by, own.moved) <= own.pace() && to-own.movedAt <= skew && !c.bothMoved() {
		c.jumpedAt = -forever
	}
	own.offset, own.moved, own.movedAt, own.far, own.held[0].jumped = own.offset+by, -by, to, 0, true
}

// join gives a track the offset of the other, which jumped first. The video never goes back for that, so the audio may be left with a hole.
func (c *clock) join(own, other *pacer) {
	if own.offset, own.held[0].jumped = other.offset, true; own.audio {
		c.overlap = new(0)
		return
	}
	from := own.earliest()
	if own.strayed() != 0 {
		// The pause is over, and the pictures that announced it are shown soon after this one is decoded.
		from = max(from, own.resumes()-2*maxDelay*own.pace())
	}
	if early := from - own.at(0); early > own.pace()/2 {
		if own.offset += early; other.strayed() == 0 {
			other.adopt(own.offset)
		}
	}
}

// parted reports whether the tracks must be given one offset, since the jump that parted them has not been followed in kind.
// They stay apart only if one alone has moved by over a second, and away from the other: it is then on another clock.
// One that has taken back its own hole has returned to the other's clock, wherever their arrival puts them.
func (c *clock) parted() bool {
	v, a := &c.video, &c.audio
	by := v.offset - a.offset
	if by == 0 || !v.begun || a.strayed() != 0 || a.nextStep() != 0 || v.idle > slack+v.pace() || min(v.last, a.last) <= c.jumpedAt+slack {
		return false
	}
	lead := a.reached() - v.reached()
	returned := c.jumpedAt == -forever
	return apart(lead+by, 0) <= skew && (apart(by, 0) <= pause+jitter || returned || c.bothMoved() || apart(lead+by, 0) < apart(lead, 0))
}

// reunite gives the audio the video's offset, unless the video has had its part in the audio's step back during a pause.
func (c *clock) reunite() {
	v, a := &c.video, &c.audio
	back := a.offset - v.offset
	paused := v.lulledAt >= c.jumpedAt-back-slack || v.wokeSince(c.jumpedAt-back) && v.hole.end <= c.jumpedAt+basePatience
	if back > 0 && c.jumper == a && c.jumpedAt > -forever && paused {
		v.lengthenPause(a.offset)
		return
	}
	a.adopt(v.offset)
	c.overlap = new(0)
}

func (c *clock) bothMoved() bool {
	v, a := &c.video, &c.audio
	between := apart(v.movedAt, a.movedAt)
	return v.moved != 0 && a.moved != 0 && (between <= basePatience || between <= skew && apart(v.moved, a.moved) <= jitter)
}
