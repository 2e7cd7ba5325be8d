// Package validate holds a source's statement against its bytes, and a rendition's structure against its source. It decodes nothing.
package validate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// Limits on a source, beside those of package proof.
const (
	// MaxSide is the longest side of a picture, as coded and as shown.
	MaxSide = 4096
	// MaxFrames bounds the frames of a segment, without its pre-roll: 2.5 s at 240 a second.
	MaxFrames = 600
	// OverrunMs is how far frames may run past the duration.
	OverrunMs = 1000
	// In maxCountedMs a cap of 30 keeps all frames.
	maxCountedMs = MaxFrames * 1000 / 30
)

// An Expectation is a source that has been read, and so all that its renditions must have in common with it.
// It keeps the source's bytes, and is safe for concurrent use.
type Expectation struct {
	Source proof.Source
	Data   []byte
	Info   mpegts.Info
	Form   Form
	// Shown indexes the video's access units in display order. Those from PreRoll on are kept, one for each of Times.
	Shown   []int
	PreRoll int
	Times   []mpegts.Time
	// WorkMs is the stated duration, or the span of Times if that is longer. Costs go by it.
	WorkMs uint32
}

// Expect reads a source and holds its statement against its bytes. The caller checks the statement's hash.
// formOf speaks for the engine, and may refuse the source.
func Expect(src *proof.Source, data []byte, formOf func(*mpegts.Info) (Form, error)) (*Expectation, error) {
	return ExpectRest(new(mpegts.Scanner), new(Watch), src, data, formOf)
}

// ExpectRest is Expect for a source whose start the scanner and the watch have read. It reads only the rest.
func ExpectRest(scanner *mpegts.Scanner, watch *Watch, src *proof.Source, data []byte, formOf func(*mpegts.Info) (Form, error)) (*Expectation, error) {
	if len(data) > proof.MaxSourceBytes {
		return nil, fmt.Errorf("the source has %d bytes; the limit is %d", len(data), proof.MaxSourceBytes)
	}
	if src.DurationMs == 0 || src.DurationMs > proof.MaxDurationMs {
		return nil, fmt.Errorf("the source lasts %d ms; it must be from 1 to %d", src.DurationMs, proof.MaxDurationMs)
	}
	info, err := scanner.Extend(data)
	if err != nil {
		return nil, err
	}
	e := &Expectation{Source: *src, Data: data, Info: info, WorkMs: src.DurationMs}
	if e.Form, err = formOf(&e.Info); err != nil {
		return nil, err
	}
	if src.Frames == 0 {
		if info.Audio.Codec == 0 {
			return nil, errors.New("the source has no audio, and keeps no video frame")
		}
		return e, nil
	}
	if err := e.keep(src); err != nil {
		return nil, err
	}
	return e, watch.Extend(&e.Info)
}

func (e *Expectation) keep(src *proof.Source) error {
	units := e.Info.Video.Units
	if src.Frames > MaxFrames {
		return fmt.Errorf("the source keeps %d frames; the limit is %d", src.Frames, MaxFrames)
	}
	if uint64(src.LeadIn)+uint64(src.Frames) > uint64(len(units)) {
		return fmt.Errorf("the source has %d video frames, too few to skip %d and keep %d", len(units), src.LeadIn, src.Frames)
	}
	e.Shown, e.PreRoll, e.Times = DisplayOrder(units), int(src.LeadIn), make([]mpegts.Time, src.Frames)
	for i := range e.Times {
		e.Times[i] = units[e.Shown[e.PreRoll+i]].PTS
	}
	span, err := Span(units, e.Shown[e.PreRoll:][:src.Frames], src.DurationMs)
	// A cap on the frame rate may count frames in place of reading their timestamps.
	counted := e.Form.Decimator(&e.Info, src.Header().FrameRate, proof.Profile{MaxFrameRate: 1}).Interval * int64(src.Frames-1) / mpegts.TicksPerMs
	e.WorkMs = max(e.WorkMs, span, uint32(min(counted, maxCountedMs)))
	return err
}

// UnstatedMs is how much longer the source lasts than it says, if its last frame begins after the stated end. Sound counts only where there is no picture.
func (e *Expectation) UnstatedMs() uint32 {
	times := e.Times
	if len(times) == 0 {
		for _, unit := range e.Info.Audio.Units {
			times = append(times, unit.PTS)
		}
	}
	count, stated := int64(len(times)), int64(e.Source.DurationMs)*mpegts.TicksPerMs
	if count < 2 || times[count-1].Sub(times[0]) <= stated {
		return 0
	}
	lasts := min(times[count-1].Sub(times[0])*count/(count-1), (proof.MaxDurationMs+OverrunMs)*mpegts.TicksPerMs)
	return uint32((lasts - stated) / mpegts.TicksPerMs)
}

// Span returns the ms from the first to the last of some frames, which are in display order.
// It refuses frames that run too far past the time that they are said to cover, since an encoder spends its bits by their timestamps.
func Span(units []mpegts.AccessUnit, frames []int, statedMs uint32) (uint32, error) {
	span := units[frames[len(frames)-1]].PTS.Sub(units[frames[0]].PTS) / mpegts.TicksPerMs
	if span < 0 || span > int64(statedMs)+OverrunMs {
		return 0, fmt.Errorf("the source's frames span %d ms, but it says that it lasts %d", span, statedMs)
	}
	return uint32(span), nil
}

// DisplayOrder indexes access units by their presentation times.
func DisplayOrder(units []mpegts.AccessUnit) []int {
	order := make([]int, len(units))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Compare(units[a].PTS.Sub(units[0].PTS), units[b].PTS.Sub(units[0].PTS))
	})
	return order
}

// CheckPicture refuses a picture that is too large or too small.
func CheckPicture(p h26x.Picture) error {
	if width := shownWidth(p); max(p.Width, p.Height, width) > MaxSide || min(p.Width, p.Height, width) < 2 {
		return fmt.Errorf("the picture is %dx%d, shown as %dx%d; each side must be from 2 to %d", p.Width, p.Height, width, p.Height, MaxSide)
	}
	return nil
}

// shownWidth is the picture's width in square pixels.
func shownWidth(p h26x.Picture) int {
	return (p.Width*p.PixelWidth + p.PixelHeight/2) / p.PixelHeight
}

// Size returns a rendition's picture.
func (e *Expectation) Size(profile proof.Profile) (width, height int) {
	return e.Form.Size(e.Info.Picture, profile)
}
