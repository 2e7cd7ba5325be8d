package segmenter

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"time"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// An Upload holds the frames of a piece of the stream that ends between two of them.
type Upload struct {
	// Grow, if set, is asked for the memory of each frame, and may refuse.
	Grow func(bytes int) error

	frames []uploaded
	// The last frame to be shown, and the end of the audio.
	video, audio *mpegts.Time
}

type uploaded struct {
	codec mpegts.Codec
	frame mpegts.Frame
}

// Add copies a frame into the upload.
func (u *Upload) Add(codec mpegts.Codec, frame mpegts.Frame) error {
	if u.Grow != nil {
		if err := u.Grow(len(frame.Data) + frameOverhead); err != nil {
			return err
		}
	}
	frame.Data = bytes.Clone(frame.Data)
	u.frames = append(u.frames, uploaded{codec, frame})
	if codec == mpegts.AAC {
		if frame.Untimed && u.audio != nil {
			frame.PTS = *u.audio
		}
		u.audio = new(frame.PTS.Add(int64(audioLength(frame.Data))))
	} else if u.video == nil || frame.PTS.Sub(*u.video) > 0 {
		u.video = &frame.PTS
	}
	return nil
}

// Len returns how many frames the upload has.
func (u *Upload) Len() int { return len(u.frames) }

// Bounds returns the decoding times of the first frame and the latest. There must be one.
func (u *Upload) Bounds() (first, last mpegts.Time) {
	return u.frames[0].frame.DTS, u.frames[len(u.frames)-1].frame.DTS
}

// Span returns the time between the Bounds.
func (u *Upload) Span() time.Duration {
	first, last := u.Bounds()
	return time.Duration(last.Sub(first)) * time.Second / time.Duration(second)
}

// Sum extends a checksum by the frames in [from, to).
func (u *Upload) Sum(sum uint32, from, to int) uint32 {
	for _, f := range u.frames[from:to] {
		sum = crc32.Update(sum^uint32(f.frame.PTS), crc32.IEEETable, f.frame.Data)
	}
	return sum
}

// AddUploadSoFar adds an unfinished upload's frames from an index on.
func (s *Segmenter) AddUploadSoFar(u *Upload, from int) error {
	for _, f := range u.frames[from:] {
		if err := s.Add(f.codec, f.frame); err != nil {
			return err
		}
	}
	return nil
}

// AddUpload adds the frames from an index on, and cuts at their end without waiting for more.
// No frame is left to wait for the next upload, which may never come here.
func (s *Segmenter) AddUpload(u *Upload, from int) error {
	s.horizon = cmp.Or(u.video, u.audio)
	defer func() { s.horizon = nil }()
	if err := s.AddUploadSoFar(u, from); err != nil {
		return err
	}
	s.clock.fileEnds = true
	defer func() { s.clock.fileEnds = false }()
	return s.Flush()
}
