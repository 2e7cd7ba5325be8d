// Package repair puts the two tracks of a live stream on one timeline, whatever their timestamps do.
// Frames go in, and the same frames come out, each track's in the order in which they came. Only their times change.
// It does no I/O and reads no clock: how much of one track has come is its measure of how long the other has paused.
//
// Each track has an offset, which is added to the sender's timestamps. While the two are equal, the sender's timestamps
// say what is in sync. A frame that keeps its track's pace passes at once. Any other is a step, and is held for these rules.
//
//	#  When                                                     Then                                        File
//	1  Later frames come back from the step                     Strays: restamp them at the track's pace    strays.go
//	2  The other track's offset puts the step nearer to now     Take that offset                            steps.go
//	3  The step goes back 0.2 s, or 8 s beyond now              A break: a new offset, to go on from here   steps.go
//	4  Any other step                                           A hole, or jitter: believe it               steps.go
//	5  The stream or a file ends before a step is proven        Take it for a stray, once                   steps.go
//	6  A frame would land on time that is used                  Raise its track's offset                    offsets.go
//	7  A track goes on more than 8 s behind the other           Raise its offset to the other's time        offsets.go
//	8  The offsets differ, and the tracks share a clock         Both take the larger                        offsets.go
//
// So a wrong guess costs a pause, or a moment out of sync, and never a frame.
// journal/decisions/ingest/repair-moves-time.md has the designs that were compared.
package repair

import (
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

type ticks = mpegts.Ticks

const (
	ms, second = mpegts.Millisecond, mpegts.Second

	// Jitter is how far a track may slip back without a break.
	Jitter = 200 * ms
	// Skew is how far apart two tracks may be, and still be on one clock.
	Skew = 8 * second
	// maxHeld is how many frames of a track may be in doubt.
	maxHeld = 1000
)

func apart(a, b ticks) ticks { return mpegts.Apart(a, b) }

// A Frame is a picture or a block of sound.
type Frame struct {
	Codec mpegts.Codec
	// Picture is nil for sound.
	Picture *h26x.Unit
	// Sound is one frame of AAC, which lasts for Length.
	Sound  []byte
	Length ticks
	// PTS and DTS are the sender's on the way in, and the timeline's on the way out.
	PTS, DTS mpegts.Time
	// Untimed says that its times were worked out from those of an earlier frame in its message.
	Untimed bool

	Notes
}

// Notes are what repair has found out about a frame.
type Notes struct {
	// Offset is what was added to the sender's timestamps.
	Offset ticks
	// Clock numbers the sender's clocks. Each break begins a new one, and Jumped marks a track's first frame on it.
	Clock  int
	Jumped bool
	// Idle is how much of the other track came between the frame before and this one.
	Idle ticks
	// AfterHole says that pictures may be missing just before this one, and Shaken that its times may not fit theirs.
	AfterHole, Shaken bool
	// AwaitedSound is for how long the picture before this one is held, while sound that came too late is played.
	AwaitedSound ticks
}

// delay is how long after its decoding the frame is shown.
func (f *Frame) delay() ticks { return ticks(f.PTS.Sub(f.DTS)) }

// A haste says whether more frames may be waited for.
type haste int

const (
	patient haste = iota
	// stalled is for a track or a stream that has stopped, and fileEnd for one that goes on in another file.
	stalled
	fileEnd
)

// A Repairer repairs one stream. After an error from emit, it is of no use except to flush.
type Repairer struct {
	emit         func(Frame) error
	video, audio track
	shuffler     shuffler
	// recent has the clocks that the last few breaks began.
	breaks int
	recent []clock
	// partedAt is where on the timeline the offsets last came to differ.
	partedAt ticks
}

// New returns a repairer that calls emit with each frame.
func New(emit func(Frame) error) *Repairer {
	r := &Repairer{emit: emit, audio: track{isAudio: true}}
	r.video.other, r.audio.other = &r.audio, &r.video
	return r
}

// ExpectSound says that the stream has declared sound, so that a break in the first pictures waits for it.
func (r *Repairer) ExpectSound() { r.audio.expected = true }

// Add takes the next frame. For sound, message is how long all the frames last that came with it.
func (r *Repairer) Add(f Frame, message ticks) error {
	t, held := &r.audio, heldFrame{Frame: f}
	if f.Picture != nil {
		t, held.shuffle = &r.video, r.shuffler.shuffle(&f)
	}
	t.message = message
	t.hold(held)
	if err := r.judge(t, stalledIf(len(t.held) >= maxHeld)); err != nil {
		return err
	}
	// The caller knows better when pictures have stopped, and calls ReleaseVideo.
	return r.judge(t.other, stalledIf(t.other.isAudio && t.other.idle > second))
}

func stalledIf(stopped bool) haste {
	if stopped {
		return stalled
	}
	return patient
}

// ReleaseVideo emits the pictures that are held, since none is likely to follow them soon. endOfFile says that more are in another file.
func (r *Repairer) ReleaseVideo(endOfFile bool) error { return r.release(&r.video, endOfFile) }

// ReleaseSound is ReleaseVideo for sound.
func (r *Repairer) ReleaseSound(endOfFile bool) error { return r.release(&r.audio, endOfFile) }

func (r *Repairer) release(t *track, endOfFile bool) error {
	if endOfFile {
		return r.judge(t, fileEnd)
	}
	return r.judge(t, stalled)
}

// judge emits a track's frames up to the first that must wait.
func (r *Repairer) judge(t *track, h haste) error {
	for len(t.held) > 0 && r.place(t, h) {
		r.keepOffSilence(t)
		if err := r.emit(t.pass()); err != nil {
			return err
		}
	}
	return nil
}

// place settles the time of a track's first held frame, or reports that it must wait.
func (r *Repairer) place(t *track, h haste) bool {
	switch {
	case !t.begun:
		return r.begin(t, h)
	case t.step() != 0:
		return r.placeStep(t, h)
	case h == patient && t.awaitsSoundsStep():
		return false // Rule 8 may have to move this picture.
	case !t.isAudio && !t.mendDisplay(h):
		return false
	}
	r.keepUp(t)
	r.converge(t)
	return true
}

// begin places a track's first frame, once another has borne it out. Sound comes in long messages, so the video may do that for it.
func (r *Repairer) begin(t *track, h haste) bool {
	other := t.other
	t.clock, t.last = other.clock, other.last
	nearVideo := t.isAudio && other.begun && apart(t.at(0), other.last) <= second
	if !nearVideo && !t.mendFirst() && h == patient {
		return false
	}
	if other.begun && apart(t.at(0), other.last) > Skew {
		r.beginClock(t, t.offset+other.last-t.at(0))
	}
	t.begun, t.last = true, t.at(0)
	return true
}

// Silenced says that the sound's time is used up to a point on the timeline, since silence has been put there.
func (r *Repairer) Silenced(until mpegts.Time) { r.audio.silence = &until }

// Offset returns the video's offset, or the sound's if there is no video.
func (r *Repairer) Offset() mpegts.Ticks {
	if r.video.begun {
		return r.video.offset
	}
	return r.audio.offset
}

// VideoOwes returns by how much the sound has been moved that the video has yet to follow. The sound seems that far ahead meanwhile.
func (r *Repairer) VideoOwes() mpegts.Ticks { return r.audio.late }

// VideoIdle returns how much sound has come since the last picture.
func (r *Repairer) VideoIdle() mpegts.Ticks { return r.video.idle }

// Held returns how many pictures and frames of sound are in doubt.
func (r *Repairer) Held() (pictures, sounds int) { return len(r.video.held), len(r.audio.held) }

// HeldBytes returns the size of their data.
func (r *Repairer) HeldBytes() (total int) {
	for i := range r.video.held {
		total += len(r.video.held[i].Picture.Data)
	}
	for i := range r.audio.held {
		total += len(r.audio.held[i].Sound)
	}
	return total
}

// LastHeldPicture returns the newest picture if that is in doubt, or nil. The caller may add to its data.
func (r *Repairer) LastHeldPicture() *h26x.Unit {
	if held := r.video.held; len(held) > 0 {
		return held[len(held)-1].Picture
	}
	return nil
}
