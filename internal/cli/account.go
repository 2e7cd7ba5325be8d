package cli

import (
	"context"
	"encoding/hex"
	"io"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

type accountCommands struct {
	Create   accountCreate   `cmd:"" help:"Create an account. Needs the admin key."`
	Fund     accountFund     `cmd:"" help:"Add to an account's deposit and reserve. Needs the admin key."`
	Show     accountShow     `cmd:"" help:"Show an account's balances."`
	Cap      accountCap      `cmd:"" help:"Set the highest rate that an account pays."`
	Withdraw accountWithdraw `cmd:"" help:"Take money out, after the unlock period. Needs the owner's key."`
}

type accountResult struct {
	Name      string `json:"name"`
	Owner     string `json:"owner"`
	KeyFile   string `json:"key_file,omitempty"`
	RateCap   uint32 `json:"rate_cap"`
	Deposit   uint64 `json:"deposit"`
	Reserve   uint64 `json:"reserve"`
	Escrow    uint64 `json:"escrow"`
	Unlocking uint64 `json:"unlocking"`
	Funded    uint64 `json:"funded"`
	Paid      uint64 `json:"paid"`
	Refunded  uint64 `json:"refunded"`
	Withdrawn uint64 `json:"withdrawn"`
}

func (r accountResult) Print(w io.Writer) {
	lines(w, "Account", r.Name, "Owner", r.Owner, "Owner's key file", r.KeyFile, "Rate cap", r.RateCap,
		"Deposit", r.Deposit, "Reserve", r.Reserve, "In escrow", r.Escrow, "Unlocking", r.Unlocking,
		"Funded in all", r.Funded, "Paid", r.Paid, "Refunded", r.Refunded, "Withdrawn", r.Withdrawn)
}

func describeAccount(a *tombolav1.Account) accountResult {
	return accountResult{
		Name: a.Name, Owner: hex.EncodeToString(a.Owner), RateCap: a.RateCap,
		Deposit: a.Deposit, Reserve: a.Reserve, Escrow: a.Escrow, Unlocking: a.Unlocking,
		Funded: a.Funded, Paid: a.Paid, Refunded: a.Refunded, Withdrawn: a.Withdrawn,
	}
}

func (o Output) printAccount(w io.Writer, a *tombolav1.Account, err error) error {
	if err != nil {
		return err
	}
	return o.print(w, describeAccount(a))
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
		account, err := ledger.CreateAccount(ctx, &tombolav1.CreateAccountRequest{Name: string(c.Name), Owner: owner[:], RateCap: c.RateCap})
		if err != nil {
			return err
		}
		result := describeAccount(account)
		result.KeyFile = file
		return c.print(w, result)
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

type accountShow struct {
	Name name `arg:"" help:"The account."`
	Access
}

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
