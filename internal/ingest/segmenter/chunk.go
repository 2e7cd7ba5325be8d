package segmenter

import (
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file sends a segment while it grows. Nothing that has been sent is ever taken back.

// A Chunk is the next part of a segment's source. A segment that leaves whole is one chunk.
type Chunk struct {
	// Header is set in a segment's first chunk. It has LeadIn, FrameRate, KeyframeShare, NominalMs and Discontinuity.
	Header *proof.Header
	// Data is MPEG-TS that ends between two frames. It is the receiver's to keep.
	Data []byte
	// Frames and Ms say how much of the segment is sure to be kept. In the last chunk, that is all of it.
	Frames, Ms uint32
	// Last marks the end of the segment, which is when Discontinuity is known.
	Last, Discontinuity bool
}

// End returns the segment's DurationMs and Frames, or nil unless the chunk is its last.
func (c *Chunk) End() *proof.Source {
	if !c.Last {
		return nil
	}
	return &proof.Source{DurationMs: c.Ms, Frames: c.Frames}
}

// An openSegment is one whose header has been made.
type openSegment struct {
	// header is nil once it has been sent.
	header             *proof.Header
	writer             *mpegts.Writer
	hasVideo, hasAudio bool
	groupsAudio        bool
	frameRate          uint32
	// videoSent and audioSent index the tracks' frames.
	videoSent, audioSent, bytes int
	// keyTime is when the source's first video frame is shown, and first when the first that is kept is. The cut may not come before floor.
	keyTime, first, floor ticks
	// reached is how far it is sure to last, by its video or, in a pause, by its audio.
	reached ticks
}

// Advance emits all that is certain of the segment in the making, and ends it if its last frame has come.
// Without it, each segment leaves whole when the next one's first frame is added.
// pictureBegun says that the first bytes of another video frame have come.
func (s *Segmenter) Advance(pictureBegun bool) error {
	if !s.running {
		return nil
	}
	if s.stillUntil(s.audio.next) > s.start+validate.LongestStill {
		s.holdPicture(s.target)
	}
	switch {
	case s.video.unshown() > 0:
		return s.advanceVideo(pictureBegun)
	case s.audioOnly():
		return s.advanceAudio()
	}
	return nil
}

// audioOnly reports whether there is audio in hand, and no reason to expect a picture with it.
func (s *Segmenter) audioOnly() bool {
	v := &s.video
	return len(s.audio.frames) > 0 && (s.open != nil || !v.begun() && v.skipped == 0)
}

// tracksKnown reports whether a track that has not come is unlikely to. Encoders start theirs up to a second apart.
func (s *Segmenter) tracksKnown() bool {
	return s.tracks != tracks{} || s.video.begun() && len(s.audio.frames) > 0 || s.now()-s.start >= minLocked
}

func (s *Segmenter) advanceVideo(pictureBegun bool) error {
	v := &s.video
	if end, ok := s.earlyEnd(pictureBegun); ok {
		err := s.cut(end, end)
		s.cutEarly = true
		return err
	}
	// A cut comes after all frames in hand, unless they overrun the segment.
	limit := v.top + 1
	if v.end()-s.start > maxLength {
		limit = s.target
	}
	if s.open != nil {
		limit = max(limit, s.open.floor)
	}
	if v.awaits() == 0 {
		s.holdPicture(min(limit, s.target))
	}
	p := v.plan(limit)
	if s.open == nil {
		if v.anyShown() && s.expectsAudio() && p.first-s.start > validate.LongestStill {
			return nil // It will need the last picture, if audio comes.
		}
		if v.anyShown() && v.awaits() > 0 && p.first == s.announced(s.start) {
			return nil // It may yet be put off.
		}
		if p.kept == 0 || !v.preRollKnown() || !v.rateKnown() || !s.tracksKnown() || s.rateInDoubt(p.first) {
			return nil
		}
		s.openSegment(p.preRoll, true, s.expectsAudio(), s.target)
		s.open.keyTime, s.open.first, s.open.floor = v.frames[p.from].pts, p.first, p.first+1
		// Its keyframe is settled, so the GOP before will not be needed.
		v.dropBefore(p.from)
		p = v.plan(limit)
	}
	// No frame is shown before it is decoded, so none can still come between those that are shown by now.
	sure := v.plan(min(limit, v.last+1))
	s.open.floor = max(s.open.floor, sure.shown+1, min(s.stillUntil(s.audio.next), s.target))
	s.open.reached = max(s.open.reached, sure.shown, min(s.stillUntil(s.audio.next), s.target))
	return s.send(p, s.audio.before(s.audioEnd(s.open.floor)), Chunk{Frames: sure.kept, Ms: s.msUntil(s.open.reached)})
}

// earlyEnd returns where the segment ends, if the next frame could only confirm it. With audio it must be known that
// there is a next: the audio of a segment's last moments comes after its last picture, and goes in the segment after.
func (s *Segmenter) earlyEnd(pictureBegun bool) (end ticks, ok bool) {
	v := &s.video
	// A slow rate says little of when the next frame is shown, and that frame has begun to come.
	if v.top+2*v.step() < s.target || s.expectsAudio() && (!pictureBegun || v.step() > jitter) {
		return 0, false
	}
	end, ok = v.steadyEnd()
	if s.expectsAudio() && s.audio.next < end-maxSoundLead {
		return 0, false
	}
	return end, ok && end >= max(s.target-v.step()/2, s.start+ms) && end-s.start <= maxLength
}

func (s *Segmenter) expectsAudio() bool { return s.tracks.audio != 0 || len(s.audio.frames) > 0 }

func (s *Segmenter) advanceAudio() error {
	if s.audio.next >= s.target {
		return s.cut(s.target, s.target)
	}
	audio := s.audio.before(s.target)
	if audio == 0 || !s.tracksKnown() {
		return nil
	}
	if s.open == nil {
		s.openSegment(0, false, true, s.target)
	}
	last := s.audio.frames[audio-1].pts
	s.open.floor = last + 1
	return s.send(plan{}, audio, Chunk{Ms: s.msUntil(last)})
}

// msUntil returns how long the segment has lasted at t.
func (s *Segmenter) msUntil(t ticks) uint32 { return uint32(max(0, rounded(t)-rounded(s.start))) }

// audioEnd returns end, unless the segment has been declared silent. Its audio then waits for the next.
func (s *Segmenter) audioEnd(end ticks) ticks {
	if s.open != nil && !s.open.hasAudio {
		return -forever
	}
	return end
}

func (s *Segmenter) openSegment(preRoll uint32, hasVideo, hasAudio bool, nominalEnd ticks) {
	header := &proof.Header{LeadIn: preRoll, NominalMs: max(1, s.msUntil(nominalEnd))}
	now, audio := tracks{audio: s.tracks.audio}, mpegts.Codec(0)
	if hasVideo {
		s.video.outruns(s.video.rate()) // After a pause, or the segment would end at its first frame.
		now, header.FrameRate = s.video.in(now), s.video.declaredRate()
		header.KeyframeShare = s.video.share.Percent()
	}
	if hasAudio {
		audio = mpegts.AAC
	}
	header.Discontinuity = s.discontinuous(now)
	s.open = &openSegment{header: header, writer: mpegts.NewWriter(now.codec, audio, "", 0), hasVideo: hasVideo, hasAudio: hasAudio, first: -forever, floor: -forever, reached: s.start}
	s.open.frameRate = header.FrameRate
	s.open.groupsAudio = header.FrameRate >= leastGroupedRate && s.GroupsAudio != nil && s.GroupsAudio()
}

func (s *Segmenter) discontinuous(now tracks) bool {
	return s.broken || s.tracks != tracks{} && s.tracks != now
}

// send emits what has not been sent of a plan and of so many audio frames, if there is any or the chunk is the last.
func (s *Segmenter) send(p plan, audioFrames int, c Chunk) error {
	o := s.open
	video := s.video.source(p, o.videoSent, s.offset)
	var audio []mpegts.Frame
	if o.groupsAudio {
		audio, audioFrames = s.audio.groups(min(o.audioSent, audioFrames), audioFrames, c.Last, s.offset)
	} else {
		audio = s.audio.source(o.audioSent, audioFrames, s.offset)
	}
	if c.Last && audioFrames > 0 {
		video = append(video, s.stopper(p, audioFrames, s.start+ticks(c.Ms)*ms)...)
	}
	if len(video)+len(audio) == 0 && !c.Last {
		return nil
	}
	if err := s.charge(s.held() + muxedBytes(video, audio)); err != nil {
		return err
	}
	if o.header == nil && s.Room != nil {
		o.writer.Use(s.Room())
	}
	o.writer.Interleave(video, audio)
	c.Header, c.Data, o.header = o.header, o.writer.Take(), nil
	if c.Last {
		c.Data = s.appendCues(c.Data, p, c.Ms)
	}
	o.videoSent, o.audioSent = max(o.videoSent, p.to), max(o.audioSent, audioFrames)
	if o.bytes += len(c.Data); o.bytes > proof.MaxSourceBytes {
		return errTooLarge
	}
	return s.emit(c)
}
