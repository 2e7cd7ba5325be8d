package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/proof"
)

// alertsOfTwoCells gives each gateway a referee and its cell's worker, and then lets change spoil that.
func alertsOfTwoCells(ledger error, change func(reports map[string]*vitals.Report, readers []*cellReader)) (all string) {
	state, readers := twoCells()
	reports := map[string]*vitals.Report{}
	for _, w := range state.Workers {
		w.Key[0] = byte(w.Cell)
	}
	for _, g := range state.Gateways {
		reports[g.Name] = &vitals.Report{Leased: true, Workers: 1, Referees: 1, Linked: []proof.Key{{byte(g.Cell)}}}
	}
	change(reports, readers)
	s := Summarize(state, playlistsOf(readers, state.Channels))
	s.Ledgers = readers[0].nodes
	s.markUnknown(readers)
	s.addReports(reports)
	s.addStandby(heldBy(readers), ledger != nil)
	s.addCells(readers, state, ledger == nil)
	s.diagnose(ledger)
	for _, a := range s.Alerts {
		if a.Table != "ledger" || len(s.Ledgers) > 0 || readers[2].held != nil {
			all += string(a.State) + ": " + a.What + " " + a.Effect + " " + a.Action + "\n"
		}
	}
	return all
}

func TestAlertsCountOnlyTheGatewaysAndWorkersOfTheCellInTrouble(t *testing.T) {
	for want, change := range map[string]func(map[string]*vitals.Report, []*cellReader){
		"^$": func(map[string]*vitals.Report, []*cellReader) {},
		"^at risk: Of the gateways of cell 2, a2 is not serving. Encoders and viewers must use the other 2 of cell 2.*\n$": func(r map[string]*vitals.Report, _ []*cellReader) {
			delete(r, "a2")
		},
		"^at risk: Only one gateway of cell 2 is left.*\n$": func(r map[string]*vitals.Report, _ []*cellReader) {
			delete(r, "a2")
			delete(r, "b2")
		},
		"^degraded: No gateway of cell 2 is serving.* a2, b2 and c2 have stopped.*\n$": func(r map[string]*vitals.Report, _ []*cellReader) {
			delete(r, "a2")
			delete(r, "b2")
			delete(r, "c2")
		},
		"^degraded: No worker of cell 2 is connected, of 1 bonded.*\n$": func(r map[string]*vitals.Report, _ []*cellReader) {
			for _, name := range []string{"a2", "b2", "c2"} {
				r[name].Workers, r[name].Linked = 0, nil
			}
		},
		"at risk: Cell 2 has lost the money group": func(_ map[string]*vitals.Report, cells []*cellReader) {
			cells[2].held = &tombolav1.InspectCellResponse{MoneySilentMs: 9000}
		},
	} {
		require.Regexp(t, want, alertsOfTwoCells(nil, change))
	}
}

func TestInTheFirstSecondsWithoutTheLedgerCellsAreNotSaidToHaveStopped(t *testing.T) {
	alerts := alertsOfTwoCells(errNoQuorum, func(_ map[string]*vitals.Report, cells []*cellReader) {
		cells[0].silent, cells[0].nodes = true, []LedgerNode{{Name: "l1", Problem: noAnswer}, {Name: "l2", Problem: noAnswer}}
	})
	require.Regexp(t, "^at risk: The ledger's money group is silent.* Start or reconnect l1 and l2.*\n$", alerts)
}

func TestASuspendedChannelIsNotLosingVideo(t *testing.T) {
	s := Summary{Channels: []Channel{{Name: "news", Suspended: true, Condition: stranded}}}
	s.diagnoseChannels()
	require.Empty(t, s.Alerts)
}

func TestADeadCellThatNobodyCanCountIsNotSaidToHaveNoChannel(t *testing.T) {
	s := Summary{FundsUnread: true, Cells: []Cell{{Problem: noQuorum}}}
	require.Equal(t, Degraded, s.alertOfCell(0).State)
	require.Contains(t, s.alertOfCell(0).Effect, "Its channels are not listed")
}
