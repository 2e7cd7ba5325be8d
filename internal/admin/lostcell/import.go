package lostcell

import (
	"context"
	"errors"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	standbyv1 "github.com/tombola-live/tombola/api/tombola/standby/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/standby"
)

// Imported counts what the money group was given. It may have had some of that.
type Imported struct {
	Verdicts int `json:"verdicts"`
	Orders   int `json:"orders"`
	Books    int `json:"books"`
}

// importCell does what the cell's leader would have: it reports, hands over, and applies the answers, until nothing is left.
func importCell(ctx context.Context, ledger Ledger, number uint32, m *cell.Machine) (all Imported, _ error) {
	if again := m.RestoreCommand(); again != nil { // The money group may have been restored since it took some.
		m.Apply(again)
	}
	for {
		report, settle := m.Report()
		queued := m.Standby.Request()
		if report == nil && len(queued.Entries) == 0 {
			return all, nil
		}
		taken, err := call(ctx, ledger.ImportCell, &pb.ImportCellRequest{Cell: number, Report: report, Entries: queued.Entries})
		if err != nil {
			return all, err
		}
		if report != nil {
			if taken.Report.GetVerdicts()+taken.Report.GetOrders() == 0 {
				return all, errors.New("the money group cannot take the cell's verdicts or orders yet; if it is paused after a restore, resume it, and run this again")
			}
			all.Verdicts, all.Orders = all.Verdicts+int(taken.Report.Verdicts), all.Orders+int(taken.Report.Orders)
			taken.Report.LifeUnixMs = m.Life()
			m.Apply(cell.Encode(&cellv1.Command{Change: &cellv1.Command_Settle{Settle: settle(taken.Report)}}))
		}
		for _, entry := range queued.Entries {
			all.Books += len(entry.Books)
		}
		answer := &pb.ExchangeStandbyResponse{LifeUnixMs: queued.LifeUnixMs, HandedOver: taken.HandedOver}
		if _, err := m.Standby.Apply(standby.Encode(&standbyv1.Command{Change: &standbyv1.Command_Answer{Answer: answer}})); err != nil {
			return all, err
		}
	}
}
