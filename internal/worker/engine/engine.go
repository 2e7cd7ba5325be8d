// Package engine turns a source into renditions, bit for bit the same on every honest worker.
package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// The kinds of engine.
const (
	Builtin = "builtin"
	FFmpeg  = "ffmpeg"
)

// ErrBadSource reports a source of which nothing can be decoded, or that has no well-formed output.
// Any other error of an engine is the machine's own.
var ErrBadSource = errors.New("bad source")

// An Engine makes renditions of a source while it arrives. Their bytes do not depend on how it is cut
// into chunks, or on which renditions are made together. It is safe for concurrent use.
type Engine interface {
	// Start begins renditions of one segment, and never blocks. The callbacks come from any goroutine,
	// never two at once for one Transcoder, and never from inside Start, Write or Close. progress may be nil.
	Start(h *proof.Header, renditions []Rendition, progress Progress) Transcoder
}

// Progress says that every rendition that is still wanted has finished the source up to ms, as far as it can without more input.
// outputs[i] is all of rendition i's output so far. It never changes, and is a prefix of what its Done will get.
type Progress = func(ms uint32, outputs [][]byte)

// A Transcoder takes one source. It lives until it has failed or finished, or until no rendition is wanted.
type Transcoder interface {
	// Write takes all of the source so far. It never blocks.
	Write(p segment.Prefix)
	// Close takes the whole source, which the caller has checked against its statement. It need not follow a Write, and never blocks.
	Close(source *validate.Expectation)
	// Used returns the CPU time so far. It is final once the last Done has been called.
	Used() time.Duration
}

// A Rendition is one output that is wanted.
type Rendition struct {
	// Ctx ends when the output is no longer wanted. Done may then be left out.
	Ctx     context.Context
	Profile proof.Profile
	// InParts says that each of its parts is waited for, and not only its end. It changes no byte.
	InParts bool
	// Done takes an error, which may come before Close, or an output that is whole and has passed Check.
	// It is called at most once. A worker signs what it is given.
	Done func(output []byte, err error)
}

// New returns this machine's engine of the network's kind, bound to the build that is installed now.
// Nothing shows that it works until Identify has run.
func New(network *identity.Network) (Engine, error) {
	switch network.Engine {
	case Builtin:
		return builtin{cost: network.EngineCost}, nil
	case FFmpeg:
		engine, err := findInstallation()
		if err != nil {
			return nil, err
		}
		return engine, nil
	}
	return nil, CheckKind(network.Engine)
}

// CheckKind refuses a name that is not a kind of engine.
func CheckKind(name string) error {
	if name == Builtin || name == FFmpeg {
		return nil
	}
	return fmt.Errorf("unknown engine %q; the network file must name %q or %q", name, Builtin, FFmpeg)
}

// StartWhole begins renditions of a source that is all in hand.
func StartWhole(engine Engine, source *validate.Expectation, renditions []Rendition) Transcoder {
	header := source.Source.Header()
	t := engine.Start(&header, renditions, nil)
	t.Close(source)
	return t
}

// Run makes one rendition, beside any others, and waits for it.
func Run(ctx context.Context, engine Engine, source *validate.Expectation, profile proof.Profile, beside ...proof.Profile) ([]byte, error) {
	outputs, err := runAll(ctx, engine, source, append([]proof.Profile{profile}, beside...)...)
	if err != nil {
		return nil, err
	}
	return outputs[0], nil
}

// runAll makes renditions together, and waits for all of them or for the first error.
func runAll(ctx context.Context, engine Engine, source *validate.Expectation, profiles ...proof.Profile) ([][]byte, error) {
	outputs, renditions, done := make([][]byte, len(profiles)), make([]Rendition, len(profiles)), make(chan error, len(profiles))
	for i, profile := range profiles {
		renditions[i] = Rendition{Ctx: ctx, Profile: profile, Done: func(output []byte, err error) {
			outputs[i] = output
			done <- err
		}}
	}
	StartWhole(engine, source, renditions)
	for range profiles {
		select {
		case err := <-done:
			if err != nil {
				return nil, err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return outputs, nil
}
