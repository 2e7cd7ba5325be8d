// Package segmenter cuts a live stream into sources of two seconds, wherever its keyframes fall.
// It does no I/O and reads no clock: frames go in, and segments come out, whole or in chunks.
package segmenter

import (
	"time"

	"github.com/tombola-live/tombola/internal/ingest/repair"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

type ticks = mpegts.Ticks

const (
	ms, second   = mpegts.Millisecond, mpegts.Second
	jitter, skew = repair.Jitter, repair.Skew
	// A pause of all tracks is a leap once it exceeds pause by two frames.
	pause = second

	length    = 2 * second
	maxLength = (proof.MaxDurationMs - 1) * ms // A duration may be rounded up.
	// slack is how far one track may start or end from the other without it mattering.
	slack = 500 * ms
)

func apart(a, b ticks) ticks { return mpegts.Apart(a, b) }

// A Segmenter cuts one stream. After an error it is of no use, except to Flush.
type Segmenter struct {
	// Charge, if set, is told how many bytes the segmenter is about to hold in all, and may refuse.
	// A chunk counts until emit returns.
	Charge func(bytes int) error
	// OnDamage, if set, is called for each video frame of which a part is known to be missing.
	OnDamage func()
	// OnLate, if set, is called for a track that came after its time had been filled, and so is played late.
	OnLate func(audio bool)
	// OnTally, if set, is called at the end of each segment, and whenever frames are dropped.
	OnTally func(Tally)
	// OnDroppedCue, if set, is told why a cue is dropped, unless AddCue returns that.
	OnDroppedCue func(error)
	// TracksOnAir, if set, says which tracks the channel's viewers are playing. It is asked only if the stream seems to lack one.
	TracksOnAir func() (video, audio bool)
	// GroupsAudio, if set, is asked at the start of each segment whether its audio may be sent several frames at a time.
	// That saves bytes, but a rendition's video then waits for up to a third of a second before it is written, so it does not suit parts.
	GroupsAudio func() bool
	// Room, if set, returns an empty buffer for a chunk that is not its segment's first. The chunk is written there if it fits.
	Room func() []byte

	emit func(Chunk) error
	// A frame passes these in turn, on its way to its track.
	framer      framer
	repairer    *repair.Repairer
	outage      outage
	retimer     retimer
	interleaver interleaver
	video       videoTrack
	audio       audioTrack
	counter     counter
	cues        cueQueue

	// The segment in the making begins at start and should end near target.
	running       bool
	start, target ticks
	// clock is the sender's clock that it follows. offset is taken off its frames' times. That gives them
	// the sender's timestamps again, but for what repair has added since the clock began.
	clock  int
	offset ticks
	// open is nil until its header has been made.
	open *openSegment
	// cutEarly says that the last segment ended at its own last frame, and that no video has come since.
	cutEarly bool
	// fresh says that the segment is the first on its timeline, and broken that a discontinuity is owed.
	fresh, broken bool
	// tracks describes the last segment. Players must be told when it changes.
	tracks tracks
	// horizon, if set, is where the upload that is being added ends.
	horizon *mpegts.Time
	// flushing says that frames are being listed without their wait for the other track.
	flushing bool
	// fileEnds says that more may follow them in another file.
	fileEnds bool
	// vouched is set while all is being listed though more may follow. It is how long the last picture is known to last.
	vouched *ticks
}

type tracks struct {
	codec   mpegts.Codec
	picture h26x.Picture
	// hdr is the code point of PQ or HLG, or 0.
	hdr   uint8
	audio aac.Format
}

// New returns a segmenter that calls emit with each chunk.
func New(emit func(Chunk) error) *Segmenter {
	s := &Segmenter{emit: emit, video: videoTrack{sequence: h26x.Sequence{Buffer: segment.NewBuffer}}}
	s.repairer = repair.New(s.takeRepaired)
	return s
}

// Add takes video in Annex B, usually one frame, or any number of AAC frames in ADTS. It does not keep the data.
func (s *Segmenter) Add(codec mpegts.Codec, frame mpegts.Frame) error {
	if err := s.charge(s.held() + len(frame.Data) + frameOverhead); err != nil {
		return err
	}
	if !frame.Untimed {
		s.cues.newest = frame.PTS
	}
	if codec == mpegts.AAC {
		return s.addAudio(frame)
	}
	return s.addMessage(codec, frame)
}

// RemainderMs returns how much has been added that is in no segment yet.
func (s *Segmenter) RemainderMs() int { return int((s.end() - s.start + ms - 1) / ms) }

// Left returns how much of the segment in the making is still to come.
func (s *Segmenter) Left() time.Duration {
	reached := s.end()
	if v := &s.video; v.unshown() > 0 {
		// Frames come by their decoding times, which are a keyframe's delay before their display.
		reached = min(reached, v.last+v.step()+v.frames[0].pts-v.frames[0].dts)
	}
	return time.Duration(s.target-reached) * time.Second / time.Duration(second)
}

// Flush emits all that has been added, however short. More may be added afterwards.
func (s *Segmenter) Flush() error { return s.flush(false) }

// End is Flush for a stream that is over.
func (s *Segmenter) End() error { return s.flush(true) }

func (s *Segmenter) flush(ended bool) error {
	if err := s.releaseFrames(); err != nil {
		return err
	}
	s.flushing = true
	defer func() { s.flushing = false }()
	if err := s.releaseAll(); err != nil {
		return err
	}
	if ended {
		if err := s.fillToLastPicture(); err != nil {
			return err
		}
	}
	if err := s.flushTimeline(); err != nil {
		return err
	}
	s.dropAll(Mislaid)
	return nil
}

func (s *Segmenter) flushTimeline() error {
	if err := s.takeUp(s.audio.next - s.soundLead()); err != nil {
		return err
	}
	return s.drain()
}

// Undecodable says why, if video has come and all of it was dropped. At the end of a stream, no keyframe can mend that.
func (s *Segmenter) Undecodable() error {
	switch v := &s.video; {
	case v.begun() || v.skipped == 0:
		return nil
	case v.sequence.LacksParameters():
		return errNoParameters
	}
	return errNeverBegan
}

// Interrupt is Flush for a stream that broke off and may go on from the same frame. It keeps back
// the frames that could still have B-frames come before them.
func (s *Segmenter) Interrupt() error {
	v := &s.video
	sure := v.plan(v.last + 1)
	if sure.shown >= v.top {
		s.vouched = new(ticks)
		defer func() { s.vouched = nil }()
		return s.flushTimeline()
	}
	end := max(sure.shown+v.step(), s.start+ms)
	if err := s.cutUpTo(end); err != nil {
		return err
	}
	return s.cut(end, end)
}

// drain emits every frame that has a place on the timeline.
func (s *Segmenter) drain() error {
	for s.video.unshown() > 0 || len(s.audio.frames) > 0 {
		end := s.end()
		if err := s.cutUpTo(end); err != nil {
			return err
		}
		if s.video.unshown() == 0 && len(s.audio.frames) == 0 && s.fileEnds {
			break // The rest of a slow picture's time goes to the next file's segment.
		}
		if err := s.cut(max(end, s.start+ms), forever); err != nil {
			return err
		}
		s.target = s.start + length
	}
	return nil
}

// end returns where the frames in hand end. Audio a little past the video does not count, nor does audio that is only ahead.
func (s *Segmenter) end() ticks {
	v, end, heard := &s.video, s.start, s.audio.next-s.soundLead()
	if v.unshown() > 0 {
		end = max(end, v.end())
		// A slow rate says little of when the next picture is shown, and it may come at once.
		if s.audio.begun && s.lastPictureInDoubt() && end > heard+slack {
			end = max(s.start, v.top+ms, heard)
		}
	}
	if len(s.audio.frames) > 0 && (v.unshown() == 0 || heard > end+slack) {
		end = max(end, heard)
	}
	return end
}

// lastPictureInDoubt reports whether the rate gives the last picture more time than it is known to have. A muxer's clumps of sound are
// allowed for only at a steady rate of a picture a second or more. Time that a picture is wrongly given is taken from the pictures after it.
func (s *Segmenter) lastPictureInDoubt() bool {
	if s.vouched == nil {
		return false
	}
	v, allowed := &s.video, repair.Wobble
	if steady := v.steps[0] == 0 || apart(v.steps[0], v.steps[1]) <= jitter; steady && v.step() <= pause {
		allowed = slack
	}
	return v.step() > *s.vouched+allowed
}

// begin starts a timeline at t.
func (s *Segmenter) begin(t ticks) {
	s.broken, s.cutEarly, s.audio.ahead = s.running, false, -forever
	s.running, s.fresh, s.start, s.target = true, true, t, t+length
}
