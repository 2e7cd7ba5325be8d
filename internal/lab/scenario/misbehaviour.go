package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// Misbehaviour says on which jobs a worker follows its strategy. It does the others honestly.
type Misbehaviour struct {
	Share       float64
	From, Until time.Duration
	// Ramp is how long after From the share takes to rise from 0.
	Ramp      time.Duration
	AfterJobs int
	// Rendition is empty for all of them.
	Rendition string
}

// ShareAt returns the probability of cheating on the worker's nth job, and whether it may cheat on that job at all.
func (m Misbehaviour) ShareAt(now time.Duration, n int, profile proof.Profile) (float64, bool) {
	if n <= m.AfterJobs || now < m.From || now >= m.Until || m.Rendition != "" && m.Rendition != profile.Name {
		return 0, false
	}
	if m.Ramp > 0 {
		return m.Share * min(1, float64(now-m.From)/float64(m.Ramp)), true
	}
	return m.Share, true
}

func (g Workers) drawMisbehaviour(r *rand.Rand, warmup time.Duration) Misbehaviour {
	from := time.Duration(math.MinInt64)
	if g.RampS.set {
		from = -warmup
	}
	return Misbehaviour{
		Share: g.Share, From: g.FromS.drawTime(r, from), Until: g.UntilS.drawTime(r, math.MaxInt64), Ramp: g.RampS.drawTime(r, 0),
		AfterJobs: g.AfterJobs, Rendition: g.Rendition,
	}
}

func (g Workers) checkMisbehaviour(name string, need func(bool, string, ...any)) {
	var renditions []string
	for _, profile := range proof.DefaultLadder() {
		renditions = append(renditions, profile.Name)
	}
	need(g.Rendition == "" || slices.Contains(renditions, g.Rendition), "workers.%s.rendition: %q is not one of %v", name, g.Rendition, renditions)
	need(g.RampS.low >= 0, "workers.%s.ramp_s must not be below 0", name)
	need(!g.FromS.set || !g.UntilS.set || g.FromS.high < g.UntilS.low, "workers.%s.until_s must be after from_s", name)
	need(g.Strategy != Honest || !g.UntilS.set && !g.RampS.set && g.Rendition == "",
		"workers.%s: until_s, ramp_s and rendition limit a cheat, so the group needs a strategy", name)
}
