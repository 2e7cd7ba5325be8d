package cli

import (
	"context"
	"fmt"
	"io"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
)

type fundCommands struct {
	Show     fundShow     `cmd:"" help:"Show the fund, and the accounts that it owes."`
	Add      fundAdd      `cmd:"" help:"Add money. It first repays what is owed and approved."`
	Withdraw fundWithdraw `cmd:"" help:"Take money out."`
	Limit    fundLimit    `cmd:"" help:"Set what an account gets without approval."`
	Approve  fundApprove  `cmd:"" help:"Approve refunds that an account is owed, and then an advance for its arrears."`
	Deny     fundDeny     `cmd:"" help:"Deny refunds that wait for approval, for good."`
	Trust    fundTrust    `cmd:"" help:"Repay an account's later refunds without approval. Only for one that runs no workers."`
	Distrust fundDistrust `cmd:"" help:"Undo that."`
}

type fundResult manage.Fund

func (r fundResult) Print(w io.Writer) {
	l := r.Limits
	lines(w, "Balance", r.Balance, "Owed", describeOwed(r.Owed, r.Unapproved), "Advanced", r.Advanced, "Arrears", unlessZero(r.Arrears),
		"Funded in all", r.Funded, "From forfeits", r.Forfeits, "Repaid", r.Repaid, "Denied", r.Denied, "Withdrawn", r.Withdrawn,
		"Pledges sold", unlessZero(r.PledgesSold), "Pledges won", unlessZero(r.PledgesWon),
		"Without approval", fmt.Sprintf("%d plus %d%% of an account's charges, at a rate of up to %d", *l.Allowance, *l.SharePercent, *l.MaxRate))
}

func describeOwed(owed, unapproved uint64) string {
	if unapproved == 0 {
		return fmt.Sprint(owed)
	}
	return fmt.Sprintf("%d, of which %d waits for staff's approval", owed, unapproved)
}

type fundStatement manage.FundStatement

func (r fundStatement) Print(w io.Writer) {
	if fundResult(r.Fund).Print(w); len(r.Accounts) > 0 {
		fmt.Fprintln(w, "\nACCOUNT\tOWED\tUNAPPROVED\tADVANCED\tPAID\tREPAID\tARREARS")
	}
	for _, a := range r.Accounts {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n", a.Name, a.Owed, a.Unapproved, a.Advanced, a.Paid, a.Repaid, a.Arrears)
	}
}

type fundShow struct{ Access }

func (c fundShow) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		statement, err := ledger.FundStatement(ctx)
		return c.printOrFail(w, fundStatement(statement), err)
	})
}

func (a Access) updateFund(ctx context.Context, w io.Writer, request *tombolav1.UpdateFundRequest) error {
	return a.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		fund, err := manage.DescribeFund(ledger.UpdateFund(ctx, request))
		return a.printOrFail(w, fundResult(fund), err)
	})
}

// FundAmount holds the flags of a command that moves the fund's money.
type FundAmount struct {
	Amount uint64 `help:"The amount." placeholder:"N" required:""`
	Transfer
}

type fundAdd struct {
	FundAmount
	Access
}

func (c fundAdd) Run(ctx context.Context, w io.Writer) error {
	return c.updateFund(ctx, w, &tombolav1.UpdateFundRequest{RequestId: c.ID, Add: c.Amount})
}

type fundWithdraw struct {
	FundAmount
	Access
}

func (c fundWithdraw) Run(ctx context.Context, w io.Writer) error {
	return c.updateFund(ctx, w, &tombolav1.UpdateFundRequest{RequestId: c.ID, Withdraw: c.Amount})
}

type fundLimit struct {
	manage.FundLimits
	Access
}

func (c fundLimit) Run(ctx context.Context, w io.Writer) error {
	if c.FundLimits == (manage.FundLimits{}) {
		return misuse("name a limit to change, such as --max-rate 200; add --help for all of them")
	}
	return c.updateFund(ctx, w, &tombolav1.UpdateFundRequest{Limits: c.Record()})
}

func (c OneAccount) reviewRefunds(ctx context.Context, w io.Writer, request *tombolav1.ReviewRefundsRequest) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		request.Account = string(c.Name)
		account, err := ledger.ReviewRefunds(ctx, request)
		return c.printAccount(w, account, err)
	})
}

type fundApprove struct {
	FundAmount
	OneAccount
}

func (c fundApprove) Run(ctx context.Context, w io.Writer) error {
	return c.reviewRefunds(ctx, w, &tombolav1.ReviewRefundsRequest{RequestId: c.ID, Approve: c.Amount})
}

type fundDeny struct {
	FundAmount
	OneAccount
}

func (c fundDeny) Run(ctx context.Context, w io.Writer) error {
	return c.reviewRefunds(ctx, w, &tombolav1.ReviewRefundsRequest{RequestId: c.ID, Deny: c.Amount})
}

type (
	fundTrust    struct{ OneAccount }
	fundDistrust struct{ OneAccount }
)

func (c fundTrust) Run(ctx context.Context, w io.Writer) error {
	return c.reviewRefunds(ctx, w, &tombolav1.ReviewRefundsRequest{Trusted: new(true)})
}

func (c fundDistrust) Run(ctx context.Context, w io.Writer) error {
	return c.reviewRefunds(ctx, w, &tombolav1.ReviewRefundsRequest{Trusted: new(false)})
}

// unlessZero returns a value for lines, which then leaves out one that is zero.
func unlessZero[T comparable](value T) any {
	if value == *new(T) {
		return ""
	}
	return value
}
