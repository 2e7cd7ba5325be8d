package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// This file has the alerts about gateways and workers. Each is about one cell, since no other's can take their place.

// gatewaysByCell is in order of the cells' numbers.
func (s *Summary) gatewaysByCell() (cells [][]Gateway) {
	for _, g := range slices.SortedStableFunc(slices.Values(s.Gateways), func(a, b Gateway) int { return cmp.Compare(a.Cell, b.Cell) }) {
		if len(cells) == 0 || cells[len(cells)-1][0].Cell != g.Cell {
			cells = append(cells, nil)
		}
		cells[len(cells)-1] = append(cells[len(cells)-1], g)
	}
	return cells
}

// ofCell is empty in a network that lists no cells.
func (s *Summary) ofCell(number uint32) string {
	return either(len(s.Cells) == 0, "", fmt.Sprint(" of cell ", number))
}

// servingWithNo names the gateways that serve, and of which count is 0.
func servingWithNo(gateways []Gateway, count func(Gateway) int) []string {
	return namesOf(gateways, func(g Gateway) (string, bool) { return g.Name, g.Problem == "" && count(g) == 0 })
}

func servingOf(gateways []Gateway) []string {
	return servingWithNo(gateways, func(Gateway) int { return 0 })
}

func (s *Summary) diagnoseGateways() {
	if len(servingOf(s.Gateways)) == 0 {
		s.alert(Down, "gateways", "No gateway is serving.", "Nobody can broadcast or watch.", howToMendGateways(s.Gateways))
	} else {
		for _, gateways := range s.gatewaysByCell() {
			s.diagnoseCellsGateways(gateways)
		}
	}
	s.diagnoseLastGateways()
	s.diagnoseShortages()
}

func (s *Summary) diagnoseCellsGateways(gateways []Gateway) {
	lost := namesOf(gateways, func(g Gateway) (string, bool) { return g.Name, g.Problem != "" })
	cell, action := gateways[0].Cell, howToMendGateways(gateways)
	switch serving := len(gateways) - len(lost); {
	case serving == 0:
		s.alertNoGateway(s.cell(cell), action)
	case len(lost) > 0 && serving == 1:
		s.alert(AtRisk, "gateways", "Only one gateway"+s.ofCell(cell)+" is left: "+are(lost, "is", "are")+" not serving.",
			"It lists nothing alone, since each segment needs a second copy, until the others are back or removed with `tombola gateway remove`.", action)
	case len(lost) > 0:
		s.alert(AtRisk, "gateways", "Of the gateways"+s.ofCell(cell)+", "+are(lost, "is", "are")+" not serving.",
			fmt.Sprintf("Encoders and viewers must use the other %d%s.", serving, s.ofCell(cell)), action)
	}
}

// diagnoseLastGateways finds each that is alone in its cell because the others have left. Its own row shows no problem.
func (s *Summary) diagnoseLastGateways() {
	state := Degraded
	if len(s.Gateways) == 1 {
		state = Down
	}
	for _, g := range s.Gateways {
		inCell := func(other Gateway) (string, bool) { return other.Name, other.Cell == g.Cell }
		if left := namesOf(s.leftGateways, inCell); len(left) > 0 && len(namesOf(s.Gateways, inCell)) == 1 {
			s.alert(state, "gateways", g.Name+" is alone: "+are(left, "has", "have")+" left.",
				"It lists nothing, since each segment needs a second copy.", "Start another gateway. To do with one copy, run `tombola gateway remove` for each that has left.")
		}
	}
}

// howToMendGateways tells those that do not answer from those that run, and say why they cannot serve.
func howToMendGateways(gateways []Gateway) string {
	var steps []string
	if silent := namesOf(gateways, func(g Gateway) (string, bool) { return g.Name, !g.Answered }); len(silent) > 0 {
		steps = append(steps, "Check whether "+are(silent, "has", "have")+" stopped, hung or been cut off. If one is gone for good, run `tombola network forget gateway`.")
	}
	if unfit := namesOf(gateways, func(g Gateway) (string, bool) { return g.Name, g.Answered && g.Problem != "" }); len(unfit) > 0 {
		steps = append(steps, "Do not restart "+list(unfit)+": a gateway that answers serves again by itself, seconds after an outage ends. Its row says what it lacks.")
	}
	return cmp.Or(strings.Join(steps, " "), "Start the gateways.")
}

// diagnoseFleet says nothing of a cell in which no gateway serves, since only its gateways know who is connected.
func (s *Summary) diagnoseFleet() {
	for _, gateways := range s.gatewaysByCell() {
		if len(servingOf(gateways)) > 0 {
			s.diagnoseCellsWorkers(gateways)
		}
	}
	if serving := servingOf(s.Gateways); len(serving) > 0 {
		s.diagnoseReferees(serving, servingWithNo(s.Gateways, func(g Gateway) int { return g.Referees }))
	}
}

func (s *Summary) diagnoseCellsWorkers(gateways []Gateway) {
	cell, serving := gateways[0].Cell, servingOf(gateways)
	var bonded, connected int
	for _, w := range s.Workers {
		if w.Cell == cell && w.Standing == "active" {
			bonded, connected = bonded+1, connected+min(w.Gateways, 1)
		}
	}
	switch idle := servingWithNo(gateways, func(g Gateway) int { return g.Workers }); {
	case bonded == 0 && s.Totals.Workers > 0: // diagnoseCellsFleet has that.
	case len(idle) == len(serving) || connected == 0 && !s.FundsUnread && len(serving) == len(gateways):
		s.alert(s.ifStopped(s.cell(cell)), "workers", fmt.Sprintf("No worker%s is connected, of %d bonded.", s.ofCell(cell), bonded), "Nothing is transcoded, so live channels get only gaps.",
			"Start the workers, and check that they reach the gateways' link ports and have an approved engine.")
	case len(idle) > 0:
		s.alert(AtRisk, "gateways", "No worker is connected to "+list(idle)+".", "Broadcasts there must move to another gateway"+s.ofCell(cell)+".",
			"Check that workers reach its link port, or add workers.")
	case missingShare*(bonded-connected) >= bonded && connected < bonded:
		s.alert(AtRisk, "workers", fmt.Sprintf("Only %d of %d bonded workers%s are connected.", connected, bonded, s.ofCell(cell)),
			"The network carries fewer channels than it was built for.", "Ask their operators to start them, or to retire them.")
	}
}
