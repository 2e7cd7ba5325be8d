package segmenter

import "github.com/tombola-live/tombola/internal/media/aac"

// This file puts silence where the video goes on and the audio does not, as with an encoder that sends nothing while it is muted.
// Some players never get a track back once a segment has lacked it.

type mute struct {
	// next is when the audio's next frame is due, and like is its last real one.
	next ticks
	like audioFrame
	// filling says that the last frame was silence.
	filling bool
	// The video that has passed runs from first, which ended the last pause of all tracks, to last.
	first, last ticks
	begun       bool
}

func (s *Segmenter) passVideo(q queued) error {
	m, u := &s.interleaver, &s.interleaver.mute
	if !u.begun {
		u.first = q.at
	}
	u.last, u.begun = q.at, true
	// A segment that ends here takes the silence for its time, though so little of the hole has passed.
	cutAt := s.soundBefore(&q)
	var err error
	if len(m.audio.queue) > 0 {
		returns := m.audio.queue[0].at
		u.filling = u.filling || cutAt > u.next && returns-u.next > slack
		err = s.fill(min(max(q.at, cutAt), returns))
	} else if m.audio.absent {
		u.filling = u.filling || cutAt > u.next && !s.flushing
		err = s.fill(min(max(q.at-jitter, cutAt), m.video.newest-m.behind(&m.audio))) // Sound that returns may be a little later than it was.
	}
	if err != nil {
		return err
	}
	return s.addVideo(*q.picture)
}

func (s *Segmenter) passAudio(q queued) error {
	u := &s.interleaver.mute
	if u.begun && apart(q.at, u.last) <= skew {
		if err := s.fill(min(q.at, u.last+jitter)); err != nil {
			return err
		}
	}
	u.next, u.like, u.filling = q.at+q.length, q.sound, false
	q.sound.pts = s.now().Near(q.sound.pts.Stamp())
	return s.placeAudio(q.sound)
}

// fillToLastPicture has the tracks end together. Near a recording's end, Chromium's own player stops for good at a hole of over two frames.
// video.js stops at a segment that has no sound at all, so that gets a frame however small the hole.
func (s *Segmenter) fillToLastPicture() error {
	u := &s.interleaver.mute
	end, soundless := u.last.Near(s.end().Stamp()), len(s.audio.frames) == 0
	if hole := end - u.next; s.video.unshown() == 0 || hole <= 2*u.like.duration && !soundless || hole < -u.like.duration || hole > maxLength {
		return nil
	}
	u.filling = true
	return s.fill(max(end, u.next+u.like.duration))
}

// fill adds silence up to a time. Players get over a short hole by themselves.
func (s *Segmenter) fill(until ticks) error {
	u := &s.interleaver.mute
	from := max(u.next, u.first)
	if u.like.data == nil || !u.filling && (until-from <= slack || until-from > 2*skew) || until-from < u.like.duration/2 {
		return nil
	}
	data := aac.SilenceLike(u.like.data)
	if data == nil {
		return nil
	}
	f, _ := readADTS(data)
	for f.data, f.filler = data, true; from+f.duration/2 <= until; from += f.duration {
		f.pts, u.next, u.filling = s.now().Near(from.Stamp()), from+f.duration, true
		s.repairer.Silenced(u.next.Stamp())
		if err := s.placeAudio(f); err != nil {
			return err
		}
	}
	return nil
}
