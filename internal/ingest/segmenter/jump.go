package segmenter

// This file alone judges whether the sender's clock has jumped, and it alone changes a track's offset.
//
//   - Frames that leave their track's pace and soon come back are strays, and are restamped.
//   - A step forward that the other track could catch up with is a hole. It changes no offset, so it cannot put the tracks out of sync.
//   - A step back, or further forward, is a jump. The track gets the other's offset if that has jumped first, and otherwise a new one.

// place settles the time of a track's first held frame, or reports that it must wait.
func (c *clock) place(own *pacer, final bool) bool {
	other := c.other(own)
	if !own.begun {
		return c.start(own, other, final)
	}
	if own.audio && c.reunites() {
		own.adopt(other.offset)
		c.overlap = new(0)
	}
	strayed := own.strayed()
	if strayed == 0 {
		if !own.audio && !own.mendDisplay() && !final {
			return false
		}
		c.keepUp(own, other)
		return true
	}
	// A track that has paused is expected about where the other has got to.
	idle := own.held[0].idle
	if idle <= slack+own.pace() {
		idle = 0
	}
	miss := func(strayed ticks) ticks {
		return min(apart(strayed, 0), apart(strayed, idle), apart(own.due()+strayed, other.reached()))
	}
	shared := strayed + other.offset - own.offset
	joins := other.begun && shared != strayed && miss(shared) <= min(miss(strayed), skew)
	if joins && idle > 0 && shared > 0 && apart(shared, idle) <= pause {
		c.join(own, other)
		return true
	}
	paused := idle > 0 && strayed > 0 && (strayed <= idle+pause || own.at(0) <= other.last+pause)
	if paused && strayed >= idle/2 && !joins && len(own.held) == 1 {
		own.move(strayed)
		return true
	}

	mended, lasted := own.mend(strayed)
	if mended {
		return true
	}
	proof := videoProof
	if own.audio && other.begun && !joins {
		proof = audioProof
	}
	if apart(strayed, 0) <= jitter {
		proof = 1
	}
	if lasted < proof && !final {
		return false
	}
	jumps := own.goesBack(strayed) || c.outruns(own, other, idle)
	switch {
	case jumps && !joins && len(own.held) == 1 && !own.guessed:
		// If it is a jump after all, the next frame will show it.
		own.restamp(1, own.pace())
		own.held[0].guessed = true
	case joins:
		c.join(own, other)
	case jumps && idle > pause:
		c.jump(own, other, max(own.due()+idle, own.resumes()))
	case jumps:
		c.jump(own, other, own.resumes())
	default:
		own.move(strayed)
	}
	return true
}

func (p *pacer) goesBack(strayed ticks) bool {
	return strayed+max(p.pace()-jitter/2, 0) < -jitter
}

// move notes that a track has gone on from another time than was due.
func (p *pacer) move(by ticks) {
	if apart(by, 0) > jitter {
		p.moved, p.movedAt = by, p.at(0)
	}
}

// outruns reports whether a track has gone further ahead than the other could ever be waited for. Any shorter step forward is a hole.
func (c *clock) outruns(own, other *pacer, idle ticks) bool {
	// B-frames are decoded before a pause that they are shown after, so their display times announce it.
	from, reach := max(own.due()+idle, own.last+own.ahead), skew
	if other.begun {
		// The other has gone on for as long as this one has been held.
		if from = max(from, other.last-(own.reached()-own.due())); own.audio && idle == 0 {
			reach = maxVideoLag + second
		}
	}
	return own.at(0) > from+reach
}

// leaps takes the frames of both tracks in the order of their times, and reports whether one ends a pause of all. That moves neither track.
func (c *clock) leaps(q *queued, video *videoTrack) bool {
	if c.reached == nil {
		c.reached = new(q.at)
	}
	gap := q.at - *c.reached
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
// A backlog does not count, nor do the frames that an encoder has kept through a pause.
func (c *clock) keepUp(own, other *pacer) {
	kept := maxLate
	if own.audio {
		kept = maxKept
	}
	if own.far++; !other.begun || own.at(0) >= other.last-skew {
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
	// If the audio has jumped as well, the timeline leaves room for both.
	if theirs := other.offset - other.strayed() - own.offset; !own.audio && other.strayed() != 0 && theirs > by && theirs-by < min(apart(by, 0), skew) {
		by = theirs
	}
	// The other track will not follow a step that only takes back this one's last hole.
	if c.jumpedAt = to; own.moved > 0 && apart(by, own.moved) <= jitter && to-own.movedAt <= skew && !c.bothMoved() {
		c.jumpedAt = -forever
	}
	own.offset, own.moved, own.movedAt, own.far, own.held[0].jumped = own.offset+by, -by, to, 0, true
}

// join gives a track the offset of the other, which jumped first. The video never goes back for that, so the audio may be left with a hole.
func (c *clock) join(own, other *pacer) {
	if own.offset, own.held[0].jumped = other.offset, true; own.audio {
		c.overlap = new(0)
	} else if early := own.resumes() - own.at(0); early > own.pace()/2 {
		own.offset += early
		other.adopt(own.offset)
	}
}

// reunites reports whether the audio must take the video's offset, since the jump that parted them has not been followed in kind.
// They stay apart only if one alone has moved by over a second, and away from the other: it is then on another clock.
func (c *clock) reunites() bool {
	v, a := &c.video, &c.audio
	by := v.offset - a.offset
	if by == 0 || !v.begun || v.idle > slack+v.pace() || min(v.last, a.last) <= c.jumpedAt+slack {
		return false
	}
	lead := a.reached() - v.reached()
	return apart(lead+by, 0) <= skew && (apart(by, 0) <= pause+jitter || c.bothMoved() || apart(lead+by, 0) < apart(lead, 0))
}

func (c *clock) bothMoved() bool {
	v, a := &c.video, &c.audio
	between := apart(v.movedAt, a.movedAt)
	return v.moved != 0 && a.moved != 0 && (between <= basePatience || between <= skew && apart(v.moved, a.moved) <= jitter)
}
