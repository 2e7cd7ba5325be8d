package status

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// rerunFactor is what checks and hedges are taken to add to a channel's price.
const rerunFactor = 1.08

// An order is what a live channel buys of each segment.
type order struct {
	ladder []proof.Profile
	// factor is rerunFactor, and more if the channel has raised its check rate.
	factor float64
}

func orderOf(c *tombolav1.Channel, renditions []proof.Profile) order {
	extraChecks := max(c.Settings.GetCheckPercent(), money.LeastCheckPercent) - money.LeastCheckPercent
	return order{proof.Transcoded(renditions), rerunFactor + float64(extraChecks)/100}
}

// Summarize joins the money group's state, channels included, with the playlist groups'.
func Summarize(state *tombolav1.InspectResponse, playlists []playlist.Summary) *Summary {
	s := join(state, playlists)
	s.assess()
	return s
}

// join leaves it to addReports to assess the rows.
func join(state *tombolav1.InspectResponse, playlists []playlist.Summary) *Summary {
	s := &Summary{Round: state.Round, Totals: Totals{Funded: state.Funded, Burnt: state.Burnt, Fund: fundOf(state.Fund)}, Gateways: []Gateway{}, Cells: []Cell{}, restore: restoreStateOf(state)}
	s.roundMs = uint64(state.Rules.GetRoundMs())
	for _, g := range state.Gateways {
		if g.Left {
			s.leftGateways = append(s.leftGateways, Gateway{Name: g.Name, Cell: g.Cell})
			continue
		}
		s.Gateways = append(s.Gateways, Gateway{
			Name: g.Name, URL: g.Url, Cell: g.Cell, Record: g, Absent: g.Absent, Problem: either(g.Absent, "absent", ""),
			silentMs: (state.Round - state.GatewaysHeard[g.Name]) * s.roundMs,
		})
	}
	slices.SortStableFunc(s.Gateways, func(a, b Gateway) int { return trueFirst(a.Absent, b.Absent) })
	s.Ingests = ingestsOf(state)
	s.addOperators(state)
	s.addEngines(state.Engines)
	s.addChannels(state, playlists)
	s.addAccounts(state)
	s.frozen = frozenIn(state)
	s.Convictions = Convictions(state)
	return s
}

func (s *Summary) addChannels(state *tombolav1.InspectResponse, playlists []playlist.Summary) {
	byName := make(map[string]playlist.Summary, len(playlists))
	for _, p := range playlists {
		byName[p.Channel] = p
	}
	suspended := map[string]bool{}
	for _, a := range state.Accounts {
		if a.Suspended {
			suspended[a.Name] = true
		}
	}
	s.Channels = make([]Channel, 0, len(state.Channels))
	for _, c := range state.Channels {
		if c.Deleted {
			continue
		}
		p := byName[c.Name]
		s.Channels = append(s.Channels, Channel{
			Name: c.Name, Account: c.Account, Cell: c.Cell, Live: p.Live, Next: p.Next, Listed: uint64(p.Next - p.First), Gaps: p.Gaps,
			Silent: p.Live && !p.OnAir, Suspended: c.Suspended || suspended[c.Account], order: orderOf(c, p.Ladder), lostMs: p.LostMs,
			Private: c.Settings.GetPrivate(),
		})
		if p.Live {
			s.Channels[len(s.Channels)-1].Viewers = state.Audiences[c.Name].GetViewers()
			s.Totals.Live++
			s.Totals.Gaps += int(p.Gaps)
			s.Totals.WithGaps += int(min(p.Gaps, 1))
		}
	}
}

func (s *Summary) addAccounts(state *tombolav1.InspectResponse) {
	rates := map[uint32]ticket.Rate{}
	s.Accounts = make([]Account, 0, len(state.Accounts))
	for _, a := range state.Accounts {
		if s.Totals.Paid += a.Paid; a.Deleted {
			continue
		}
		rate, ok := rates[a.RateCap]
		if !ok {
			rate = meanRate(state.Workers, a.RateCap)
			rates[a.RateCap] = rate
		}
		s.Accounts = append(s.Accounts, Account{
			Name: a.Name, Deposit: a.Deposit, Reserve: a.Reserve, Escrow: a.Escrow, Paid: a.Paid,
			Repaid: a.Repaid, Owed: a.Owed, RateCap: a.RateCap, OnDemand: a.OnDemandDefault, Unfunded: a.Funded == 0, Suspended: a.Suspended, rate: rate,
		})
	}
}

// addSpending works out how fast each deposit falls. owners has each channel's account, or nil.
func (s *Summary) addSpending(owners []*Account) {
	for i := range s.Accounts {
		a := &s.Accounts[i]
		a.Live, a.Unmeasured, a.perSecond, a.needs, a.PerHour, a.LastsSeconds = 0, 0, 0, 0, 0, nil
	}
	for i, a := range owners {
		switch c := &s.Channels[i]; {
		case a == nil || !c.Live:
		case c.feedSummary.Ms == 0:
			a.Live, a.Unmeasured, a.needs = a.Live+1, a.Unmeasured+1, a.needs+c.order.perSecond(a.rate)
		default:
			cost := c.order.factor * 1000 * float64(c.feedSummary.Price) / float64(c.feedSummary.Ms)
			a.Live, a.perSecond, a.needs = a.Live+1, a.perSecond+cost, a.needs+cost
		}
	}
	for i := range s.Accounts {
		if a := &s.Accounts[i]; a.perSecond > 0 {
			a.PerHour, a.LastsSeconds = uint64(a.perSecond*3600+0.5), new(uint64(a.funds()/a.perSecond))
		}
	}
	ordinary, byRate := order{proof.DefaultLadder(), rerunFactor}, map[ticket.Rate]float64{}
	for _, a := range owners {
		if a != nil && a.Live == 0 && a.needs == 0 {
			if byRate[a.rate] == 0 {
				byRate[a.rate] = ordinary.perSecond(a.rate)
			}
			a.needs = byRate[a.rate]
		}
	}
}

// funds is what it has left to spend. The gateways' word is newer than the ledger's, so the escrow bounds it.
func (a *Account) funds() float64 { return float64(a.Deposit) + float64(min(a.unspent, a.Escrow)) }

// recallCosts gives a live channel that has listed nothing lately the cost that it last had.
func (s *Summary) recallCosts() {
	last := s.costs
	s.costs = map[string]vitals.FeedSummary{}
	for i := range s.Channels {
		c := &s.Channels[i]
		if c.feedSummary.Ms == 0 {
			c.feedSummary.Price, c.feedSummary.Ms = last[c.Name].Price, last[c.Name].Ms
		}
		if c.Live || c.Unknown {
			s.costs[c.Name] = c.feedSummary
		}
	}
}

// perSecond guesses what an order costs.
func (o order) perSecond(rate ticket.Rate) float64 {
	ordinary := work.Reference // The ledger does not know a channel's source.
	ordinary.Jobs = len(o.ladder)
	all, _ := ordinary.Prices(rate, o.ladder)
	return o.factor * float64(all) / 2
}

// meanRate averages the workers that a cap allows. With none, the cap is the only guide.
func meanRate(workers []*tombolav1.Worker, rateCap uint32) ticket.Rate {
	var sum, count uint64
	for _, w := range workers {
		if w.Standing == tombolav1.Worker_STANDING_ACTIVE && w.Rate <= rateCap {
			sum, count = sum+uint64(w.Rate), count+1
		}
	}
	if count == 0 {
		return ticket.Rate(rateCap)
	}
	return ticket.Rate(sum / count)
}

func (s *Summary) addOperators(state *tombolav1.InspectResponse) {
	byName := make(map[string]*Operator, len(state.Operators))
	s.Operators = make([]Operator, len(state.Operators))
	for i, o := range state.Operators {
		s.Operators[i] = Operator{Name: o.Name, Balance: o.Balance}
		byName[o.Name] = &s.Operators[i]
	}
	s.Workers = make([]Worker, len(state.Workers))
	for i, w := range state.Workers {
		s.Workers[i] = Worker{
			Operator: w.Operator, Cell: w.Cell, Standing: strings.ToLower(strings.TrimPrefix(w.Standing.String(), "STANDING_")),
			Probation: w.Probation, Rate: w.Rate, Bond: w.Bond, Won: w.Won, BondHeld: w.HeldUntil > 0,
		}
		copy(s.Workers[i].Key[:], w.Key)
		o := byName[w.Operator]
		if w.HeldUntil > 0 {
			o.Held += w.Bond
			s.Totals.Held += w.Bond
		} else {
			o.Bonded += w.Bond
		}
		o.Won += w.Won
		switch w.Standing {
		case tombolav1.Worker_STANDING_ACTIVE:
			s.Totals.Workers++
			o.Active++
			o.Probation += int(min(w.Probation, 1))
		case tombolav1.Worker_STANDING_BANNED:
			o.Banned++
		default:
			o.Retired++
		}
	}
	s.sortWorkers()
	slices.SortFunc(s.Operators, func(a, b Operator) int {
		return cmp.Or(cmp.Compare(b.Banned, a.Banned), cmp.Compare(b.Active, a.Active), cmp.Compare(a.Name, b.Name))
	})
}

func (s *Summary) sortWorkers() {
	slices.SortStableFunc(s.Workers, func(a, b Worker) int { return cmp.Compare(a.urgency(), b.urgency()) })
}

// Convictions lists those that can still be overturned first, and otherwise the newest.
func Convictions(state *tombolav1.InspectResponse) []Conviction {
	seconds := func(rounds uint64) uint64 { return rounds * uint64(state.Rules.GetRoundMs()) / 1000 }
	heldWins := map[string]uint64{}
	for _, w := range state.Workers {
		if w.HeldWins > 0 {
			heldWins[string(w.Key)] = w.HeldWins
		}
	}
	all := make([]Conviction, len(state.Convictions))
	for i, c := range state.Convictions {
		// The ledger decoded and checked both before it convicted.
		var receipt, verdict proof.Receipt
		_ = canon.Unmarshal(c.Receipt, &receipt)
		_ = canon.Unmarshal(c.Verdict, &verdict)
		all[i] = Conviction{
			ID: hex.EncodeToString(c.Id), State: either(c.Overturned, "overturned", "forfeited"),
			Worker: hex.EncodeToString(c.Worker), Operator: c.Operator, Round: c.Round,
			AgeSeconds: seconds(state.Round - c.Round),
			Referee:    verdict.Worker, Source: receipt.Job.Source, Engine: receipt.Job.Engine,
			Channel: receipt.Job.Channel, Position: receipt.Job.Position, Rendition: receipt.Job.Profile.Name,
			Wrong: receipt.Output, Right: verdict.Output, Receipt: c.Receipt, Verdict: c.Verdict,
			Refunded: c.Refunded, Burnt: c.Burnt, Held: c.Held,
		}
		if c.HeldUntil > 0 {
			all[i].State, all[i].HeldWins, all[i].SecondsLeft = "held", heldWins[string(c.Worker)], seconds(c.HeldUntil-state.Round)
		}
	}
	slices.SortStableFunc(all, func(a, b Conviction) int {
		return cmp.Or(trueFirst(a.State == "held", b.State == "held"), cmp.Compare(b.Round, a.Round))
	})
	return all
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}
