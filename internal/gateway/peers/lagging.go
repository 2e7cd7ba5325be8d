package peers

import (
	"fmt"
	"log/slog"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

// A gateway whose link or machine has slowed lists later and later for some seconds before it loses anything.
// In that time it sends new segments to gateways that are much quicker. See journal/decisions/gateways/slowed-gateway.md.

const (
	// A gateway is slow while its mean wait is slowWait or more.
	slowWait = 500 * time.Millisecond
	// It moves channels once that has lasted for slowFor, in which it hears whether another gateway is slow too.
	slowFor = askEvery + 50*time.Millisecond
	// It moves them to gateways that are quickerBy times as quick.
	quickerBy = 3
	// For laggingFor after that, it still counts as slow.
	laggingFor = 20 * time.Second
)

var (
	errLagging = fmt.Errorf("%w: it is much slower than another just now", ingest.ErrUnavailable)
	laggingLog = rate.Sometimes{Interval: laggingFor}
)

// Lagging reports whether this gateway has lately moved channels away for its slowness.
func (w *Watch) Lagging() bool {
	w.survey.mu.Lock()
	defer w.survey.mu.Unlock()
	return time.Since(w.survey.movedAt) < laggingFor
}

// statedWait is the mean wait that others are told. A gateway that is quick only because it has moved channels should get no more.
func (w *Watch) statedWait() time.Duration {
	if w.Lagging() {
		return max(w.MeanWait(), slowWait)
	}
	return w.MeanWait()
}

// ReferIfLagging refuses a segment that has just begun, if this gateway is much slower than the one that the refusal names.
func (w *Watch) ReferIfLagging(h *proof.Header, whole bool) error {
	if w.survey.cameBack(h) || whole {
		return nil
	}
	url := w.survey.quicker(time.Now(), h, w.MeanWait(), w.Channels())
	if url == "" {
		return nil
	}
	laggingLog.Do(func() {
		slog.Warn("this gateway is much slower than others, so it is moving channels to them; check its link and CPU")
	})
	return &ingest.Referral{Err: errLagging, URL: url}
}

// quicker takes this gateway's mean wait, and returns the gateway that a segment should go to, or "".
func (s *survey) quicker(now time.Time, h *proof.Header, wait time.Duration, channels int) (url string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if wait < slowWait {
		s.slowSince = time.Time{}
		return ""
	} else if s.slowSince.IsZero() {
		s.slowSince = now
	}
	isQuicker := func(a answer) bool { return quickerBy*a.wait < wait }
	if now.Sub(s.slowSince) < slowFor || now.Sub(s.movedAt) < betweenMoves(channels) || s.othersAreSlow(isQuicker) {
		return ""
	}
	// A channel that is on air needs only some headroom, however many went before it.
	if url = s.emptiest(1, math.MaxInt, isQuicker); url != "" {
		s.movedAt, s.moves[h.Channel] = now, &move{position: h.Position, at: now}
	}
	return url
}

// A move is a channel's last refusal for this gateway's slowness. It is forgotten after laggingFor.
type move struct {
	position proof.Position
	at       time.Time
	cameBack bool
}

// cameBack reports whether a channel's sender has lately brought a refused segment back, and so has nowhere else to go.
func (s *survey) cameBack(h *proof.Header) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.moves[h.Channel]
	if m != nil && m.position == h.Position {
		m.cameBack = true
	}
	return m != nil && m.cameBack
}

// betweenMoves lets 40 of a gateway's channels move in one segment's time, or half of them if that is more.
func betweenMoves(channels int) time.Duration {
	return deadlines.SegmentLength / time.Duration(max(40, channels/2))
}

// othersAreSlow judges by the answers since this gateway turned slow. If there are none, the trouble is its own link.
func (s *survey) othersAreSlow(isQuicker func(answer) bool) bool {
	quick, slow := 0, 0
	for _, a := range s.answers {
		switch {
		case a.at.Before(s.slowSince):
		case isQuicker(a):
			quick++
		default:
			slow++
		}
	}
	return slow > quick
}
