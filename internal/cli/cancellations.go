package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

type cancelledWithdrawal struct {
	ID     string `json:"id"`
	Amount uint64 `json:"amount"`
}

type cancelledResult struct {
	Cancelled []cancelledWithdrawal `json:"cancelled_withdrawals,omitzero"`
	// MayBePaid are from before a restore, and go on.
	MayBePaid []cancelledWithdrawal `json:"withdrawals_that_may_be_paid,omitzero"`
	// spared is what a repeat of set-owner has left unlocking. The first try may have died before it cancelled that.
	spared uint64
}

func (r cancelledResult) Print(w io.Writer) {
	if r.spared > 0 {
		fmt.Fprintf(w, "Not cancelled\t%d, since this key was the owner's already; if a thief withdrew that, run `cancel-withdrawals`\n", r.spared)
	}
	for _, c := range r.MayBePaid {
		fmt.Fprintf(w, "Not cancelled\twithdrawal %q of %d, which may have been paid before the ledger was restored; "+
			"if your own records show that it was not, run `cancel-withdrawals --id ID --not-paid`\n", c.ID, c.Amount)
	}
	if r.Cancelled != nil && len(r.Cancelled)+len(r.MayBePaid) == 0 {
		fmt.Fprintln(w, "Cancelled\tnothing: no such withdrawal is unlocking")
	}
	for _, c := range r.Cancelled {
		fmt.Fprintf(w, "Cancelled\twithdrawal %q of %d\n", c.ID, c.Amount)
	}
}

// cancelWithdrawals cancels the withdrawal that has an id, or with "" all that are unlocking and cannot have been paid.
func cancelWithdrawals(ctx context.Context, ledger caller, of *tombolav1.ListWithdrawalsRequest, id string, notPaid bool) (cancelledResult, error) {
	result := cancelledResult{Cancelled: []cancelledWithdrawal{}}
	cancel := func(id string) error {
		_, err := ledger.CancelWithdrawal(ctx, &tombolav1.CancelWithdrawalRequest{Account: of.Account, Operator: of.Operator, WithdrawalId: id, NotPaid: notPaid})
		return err
	}
	unlocking, err := ledger.ListWithdrawals(ctx, of)
	if err != nil {
		return result, err
	}
	chosen := slices.DeleteFunc(unlocking.Withdrawals, func(u *tombolav1.ListWithdrawalsResponse_Withdrawal) bool { return id != "" && u.RequestId != id })
	if id != "" && len(chosen) == 0 {
		return result, cancel(id) // The ledger knows whether it is cancelled already.
	}
	for _, u := range chosen {
		if u.MayBePaid && id == "" {
			result.MayBePaid = append(result.MayBePaid, cancelledWithdrawal{u.RequestId, u.Amount})
			continue
		}
		if err := cancel(u.RequestId); err != nil {
			return result, err
		}
		result.Cancelled = append(result.Cancelled, cancelledWithdrawal{u.RequestId, u.Amount})
	}
	return result, nil
}

// Cancellation has the flags that accounts and operators share.
type Cancellation struct {
	ID      string `help:"Cancel only the withdrawal that has this id." placeholder:"ID"`
	NotPaid bool   `help:"With --id: your own records show that it was never paid. One from before a restore needs this."`
	Access
}

// Validate is called by the parser.
func (c Cancellation) Validate() error {
	if c.NotPaid && c.ID == "" {
		return errors.New("--not-paid needs --id: check each withdrawal against your own records")
	}
	return nil
}

func (c Cancellation) cancel(ctx context.Context, w io.Writer, of *tombolav1.ListWithdrawalsRequest) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		result, err := cancelWithdrawals(ctx, ledger, of, c.ID, c.NotPaid)
		return c.printOrFail(w, result, err)
	})
}

type accountCancelWithdrawals struct {
	Name name `arg:"" help:"The account."`
	Cancellation
}

func (c accountCancelWithdrawals) Run(ctx context.Context, w io.Writer) error {
	return c.cancel(ctx, w, &tombolav1.ListWithdrawalsRequest{Account: string(c.Name)})
}

type operatorCancelWithdrawals struct {
	Name name `arg:"" help:"The operator."`
	Cancellation
}

func (c operatorCancelWithdrawals) Run(ctx context.Context, w io.Writer) error {
	return c.cancel(ctx, w, &tombolav1.ListWithdrawalsRequest{Operator: string(c.Name)})
}
