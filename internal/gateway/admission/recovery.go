package admission

import (
	"slices"
	"time"
)

// A limit rises in small steps, because more demand may be too much. That caution is not needed for a demand that the
// gateway has carried before, once the resource is as large again as it was then.

// A knownGood is a demand that was carried calmly, and the resource's estimate meanwhile.
type knownGood struct {
	demand, estimate float64
	// restoredAt is when the limit was put back to it, or zero. A further cut then proves it wrong.
	restoredAt time.Time
}

// noteKnownGood follows a calm reading. While channels are kept out, a smaller demand does not replace a larger.
func (g *gauge) noteKnownGood(now time.Time) {
	demand := slices.Min(g.demands[:])
	keepsOut := now.Sub(g.wantedAt) <= forgetLimitAfter
	if mean(g.unease[:]) < 1 && (demand >= g.good.demand || !keepsOut) {
		g.good = knownGood{demand: demand, estimate: quantile(g.estimates[:], 0.5)}
	}
}

// restoreKnownGood follows a calm reading too.
func (g *gauge) restoreKnownGood(now time.Time) {
	asLargeAgain := g.good.estimate > 0 && over*g.Estimate >= g.good.estimate
	if asLargeAgain && g.good.restoredAt.IsZero() && over*min(g.limit, g.pace) < g.good.demand {
		g.limit, g.good.restoredAt = max(g.limit, over*g.good.demand), now // Channels do not all come back to the gateways that they left.
	}
}

// restoredPace lets the refused channels in for as long as it takes each to ask once, though their return causes some delay.
func (g *gauge) restoredPace(now time.Time) float64 {
	if now.Sub(g.good.restoredAt) > takesEffect {
		return 0
	}
	return over * g.good.demand
}
