package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// An arrival is a source as far as it has come. What it has said of a frame stays true, or it fails.
// So a sender whose chunks mislead gets no output, and never one that a replay would contradict.
type arrival struct {
	kind   string
	header proof.Header

	scanner mpegts.Scanner
	watch   validate.Watch
	prefix  segment.Prefix
	info    mpegts.Info
	form    validate.Form
	// shown indexes the pre-roll and then the frames that are sure to be kept, in display order. It is empty until one is kept.
	shown []int
	// whole is set at the end.
	whole *validate.Expectation
}

// hasVideo reports whether video that may be kept has begun.
func (a *arrival) hasVideo() bool {
	if a.whole != nil {
		return a.prefix.Frames > 0
	}
	return a.header.FrameRate > 0 && len(a.info.Video.Units) > 0
}

// kept indexes the frames that are sure to be kept, in display order.
func (a *arrival) kept() []int { return a.shown[len(a.shown)-int(a.prefix.Frames):] }

func (a *arrival) decimator(profile proof.Profile) validate.Decimator {
	return a.form.Decimator(&a.info, a.header.FrameRate, profile)
}

// picked indexes the frames that a rendition is sure to have, in display order.
func (a *arrival) picked(profile proof.Profile) []int {
	if a.prefix.Frames == 0 {
		return nil
	}
	return a.decimator(profile).Pick(a.info.Video.Units, a.kept())
}

func (a *arrival) extend(p segment.Prefix) (err error) {
	if len(p.Data) > proof.MaxSourceBytes {
		return fmt.Errorf("the source has %d bytes; the limit is %d", len(p.Data), proof.MaxSourceBytes)
	}
	if p.Frames > validate.MaxFrames || p.Ms > proof.MaxDurationMs {
		return fmt.Errorf("the source keeps %d frames in %d ms; the limits are %d and %d", p.Frames, p.Ms, validate.MaxFrames, proof.MaxDurationMs)
	}
	if a.info, err = a.scanner.Extend(p.Data); err != nil {
		return err
	}
	if a.form, err = formOf(a.kind, &a.info); err != nil {
		return err
	}
	if a.header.FrameRate == 0 && !a.info.ListsAudio {
		return errors.New("the source has no audio, and keeps no video frame")
	}
	if a.hasVideo() {
		if err := a.watch.Extend(&a.info); err != nil {
			return err
		}
	}
	if p.Frames == 0 {
		return a.advance(p, nil)
	}
	units, sure := a.info.Video.Units, uint64(a.header.LeadIn)+uint64(p.Frames)
	if !a.hasVideo() || sure > uint64(len(units)) {
		return fmt.Errorf("the source has %d video frames, too few to skip %d and keep %d", len(units), a.header.LeadIn, p.Frames)
	}
	shown := validate.DisplayOrder(units)[:sure]
	if _, err := validate.Span(units, shown[a.header.LeadIn:], p.Ms); err != nil {
		return err
	}
	return a.advance(p, shown)
}

// end takes the whole source, of which extend may not have had the last part, or any.
func (a *arrival) end(whole *validate.Expectation) error {
	own := whole.Source.Header()
	if own.LeadIn != a.header.LeadIn || own.FrameRate != a.header.FrameRate || own.KeyframeShare != a.header.KeyframeShare ||
		!bytes.HasPrefix(whole.Data, a.prefix.Data) {
		return errors.New("the source is not the one that was begun")
	}
	if len(a.prefix.Data) > 0 {
		if _, err := a.scanner.Extend(whole.Data); err != nil {
			return err
		}
	}
	a.whole, a.info, a.form = whole, whole.Info, whole.Form
	return a.advance(segment.Prefix{Data: whole.Data, Frames: whole.Source.Frames, Ms: whole.Source.DurationMs}, whole.Shown[:whole.PreRoll+len(whole.Times)])
}

func (a *arrival) advance(p segment.Prefix, shown []int) error {
	if len(p.Data) < len(a.prefix.Data) || p.Frames < a.prefix.Frames || p.Ms < a.prefix.Ms || !slices.Equal(shown[:len(a.shown)], a.shown) {
		return errors.New("the source took back frames or time that an earlier chunk said were kept")
	}
	a.prefix, a.shown = p, shown
	return nil
}
