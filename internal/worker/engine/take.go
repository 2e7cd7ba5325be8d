package engine

import (
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// A track turns what ffmpeg has encoded for one rendition into the frames that the rendition must have.
type track struct {
	// filled counts the rendition's frames so far, and taken the source's among them.
	filled, taken int
	repeater      h26x.Repeater
}

// take gives an output those of its frames that are sure to be kept. Each carries the captions of the frames that are dropped after it,
// so it waits until those are known. If ffmpeg has ended short of frames, as it does when one is beyond repair, the last stays in their place.
func (e *ffmpegEncoder) take(t *track, encoded []mpegts.Frame, done bool, picked []int, source *arrival, o *output) (err error) {
	kept, ready := source.kept(), len(picked)
	if o.Profile.MaxFrameRate > 0 && source.whole == nil {
		ready--
	}
	if !done {
		ready = min(ready, len(encoded))
	}
	var slots []validate.Slot
	if source.whole != nil {
		slots = source.whole.Slots(o.Profile)
	} else {
		slots = source.form.Slots(&source.info, o.Profile, picked)
	}
	for _, slot := range slots[t.filled:] {
		if !slot.Repeat && t.taken >= ready {
			break
		}
		frame := mpegts.Frame{PTS: slot.Time, DTS: slot.Time}
		if slot.Repeat || t.taken >= len(encoded) {
			if frame.Data, err = t.repeater.Repeat(); err != nil {
				return fmt.Errorf("repeat a picture: %w", err)
			}
		} else {
			frame.Key = encoded[t.taken].Key
			frame.Data = t.repeater.Pass(encoded[t.taken].Data, frame.Key)
		}
		if t.filled++; t.filled == 1 {
			frame.Data = h26x.WithoutUserData(frame.Data)
		}
		if !slot.Repeat {
			frame.Data = h26x.WithCaptions(frame.Data, e.captionsFrom(kept, picked[t.taken:]))
			t.taken++
		}
		o.video = append(o.video, frame)
	}
	return nil
}

// captionsFrom returns those of the first frame that is picked, and of the frames between that and the next.
func (e *ffmpegEncoder) captionsFrom(kept, picked []int) (captions []byte) {
	for _, covered := range kept[slices.Index(kept, picked[0]):] {
		if len(picked) > 1 && covered == picked[1] {
			break
		}
		captions = append(captions, e.captions[covered]...)
	}
	return captions
}
