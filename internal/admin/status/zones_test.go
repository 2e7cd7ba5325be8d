package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/zones"
)

// laidOut has a node for each letter, which is its zone. A dot names none, and a dash does not answer.
func laidOut(ledgers, gateways, ingests, recorders string) *Summary {
	s := new(Summary)
	each := func(letters, role, away string, add func(name, problem string, l zones.Location)) {
		for i, letter := range letters {
			add(fmt.Sprint(role, "-", i+1), either(letter == '-', away, ""), zones.Location{Zone: strings.Trim(string(letter), ".-")})
		}
	}
	each(ledgers, "ledger", noAnswer, func(name, problem string, l zones.Location) {
		s.Ledgers = append(s.Ledgers, LedgerNode{Name: name, Problem: problem, Location: l})
	})
	each(gateways, "gateway", noAnswer, func(name, problem string, l zones.Location) {
		s.Gateways = append(s.Gateways, Gateway{Name: name, Answered: problem == "", Location: l})
	})
	each(ingests, "ingest", reachesNoGateway, func(name, problem string, l zones.Location) {
		s.Ingests = append(s.Ingests, Ingest{Name: name, Problem: problem, Location: l})
	})
	each(recorders, "recorder", absent, func(name, problem string, l zones.Location) {
		s.Recorders = append(s.Recorders, Recorder{Name: name, Problem: problem, Location: l})
	})
	s.findZones()
	s.diagnoseZones()
	return s
}

func TestAlertsNameALayoutThatOneZonesLossWouldStop(t *testing.T) {
	for _, c := range []struct{ ledgers, gateways, ingests, recorders, want string }{
		{"...", "..", ".", "..", ""},
		{"abc", "abc", "", "", ""},
		{"aabbc", "aabbcc", "ab", "aab", ""},
		{"ab-", "abc-", "a-", "a-", ""},
		{"aab", "abc", "", "", "The zone a has 2 of the 3 ledger nodes."},
		{"abc", "ab", "", "", "The zone a has 1 of the 2 gateways."},
		{"abc", "abbc", "", "", "The zone b has 2 of the 4 gateways."},
		{"abc", "abc", "cc", "", "The zone c has 2 of the 2 ingest processes."},
		{"abc", "abc", "", "bb", "The zone b has 2 of the 2 recorders."},
		{"abc", "ab.", "", "a.", "Some nodes name a zone, but gateway-3 and recorder-2 name none."},
	} {
		var got string
		for _, a := range laidOut(c.ledgers, c.gateways, c.ingests, c.recorders).Alerts {
			got += a.What
		}
		assert.Equal(t, c.want, got, "%+v", c)
	}
}

func TestEachCellMustOutlastAZoneByItself(t *testing.T) {
	for _, c := range []struct{ nodes, gateways, want string }{
		{"abc", "abc", ""},
		{"aab", "abc", "The zone a has 2 of the 3 nodes of cell 1."},
		{"abc", "ccb", "The zone c has 2 of the 3 gateways of cell 1."},
		{"ab.", "abc", "Some nodes name a zone, but ledger-3 names none."},
	} {
		s, cell := laidOut("abc", "abcabc", "", ""), laidOut(c.nodes, c.gateways, "", "")
		for _, g := range cell.Gateways {
			g.Cell = 1
			s.Gateways = append(s.Gateways, g)
		}
		s.Cells = []Cell{{Number: 0}, {Number: 1, Nodes: cell.Ledgers}}
		s.findZones()
		s.diagnoseZones()
		var got string
		for _, a := range s.Alerts {
			got += a.What
		}
		assert.Equal(t, c.want, got, "%+v", c)
	}
}

func TestTheTextShowsZonesOnlyIfThereAreAny(t *testing.T) {
	var with, without strings.Builder
	laidOut("aab", "abb", "", "b").writeZones(&with, 10)
	laidOut("...", "..", "", "").writeZones(&without, 10)
	assert.Regexp(t, `a +2 +1 +0 +0\nb +1 +2 +0 +1\n`, with.String())
	assert.Empty(t, without.String())
}
