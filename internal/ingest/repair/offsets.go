package repair

import "math"

// This file is rules 6 to 8. Each only raises an offset, which moves frames later and so never onto time that is used.

const (
	// KeptSounds and keptPictures are how many frames an encoder may have kept through a pause, and send with their old times.
	KeptSounds   = 8
	keptPictures = 64
	// settle is how long offsets may differ. A track has that long to follow a break, or to come back from frames that were kept.
	settle = 500 * ms
	// smallStep is the longest step of one track alone that does not put it on a clock of its own.
	smallStep = 1200 * ms

	longAgo ticks = math.MinInt64 / 2
)

// overlap is how far a frame may land on the one before, and be nudged by the muxer. Two files that were joined have that much.
func (t *track) overlap() ticks {
	if t.isAudio {
		return t.pace() + Wobble
	}
	return t.pace() / 2
}

// keepOffOwnFrames is rule 6, for a track that has just returned to the other's clock. The other follows at once.
func (r *Repairer) keepOffOwnFrames(t *track) {
	free := t.firstFree()
	if t.step() != 0 {
		// An announced pause is over. The pictures that announced it are shown soon after this one is decoded.
		free = max(free, t.last+t.announced()-2*MaxDelay*t.pace())
	}
	if early := free - t.at(0); early > t.overlap() {
		t.offset, r.partedAt = t.offset+early, longAgo
	}
}

// keepOffSilence is rule 6, for sound that comes after silence has taken its time.
func (r *Repairer) keepOffSilence(t *track) {
	if t.silence == nil {
		return
	}
	free := t.at(0).Near(*t.silence)
	if early := free - t.at(0); early > t.held[0].Length/2 {
		t.offset, t.late, r.partedAt = t.offset+early, t.late+early, free
	}
}

// A lag counts a track's frames in a row that were over Skew behind the other. since is where that was when they became too many to have been kept.
type lag struct {
	frames int
	since  ticks
}

// keepUp is rule 7. An encoder that counts its frames has timestamps that leave out the time for which a track has stopped.
// A backlog does not count, since the other track stands still while it comes. Nor does a hole that this track has yet to come to.
func (r *Repairer) keepUp(t *track) {
	other, kept := t.other, keptPictures
	if t.isAudio {
		kept = KeptSounds
	}
	holeIsAhead := t.at(0) < other.hole.end && other.last-other.hole.end <= longPause
	switch t.behind.frames++; {
	case !other.begun, other.last-t.at(0)+t.late <= Skew, holeIsAhead:
		t.behind = lag{}
	case t.behind.frames <= kept:
		t.behind.since = other.last
	case other.last-t.behind.since > settle:
		t.behind = lag{}
		r.beginClock(t, t.offset+max(other.last-t.at(0), 0))
	}
}

// converge is rule 8, for the track with the smaller offset. The picture is held, or the sound is silent, for the difference.
func (r *Repairer) converge(t *track) {
	other := t.other
	if !t.isAudio && t.pause() > 0 {
		t.noteHole()
	}
	// B-frames stay with the picture that they are shown before.
	if !other.begun || t.at(0)+t.held[0].delay() <= t.lastShown() {
		return
	}
	if other.late > 0 {
		r.awaitLateSound()
	} else if rise := other.offset - t.offset; rise > 0 && t.late == 0 && r.shareAClock(t, rise) {
		t.offset, r.audio.number = other.offset, r.video.number
	}
}

// awaitLateSound moves the video by as much as rule 6 has moved the sound, whichever clocks they are on.
// It first gives the sound time to come back, as it does after frames that were kept through a mute.
func (r *Repairer) awaitLateSound() {
	video, audio := &r.video, &r.audio
	if audio.last <= r.partedAt+settle || audio.step() != 0 || apart(video.reached()+audio.late, audio.reached()) > Skew {
		return
	}
	if audio.late > leastPause {
		video.held[0].AwaitedSound = audio.late
	}
	video.offset, audio.late = video.offset+audio.late, 0
}

// holdsStep reports whether a held frame after the first leaves the track's pace.
func (t *track) holdsStep() bool {
	for i := 1; i < len(t.held); i++ {
		if apart(t.at(i)-t.at(i-1), t.pace()) > Jitter {
			return true
		}
	}
	return false
}

// unbrokenUntil returns how far the track is known to go on with no step.
func (t *track) unbrokenUntil() ticks {
	if len(t.held) < 2 || t.holdsStep() {
		return t.last
	}
	return t.at(len(t.held) - 2)
}

// shareAClock reports whether the tracks' timestamps say what is in sync, though the other's offset is greater by rise.
func (r *Repairer) shareAClock(t *track, rise ticks) bool {
	other := t.other
	// A pause may have hidden this track's part in the break. Otherwise it may yet come to that.
	hidden := t.number != other.number && t.hid(rise, r.partedAt)
	settled := other.last > r.partedAt+settle && (t.last >= r.partedAt && t.unbrokenUntil() > r.partedAt+settle || t.number == other.number)
	if !hidden && !settled || other.step() != 0 || other.idle > leastPause+other.pace() {
		return false
	}
	// Tracks that are sent together belong together. So a long step that takes one away from the other is a change of its clock.
	lead := t.reached() - other.reached()
	if t.number == other.number {
		return apart(lead+rise, 0) <= Skew
	}
	return apart(lead+rise, 0) <= min(apart(lead, 0)+smallStep, Skew)
}
