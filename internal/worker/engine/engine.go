// Package engine turns a source into renditions, bit for bit the same on every honest worker.
package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// The kinds of engine.
const (
	Builtin = "builtin"
	FFmpeg  = "ffmpeg"
)

// ErrBadSource reports a source that does not decode cleanly, or has no well-formed output.
// Any other error of an engine is the machine's own.
var ErrBadSource = errors.New("bad source")

// An Engine makes renditions. It is safe for concurrent use.
type Engine interface {
	// Transcode makes renditions of one source. It may block. It calls each Done at most once, from any
	// goroutine, before or after it returns, and may leave out the call once that rendition's Ctx has ended.
	Transcode(source *validate.Expectation, renditions []Rendition)
}

// A Rendition is one output that is wanted.
type Rendition struct {
	// Ctx ends when the output is no longer wanted.
	Ctx     context.Context
	Profile proof.Profile
	// Done takes an error, or an output that is whole and has passed Check. A worker signs what it is given.
	Done func(output []byte, err error)
	// Starved, if set, may be called every StarvedEvery while the run is getting under half of a core.
	Starved func(Starvation)
}

// StarvedEvery is how often an engine looks at the CPU time of a run.
const StarvedEvery = 100 * time.Millisecond

// A Starvation describes a run that its machine is holding back, so that another would finish it sooner.
type Starvation struct {
	// Worked is the CPU time that it has had.
	Worked time.Duration
	// Share is the part of a core that it has had since the last look.
	Share float64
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

// Run makes one rendition and waits for it.
func Run(ctx context.Context, engine Engine, source *validate.Expectation, profile proof.Profile) ([]byte, error) {
	outputs, err := runAll(ctx, engine, source, profile)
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
	engine.Transcode(source, renditions)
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

// checked is the last step of every engine.
func checked(e *validate.Expectation, profile proof.Profile, output []byte) ([]byte, error) {
	if _, err := e.Check(profile, output); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadSource, err)
	}
	return output, nil
}
