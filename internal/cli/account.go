package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/proof"
)

type accountCommands struct {
	Create            accountCreate            `cmd:"" help:"Create an account. Needs the admin key."`
	Fund              accountFund              `cmd:"" help:"Add to an account's deposit and reserve. Needs the admin key."`
	Show              accountShow              `cmd:"" help:"Show an account's balances."`
	Cap               accountCap               `cmd:"" help:"Set the highest rate that an account pays."`
	Defaults          accountDefaults          `cmd:"" help:"Choose the settings of the channels that are created from now on."`
	Limit             accountLimit             `cmd:"" help:"Set or lift the limits of the channels that are created from now on. Needs the admin key."`
	Withdraw          accountWithdraw          `cmd:"" help:"Take money out, after the unlock period. Needs the owner's key."`
	SetOwner          accountSetOwner          `cmd:"" help:"Give an account another owner, as when its key is lost or stolen. Needs the admin key."`
	CancelWithdrawals accountCancelWithdrawals `cmd:"" help:"Put back the money that is unlocking. Needs the admin key."`
	List              accountList              `cmd:"" help:"List accounts. Needs the admin key."`
	Suspend           accountSuspend           `cmd:"" help:"End its channels' broadcasts, and refuse new ones. Needs the admin key."`
	Resume            accountResume            `cmd:"" help:"Lift a suspension. Needs the admin key."`
	Delete            accountDelete            `cmd:"" help:"Delete an account that has no channels and no money. Needs the admin key."`
}

type accountResult struct {
	manage.Account
	KeyFile string `json:"key_file,omitempty"`
}

func (r accountResult) Print(w io.Writer) {
	lines(w, "Account", r.Name, "State", r.State, "Owner", r.Owner, "Owner's key file", r.KeyFile, "Rate cap", r.RateCap, "New channels", describeNewChannels(r.Defaults, r.Limits),
		"Deposit", r.Deposit, "Reserve", r.Reserve, "In escrow", r.Escrow, "Unlocking", r.Unlocking,
		"Funded in all", r.Funded, "Paid", r.Paid, "Refunded", r.Refunded, "Repaid", r.Repaid, "Owed", describeOwed(r.Owed, r.Unapproved),
		"Denied", unlessZero(r.Denied), "Advanced", unlessZero(r.Advanced), "Arrears", unlessZero(r.Arrears), "Trusted", unlessZero(r.Trusted),
		"Pledges sold", unlessZero(r.PledgesSold), "Pledges won", unlessZero(r.PledgesWon),
		"Withdrawn", r.Withdrawn, "Debt", debt(r.Debt), "Frozen", frozen(r.Frozen))
	printFormerOwners(w, r.FormerOwners)
}

func describeNewChannels(defaults manage.AccountDefaults, l manage.AccountLimits) string {
	var parts []string
	if defaults.OnDemand {
		parts = append(parts, "on demand")
	}
	if l.Priority != 0 {
		parts = append(parts, fmt.Sprint("priority ", l.Priority))
	}
	for i, most := range []uint32{l.MaxPixels, l.MaxFrameRate, l.MaxKbps} {
		if most > 0 {
			parts = append(parts, fmt.Sprintf("at most %d %s", most, []string{"pixels", "frames a second", "kbit/s"}[i]))
		}
	}
	return strings.Join(parts, ", ")
}

func (o Output) printAccount(w io.Writer, a *tombolav1.Account, err error) error {
	account, err := manage.DescribeAccount(a, err)
	if err != nil {
		return err
	}
	return o.print(w, accountResult{Account: account})
}

type accountCreate struct {
	Name    name       `arg:"" help:"The account."`
	Owner   *proof.Key `help:"The broadcaster's public key, from 'key new'. Without it, a key is made in the folder." placeholder:"HEX"`
	RateCap uint32     `help:"The highest worker's rate that it pays. 0 takes the default." placeholder:"N"`
	Access
}

func (c accountCreate) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		owner, file, err := ownerKey(c.Owner, c.folder().AccountKey(string(c.Name)))
		if err != nil {
			return err
		}
		account, err := manage.DescribeAccount(ledger.CreateAccount(ctx, &tombolav1.CreateAccountRequest{Name: string(c.Name), Owner: owner[:], RateCap: c.RateCap}))
		if err != nil {
			return err
		}
		return c.print(w, accountResult{account, file})
	})
}

// Amounts holds the flags for an account's two balances.
type Amounts struct {
	Deposit uint64 `help:"Amount of deposit, which pays for new segments." placeholder:"N"`
	Reserve uint64 `help:"Amount of reserve, which pays for checks once the deposit is dry." placeholder:"N"`
}

type accountFund struct {
	Name name `arg:"" help:"The account."`
	Amounts
	Transfer
	Access
}

func (c accountFund) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		account, err := ledger.FundAccount(ctx, &tombolav1.FundAccountRequest{RequestId: c.ID, Account: string(c.Name), Deposit: c.Deposit, Reserve: c.Reserve})
		return c.printAccount(w, account, err)
	})
}

type accountShow struct{ OneAccount }

func (c accountShow) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOwner(ctx, c.Name, func(ctx context.Context, ledger caller) error {
		account, err := ledger.GetAccount(ctx, &tombolav1.GetAccountRequest{Account: string(c.Name)})
		return c.printAccount(w, account, err)
	})
}

type accountCap struct {
	Name name   `arg:"" help:"The account."`
	Rate uint32 `arg:"" help:"The highest worker's rate that it pays."`
	Access
}

func (c accountCap) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOwner(ctx, c.Name, func(ctx context.Context, ledger caller) error {
		account, err := ledger.SetRateCap(ctx, &tombolav1.SetRateCapRequest{Account: string(c.Name), RateCap: c.Rate})
		return c.printAccount(w, account, err)
	})
}

type accountDefaults struct {
	OnDemand *bool `help:"Make a rung only while it is watched or recorded. Channels that exist keep their setting." negatable:""`
	OneAccount
}

func (c accountDefaults) Run(ctx context.Context, w io.Writer) error {
	if c.OnDemand == nil {
		return misuse("name a default to change: --on-demand or --no-on-demand")
	}
	return c.asAdminOrOwner(ctx, c.Name, func(ctx context.Context, ledger caller) error {
		account, err := ledger.UpdateAccount(ctx, &tombolav1.UpdateAccountRequest{Account: string(c.Name), OnDemandDefault: c.OnDemand})
		return c.printAccount(w, account, err)
	})
}

type accountWithdraw struct {
	Name name `arg:"" help:"The account."`
	Amounts
	Transfer
	Access
}

func (c accountWithdraw) Run(ctx context.Context, w io.Writer) error {
	return c.asOwner(ctx, c.Name, func(ctx context.Context, ledger caller) error {
		account, err := ledger.WithdrawFunds(ctx, &tombolav1.WithdrawFundsRequest{RequestId: c.ID, Account: string(c.Name), Deposit: c.Deposit, Reserve: c.Reserve})
		return c.printAccount(w, account, err)
	})
}

type accountList struct {
	Paged
	Access
}

type accountsResult manage.Accounts

func (r accountsResult) Print(w io.Writer) {
	fmt.Fprintln(w, "ACCOUNT\tSTATE\tDEPOSIT\tRESERVE")
	for _, a := range r.Accounts {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\n", a.Name, a.State, a.Deposit, a.Reserve)
	}
	printNext(w, r.Next)
}

func (c accountList) Run(ctx context.Context, w io.Writer) error {
	c.manyCalls = true
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		accounts, err := ledger.Accounts(ctx, manage.Page(c.Paged))
		return c.printOrFail(w, accountsResult(accounts), err)
	})
}

// OneAccount holds the flags of a command that only names an account.
type OneAccount struct {
	Name name `arg:"" help:"The account."`
	Access
}

func (c OneAccount) update(ctx context.Context, w io.Writer, request *tombolav1.UpdateAccountRequest) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		request.Account = string(c.Name)
		account, err := ledger.UpdateAccount(ctx, request)
		return c.printAccount(w, account, err)
	})
}

type accountLimit struct {
	Limits
	OneAccount
}

func (c accountLimit) Run(ctx context.Context, w io.Writer) error {
	if c.Limits == (Limits{}) {
		return misuse("name a limit to change, such as --max-kbps 6000; add --help for all of them")
	}
	return c.update(ctx, w, &tombolav1.UpdateAccountRequest{Limits: Settings{Limits: c.Limits}.record()})
}

type (
	accountSuspend struct{ OneAccount }
	accountResume  struct{ OneAccount }
	accountDelete  struct{ OneAccount }
)

func (c accountSuspend) Run(ctx context.Context, w io.Writer) error {
	return c.update(ctx, w, &tombolav1.UpdateAccountRequest{Suspended: new(true)})
}

func (c accountResume) Run(ctx context.Context, w io.Writer) error {
	return c.update(ctx, w, &tombolav1.UpdateAccountRequest{Suspended: new(false)})
}

func (c accountDelete) Run(ctx context.Context, w io.Writer) error {
	return c.update(ctx, w, &tombolav1.UpdateAccountRequest{Delete: true})
}
