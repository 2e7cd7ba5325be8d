package ingest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file hands on the source of a recorded channel's segment that was not listed. It is the one way by which a source is kept.

const (
	// A source is offered every keepRetry, for up to keepFor.
	keepRetry, keepFor = time.Second, 5 * time.Minute
	// keptOwner has all sources that wait, in the memory budget. So they take at most half of what live video leaves. No channel's name has a slash.
	keptOwner = "/kept"
)

var sourcesOffered = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_ingest_kept_sources_total", Help: "Sources of recorded channels' segments that were not listed, by whether a recorder has kept them or they were lost.",
}, []string{"outcome"})

var sourcesKept, sourcesLost = sourcesOffered.WithLabelValues("kept"), sourcesOffered.WithLabelValues("lost")

// A Keeper takes such sources to the recorders' disks.
type Keeper interface {
	// KeepTerms returns "" unless a channel's sources are kept, as far as is known. It never waits.
	// The value changes at each end and each new key, by which a recorder leaves out what came after those.
	KeepTerms(channel string) string
	// KeepSource returns once a source is on disks. It is safe to repeat, and a repeat may succeed after ErrUnavailable or ErrTooFast.
	KeepSource(ctx context.Context, s KeptSource) error
}

// A KeptSource is a whole segment that was not listed.
type KeptSource struct {
	// Source lacks its hash and its signature if it is Delegated.
	Source    proof.Source
	Data      []byte
	Delegated bool
	// Terms are the channel's KeepTerms when the segment began.
	Terms   string
	Encoder Request
}

// KeepTerms is that of the server's Keeper, if it has one.
func (s *Server) KeepTerms(channel string) string {
	if s.Keeper == nil {
		return ""
	}
	return s.Keeper.KeepTerms(channel)
}

// mayBeKept is false for a segment that was listed, or whose sender had no right to have it listed. An upload that has lost its position is judged afresh.
func (f *Flight) mayBeKept() bool {
	if f.Err == nil {
		return f.Result.Gap
	}
	refusals := []error{playview.ErrFenced, ErrUnauthorized, ErrMalformed, ErrTooLarge, ErrNoFunds}
	return !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(f.Err, refusal) }) && (f.part == nil || !LostPosition(f.Err))
}

// keepSource takes a flight that is over, and does not wait. terms are those that its channel had when it began.
func (s *Server) keepSource(f *Flight, terms string) {
	if !f.mayBeKept() {
		return
	}
	whole := f.stream.Snapshot()
	if terms = cmp.Or(terms, s.KeepTerms(f.header.Channel)); terms == "" || whole.Trailer == nil {
		return
	}
	source := KeptSource{Source: f.header.Source(proof.Hash{}, &whole.Trailer.Source), Data: whole.Data, Delegated: true, Terms: terms, Encoder: f.encoder}
	s.keeping.Add(1)
	go func() {
		defer s.keeping.Add(-1)
		if err := s.offerSource(source); err == nil {
			sourcesKept.Inc()
		} else if sourcesLost.Inc(); troubleLog.Allow() {
			slog.Warn("the source of a segment that was not listed could not be kept", "channel", source.Source.Channel, "position", source.Source.Position, "cause", err)
		}
	}()
}

func (s *Server) offerSource(source KeptSource) error {
	memory := s.Memory.Hold(keptOwner)
	if err := memory.Resize(cap(source.Data)); err != nil {
		return err
	}
	defer memory.Release()
	ctx, cancel := context.WithTimeout(context.Background(), keepFor)
	defer cancel()
	for {
		err := s.Keeper.KeepSource(ctx, source)
		if !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrTooFast) || !pace.Sleep(ctx, keepRetry) {
			return err
		}
	}
}

// AwaitKeptSources is for a process that is about to exit, whose broadcasts have finished. It gives the sources that wait a last chance.
func (s *Server) AwaitKeptSources() {
	left, progressed := s.keeping.Load(), time.Now()
	for ; left > 0 && time.Since(progressed) < deadlines.Answer; time.Sleep(pace.Beat) {
		if now := s.keeping.Load(); now < left {
			left, progressed = now, time.Now()
		}
	}
	if left > 0 {
		slog.Warn("the process stops before the sources of some segments that were not listed have been kept", "sources", left)
	}
}
