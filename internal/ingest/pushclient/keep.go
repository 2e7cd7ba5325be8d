package pushclient

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// This file sends the source of a segment that was not listed, to be kept. Live video comes first: the gap may be the uplink's doing.

// keepEvery lets a backlog of kept sources leave at twice real time.
const keepEvery = deadlines.SegmentLength / 2

// keeping is what a channel's kept sources share. It is safe for concurrent use.
type keeping struct {
	terms atomic.Pointer[string]
	turns *rate.Limiter
	// skipped counts the gateways that have failed, so that the next source does not wait for the same one.
	skipped atomic.Uint32
}

func newKeeping() *keeping {
	k := &keeping{turns: rate.NewLimiter(rate.Every(keepEvery), 1)}
	k.terms.Store(new(string))
	return k
}

// KeepTerms is that of an ingest.Keeper. It goes by the last start or segment that a gateway took.
func (s *Sender) KeepTerms() string { return *s.keeping.terms.Load() }

// SetKeepTerms takes them from a start that went another way.
func (s *Sender) SetKeepTerms(terms string) {
	if terms != s.KeepTerms() {
		s.keeping.terms.Store(new(terms))
	}
}

// Keep is KeepSource of an ingest.Keeper. It signs the source.
func (s *Sender) Keep(ctx context.Context, kept ingest.KeptSource) error {
	s.Sign(&kept.Source, kept.Data)
	return s.keep(ctx, kept, s.bearer)
}

// ForwardKept is Keep for a forwarder. authorization is the value of that header.
func (s *Sender) ForwardKept(ctx context.Context, kept ingest.KeptSource, authorization string) error {
	return s.keep(ctx, kept, []string{authorization})
}

// keep tries one gateway. Its failure does not move the channel's live segments.
func (s *Sender) keep(ctx context.Context, kept ingest.KeptSource, authorization []string) error {
	for again := true; again; again = s.uplink.isQueued() {
		if err := s.keeping.turns.Wait(ctx); err != nil {
			return fmt.Errorf("the uplink had no room for it: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, deadlines.Answer)
	defer cancel()
	skipped, gateways := s.keeping.skipped.Load(), s.route.gateways
	body := push.AppendRecord(nil, &push.Trailer{Source: kept.Source}, kept.Data)
	g := gateways[(s.route.first()+int(skipped))%len(gateways)]
	_, err := s.exchange(ctx, g, &request{path: push.PathKeep, body: body, terms: kept.Terms, authorization: authorization}, func(sign) {})
	if errors.Is(err, ingest.ErrUnavailable) {
		s.keeping.skipped.CompareAndSwap(skipped, (skipped+1)%uint32(len(gateways)))
	}
	return err
}
