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
	// cues has those that came before each frame, by its index. Len has those after the last.
	cues map[int][]uploaded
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

// AddCue copies a cue into the upload, unless there is no memory for it.
func (u *Upload) AddCue(codec mpegts.Codec, frame mpegts.Frame) {
	if u.Grow != nil && u.Grow(len(frame.Data)+frameOverhead) != nil {
		return
	}
	if frame.Data = bytes.Clone(frame.Data); u.cues == nil {
		u.cues = map[int][]uploaded{}
	}
	u.cues[u.Len()] = append(u.cues[u.Len()], uploaded{codec, frame})
}

func (s *Segmenter) addUploadedCues(all []uploaded) {
	for _, c := range all {
		if err := s.AddCue(c.codec, c.frame); err != nil {
			s.dropCue(err)
		}
	}
}

// Len returns how many frames the upload has.
func (u *Upload) Len() int { return len(u.frames) }

// Span returns the time from the first frame to the latest. There must be one.
func (u *Upload) Span() time.Duration {
	return between(u.frames[0].frame.DTS, u.frames[len(u.frames)-1].frame.DTS)
}

func between(from, to mpegts.Time) time.Duration {
	return time.Duration(to.Sub(from)) * time.Second / time.Duration(second)
}

// Clock returns the stretch that the upload covers, and the time from one frame to the next. It goes by the sound, which has no holes, unless that is much shorter.
func (u *Upload) Clock() (first, last mpegts.Time, step time.Duration) {
	pictures, sound := 0, -1
	for i, f := range u.frames {
		switch {
		case f.codec != mpegts.AAC:
			if pictures++; pictures == 1 {
				first = f.frame.DTS
			}
			last = f.frame.DTS
		case sound < 0 && !f.frame.Untimed:
			sound = i
		}
	}
	switch span := between(first, last); {
	case sound >= 0 && between(u.frames[sound].frame.PTS, *u.audio) > span-time.Second:
		return u.frames[sound].frame.PTS, *u.audio, 0
	case pictures > 1:
		return first, last, max(span, 0) / time.Duration(pictures-1)
	}
	return first, last, lonePicture
}

// lastPicture returns how long the upload's last picture lasts, by how much more sound it has than the others take. A lag of the sound does not change that.
func (u *Upload) lastPicture() (lasts ticks) {
	var last *mpegts.Time
	for _, f := range u.frames {
		if f.codec == mpegts.AAC {
			lasts += audioLength(f.frame.Data)
			continue
		}
		if last != nil {
			lasts -= ticks(f.frame.DTS.Sub(*last))
		}
		last = &f.frame.DTS
	}
	// Among slow B-frames, the sound is that of pictures that were shown before. Only a short wait is then taken on trust,
	// and less if the pictures have begun to come faster.
	if last != nil && ticks(u.video.Sub(*last)) > slack {
		return min(max(u.lastInterval()-slack, 0), slack)
	}
	return max(lasts, 0)
}

// lastInterval returns how long the last picture is shown after the one before it, or forever if there is none.
func (u *Upload) lastInterval() ticks {
	least := forever
	for _, f := range u.frames {
		if before := ticks(u.video.Sub(f.frame.PTS)); f.codec != mpegts.AAC && before > 0 {
			least = min(least, before)
		}
	}
	return least
}

// lonePicture is how long an upload's only picture is taken to last.
const lonePicture = time.Second

// Sum extends a checksum by the frames in [from, to).
func (u *Upload) Sum(sum uint32, from, to int) uint32 {
	for _, f := range u.frames[from:to] {
		sum = crc32.Update(sum^uint32(f.frame.PTS), crc32.IEEETable, f.frame.Data)
	}
	return sum
}

// SkipToNextFrame says that uploads are missing here. Their time is left out, however short, and is not filled with the last picture.
func (s *Segmenter) SkipToNextFrame() { s.interleaver.afterLoss = true }

// AddUploadSoFar adds an unfinished upload's frames from an index on.
func (s *Segmenter) AddUploadSoFar(u *Upload, from int) error {
	for i, f := range u.frames[from:] {
		s.addUploadedCues(u.cues[from+i])
		if err := s.Add(f.codec, f.frame); err != nil {
			return err
		}
	}
	return nil
}

// AddUpload adds the frames from an index on, and cuts at their end without waiting for more.
// No frame is left to wait for the next upload, which may never come here.
func (s *Segmenter) AddUpload(u *Upload, from int) error {
	s.Expect(u.video != nil, u.audio != nil)
	s.horizon = cmp.Or(u.video, u.audio)
	defer func() { s.horizon = nil }()
	if err := s.AddUploadSoFar(u, from); err != nil {
		return err
	}
	s.addUploadedCues(u.cues[u.Len()])
	s.fileEnds, s.vouched = true, new(u.lastPicture())
	defer func() { s.fileEnds, s.vouched = false, nil }()
	return s.Flush()
}
