package pushclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// This file sends the source of a segment that was not listed, to be kept. Live video comes first: the gap may be the uplink's doing.

const (
	// keepEvery lets a backlog of kept sources leave at twice real time.
	keepEvery = deadlines.SegmentLength / 2
	// A refusal comes only after the bytes have crossed, so the rest after each doubles, up to longestRest.
	longestRest = 16 * time.Second
)

// keeping is what a channel's kept sources share. It is safe for concurrent use.
type keeping struct {
	terms atomic.Pointer[string]
	turns *rate.Limiter

	mu sync.Mutex
	// failures counts the tries that have failed. After the first, sources go to this gateway and not to the live segments'.
	// In an outage those go round all gateways, so a fixed step from theirs could be the dead one every time.
	failures, gateway int
	rest              time.Duration
	restUntil         time.Time
}

// A keepTry says where one goes.
type keepTry struct{ failures, gateway int }

// next takes the live segments' gateway.
func (k *keeping) next(live int) keepTry {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.failures == 0 {
		return keepTry{0, live}
	}
	return keepTry{k.failures, k.gateway}
}

func (k *keeping) isRested() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !time.Now().Before(k.restUntil)
}

// noteAnswer counts tries that were under way together as one.
func (k *keeping) noteAnswer(try keepTry, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case err == nil:
		k.rest = 0
	case try.failures != k.failures:
	case isBroken(err), errors.Is(err, ingest.ErrOtherCell):
		k.failures, k.gateway = k.failures+1, try.gateway+1
	case errors.Is(err, ingest.ErrUnavailable), errors.Is(err, ingest.ErrTooFast):
		k.failures, k.gateway, k.rest = k.failures+1, try.gateway+1, min(max(2*k.rest, keepEvery), longestRest)
		k.restUntil = time.Now().Add(k.rest)
	}
}

func newKeeping() *keeping {
	k := &keeping{turns: rate.NewLimiter(rate.Every(keepEvery), 1)}
	k.terms.Store(new(ingest.UnknownTerms))
	return k
}

// KeepTerms is that of an ingest.Keeper. It goes by the last answer of a gateway that knew the sender.
func (s *Sender) KeepTerms() string { return *s.keeping.terms.Load() }

// SetKeepTerms takes them from a start that went another way.
func (s *Sender) SetKeepTerms(terms string) {
	if terms == push.KeepNothing {
		terms = ""
	}
	if terms != s.KeepTerms() {
		s.keeping.terms.Store(new(terms))
	}
}

// Keep is KeepSource of an ingest.Keeper. It signs the source.
func (s *Sender) Keep(ctx context.Context, kept ingest.KeptSource) error {
	if err := s.AwaitKeepTurn(ctx); err != nil {
		return err
	}
	s.Sign(&kept.Source, kept.Data)
	return s.keep(ctx, &kept, s.bearer)
}

// AwaitKeepTurn returns when a source may leave. A forwarder shares its turns with those that replace it, so choose one afterwards.
// One that becomes urgent goes ahead of its turn, unless gateways refuse or the uplink is full.
func (s *Sender) AwaitKeepTurn(ctx context.Context) error {
	for rested := false; !rested || s.uplink.isQueued(); rested = s.keeping.isRested() {
		if !s.keeping.awaitTurn(ctx) {
			return fmt.Errorf("no gateway took it in time, or the uplink had no room for it: %w", ctx.Err())
		}
	}
	return nil
}

// awaitTurn reports false if ctx ends first.
func (k *keeping) awaitTurn(ctx context.Context) bool {
	urgent := ingest.Urgency(ctx)
	select {
	case <-urgent:
		return pace.Sleep(ctx, pace.Beat)
	default:
	}
	turn := k.turns.Reserve()
	select {
	case <-time.After(turn.Delay()):
		return true
	case <-urgent:
	case <-ctx.Done():
	}
	turn.Cancel()
	return ctx.Err() == nil
}

// ForwardKept is Keep for a forwarder, which has awaited its turn. authorization is the value of that header.
func (s *Sender) ForwardKept(ctx context.Context, kept ingest.KeptSource, authorization string) error {
	return s.keep(ctx, &kept, []string{authorization})
}

// keep tries one gateway. Its failure does not move the channel's live segments.
func (s *Sender) keep(ctx context.Context, kept *ingest.KeptSource, authorization []string) error {
	ctx, cancel := context.WithTimeout(ctx, deadlines.Answer)
	defer cancel()
	try := s.keeping.next(s.route.first())
	body := push.AppendRecord(nil, &push.Trailer{Source: kept.Source}, kept.Data)
	g := s.route.gateways[try.gateway%len(s.route.gateways)]
	_, err := s.timedExchange(ctx, g, &request{path: push.PathKeep, body: body, kept: kept, authorization: authorization}, func(sign) {})
	s.keeping.noteAnswer(try, err)
	return err
}

func describeKept(header http.Header, kept *ingest.KeptSource) {
	age := func(t time.Time) int64 { return min(max(time.Since(t).Milliseconds(), 0), math.MaxUint32) }
	header.Set(push.HeaderKeep, kept.Terms)
	header.Set(push.HeaderKeepAges, fmt.Sprint(age(kept.Came), age(kept.Allowed)))
	if kept.Upload != 0 {
		header.Set(push.HeaderKeepUpload, strconv.FormatUint(kept.Upload, 10))
	}
}
