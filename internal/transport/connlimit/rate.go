package connlimit

import (
	"hash/maphash"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// A RateLimiter limits how often each origin may do something. Its memory is fixed:
// origins share 4,096 allowances by a secret hash, so nobody can aim at another's.
type RateLimiter struct {
	seed       maphash.Seed
	allowances [4096]*rate.Limiter
	refused    prometheus.Counter
}

// NewRateLimiter returns one with all allowances full. The name labels its metric.
func NewRateLimiter(name string, perSecond, burst int) *RateLimiter {
	p := &RateLimiter{seed: maphash.MakeSeed(), refused: turnedAway.WithLabelValues(name)}
	for i := range p.allowances {
		p.allowances[i] = rate.NewLimiter(rate.Limit(perSecond), burst)
	}
	return p
}

// Allow spends one of the origin's allowance, if it has any.
func (p *RateLimiter) Allow(origin string) bool {
	ok := p.allowances[maphash.String(p.seed, origin)%uint64(len(p.allowances))].Allow()
	if !ok {
		p.refused.Inc()
	}
	return ok
}
