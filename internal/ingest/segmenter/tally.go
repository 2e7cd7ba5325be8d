package segmenter

// This file counts frames. Each that is added leaves in a segment, or is dropped for a cause that has a name.
// Silence and repeated pictures are the segmenter's own, and are not counted.

// A Count is a number of frames of each track.
type Count struct{ Pictures, Sounds int }

// Add returns the sum of two counts.
func (c Count) Add(d Count) Count { return Count{c.Pictures + d.Pictures, c.Sounds + d.Sounds} }

func (c Count) less(d Count) Count { return Count{c.Pictures - d.Pictures, c.Sounds - d.Sounds} }

var onePicture = Count{Pictures: 1}

// A Cause says why frames were dropped, in words for the broadcaster.
type Cause string

// The causes. Bad timestamps are not among them.
const (
	BeforeKeyframe Cause = "they came before a keyframe from which the video can be decoded; begin with a keyframe, and send one with each change of format"
	KeyframeLost   Cause = "a hole in the video cut them off from their keyframe; check the encoder and its uplink"
	Damaged        Cause = "they are HEVC that arrived damaged, or depend on a keyframe that did; check the uplink"
	BrokeOff       Cause = "the broadcast broke off before they were in a segment"
	// Mislaid is for frames that a flush leaves unaccounted for. No known stream has any.
	Mislaid Cause = "the gateway found no place for them, which is a bug in Tombola"
)

// A Tally is what has become of frames since the last one.
type Tally struct {
	In, Out, Dropped Count
	// Cause is that of all the frames that were dropped, if any.
	Cause Cause
}

type counter struct {
	// untold have been added since the last tally, and inHand before it.
	untold, inHand Count
}

func (s *Segmenter) tally(t Tally) {
	c := &s.counter
	t.In, c.untold = c.untold, Count{}
	c.inHand = c.inHand.Add(t.In).less(t.Out).less(t.Dropped)
	if s.OnTally != nil {
		s.OnTally(t)
	}
}

func (s *Segmenter) drop(frames Count, cause Cause) {
	if frames != (Count{}) {
		s.tally(Tally{Dropped: frames, Cause: cause})
	}
}

func (s *Segmenter) dropAll(cause Cause) { s.drop(s.counter.inHand.Add(s.counter.untold), cause) }

// Abandon counts all that is in no segment yet as dropped. The segmenter is then of no use.
func (s *Segmenter) Abandon() { s.dropAll(BrokeOff) }

// countOut counts a segment that has the pictures up to a time, and so many frames of sound.
func (s *Segmenter) countOut(shown ticks, sounds int) {
	out := Count{Sounds: sendersOwn(s.audio.frames[:sounds])}
	for i := range s.video.frames {
		if f := &s.video.frames[i]; f.pts <= shown && !f.counted {
			f.counted = true
			out.Pictures++
		}
	}
	s.tally(Tally{Out: out})
}

// sendersOwn counts the frames that are not silence of the segmenter's.
func sendersOwn(frames []audioFrame) (n int) {
	for i := range frames {
		if !frames[i].filler {
			n++
		}
	}
	return n
}
