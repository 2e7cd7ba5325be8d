package peers

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file moves channels off a gateway that is avoided. A segment is refused before anything is bought for it, so a move costs no money.
// But the channel's workers and its stored segments stay behind, so it is extra work.

const (
	// verdictPoll is how often a new segment looks whether the other gateways have answered.
	verdictPoll = 5 * time.Millisecond
	// A sender that has brought a refused segment back has nowhere else to go. It is left alone for leftAloneFor.
	leftAloneFor = 20 * time.Second
	// A gateway that is fuller than mostUsed gets no channel that is only late. All of its own would be late then.
	mostUsed = 0.8
	// One that has over mostShares times the mean of channels gets none at all.
	mostShares = 2
	// One delay moves no channel if it leaves the mean under briefDelay, as a freeze of 300 ms does. Such a gateway is no later than others afterwards.
	briefDelay = 45 * time.Millisecond
	// Otherwise the first two each move firstMoves, and each further one twice as many for the same part of the budget, up to mostDoublings times.
	firstMoves, mostDoublings = 32, 5
)

var moves = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_channels_moved_total", Help: "Times that the gateway sent a channel to a quicker one, because it is avoided.",
})

// A move is a channel's last refusal for this gateway's slowness.
type move struct {
	position proof.Position
	at       time.Time
	cameBack bool
}

// An episode is one delay of a gateway that is avoided, with the channels that have moved for it.
type episode struct {
	avoidedSince  time.Time
	number, moved int
}

// mayMove counts one more channel, if the gateway's delays so far and its budget allow that.
func (e *episode) mayMove(own *slowReading, budget *extra.Budget) bool {
	if e.number != own.Episodes() || !e.avoidedSince.Equal(own.avoidedSince) {
		*e = episode{avoidedSince: own.avoidedSince, number: own.Episodes()}
	}
	isChance := e.number < 2 && own.Delay() < briefDelay
	times := 1 << min(max(e.number-2, 0), mostDoublings)
	if isChance || e.moved >= firstMoves*times || !budget.SpendPart(extra.Move, 1/float64(times)) {
		return false
	}
	e.moved++
	return true
}

// ReferIfAvoided refuses a segment that has just begun, and names a steady gateway. It keeps one that is whole, which would have to be sent again.
func (w *Watch) ReferIfAvoided(ctx context.Context, h *proof.Header, whole bool) error {
	if w.survey.cameBack(h) || whole {
		return nil
	}
	verdict := w.Decide(health.Keep, h.Channel).Verdict
	for verdict == health.Wait && pace.Sleep(ctx, verdictPoll) {
		verdict = w.Decide(health.Keep, h.Channel).Verdict
	}
	if verdict != health.Refuse {
		return nil
	}
	if url := w.survey.move(time.Now(), h, w.slow.read(), w.Extra); url != "" {
		return &ingest.Referral{Err: ingest.ErrMoved, URL: url}
	}
	return nil
}

// AdviseIfAvoided returns the gateway that should get the segments after a whole one, or "".
func (w *Watch) AdviseIfAvoided(h *proof.Header) string {
	if w.Decide(health.Keep, h.Channel).Verdict != health.Refuse || w.survey.cameBack(h) {
		return ""
	}
	return w.survey.move(time.Now(), h, w.slow.read(), w.Extra)
}

// move returns the gateway that a channel should go to, or "". One that is on air needs only some headroom, however many went before it.
//
// It is any that is steady beside this one. The emptiest would be one that has lately been avoided itself, and all that are avoided now would fill it at once.
// Where many are slow, the few that are steady must not collect all of their channels either. See journal/decisions/gateways/passing-over-few.md.
func (s *survey) move(now time.Time, h *proof.Header, own *slowReading, budget *extra.Budget) (url string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	losesVideo := own.Cause() == health.FullLink // Channels that stay would be worse than late.
	var near, far []string
	channels := 0
	for _, a := range s.answers {
		channels += a.channels
	}
	for other, a := range s.answers {
		switch {
		case a.avoided, a.headroom <= 0, !own.IsSteady(health.PeerDelay{Delay: a.delay}), !losesVideo && a.used >= mostUsed:
		case a.channels*len(s.answers) > mostShares*channels:
		case s.far[other]:
			far = append(far, other)
		default:
			near = append(near, other)
		}
	}
	if len(near) == 0 {
		near = far
	}
	if len(near) == 0 || !s.episode.mayMove(own, budget) {
		return ""
	}
	s.moves[h.Channel] = &move{position: h.Position, at: now}
	moves.Inc()
	return near[rand.N(len(near))]
}

// cameBack reports whether a channel's sender has lately brought a refused segment back.
func (s *survey) cameBack(h *proof.Header) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.moves[h.Channel]
	if m != nil && m.position == h.Position {
		m.cameBack = true
	}
	return m != nil && m.cameBack
}
