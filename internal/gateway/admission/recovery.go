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
	// restored says that the limit has been put back to it. A further cut then proves it wrong.
	restored bool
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
func (g *gauge) restoreKnownGood(one float64) {
	if g.good.estimate <= 0 || over*g.Estimate < g.good.estimate {
		return
	}
	if over*g.limit < g.good.demand {
		g.limit, g.good.restored = over*g.good.demand, true // Channels do not all come back to the gateways that they left.
	}
	g.pace = max(g.pace, g.good.demand+one/2) // Rounding must not keep the last one out.
}
