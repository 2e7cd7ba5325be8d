package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// ExpectMark is Expect for the prefix that Extend took last, of which this is the mark. The outline can be extended afterwards.
func (o *Outline) ExpectMark(mark *proof.Mark) (*validate.Expectation, error) {
	e, err := o.Expect(&mark.Source, o.source.prefix.Data)
	if err != nil {
		return nil, err
	}
	// The scanner goes on writing to its own.
	e.Info.Video.Units, e.Info.Audio.Units = slices.Clone(e.Info.Video.Units), slices.Clone(e.Info.Audio.Units)
	return e, nil
}

// ExpectEvidence is Expect for the source that was kept of a disputed job, with its encoded statement.
// The part is nil if the job is for a whole segment.
func ExpectEvidence(network *identity.Network, job *proof.Job, statement, data []byte) (*validate.Expectation, *validate.Part, error) {
	src, part, ok := proof.ParseInput(network.Key, job, statement)
	if !ok {
		return nil, nil, errors.New("its statement is not the one that the job names")
	}
	source, err := Expect(network.Engine, src, data)
	if err != nil || part == nil {
		return source, nil, err
	}
	return source, &validate.Part{Part: *part, Expect: source}, nil
}

// RunToMark makes one rendition's part, beside any others, from a source that stops at the part's mark and never ends.
// So the media that it returns is the same however the source goes on. If the engine wants more input, it waits until ctx ends.
func RunToMark(ctx context.Context, engine Engine, part *validate.Part, profile proof.Profile, beside ...proof.Profile) ([]byte, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var renditions []Rendition
	for _, p := range append([]proof.Profile{profile}, beside...) {
		renditions = append(renditions, Rendition{Ctx: ctx, Profile: p, InParts: true, Done: func(_ []byte, err error) { stop(err) }})
	}
	source, made := &part.Expect.Source, make(chan []byte, 1)
	transcoder := engine.Start(new(source.Header()), renditions, func(_ uint32, outputs [][]byte) {
		if _, finished := part.End(profile, outputs[0]); finished && len(made) == 0 {
			made <- part.Media(profile, outputs[0])
		}
	})
	transcoder.Write(segment.Prefix{Data: part.Expect.Data, Frames: source.Frames, Ms: source.DurationMs})
	select {
	case media := <-made:
		return media, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
