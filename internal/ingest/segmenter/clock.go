package segmenter

import "slices"

// This file is the clock, which holds each track's frames until their timestamps have been judged. Past it, both tracks are on one timeline.
//
// Each track has an offset from the sender's timestamps to that timeline. The two are equal, so the sender's timestamps say what is in sync.
// They differ only from when one track jumps until the other follows, or for as long as the sender stamps them by different clocks.

const (
	// A track that slips back by less than jitter is nudged forward. More is a jump.
	jitter = 200 * ms
	// A pause of all tracks is a jump once it exceeds pause by two frames.
	pause = second
	// Tracks that are further apart than skew are not on one clock.
	skew = 8 * second
	// maxHeld is how many frames of a track may be in doubt.
	maxHeld = 1000
)

type clock struct {
	video, audio pacer
	shuffler     shuffler
	// jumper is the last track to have jumped, at jumpedAt. heard is where the sound that has passed ends.
	jumper          *pacer
	jumpedAt, heard ticks
	// overlap, if set, says that the audio has taken the video's offset, and counts its frames since then that came before heard.
	overlap *int
	// reached, once set, is where the frames that have been put in order end.
	reached *ticks
	// fileEnds says that the frames in doubt must be listed now, though more may follow.
	fileEnds bool
	bytes    int
}

// outpaces reports whether a step between two timestamps is too long to be the stream's own pace.
func outpaces(step, pace ticks) bool { return step > pause+2*max(pace, 0) }

func (c *clock) other(own *pacer) *pacer {
	if own.audio {
		return &c.video
	}
	return &c.audio
}

// offset returns that of the track which the segments' timestamps follow.
func (c *clock) offset() ticks {
	if c.video.begun {
		return c.video.offset
	}
	return c.audio.offset
}

func (s *Segmenter) clockVideo(p picture) error {
	c := &s.clock
	return s.arrive(&c.video, arrival{queued: queued{at: ticks(p.dts), picture: &p}, follows: p.untimed, shuffle: c.shuffler.shuffle(&p)})
}

func (s *Segmenter) clockAudio(f audioFrame, follows bool) error {
	s.clock.audio.expected, s.clock.audio.run = true, s.audio.run
	return s.arrive(&s.clock.audio, arrival{queued: queued{at: f.pts, length: f.duration, sound: f}, follows: follows})
}

func (s *Segmenter) arrive(own *pacer, a arrival) error {
	c, other := &s.clock, s.clock.other(own)
	if own.idle == 0 {
		other.idle += min(max(ticks(a.at.stamp().Sub(own.sent)), 0), 2*own.pace())
	}
	a.idle, own.idle, other.idle, own.sent = own.idle, 0, max(other.idle, 1), a.at.stamp()
	own.held, c.bytes = append(own.held, a), c.bytes+a.bytes()
	if err := s.judge(own, len(own.held) >= maxHeld); err != nil {
		return err
	}
	// A picture that nothing follows is released with the framer's.
	return s.judge(other, other.audio && other.idle > pause)
}

// judge passes on a track's frames up to the first that is in doubt. If final is set, there is no more to learn.
func (s *Segmenter) judge(own *pacer, final bool) error {
	for len(own.held) > 0 && s.clock.place(own, final) {
		if err := s.pass(own); err != nil {
			return err
		}
	}
	return nil
}

func (s *Segmenter) judgeAll() error {
	if err := s.judge(&s.clock.video, true); err != nil {
		return err
	}
	return s.judge(&s.clock.audio, true)
}

// pass hands on a track's first held frame.
func (s *Segmenter) pass(own *pacer) error {
	c := &s.clock
	a, at := own.held[0], own.at(0)
	own.held, c.bytes = slices.Delete(own.held, 0, 1), c.bytes-a.bytes()
	own.guessed = a.guessed
	if own.audio {
		a.sound.jumped, a.sound.idle = a.jumped, a.idle
		return s.passSound(a.sound, at)
	}
	p, step, pace := a.picture, at-own.last, own.pace()
	known := len(own.steps) > 0 && a.shuffle == 0
	delay := own.delay(p, step, known)
	p.pts, p.dts, p.offset = (at + delay).stamp(), at.stamp(), own.offset
	own.noteShown(step, delay)
	p.afterHole = known && step > pace*3/2 || a.jumped
	p.shaken = p.shaken || p.afterHole || known && step < pace/2
	if own.last = at; step >= ms {
		own.steps = append(own.steps[max(0, len(own.steps)-2):], min(step, length))
	}
	return s.passPicture(p)
}

func (s *Segmenter) passSound(f audioFrame, at ticks) error {
	c, own := &s.clock, &s.clock.audio
	own.last, own.steps = at, append(own.steps[:0], f.duration)
	if c.overlap != nil && at < c.heard-f.duration-audioWobble {
		if *c.overlap++; *c.overlap == maxKept+1 && s.OnLate != nil {
			s.OnLate(true)
		}
		return nil
	}
	f.pts, f.offset, c.heard, c.overlap = at, own.offset, at+f.duration, nil
	return s.queueAudio(f)
}
