package report

import (
	"math"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/proof"
)

// Cheats covers the whole run, warm-up included: a cheat caught early is still a cheat.
type Cheats struct {
	// NetGain and BadPerCheat are those of the group that did best.
	CheatFigures
	// SignersNetGain leaves out the groups that only withheld.
	// Those leave no evidence, so they lose no bond, and at best earn nothing.
	SignersNetGain  Number `json:"signers_net_gain"`
	HonestConvicted int    `json:"honest_convicted"`
	// Strategies has the figures of each group of cheats, by its name in the scenario.
	Strategies map[string]*CheatFigures `json:"strategies"`
	Sample     SampleFigures            `json:"sample"`
}

// CheatFigures count keys, so a cheat that came back counts again.
type CheatFigures struct {
	Total  int `json:"total"`
	Caught int `json:"caught"`
	// Attempts is the jobs on which they cheated.
	Attempts           int    `json:"attempts"`
	BadPublished       int    `json:"bad_published"`
	MalformedPublished int    `json:"malformed_published"`
	BadPerCheat        Number `json:"bad_per_cheat"`
	// MaxBanMs is from the earliest that a ban can have taken effect to the worker's last task.
	MaxBanMs  Number `json:"max_ban_ms"`
	Pay       Number `json:"pay"`
	BondsLost Number `json:"bonds_lost"`
	NetGain   Number `json:"net_gain"`

	signs bool
}

// SampleFigures say how often the jobs that cheats took for unchecked were in fact run by another worker.
type SampleFigures struct {
	Guessed int    `json:"guessed"`
	Checked int    `json:"checked"`
	Rate    Number `json:"rate"`
	// Low and High are Wilson's 99.9% interval.
	Low  Number `json:"low"`
	High Number `json:"high"`
}

func (f *facts) cheats() Cheats {
	c := Cheats{Strategies: map[string]*CheatFigures{}}
	convictions := map[proof.Key]uint64{}
	groupOf := func(worker uint32) *CheatFigures { return obtain(c.Strategies, f.run.Workers[worker].Group) }
	lost := map[proof.Key]Number{}
	if f.ledger != nil {
		for _, conviction := range f.ledger.Ledger.Convictions {
			convictions[proof.Key(conviction.Worker)] = conviction.Round
			// Nobody overturns a conviction in the lab, so a bond that is held is lost.
			lost[proof.Key(conviction.Worker)] = Number(conviction.Held + conviction.Refunded + conviction.Burnt)
		}
	}
	active := map[uint32]bool{}
	for _, s := range f.slots {
		for i, t := range s.tasks {
			w := &f.run.Workers[t.worker]
			if w.Honest() {
				continue
			}
			g := groupOf(t.worker)
			active[t.worker] = true
			if ban := f.bans[t.worker]; ban != nil && !f.wasStalled(w.Name, t.at) {
				g.MaxBanMs = max(g.MaxBanMs, ms(t.at-ban.After))
			}
			c.Sample.add(s, i)
			if t.cheated() {
				round, convicted := convictions[w.Key]
				g.signs = g.signs || t.quality != record.Withheld
				g.addAttempt(s, i, t.stands() && (!convicted || round >= uint64(t.book.draw)))
			}
		}
	}
	for i, w := range f.run.Workers {
		_, convicted := convictions[w.Key]
		first := i == 0 || f.run.Workers[i-1].Name != w.Name
		switch {
		case w.Honest() && convicted:
			c.HonestConvicted++
		case !w.Honest() && (first || convicted || active[uint32(i)]):
			g := groupOf(uint32(i))
			if g.Total++; convicted {
				g.Caught++
				g.BondsLost += lost[w.Key]
			}
		}
	}
	c.sum(Number(max(1, f.run.Sample)))
	return c
}

// wasStalled reports whether a worker may have read a frame long after it was sent.
func (f *facts) wasStalled(node string, at record.Time) bool {
	return slices.ContainsFunc(f.faults, func(fault *record.Fault) bool {
		return fault.Node == node && fault.Do == string(scenario.Pause) && at > fault.Began && at < fault.Ended+scenario.Seconds(0.2)
	})
}

func (g *CheatFigures) addAttempt(s *slot, i int, paid bool) {
	t := s.tasks[i]
	if g.Attempts++; paid {
		g.Pay += Number(t.slice.Size)
	}
	// Colluders hand in one output twice.
	first := !slices.ContainsFunc(s.tasks[:i], func(u task) bool { return u.output == t.output && u.rendition == t.rendition })
	if seen := s.seen[t.rendition]; first && seen.listed() && seen.hash == t.output {
		if g.BadPublished++; t.quality != record.Wrong {
			g.MalformedPublished++
		}
	}
}

func (g *SampleFigures) add(s *slot, i int) {
	t := s.tasks[i]
	if !t.guessed {
		return
	}
	g.Guessed++
	if slices.ContainsFunc(s.tasks, func(u task) bool {
		return u.rendition == t.rendition && u.worker != t.worker && u.quality != record.Declined
	}) {
		g.Checked++
	}
}

// sum scales what was counted on a sample of the channels up to all of them.
func (c *Cheats) sum(scale Number) {
	c.NetGain, c.SignersNetGain = unknown, unknown
	for _, g := range c.Strategies {
		g.Pay *= scale
		g.NetGain, g.BadPerCheat = g.Pay-g.BondsLost, scale*ratio(g.BadPublished, g.Total)
		c.Total += g.Total
		c.Caught += g.Caught
		c.Attempts += g.Attempts
		c.BadPublished += g.BadPublished
		c.MalformedPublished += g.MalformedPublished
		c.Pay += g.Pay
		c.BondsLost += g.BondsLost
		c.MaxBanMs, c.BadPerCheat = max(c.MaxBanMs, g.MaxBanMs), max(c.BadPerCheat, g.BadPerCheat)
		if g.Attempts > 0 && (!c.NetGain.finite() || g.NetGain > c.NetGain) {
			c.NetGain = g.NetGain
		}
		if g.signs && (!c.SignersNetGain.finite() || g.NetGain > c.SignersNetGain) {
			c.SignersNetGain = g.NetGain
		}
	}
	const z = 3.29
	s := &c.Sample
	n, p := float64(s.Guessed), float64(s.Checked)/float64(s.Guessed)
	middle, spread := p+z*z/(2*n), z*math.Sqrt(p*(1-p)/n+z*z/(4*n*n))
	s.Rate, s.Low, s.High = Number(p), Number((middle-spread)/(1+z*z/n)), Number((middle+spread)/(1+z*z/n))
}
