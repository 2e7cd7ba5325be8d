package status

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// twoCells has a live channel, two gateways and a worker in each. Cell 2 still has the playlist that channel-1 left there.
func twoCells() (*tombolav1.InspectResponse, []*cellReader) {
	network, state := new(identity.Network), &tombolav1.InspectResponse{Operators: []*tombolav1.Operator{{}}}
	readers := []*cellReader{{network: network}}
	for cell := uint32(1); cell <= 2; cell++ {
		channel := fmt.Sprint("channel-", cell)
		state.Cells = append(state.Cells, &tombolav1.Cell{Number: cell, State: tombolav1.Cell_STATE_ACTIVE})
		state.Channels = append(state.Channels, &tombolav1.Channel{Name: channel, Cell: cell})
		state.Workers = append(state.Workers, &tombolav1.Worker{Key: make([]byte, 32), Cell: cell, Standing: tombolav1.Worker_STANDING_ACTIVE})
		r := &cellReader{network: network.OfCell(cell), playlists: []playlist.Summary{{Channel: channel, Live: true, OnAir: true, Next: 100}}}
		for _, name := range []string{"a", "b", "c"} {
			r.nodes = append(r.nodes, LedgerNode{Name: fmt.Sprintf("cell-%d-%s", cell, name), Cell: cell})
			state.Gateways = append(state.Gateways, &tombolav1.Gateway{Name: fmt.Sprint(name, cell), Cell: cell})
		}
		readers = append(readers, r)
	}
	readers[2].playlists = append(readers[2].playlists, playlist.Summary{Channel: "channel-1", Next: 7})
	return state, readers
}

func TestEachTroubleOfACellHasItsAlert(t *testing.T) {
	for what, c := range map[string]struct {
		state  State
		change func(*tombolav1.InspectResponse, *cellReader)
	}{
		"":                                    {"", func(*tombolav1.InspectResponse, *cellReader) {}},
		"In cell 2, cell-2-a is not serving.": {AtRisk, func(_ *tombolav1.InspectResponse, r *cellReader) { r.nodes[0].Problem = noAnswer }},
		"Cell 2 does not answer: 1 of its 3 nodes serve, and it needs 2 that reach each other.": {Degraded, func(_ *tombolav1.InspectResponse, r *cellReader) {
			r.nodes[0].Problem, r.nodes[1].Problem, r.playlistsErr = noAnswer, noAnswer, errNoPlaylists
		}},
		"Cell 2 has not reached the money group.": {AtRisk, func(s *tombolav1.InspectResponse, _ *cellReader) { s.Cells = s.Cells[:1] }},
		"This network file does not list cell 3.": {AtRisk, func(s *tombolav1.InspectResponse, _ *cellReader) {
			s.Cells = append(s.Cells, &tombolav1.Cell{Number: 3, State: tombolav1.Cell_STATE_ACTIVE})
		}},
		"Cell 2 was declared lost, and is not empty yet.": {Degraded, func(s *tombolav1.InspectResponse, _ *cellReader) { s.Cells[1].State = tombolav1.Cell_STATE_EMPTIED }},
		"Cell 2 has no worker.":                           {Degraded, func(s *tombolav1.InspectResponse, _ *cellReader) { s.Workers[1].Cell = 1 }},
		"No gateway of cell 2 is serving.":                {Degraded, func(s *tombolav1.InspectResponse, _ *cellReader) { s.Gateways = s.Gateways[:3] }},
	} {
		state, readers := twoCells()
		c.change(state, readers[2])
		s := Summarize(state, playlistsOf(readers, state.Channels))
		s.addCells(readers, state, true)
		require.Equal(t, 2, s.Totals.Live, "each channel is shown as its own cell has it")
		if s.diagnoseCells(); what == "" {
			require.Empty(t, s.Alerts)
			continue
		}
		require.Len(t, s.Alerts, 1, what)
		require.Equal(t, what, s.Alerts[0].What)
		require.Equal(t, c.state, s.Alerts[0].State, what)
	}
}

func TestANetworkWithOnlyTheLedgersCellListsNone(t *testing.T) {
	state := &tombolav1.InspectResponse{Channels: []*tombolav1.Channel{{Name: "news"}}}
	s := Summarize(state, nil)
	s.addCells([]*cellReader{{network: new(identity.Network)}}, state, true)
	require.Empty(t, s.Cells)
}

func TestRecordersAreCountedInEachCell(t *testing.T) {
	for running, want := range []string{"Channels of cell 2 are to be recorded, and it has no recorder.", "Only one recorder of cell 2 runs.", ""} {
		for _, hasEveryChannel := range []bool{false, true} {
			state, readers := twoCells()
			if hasEveryChannel {
				state.Channels = state.Channels[1:]
			}
			others := &tombolav1.ListRecordersResponse{Recorders: []*tombolav1.Recorder{{Name: "one"}, {Name: "two"}}}
			own := &tombolav1.ListRecordersResponse{Recorders: []*tombolav1.Recorder{{Name: "three"}, {Name: "four"}}[:running], RecordedChannels: 1}
			readers[1].recorders, readers[2].recorders = append(readers[1].recorders, others), append(readers[2].recorders, own)
			s := Summarize(state, playlistsOf(readers, state.Channels))
			s.addRecorders(others, own)
			s.addCells(readers, state, true)
			s.diagnoseRecorders()
			if s.diagnoseCells(); want == "" {
				require.Empty(t, s.Alerts)
				continue
			}
			require.Len(t, s.Alerts, 1, want)
			require.Equal(t, want, s.Alerts[0].What)
		}
	}
}
