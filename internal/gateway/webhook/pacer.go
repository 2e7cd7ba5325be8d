package webhook

import (
	"context"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// The pause after a failure doubles from firstPause to longestPause. The service may ask for up to longestRetryAfter.
const firstPause, longestPause, longestRetryAfter = 500 * time.Millisecond, 8 * time.Second, time.Hour

var failing = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tombola_webhook_failing", Help: "1 if the event webhook did not take the last request.",
})

// A pacer says when the event webhook may next be called, by any of the gateway's senders.
type pacer struct {
	mu    sync.Mutex
	pause time.Duration
	// ours is the end of that pause, and theirs the time that the service asked for.
	ours, theirs time.Time
}

// note takes the answers to one batch, and any one of its errors.
func (p *pacer) note(answers []answer, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if err == nil {
		p.pause = 0
		failing.Set(0)
		return
	}
	failing.Set(1)
	if now.After(p.ours) {
		p.pause = min(max(2*p.pause, firstPause), longestPause)
		p.ours = now.Add(p.pause)
	}
	var wait time.Duration
	for _, a := range answers {
		wait = max(wait, min(a.retryAfter, longestRetryAfter))
	}
	if slices.ContainsFunc(answers, func(a answer) bool { return a.status == http.StatusGone }) {
		wait = math.MaxInt64 / 2
		slog.Error("the event webhook says that it is gone, so it gets nothing more; correct gateway.event_webhook, and restart")
	} else {
		slog.Warn("the event webhook did not take events, which are kept", "error", err, "retry_in", max(wait, p.pause))
	}
	if until := now.Add(wait); until.After(p.theirs) {
		p.theirs = until
	}
}

func (p *pacer) left() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(time.Until(p.ours), time.Until(p.theirs))
}

func (p *pacer) waiting() bool { return p.left() > 0 }

// await reports whether the time has come, as it has not if ctx ended first.
func (p *pacer) await(ctx context.Context) bool {
	for p.waiting() && ctx.Err() == nil {
		pace.Sleep(ctx, p.left())
	}
	return ctx.Err() == nil
}

// mayHurry reports whether the only pause is the gateway's own.
func (p *pacer) mayHurry() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().After(p.theirs)
}
