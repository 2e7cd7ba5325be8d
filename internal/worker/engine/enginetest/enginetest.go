// Package enginetest helps to write stand-ins for an engine.
package enginetest

import (
	"time"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// AtClose is a Transcoder that shows no progress. It is called with the whole source, on a goroutine of its own.
type AtClose func(source *validate.Expectation)

// Write implements engine.Transcoder.
func (AtClose) Write(segment.Prefix) {}

// Close implements engine.Transcoder.
func (f AtClose) Close(source *validate.Expectation) { go f(source) }

// Used implements engine.Transcoder.
func (AtClose) Used() time.Duration { return 0 }
