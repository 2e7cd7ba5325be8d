package segmenter

import (
	"bytes"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file mends a timestamp that strays alone. Only the next one can tell it from a jump of the clock.

// A pacer follows one track's timestamps.
type pacer struct {
	begun bool
	last  mpegts.Time
	step  ticks
}

// doubts reports whether a timestamp jumps. One that ends a pause has the other track to vouch for it.
func (p *pacer) doubts(at mpegts.Time, other *pacer) bool {
	return p.begun && isJump(ticks(at.Sub(p.last)), p.step) && (!other.begun || isJump(ticks(at.Sub(other.last)), 0))
}

// returns reports whether next goes on from the last timestamp, and not from the doubtful one between them.
func (p *pacer) returns(doubtful, next mpegts.Time) bool {
	return next.Sub(p.last) > 0 && !isJump(ticks(next.Sub(p.last))/2, p.step) && isJump(ticks(next.Sub(doubtful)), p.step)
}

func (p *pacer) pass(at mpegts.Time) {
	if step := ticks(at.Sub(p.last)); p.begun && step != 0 {
		p.step = min(step, length)
	}
	p.begun, p.last = true, at
}

// strays has each track's pace, and its frame that has jumped, if any.
type strays struct {
	video, audio pacer
	picture      *picture
	sound        *mpegts.Frame
}

func (t *strays) bytes() (total int) {
	if t.picture != nil {
		total += len(t.picture.Data)
	}
	if t.sound != nil {
		total += len(t.sound.Data)
	}
	return total
}

func (s *Segmenter) paceVideo(p picture) error {
	t := &s.strays
	if held := t.picture; held != nil && t.video.returns(held.dts, p.dts) {
		dts := t.video.last.Add(p.dts.Sub(t.video.last) / 2)
		if apart(ticks(held.pts.Sub(held.dts)), 0) <= maxReorder {
			held.pts = held.pts.Add(dts.Sub(held.dts))
		}
		held.dts = dts
	}
	if err := s.releasePicture(); err != nil {
		return err
	}
	if t.picture = &p; t.video.doubts(p.dts, &t.audio) {
		return nil
	}
	return s.releasePicture()
}

func (s *Segmenter) releasePicture() error {
	p := s.strays.picture
	if s.strays.picture = nil; p == nil {
		return nil
	}
	pace := &s.strays.video
	// Timestamps that have never differed from the decoding times may be in the wrong order for a different reason.
	trusted := !s.retimer.active && (s.retimer.varied || p.Coding.Reorder == 0)
	afterHole := trusted && pace.begun && ticks(p.dts.Sub(pace.last)) > pace.step*3/2
	if pace.pass(p.dts); s.outage.cutsOff(p, afterHole) {
		if s.outage.lost > maxFrames {
			return errNoKeyframe
		} else if s.outage.lost == 1 && s.OnDamage != nil {
			s.OnDamage()
		}
		return nil
	}
	return s.retimer.add(*p, s.queueVideo)
}

func (s *Segmenter) paceAudio(pes mpegts.Frame) error {
	t := &s.strays
	if held := t.sound; held != nil && !pes.Untimed && t.audio.returns(held.PTS, pes.PTS) {
		held.Untimed = true
	}
	if err := s.releaseSound(); err != nil {
		return err
	}
	if !pes.Untimed && t.audio.doubts(pes.PTS, &t.video) {
		t.sound = &mpegts.Frame{PTS: pes.PTS, Data: bytes.Clone(pes.Data)}
		return nil
	}
	return s.addAudio(pes)
}

func (s *Segmenter) releaseSound() error {
	pes := s.strays.sound
	if s.strays.sound = nil; pes == nil {
		return nil
	}
	return s.addAudio(*pes)
}

func (s *Segmenter) releaseStrays() error {
	if err := s.releasePicture(); err != nil {
		return err
	}
	return s.releaseSound()
}
