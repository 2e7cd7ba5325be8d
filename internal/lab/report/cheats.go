package report

import (
	"math"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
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
	SignersNetGain Number `json:"signers_net_gain"`
	// WithholdersPayShare is the highest PayShare of those groups.
	WithholdersPayShare Number `json:"withholders_pay_share"`
	HonestConvicted     int    `json:"honest_convicted"`
	// Strategies has the figures of each group of cheats, by its name in the scenario.
	Strategies map[string]*CheatFigures `json:"strategies"`
}

// CheatFigures count keys, so a cheat that came back counts again.
type CheatFigures struct {
	Total  int `json:"total"`
	Caught int `json:"caught"`
	// Attempts is the jobs on which they cheated.
	Attempts           int `json:"attempts"`
	BadPublished       int `json:"bad_published"`
	MalformedPublished int `json:"malformed_published"`
	// BadPerCheat leaves out the keys that never cheated.
	BadPerCheat Number `json:"bad_per_cheat"`
	// WorstCheat names the worker whose key published MaxBadPublished.
	WorstCheat      string `json:"worst_cheat"`
	MaxBadPublished Number `json:"max_bad_published"`
	// MaxSignerNetGain is that of the key that did best, among those that signed anything wrong.
	MaxSignerNetGain Number `json:"max_signer_net_gain"`
	// MaxBanMs is from the earliest that a ban can have taken effect to the worker's last task.
	MaxBanMs Number `json:"max_ban_ms"`
	// MaxFindingMs is the same from a referee's finding, which is much earlier while the money group is away.
	MaxFindingMs Number `json:"max_finding_ms"`
	Pay          Number `json:"pay"`
	BondsLost    Number `json:"bonds_lost"`
	NetGain      Number `json:"net_gain"`
	// PayShare is the value of their valid tickets over that of all, for the jobs that they took and did not do right.
	PayShare Number        `json:"pay_share"`
	Sample   SampleFigures `json:"sample"`
}

// A conduct sums up what one key did.
type conduct struct {
	attempts, bad, malformed int
	// pay is for attempts. Of the price of jobs that were taken and not done right, kept is in valid tickets.
	pay, price, kept       Number
	maxBanMs, maxFindingMs Number
	signs                  bool
	sample                 SampleFigures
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
	convictions := map[proof.Key]*tombolav1.Conviction{}
	if f.ledger != nil {
		for _, conviction := range f.ledger.Ledger.Convictions {
			convictions[proof.Key(conviction.Worker)] = conviction
		}
	}
	conducts := f.conducts(convictions)
	all, groups := newCheatSum(), map[string]*cheatSum{}
	for i, w := range f.run.Workers {
		conviction := convictions[w.Key]
		first := i == 0 || f.run.Workers[i-1].Name != w.Name
		switch {
		case w.Honest() && conviction != nil:
			c.HonestConvicted++
		case !w.Honest() && (first || conviction != nil || conducts[uint32(i)] != nil):
			if groups[w.Group] == nil {
				groups[w.Group] = newCheatSum()
			}
			for _, sum := range []*cheatSum{all, groups[w.Group]} {
				sum.add(w.Name, obtain(conducts, uint32(i)), conviction, Number(max(1, f.run.Sample)))
			}
		}
	}
	c.CheatFigures = all.CheatFigures
	c.NetGain, c.BadPerCheat, c.SignersNetGain, c.WithholdersPayShare = unknown, 0, unknown, unknown
	for name, g := range groups {
		c.Strategies[name], c.BadPerCheat = &g.CheatFigures, max(c.BadPerCheat, g.BadPerCheat)
		if g.Sample.estimate(); g.Attempts > 0 {
			c.NetGain.raise(g.NetGain)
		}
		if g.signs {
			c.SignersNetGain.raise(g.NetGain)
		} else if g.Attempts > 0 {
			c.WithholdersPayShare.raise(g.PayShare)
		}
	}
	c.Sample.estimate()
	return c
}

// conducts has an entry for each cheat's key that was given a task.
func (f *facts) conducts(convictions map[proof.Key]*tombolav1.Conviction) map[uint32]*conduct {
	conducts := map[uint32]*conduct{}
	for _, s := range f.slots {
		for i, t := range s.tasks {
			w := &f.run.Workers[t.worker]
			if w.Honest() {
				continue
			}
			c := obtain(conducts, t.worker)
			if ban := f.bans[t.worker]; ban != nil && !f.wasStalled(w.Name, t.at) {
				c.maxBanMs = max(c.maxBanMs, ms(t.at-ban.After))
			}
			if found, ok := f.found[w.Key]; ok && !f.wasStalled(w.Name, t.at) {
				c.maxFindingMs = max(c.maxFindingMs, ms(t.at-found))
			}
			c.sample.add(s, i)
			conviction := convictions[w.Key]
			c.add(s, i, t.stands() && (conviction == nil || conviction.Round >= uint64(t.book.draw)))
		}
	}
	return conducts
}

// wasStalled reports whether a worker may have read a frame long after it was sent.
func (f *facts) wasStalled(node string, at record.Time) bool {
	return slices.ContainsFunc(f.faults, func(fault *record.Fault) bool {
		return fault.Node == node && fault.Do == string(scenario.Pause) && at > fault.Began && at < fault.Ended+scenario.Seconds(0.2)
	})
}

func (c *conduct) add(s *slot, i int, paid bool) {
	t := s.tasks[i]
	if t.declined() || t.quality == record.Right {
		return
	}
	pay := Number(0)
	if paid {
		pay = Number(t.slice.Size)
	}
	if c.price, c.kept = c.price+Number(t.slice.Size), c.kept+pay; !t.cheated() {
		return
	}
	c.attempts, c.pay, c.signs = c.attempts+1, c.pay+pay, c.signs || t.quality != record.Withheld
	// Colluders hand in one output twice.
	first := !slices.ContainsFunc(s.tasks[:i], func(u task) bool { return u.output == t.output && u.rendition == t.rendition })
	if seen := s.seen[t.rendition]; first && seen.listed() && seen.hash == t.output {
		if c.bad++; t.quality != record.Wrong {
			c.malformed++
		}
	}
}

// A cheatSum adds up keys.
type cheatSum struct {
	CheatFigures
	// cheaters is the keys that are known to have cheated.
	cheaters    int
	price, kept Number
	signs       bool
}

func newCheatSum() *cheatSum {
	return &cheatSum{CheatFigures: CheatFigures{MaxSignerNetGain: unknown}}
}

// add takes one key's conduct on a sample of the channels, which scale brings up to all of them.
func (g *cheatSum) add(name string, c *conduct, conviction *tombolav1.Conviction, scale Number) {
	// Nobody overturns a conviction in the lab, so a bond that is held is lost.
	lost := Number(conviction.GetHeld() + conviction.GetRefunded() + conviction.GetBurnt())
	if g.Total++; conviction != nil {
		g.Caught++
	}
	if c.attempts > 0 || conviction != nil {
		g.cheaters++
	}
	g.Attempts += c.attempts
	g.BadPublished += c.bad
	g.MalformedPublished += c.malformed
	g.Pay += scale * c.pay
	g.BondsLost += lost
	g.Sample.Guessed += c.sample.Guessed
	g.Sample.Checked += c.sample.Checked
	g.price += c.price
	g.kept += c.kept
	g.MaxBanMs, g.MaxFindingMs = max(g.MaxBanMs, c.maxBanMs), max(g.MaxFindingMs, c.maxFindingMs)
	if bad := scale * Number(c.bad); bad > g.MaxBadPublished {
		g.WorstCheat, g.MaxBadPublished = name, bad
	}
	if c.signs {
		g.signs = true
		g.MaxSignerNetGain.raise(scale*c.pay - lost)
	}
	g.NetGain, g.BadPerCheat, g.PayShare = g.Pay-g.BondsLost, scale*ratio(g.BadPublished, max(1, g.cheaters)), g.kept/g.price
}

func (s *SampleFigures) add(at *slot, i int) {
	t := at.tasks[i]
	if !t.guessed {
		return
	}
	s.Guessed++
	if slices.ContainsFunc(at.tasks, func(u task) bool {
		return u.rendition == t.rendition && u.worker != t.worker && u.quality != record.Declined
	}) {
		s.Checked++
	}
}

func (s *SampleFigures) estimate() {
	const z = 3.29
	n, p := float64(s.Guessed), float64(s.Checked)/float64(s.Guessed)
	middle, spread := p+z*z/(2*n), z*math.Sqrt(p*(1-p)/n+z*z/(4*n*n))
	s.Rate, s.Low, s.High = Number(p), Number((middle-spread)/(1+z*z/n)), Number((middle+spread)/(1+z*z/n))
}
