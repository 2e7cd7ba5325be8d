package filler

import "github.com/tombola-live/tombola/internal/media/mpegts"

// A Track makes filler frame by frame.
type Track struct {
	noise         noise
	width, height int
	begun         bool
}

// NewTrack returns a track whose first frame will be a keyframe. Width and height must be even.
func NewTrack(seed uint64, width, height int) *Track {
	return &Track{noise: noise(seed), width: width, height: height}
}

// Add writes a frame of that many packets, and at least one.
func (t *Track) Add(w *mpegts.Writer, at mpegts.Time, packets int) {
	head := append(make([]byte, 0, 64), "\x00\x00\x00\x01\x09\xf0\x00\x00\x00\x01"...) // A delimiter, and a start code.
	if t.begun {
		head = append(head, 0x41)
	} else {
		head = append(appendSequence(head, t.width, t.height), 0, 0, 0, 1, 0x68, 0xce, 0x3c, 0x80, 0, 0, 0, 1, 0x65)
	}
	w.VideoInPlace(mpegts.Frame{PTS: at, DTS: at, Key: !t.begun, Data: head}, packets, t.noise.fill)
	t.begun = true
}
