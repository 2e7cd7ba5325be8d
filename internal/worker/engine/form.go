package engine

import (
	"errors"

	"github.com/tombola-live/tombola/internal/media/mpegts"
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
func copiedBytes(e *validate.Expectation, _ proof.Profile) int { return 3 * e.Info.Video.Bytes }

// encodedBytes allows for the encoder's buffer of 2 s. On noise it can overshoot by a little in every macroblock.
func encodedBytes(e *validate.Expectation, profile proof.Profile) int {
	width, height := e.Size(profile)
	return int(profile.Kbps)*(int(e.DurationMs)+validate.OverrunMs+2000)/8 + len(e.Times)*(512+width*height/256)
}
