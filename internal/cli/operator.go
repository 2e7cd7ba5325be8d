package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"strings"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/proof"
)

type operatorCommands struct {
	Create            operatorCreate            `cmd:"" help:"Create an operator. Needs the admin key."`
	Fund              operatorFund              `cmd:"" help:"Add to the balance that an operator's bonds come from. Needs the admin key."`
	List              operatorList              `cmd:"" help:"List operators, with what they have withdrawn. Needs the admin key."`
	Show              operatorShow              `cmd:"" help:"Show an operator's balance and workers."`
	Statement         operatorStatement         `cmd:"" help:"Account for all that an operator has brought in and won."`
	Withdraw          operatorWithdraw          `cmd:"" help:"Take money out, after the unlock period. Needs the operator's key."`
	SetOwner          operatorSetOwner          `cmd:"" help:"Give an operator another key, as when its key is lost or stolen. Needs the admin key."`
	SetCells          operatorSetCells          `cmd:"" help:"Name the cells that an operator's workers serve. Needs the admin key."`
	CancelWithdrawals operatorCancelWithdrawals `cmd:"" help:"Put back the money that is unlocking. Needs the admin key."`
}

type operatorResult struct {
	Name         string               `json:"name"`
	Key          string               `json:"key"`
	KeyFile      string               `json:"key_file,omitempty"`
	Balance      uint64               `json:"balance"`
	Unlocking    uint64               `json:"unlocking"`
	Withdrawn    uint64               `json:"withdrawn"`
	Debt         uint64               `json:"debt,omitempty"`
	Frozen       uint64               `json:"frozen,omitempty"`
	Cells        []uint32             `json:"cells,omitempty"`
	Workers      []workerResult       `json:"workers,omitempty"`
	FormerOwners []manage.FormerOwner `json:"former_owners,omitempty"`
}

func (r operatorResult) Print(w io.Writer) {
	lines(w, "Operator", r.Name, "Public key", r.Key, "Key file", r.KeyFile, "Balance", r.Balance, "Unlocking", r.Unlocking, "Withdrawn", r.Withdrawn, "Debt", debt(r.Debt), "Frozen", frozen(r.Frozen))
	lines(w, "Cells", describeCells(r.Cells))
	printFormerOwners(w, r.FormerOwners)
	if len(r.Workers) > 0 {
		fmt.Fprintln(w, "\nWORKER\tSTANDING\tRATE\tBOND\tPROBATION\tWON")
	}
	for _, k := range r.Workers {
		if k.HeldUntil > 0 {
			k.Standing += ", bond held"
		}
		if cell := describeCell(k.Cell, k.MovingToCell); cell != "" {
			k.Standing += ", cell " + cell
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%d\n", k.Key, k.Standing, k.Rate, k.Bond, k.Probation, k.Won)
	}
}

func describeOperator(o *tombolav1.Operator) operatorResult {
	return operatorResult{
		Name: o.Name, Key: hex.EncodeToString(o.Key), Balance: o.Balance, Unlocking: o.Unlocking, Withdrawn: o.Withdrawn, Debt: o.Debt, Frozen: o.Frozen,
		Cells: o.Cells, FormerOwners: manage.DescribeFormerOwners(o.FormerKeys),
	}
}

func (o Output) printOperator(w io.Writer, operator *tombolav1.Operator, err error) error {
	if err != nil {
		return err
	}
	return o.print(w, describeOperator(operator))
}

type workerResult struct {
	Key          string  `json:"key"`
	Operator     string  `json:"operator"`
	Standing     string  `json:"standing"`
	Rate         uint32  `json:"rate"`
	Bond         uint64  `json:"bond"`
	Probation    uint32  `json:"probation"`
	Won          uint64  `json:"won"`
	Cell         uint32  `json:"cell,omitempty"`
	MovingToCell *uint32 `json:"moving_to_cell,omitempty"`
	// HeldUntil is the round in which a convict's bond and HeldWins are forfeited.
	HeldUntil uint64 `json:"held_until_round,omitempty"`
	HeldWins  uint64 `json:"held_wins,omitempty"`
}

func (r workerResult) Print(w io.Writer) {
	lines(w, "Worker", r.Key, "Operator", r.Operator, "Standing", r.Standing, "Rate", r.Rate, "Bond", r.Bond, "Jobs of probation left", r.Probation, "Won", r.Won,
		"Cell", describeCell(r.Cell, r.MovingToCell))
}

func describeWorker(k *tombolav1.Worker) workerResult {
	return workerResult{
		Key: hex.EncodeToString(k.Key), Operator: k.Operator, Standing: strings.ToLower(strings.TrimPrefix(k.Standing.String(), "STANDING_")),
		Rate: k.Rate, Bond: k.Bond, Probation: k.Probation, Won: k.Won, HeldUntil: k.HeldUntil, HeldWins: k.HeldWins,
		Cell: k.Cell, MovingToCell: k.NextCell,
	}
}

type operatorCreate struct {
	Name  name       `arg:"" help:"The operator."`
	Owner *proof.Key `help:"The operator's public key, from 'key new'. Without it, a key is made in the folder." placeholder:"HEX"`
	Access
}

func (c operatorCreate) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		key, file, err := ownerKey(c.Owner, c.folder().OperatorKey(string(c.Name)))
		if err != nil {
			return err
		}
		operator, err := ledger.CreateOperator(ctx, &tombolav1.CreateOperatorRequest{Name: string(c.Name), Key: key[:]})
		if err != nil {
			return err
		}
		result := describeOperator(operator)
		result.KeyFile = file
		return c.print(w, result)
	})
}

type operatorFund struct {
	Name   name   `arg:"" help:"The operator."`
	Amount uint64 `help:"How much to add." required:"" placeholder:"N"`
	Transfer
	Access
}

func (c operatorFund) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		operator, err := ledger.FundOperator(ctx, &tombolav1.FundOperatorRequest{RequestId: c.ID, Operator: string(c.Name), Amount: c.Amount})
		return c.printOperator(w, operator, err)
	})
}

type operatorShow struct {
	Name name `arg:"" help:"The operator."`
	Access
}

func (c operatorShow) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOperator(ctx, c.Name, func(ctx context.Context, ledger caller) error {
		found, err := ledger.GetOperator(ctx, &tombolav1.GetOperatorRequest{Operator: string(c.Name)})
		if err != nil {
			return err
		}
		result := describeOperator(found.Operator)
		for _, k := range found.Workers {
			result.Workers = append(result.Workers, describeWorker(k))
		}
		return c.print(w, result)
	})
}

type operatorWithdraw struct {
	Name   name   `arg:"" help:"The operator."`
	Amount uint64 `help:"How much to take out." required:"" placeholder:"N"`
	Transfer
	Access
}

func (c operatorWithdraw) Run(ctx context.Context, w io.Writer) error {
	return c.asOperator(ctx, c.Name, func(ctx context.Context, ledger caller) error {
		operator, err := ledger.WithdrawEarnings(ctx, &tombolav1.WithdrawEarningsRequest{RequestId: c.ID, Operator: string(c.Name), Amount: c.Amount})
		return c.printOperator(w, operator, err)
	})
}
