package engine

import (
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// Expect reads a source for that kind of engine, and holds its statement against its bytes. The caller checks the statement's hash.
func Expect(kind string, src *proof.Source, data []byte) (*validate.Expectation, error) {
	if err := CheckKind(kind); err != nil {
		return nil, err
	}
	return validate.Expect(src, data, func(info *mpegts.Info) (validate.Form, error) { return formOf(kind, info) })
}

// formOf says what that kind of engine makes of a source.
func formOf(kind string, info *mpegts.Info) (validate.Form, error) {
	isFiller := info.Descriptors == filler.Descriptor && info.Video.Codec != 0
	switch {
	case isFiller && (kind != Builtin || info.Audio.Codec != 0):
		return validate.Form{}, errors.New("a load test's filler needs the builtin engine, and has no audio")
	case isFiller:
		return validate.Form{Descriptors: filler.Descriptor, VideoBytes: fillerBytes}, nil
	case kind == Builtin:
		return validate.Form{Copied: true, VideoBytes: copiedBytes}, nil
	}
	return validate.Form{VideoBytes: encodedBytes}, nil
}

// copiedBytes allows for the first frame being rewritten, with parameter sets added.
func copiedBytes(_ proof.Profile, x validate.Extent) int { return 3 * x.Bytes }

// encodedBytes allows for the encoder's buffer of 2 s. On noise it can overshoot by a little in every macroblock.
func encodedBytes(profile proof.Profile, x validate.Extent) int {
	width, height := validate.Form{}.Size(x.Picture, profile)
	return int(profile.Kbps)*(int(x.Ms)+validate.OverrunMs+2000)/8 + x.Frames*(512+width*height/256)
}

// An Outline is what a source's first chunk says of all of it.
type Outline struct {
	// Width and Height are the picture's, as it is coded. They are 0 without video.
	Width, Height int

	form    validate.Form
	picture h26x.Picture
	audio   bool
	source  *arrival
}

// Begin reads the first chunk of a source, for that kind of engine. It refuses what Expect would surely refuse.
func Begin(kind string, h *proof.Header, first []byte) (*Outline, error) {
	if err := CheckKind(kind); err != nil {
		return nil, err
	}
	if h.NominalMs == 0 || h.NominalMs > proof.MaxDurationMs {
		return nil, fmt.Errorf("the source lasts %d ms; it must be from 1 to %d", h.NominalMs, proof.MaxDurationMs)
	}
	source := arrival{kind: kind, header: *h}
	if err := source.extend(segment.Prefix{Data: first}); err != nil {
		return nil, err
	}
	// If audio came first, the picture may yet be any.
	o := &Outline{form: source.form, audio: source.info.ListsAudio, source: &source}
	o.picture = h26x.Picture{Width: validate.MaxSide, Height: validate.MaxSide, PixelWidth: 1, PixelHeight: 1}
	if source.hasVideo() {
		o.picture = source.info.Picture
		o.Width, o.Height = o.picture.Width, o.picture.Height
	}
	return o, nil
}

// Extend reads a longer start of the source, and refuses what a worker would. It is for one goroutine, and others may call MaxBytes meanwhile.
func (o *Outline) Extend(p segment.Prefix) error { return o.source.extend(p) }

// MaxBytes bounds an honest output of a prefix that Extend has taken. It only grows.
func (o *Outline) MaxBytes(profile proof.Profile, p segment.Prefix) int {
	x := validate.Extent{Picture: o.picture, Frames: int(min(p.Frames, validate.MaxFrames)), Bytes: len(p.Data), Ms: min(p.Ms, proof.MaxDurationMs)}
	if o.audio {
		x.AudioBytes = 2 * len(p.Data) // A frame has a packet or more in the source, and gains one at most.
	}
	return o.form.MaxBytes(profile, x)
}
