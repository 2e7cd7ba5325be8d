package engine

import (
	"math"
	"testing"

	"github.com/tombola-live/tombola/internal/worker/turns"
)

// A Design is one way to spread a ladder over cores.
type Design struct {
	Name   string
	Engine Engine
	// Starts has the size of each part of the ladder that is started by itself, and so decodes for itself.
	Starts []int
}

// Designs returns those that BenchmarkWait compares.
func Designs(t testing.TB) []Design {
	with := func(l layout) Engine {
		engine := installed(t)
		engine.layout = l
		return engine
	}
	return []Design{
		{"one-process", with(oneProcess), []int{4}},
		{"one-process-no-cascade", with(layout{0, math.MaxInt, math.MaxInt, 0}), []int{4}},
		{"two-decoders", with(oneProcess), []int{1, 3}},
		{"four-decoders", with(layout{0, math.MaxInt, math.MaxInt, 0}), []int{1, 1, 1, 1}},
		{"pipe-to-each", with(layout{720, 0, 0, 0}), []int{4}},
		{"pipes-by-load", with(overPipes), []int{4}},
	}
}

// Installed returns the engine as a worker would run it.
func Installed(t testing.TB) Engine { return installed(t) }

// WithoutTurns returns an engine that pauses nothing.
func WithoutTurns(t testing.TB) Engine {
	engine := installed(t)
	engine.turns = turns.New(math.Inf(1))
	return engine
}

// ProcessorFlags lets the floor have the engine's scaler.
var ProcessorFlags = processorFlags
