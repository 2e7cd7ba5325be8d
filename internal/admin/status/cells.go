package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/witness"
)

// These are problems of cells.
const (
	noQuorum     = "no quorum"
	unregistered = "has not reached the money group"
	unlisted     = "not in this network file"
	halfEmptied  = "lost, and not yet empty"
	emptied      = "emptied"
)

// A Cell is listed only in a network that has one on nodes of its own. Cell 0 is then listed while anything is in it.
type Cell struct {
	Number uint32 `json:"number"`
	// Problem is empty while it lists segments.
	Problem string `json:"problem"`
	// Nodes is empty for cell 0, which is on the ledger's, and for one that is lost.
	Nodes []LedgerNode `json:"nodes"`
	// Serving counts those of its Gateways that do.
	Gateways int `json:"gateways"`
	Serving  int `json:"serving_gateways"`
	// Connected counts those of its Workers that a gateway hears.
	Workers   int `json:"active_workers"`
	Connected int `json:"connected_workers"`
	Channels  int `json:"channels"`
	Live      int `json:"live_channels"`

	// cutOff says that it lists segments, but that its leader does not reach the money group.
	cutOff bool
	// The recorders are those that run.
	recorders, recordedChannels int
}

// Troubled is false for one that has been emptied.
func (c Cell) Troubled() bool { return c.Problem != "" && c.Problem != emptied }

// ReplicaNodes returns the ledger's nodes, and then the cells'.
func (s *Summary) ReplicaNodes() []LedgerNode {
	nodes := slices.Clone(s.Ledgers)
	for _, c := range s.Cells {
		nodes = append(nodes, c.Nodes...)
	}
	return nodes
}

// markUnknown comes before addReports. A channel is unknown unless its cell has just answered.
func (s *Summary) markUnknown(readers []*cellReader) {
	s.answering = map[uint32]bool{}
	for _, r := range readers {
		s.answering[r.network.Cell()] = !r.silent
	}
	for i := range s.Channels {
		if c := &s.Channels[i]; !s.answering[c.Cell] {
			c.Unknown = true
			s.Totals.Unknown++
		}
	}
}

// addCells follows addReports. The readers are in order of number. registered says that the state lists every cell that the money group knows.
func (s *Summary) addCells(readers []*cellReader, state *tombolav1.InspectResponse, registered bool) {
	cells := map[uint32]*Cell{}
	of := func(number uint32) *Cell {
		if cells[number] == nil {
			cells[number] = &Cell{Number: number, Nodes: []LedgerNode{}, Problem: either(number > 0, unlisted, either(readers[0].silent, noQuorum, ""))}
		}
		return cells[number]
	}
	for _, r := range readers[1:] {
		c := of(r.network.Cell())
		c.Nodes, c.Problem = r.nodes, either(r.playlistsErr == nil, "", noQuorum)
		if registered && !slices.ContainsFunc(state.Cells, func(record *tombolav1.Cell) bool { return record.Number == c.Number }) {
			c.Problem = unregistered
		}
		c.recorders, c.recordedChannels = countRecorders(r.recorders)
		c.cutOff = registered && r.held.GetMoneySilentMs() > witness.Lease.Milliseconds()
	}
	for _, record := range state.Cells {
		if c := of(record.Number); record.State != tombolav1.Cell_STATE_ACTIVE {
			c.Nodes, c.Problem = []LedgerNode{}, either(record.State == tombolav1.Cell_STATE_EMPTIED, emptied, halfEmptied)
		}
	}
	if s.Cells = []Cell{}; len(cells) == 0 {
		return
	}
	for _, g := range s.Gateways {
		if of(g.Cell).Gateways++; g.Problem == "" {
			of(g.Cell).Serving++
		}
	}
	for _, w := range s.Workers {
		if w.Standing == "active" {
			of(w.Cell).Workers++
			of(w.Cell).Connected += min(w.Gateways, 1)
		}
	}
	for _, channel := range s.Channels {
		c := of(channel.Cell)
		if c.Channels++; channel.Live {
			c.Live++
		}
		if c.Problem == emptied {
			c.Problem = halfEmptied
		}
	}
	for _, c := range cells {
		s.Cells = append(s.Cells, *c)
	}
	slices.SortFunc(s.Cells, func(a, b Cell) int {
		return cmp.Or(trueFirst(a.Troubled(), b.Troubled()), cmp.Compare(a.Number, b.Number))
	})
}

func countRecorders(answers []*tombolav1.ListRecordersResponse) (running, recordedChannels int) {
	var s Summary
	s.addRecorders(answers...)
	return s.runningRecorders(), int(s.recordedChannels)
}

func (s *Summary) diagnoseCells() {
	for _, c := range s.Cells {
		if alert := s.alertOfCell(c.Number); alert.State != "" {
			s.Alerts = append(s.Alerts, alert)
		}
		if c.Problem != "" {
			continue
		}
		s.diagnoseCellsNodes(c)
		if c.Channels > 0 {
			s.diagnoseCellsFleet(c)
		}
		if c.recordedChannels > 0 && c.recorders < s.runningRecorders() { // The alerts of the whole network cover a cell that has every recorder.
			s.diagnoseCellsRecorders(c)
		}
	}
}

// cell returns a blank one in a network that lists none.
func (s *Summary) cell(number uint32) Cell {
	if at := slices.IndexFunc(s.Cells, func(c Cell) bool { return c.Number == number }); at >= 0 {
		return s.Cells[at]
	}
	return Cell{}
}

// isUncounted reports whether nobody who answers knows a cell's channels.
func (s *Summary) isUncounted(c Cell) bool { return s.FundsUnread && c.Problem != "" }

func (s *Summary) channelsOf(c Cell) string {
	return either(s.isUncounted(c), "channels", fmt.Sprint(c.Channels, " channels"))
}

// ifStopped returns the network's state if a cell lists nothing.
func (s *Summary) ifStopped(c Cell) State {
	switch {
	case len(s.Cells) == 0, c.Channels > 0 && c.Channels == len(s.Channels):
		return Down
	case c.Channels > 0, s.isUncounted(c):
		return Degraded
	}
	return AtRisk
}

// alertOfCell says why nothing is known of a cell's channels. It is blank for one that answers.
func (s *Summary) alertOfCell(number uint32) Alert {
	c := s.cell(number)
	effect := either(c.Channels == 0 && !s.isUncounted(c), "It has no channel.", "Its "+s.channelsOf(c)+" are not listed, and no takedown of one is confirmed.")
	switch c.Problem {
	case unlisted:
		return Alert{AtRisk, fmt.Sprintf("This network file does not list cell %d.", number), "Its nodes and playlists are not shown.", "Copy today's network file here.", "cells"}
	case unregistered:
		return Alert{
			AtRisk, fmt.Sprintf("Cell %d has not reached the money group.", number), "Its gateways wait for it, and no channel can be put there.",
			"Start its nodes, and read their logs. It needs the last upgrade finalized.", "cells",
		}
	case halfEmptied:
		return Alert{s.ifStopped(c), fmt.Sprintf("Cell %d was declared lost, and is not empty yet.", number), effect, fmt.Sprintf("Run `tombola cell empty %d` again.", number), "cells"}
	case noQuorum:
		if number == 0 {
			return Alert{s.ifStopped(c), "Cell 0, which is on the ledger's nodes, does not answer.", effect, howToMendNodes(s.Ledgers), "ledger"}
		}
		serving := len(c.Nodes) - len(notServing(c.Nodes))
		return Alert{
			s.ifStopped(c), fmt.Sprintf("Cell %d does not answer: %d of its %d nodes serve, and it needs %d that reach each other.", number, serving, len(c.Nodes), most(len(c.Nodes))),
			effect, fmt.Sprintf("%s If most of their disks are gone for good, run `tombola cell empty %d`.", howToMendNodes(c.Nodes), number), "cells",
		}
	}
	return Alert{}
}

func (s *Summary) diagnoseCellsNodes(c Cell) {
	lost := notServing(c.Nodes)
	switch spare := len(c.Nodes) - len(lost) - most(len(c.Nodes)); {
	case c.Number == 0:
	case len(lost) > 0:
		s.alert(AtRisk, "ledger", fmt.Sprintf("In cell %d, %s not serving.", c.Number, are(lost, "is", "are")),
			either(spare > 0, fmt.Sprintf("It can lose %d more before its channels stop.", spare), "If another of its nodes fails, its channels stop."), "Start or replace "+list(lost)+".")
	case spare == 0:
		s.alert(AtRisk, "ledger", fmt.Sprintf("Cell %d is one failure from stopping: it needs %d of its %d nodes.", c.Number, most(len(c.Nodes)), len(c.Nodes)),
			"If a node fails, its channels stop.", fmt.Sprintf("Run three or five nodes; see `tombola ledger add --cell %d`.", c.Number))
	}
	if c.cutOff {
		s.alert(AtRisk, "ledger", fmt.Sprintf("Cell %d has lost the money group.", c.Number), "It learns of no new channel or setting, and takedowns there may not be confirmed.",
			"Check the links from its nodes to the ledger's, and their logs.")
	}
}

// diagnoseCellsFleet is about what a cell was never given. Nodes that have failed have their own alerts.
func (s *Summary) diagnoseCellsFleet(c Cell) {
	switch {
	case c.Gateways == 0 && len(s.Gateways) > 0:
		s.alertNoGateway(c, fmt.Sprintf("Start gateways with `gateway.cell` set to %d, or move its channels.", c.Number))
	case c.Gateways == 1 && c.Serving == 1 && len(s.Gateways) > 1:
		s.alert(AtRisk, "gateways", fmt.Sprintf("Cell %d has only one gateway that serves.", c.Number), "If it fails, the cell's channels stop.", "Run three gateways in each cell.")
	}
	if c.Workers == 0 && s.Totals.Workers > 0 {
		s.alert(s.ifStopped(c), "workers", fmt.Sprintf("Cell %d has no worker.", c.Number), "Its live channels get only gaps.", "Give it an operator with `tombola operator set-cells`.")
	}
}

func (s *Summary) alertNoGateway(c Cell, action string) {
	s.alert(s.ifStopped(c), "gateways", fmt.Sprintf("No gateway of cell %d is serving.", c.Number), "Nobody can broadcast or watch its "+s.channelsOf(c)+".", action)
}

func (s *Summary) diagnoseCellsRecorders(c Cell) {
	switch c.recorders {
	case 0:
		s.alert(Degraded, "recorders", fmt.Sprintf("Channels of cell %d are to be recorded, and it has no recorder.", c.Number), "Their broadcasts are not kept.",
			fmt.Sprintf("Start two recorders with `recorder.cell` set to %d.", c.Number))
	case 1:
		s.alert(AtRisk, "recorders", fmt.Sprintf("Only one recorder of cell %d runs.", c.Number), "If it fails, the cell's recordings get gaps.",
			fmt.Sprintf("Start a second recorder with `recorder.cell` set to %d.", c.Number))
	}
}

func (s *Summary) writeCells(w io.Writer, rows int) {
	table(w, rows, "CELL\tSTATE\tGATEWAYS\tWORKERS\tCHANNELS\tLIVE", s.Cells, func(c Cell) []any {
		return []any{c.Number, cmp.Or(c.Problem, "up"), fmt.Sprintf("%d of %d", c.Serving, c.Gateways), either(s.FundsUnread, "-", fmt.Sprintf("%d of %d", c.Connected, c.Workers)), either(s.isUncounted(c), "-", fmt.Sprint(c.Channels)), either(c.Troubled(), "-", fmt.Sprint(c.Live))}
	})
}
