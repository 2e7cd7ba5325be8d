package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/status"
)

type convictionCommands struct {
	List     convictionList     `cmd:"" help:"List convictions, starting with those that can still be overturned."`
	Overturn convictionOverturn `cmd:"" help:"Lift a ban, and give back the bond and the wins that are held."`
}

type convictionList struct {
	Operator string `help:"Only those of this operator's workers." placeholder:"NAME"`
	Access
}

type convictionsResult struct {
	Convictions []status.Conviction `json:"convictions"`
}

func (r convictionsResult) Print(w io.Writer) {
	fmt.Fprintf(w, "Convictions: %d.\n", len(r.Convictions))
	status.WriteConvictions(w, len(r.Convictions), r.Convictions)
}

func (c convictionList) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		state, err := ledger.Inspect(ctx, &tombolav1.InspectRequest{})
		if err != nil {
			return err
		}
		other := func(conviction status.Conviction) bool { return c.Operator != "" && conviction.Operator != c.Operator }
		return c.print(w, convictionsResult{slices.DeleteFunc(status.Convictions(state), other)})
	})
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
	id, err := hex.DecodeString(c.ID)
	if err != nil || len(id) != 16 {
		return misuse("%.80q is not a conviction's ID, which has 32 hex digits; `tombola conviction list` shows them", c.ID)
	}
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		conviction, err := ledger.Overturn(ctx, &tombolav1.OverturnRequest{Id: id})
		if err != nil {
			return err
		}
		return c.print(w, overturnResult{hex.EncodeToString(conviction.Id), hex.EncodeToString(conviction.Worker), conviction.Operator})
	})
}
