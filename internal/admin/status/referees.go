package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/tombola-live/tombola/proof"
)

const notConnected = "not connected"

// A Referee is listed from when it first calls the ledger until its key is revoked.
type Referee struct {
	Name string `json:"name"`
	// Problem is empty while it answers any gateway. It may be Unknown.
	Problem string `json:"problem"`
	// Gateways counts those that it answers.
	Gateways int `json:"gateways"`
}

func (s *Summary) addReferees() {
	links, absence := map[string]int{}, either(s.gatewaysListen(), notConnected, Unknown)
	for _, g := range s.Gateways {
		if !g.Answered {
			continue
		}
		for _, name := range g.Report.RefereeNames {
			links[name]++
		}
	}
	s.Referees = []Referee{}
	for _, node := range s.Versions.Nodes {
		if node.Role == proof.RoleReferee.String() {
			s.Referees = append(s.Referees, Referee{node.Name, either(links[node.Name] > 0, "", absence), links[node.Name]})
		}
	}
	slices.SortFunc(s.Referees, func(a, b Referee) int {
		return cmp.Or(trueFirst(a.Problem != "", b.Problem != ""), cmp.Compare(a.Name, b.Name))
	})
}

// diagnoseReferees takes the names of the gateways that serve, and of those among them that have no referee.
func (s *Summary) diagnoseReferees(serving, unchecked []string) {
	lost := namesOf(s.Referees, func(r Referee) (string, bool) { return r.Name, r.Problem == notConnected })
	if len(unchecked) > 0 {
		s.alert(AtRisk, "referees", "No referee is connected to "+either(len(unchecked) == len(serving), "any gateway", list(unchecked))+".",
			"A cheat cannot be convicted, and a disputed rendition is not listed.", "Start a referee, and check that it reaches the link ports.")
	}
	if len(lost) > 0 && len(unchecked) < len(serving) {
		left := len(s.Referees) - len(lost)
		s.alert(AtRisk, "referees", "Of the referees, "+are(lost, "is", "are")+" not connected.",
			either(left == 1, "If the last one fails too, no cheat can be convicted.", fmt.Sprintf("The other %d have all of the work.", left)),
			"Start it again or read its log. If it is gone for good, run `tombola network revoke referee`.")
	}
}

func (s *Summary) writeReferees(w io.Writer, rows int) {
	table(w, rows, "REFEREE\tSTATE\tGATEWAYS", s.Referees, func(r Referee) []any {
		return []any{r.Name, cmp.Or(r.Problem, "up"), either(r.Problem == Unknown, "-", fmt.Sprint(r.Gateways))}
	})
}
