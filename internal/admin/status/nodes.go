package status

import (
	"cmp"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/proof"
)

const noAnswer = "no answer"

// A Gateway is one that has ever started.
type Gateway struct {
	Name   string `json:"name"`
	URL    string `json:"url"`
	Absent bool   `json:"absent"`
	// Problem is empty while it serves.
	Problem string `json:"problem"`
	// Unless it Answered, the figures below are unknown.
	Answered   bool           `json:"answered"`
	Workers    int            `json:"workers"`
	Referees   int            `json:"referees"`
	HeldBytes  uint64         `json:"held_bytes"`
	LastMinute vitals.Figures `json:"last_minute"`
	// Record has its link address.
	Record *tombolav1.Gateway `json:"-"`
	// Report is nil if it did not answer.
	Report *vitals.Report `json:"-"`
}

// A LedgerNode is a member of the ledger, as it describes itself.
type LedgerNode struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Problem is empty while it serves every group.
	Problem string `json:"problem"`
	Round   uint64 `json:"round"`
	// Leads has the numbers of groups; 0 is money.
	Leads []uint32 `json:"leads"`
}

func ledgerNode(member *tombolav1.Member, answer *tombolav1.GetNodeResponse) LedgerNode {
	node := LedgerNode{Name: cmp.Or(member.Name, answer.GetName()), Address: member.Address, Round: answer.GetRound(), Leads: []uint32{}}
	if answer == nil {
		node.Problem = noAnswer
	}
	for _, g := range answer.GetGroups() {
		if g.Leading {
			node.Leads = append(node.Leads, g.Id)
		}
		if !g.Serving {
			node.Problem = "recovering, or without a leader"
		}
	}
	return node
}

// addReports adds what only gateways know: waits, and who is connected.
func (s *Summary) addReports(reports map[string]*vitals.Report) {
	var recent []vitals.Traffic
	links := map[proof.Key]int{}
	for i := range s.Gateways {
		g := &s.Gateways[i]
		if g.Report = reports[g.Name]; g.Report == nil {
			g.Problem = cmp.Or(g.Problem, noAnswer)
			continue
		}
		r := g.Report
		g.Answered = true
		g.Problem, g.Workers, g.Referees, g.HeldBytes = cmp.Or(r.Problem, g.Problem), r.Workers, r.Referees, r.HeldBytes
		g.LastMinute = vitals.Combine(r.Recent)
		recent = append(recent, r.Recent)
		s.addTroubles(r)
		for _, key := range r.Linked {
			links[key]++
		}
	}
	s.LastMinute = vitals.Combine(recent...)
	slices.SortStableFunc(s.Gateways, func(a, b Gateway) int { return trueFirst(a.Problem != "", b.Problem != "") })

	connected := map[string]int{}
	for i := range s.Workers {
		w := &s.Workers[i]
		if w.Gateways = links[w.Key]; w.Gateways > 0 && w.Standing == "active" {
			connected[w.Operator]++
			s.Totals.Connected++
		}
	}
	for i := range s.Operators {
		s.Operators[i].Connected = connected[s.Operators[i].Name]
	}
	s.assess()
}

// addTroubles keeps each channel's newest.
func (s *Summary) addTroubles(r *vitals.Report) {
	for i := range s.Channels {
		c := &s.Channels[i]
		c.StallMs = max(c.StallMs, r.Stalls[c.Name])
		if t, ok := r.Troubles[c.Name]; ok && (c.Trouble == nil || t.AgeMs < c.Trouble.AgeMs) {
			c.Trouble = &t
		}
	}
}
