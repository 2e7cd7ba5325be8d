package transcode

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// Limits on a source, beside those of package proof.
const (
	// MaxSide is the longest side of a picture, as coded and as shown.
	MaxSide = 4096
	// MaxFrames bounds the frames of a segment, without its lead-in: 2.5 s at 240 a second.
	MaxFrames = 600
	// overrunMs is how far frames may run past the duration, which sets the price.
	overrunMs = 1000
)

// An Expectation is a source that has been read, and so all that its renditions must have in common with it.
// It keeps the source's bytes, and is safe for concurrent use.
type Expectation struct {
	hash       proof.Hash
	durationMs uint32
	bytes      int
	info       mpegts.Info
	// copies says that the engine passes this video through.
	copies bool
	// shown indexes the video's units in display order. Those from leadIn on are kept, one for each of times.
	shown  []int
	leadIn int
	times  []mpegts.Time
}

// Expect reads a source and holds its statement against its bytes. The caller checks the statement's hash.
func Expect(engine string, src *proof.Source, data []byte) (*Expectation, error) {
	if err := CheckKind(engine); err != nil {
		return nil, err
	}
	if len(data) > proof.MaxSourceBytes {
		return nil, fmt.Errorf("the source has %d bytes; the limit is %d", len(data), proof.MaxSourceBytes)
	}
	if src.DurationMs == 0 || src.DurationMs > proof.MaxDurationMs {
		return nil, fmt.Errorf("the source lasts %d ms; it must be from 1 to %d", src.DurationMs, proof.MaxDurationMs)
	}
	info, err := mpegts.Scan(data)
	if err != nil {
		return nil, err
	}
	if info.Filler && (engine != Builtin || info.Audio.Codec != 0) {
		return nil, errors.New("a load test's filler needs the builtin engine, and has no audio")
	}
	e := &Expectation{hash: src.Hash, durationMs: src.DurationMs, bytes: len(data), info: info, copies: engine == Builtin && !info.Filler}
	if src.Frames == 0 {
		if info.Audio.Codec == 0 {
			return nil, errors.New("the source has no audio, and keeps no video frame")
		}
		return e, nil
	}
	if err := e.keep(src); err != nil {
		return nil, err
	}
	return e, checkPicture(info.Picture)
}

func (e *Expectation) keep(src *proof.Source) error {
	units := e.info.Video.Units
	if src.Frames > MaxFrames {
		return fmt.Errorf("the source keeps %d frames; the limit is %d", src.Frames, MaxFrames)
	}
	if uint64(src.LeadIn)+uint64(src.Frames) > uint64(len(units)) {
		return fmt.Errorf("the source has %d video frames, too few to skip %d and keep %d", len(units), src.LeadIn, src.Frames)
	}
	e.shown, e.leadIn, e.times = displayOrder(units), int(src.LeadIn), make([]mpegts.Time, src.Frames)
	for i := range e.times {
		e.times[i] = units[e.shown[e.leadIn+i]].PTS
	}
	if span := e.times[len(e.times)-1].Sub(e.times[0]) / mpegts.TicksPerMs; span < 0 || span > int64(src.DurationMs)+overrunMs {
		return fmt.Errorf("the source's frames span %d ms, but it says that it lasts %d", span, src.DurationMs)
	}
	return nil
}

func displayOrder(units []mpegts.Unit) []int {
	order := make([]int, len(units))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Compare(units[a].PTS.Sub(units[0].PTS), units[b].PTS.Sub(units[0].PTS))
	})
	return order
}

func checkPicture(p mpegts.Picture) error {
	if width := shownWidth(p); max(p.Width, p.Height, width) > MaxSide || min(p.Width, p.Height, width) < 2 {
		return fmt.Errorf("the picture is %dx%d, shown as %dx%d; each side must be from 2 to %d", p.Width, p.Height, width, p.Height, MaxSide)
	}
	return nil
}

// shownWidth is the picture's width in square pixels.
func shownWidth(p mpegts.Picture) int {
	return (p.Width*p.PixelWidth + p.PixelHeight/2) / p.PixelHeight
}

// size returns a rendition's picture: the source's shape in square pixels, with
// its shorter side at most the profile's height, and both sides even.
func (e *Expectation) size(profile proof.Profile) (width, height int) {
	p := e.info.Picture
	if e.copies {
		return p.Width, p.Height
	}
	width, height = shownWidth(p), p.Height
	short := min(width, height)
	want := max(2, min(short, int(profile.Height))&^1)
	scale := func(side int) int { return min((side*want+short)/(2*short)*2, side&^1) }
	return scale(width), scale(height)
}
