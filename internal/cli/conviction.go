package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

type convictionCommands struct {
	List     convictionList     `cmd:"" help:"List convictions, starting with those that can still be overturned."`
	Replay   convictionReplay   `cmd:"" help:"Run a conviction's job again on this machine, and say whose output it matches."`
	Overturn convictionOverturn `cmd:"" help:"Lift a ban, and give back the bond and the wins that are held."`
}

// Convicts holds the flags of a command that reads convictions, as the admin or as their operator.
type Convicts struct {
	Operator name `help:"Only those of this operator's workers. Its own key will then do." placeholder:"NAME"`
	Access
}

// read passes on as much of the ledger's state as the convictions need.
func (c Convicts) read(ctx context.Context, do func(context.Context, caller, *tombolav1.InspectResponse) error) error {
	if c.Operator == "" {
		return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
			if ledger.ID.Certificate == nil {
				return misuse("this is not an admin's key; give --operator, to see that operator's convictions")
			}
			state, err := ledger.Inspect(ctx, &tombolav1.InspectRequest{WithoutAccounts: true})
			if err != nil {
				return err
			}
			return do(ctx, ledger, state)
		})
	}
	return c.asAdminOrOperator(ctx, c.Operator, func(ctx context.Context, ledger caller) error {
		o, err := ledger.GetOperator(ctx, &tombolav1.GetOperatorRequest{Operator: string(c.Operator)})
		if err != nil {
			return err
		}
		return do(ctx, ledger, &tombolav1.InspectResponse{Rules: o.Rules, Round: o.Round, RoundUnixMs: o.RoundUnixMs, Workers: o.Workers, Convictions: o.Convictions})
	})
}

type convictionList struct{ Convicts }

type datedConviction struct {
	status.Conviction
	// Time is zero in convictions from before they were dated. HeldUntil is the earliest at which the bond is forfeited.
	Time      time.Time `json:"time,omitzero"`
	HeldUntil time.Time `json:"held_until,omitzero"`
}

type convictionsResult struct {
	Convictions []datedConviction `json:"convictions"`
}

func (r convictionsResult) Print(w io.Writer) {
	fmt.Fprintf(w, "Convictions: %d.\n", len(r.Convictions))
	if len(r.Convictions) > 0 {
		fmt.Fprintln(w, "\nCONVICTED\tOPERATOR\tWHEN\tJOB\tSTATE\tHELD\tREFUNDED\tBURNT\tID")
	}
	for _, c := range r.Convictions {
		if !c.HeldUntil.IsZero() {
			c.State += " until " + date(c.HeldUntil)
		}
		fmt.Fprintf(w, "%.12s\t%s\t%s\t%s/%s/%d\t%s\t%d\t%d\t%d\t%s\n", c.Worker, c.Operator, cmp.Or(date(c.Time), fmt.Sprint("round ", c.Round)),
			c.Channel, c.Rendition, c.Position, c.State, c.Held, c.Refunded, c.Burnt, cmp.Or(c.ID, "-"))
	}
}

func (c convictionList) Run(ctx context.Context, w io.Writer) error {
	return c.read(ctx, func(_ context.Context, _ caller, state *tombolav1.InspectResponse) error {
		records := map[string]*tombolav1.Conviction{}
		for _, record := range state.Convictions {
			records[string(record.Receipt)] = record
		}
		result := convictionsResult{[]datedConviction{}}
		for _, conviction := range status.Convictions(state) {
			record := records[string(conviction.Receipt)]
			dated := datedConviction{Conviction: conviction, Time: manage.RoundTime(state.Rules, record.Round, record.UnixMs, record.Round)}
			if record.HeldUntil > 0 {
				dated.HeldUntil = manage.RoundTime(state.Rules, state.Round, state.RoundUnixMs, record.HeldUntil)
			}
			result.Convictions = append(result.Convictions, dated)
		}
		return c.print(w, result)
	})
}

func convictionID(text string) ([]byte, error) {
	id, err := hex.DecodeString(text)
	if err != nil || len(id) != money.ConvictionIDBytes {
		return nil, misuse("%.80q is not a conviction's ID, which has 32 hex digits; `tombola conviction list` shows them", text)
	}
	return id, nil
}

// convictionOverturn takes an id and not a worker, so that a repeat cannot overturn a later conviction.
type convictionOverturn struct {
	ID string `arg:"" help:"The conviction's ID, as 'conviction list' shows it."`
	Access
}

type overturnResult struct {
	ID       string `json:"id"`
	Worker   string `json:"worker"`
	Operator string `json:"operator"`
}

func (r overturnResult) Print(w io.Writer) {
	lines(w, "Overturned", r.ID, "Worker", r.Worker, "Operator", r.Operator)
}

func (c convictionOverturn) Run(ctx context.Context, w io.Writer) error {
	id, err := convictionID(c.ID)
	if err != nil {
		return err
	}
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		conviction, err := ledger.Overturn(ctx, &tombolav1.OverturnRequest{Id: id})
		if err != nil {
			return err
		}
		return c.print(w, overturnResult{hex.EncodeToString(conviction.Id), hex.EncodeToString(conviction.Worker), conviction.Operator})
	})
}
