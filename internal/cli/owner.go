package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/proof"
)

// OwnerChange has the flags that accounts and operators share.
type OwnerChange struct {
	Owner           *proof.Key `help:"The new owner's public key, from 'key new'. Without it, a key is made in the folder." placeholder:"HEX"`
	Reason          string     `help:"Why. It stays on record." required:"" placeholder:"TEXT"`
	KeepWithdrawals bool       `help:"Let the withdrawals that are unlocking go on. Otherwise they are cancelled, since a thief may have made them."`
	Access
}

// newKey returns the key that was given, or the one at path, which it makes if there is none.
func (c OwnerChange) newKey(path string, owner []byte, former []*tombolav1.FormerOwner) (key proof.Key, file string, err error) {
	key, file, err = ownerKey(c.Owner, path)
	wasOwner := slices.ContainsFunc(former, func(o *tombolav1.FormerOwner) bool { return bytes.Equal(o.Key, key[:]) })
	if file != "" && (wasOwner || bytes.Equal(owner, key[:])) {
		err = fmt.Errorf("%s is the owner's key, or was; to replace a key that has leaked, move that file away first", file)
	}
	return key, file, err
}

// cancelWithdrawals comes after the change, when the old key can make no more. A repeat of the change spares the new owner's.
func (c OwnerChange) cancelWithdrawals(ctx context.Context, ledger caller, of *tombolav1.ListWithdrawalsRequest, changed bool, unlocking uint64) (cancelledResult, error) {
	if c.KeepWithdrawals || unlocking == 0 {
		return cancelledResult{}, nil
	} else if !changed {
		return cancelledResult{spared: unlocking}, nil
	}
	result, err := cancelWithdrawals(ctx, ledger, of, "", false)
	if err != nil { // A wrapped refusal would be printed alone, as if nothing had changed.
		err = fmt.Errorf("the owner is changed, but withdrawals of %d may still be unlocking; stop them with `cancel-withdrawals`: %s", unlocking, err.Error())
	}
	return result, err
}

type accountSetOwner struct {
	Name name `arg:"" help:"The account."`
	OwnerChange
}

type accountOwnerResult struct {
	accountResult
	cancelledResult
}

func (r accountOwnerResult) Print(w io.Writer) {
	r.accountResult.Print(w)
	r.cancelledResult.Print(w)
}

func (c accountSetOwner) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		get := &tombolav1.GetAccountRequest{Account: string(c.Name)}
		before, err := ledger.GetAccount(ctx, get)
		if err != nil {
			return err
		}
		key, file, err := c.newKey(c.folder().AccountKey(get.Account), before.Owner, before.FormerOwners)
		if err != nil {
			return err
		}
		after, err := ledger.UpdateAccount(ctx, &tombolav1.UpdateAccountRequest{Account: get.Account, NewOwner: key[:], Reason: c.Reason})
		if err != nil {
			return err
		}
		cancelled, err := c.cancelWithdrawals(ctx, ledger, &tombolav1.ListWithdrawalsRequest{Account: get.Account}, !bytes.Equal(before.Owner, key[:]), after.Unlocking)
		if err != nil {
			return err
		}
		account, err := manage.DescribeAccount(ledger.GetAccount(ctx, get))
		return c.printOrFail(w, accountOwnerResult{accountResult{account, file}, cancelled}, err)
	})
}

type operatorSetOwner struct {
	Name name `arg:"" help:"The operator."`
	OwnerChange
}

type operatorOwnerResult struct {
	operatorResult
	cancelledResult
}

func (r operatorOwnerResult) Print(w io.Writer) {
	r.operatorResult.Print(w)
	r.cancelledResult.Print(w)
}

func (c operatorSetOwner) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		get := &tombolav1.GetOperatorRequest{Operator: string(c.Name)}
		before, err := ledger.GetOperator(ctx, get)
		if err != nil {
			return err
		}
		key, file, err := c.newKey(c.folder().OperatorKey(get.Operator), before.Operator.Key, before.Operator.FormerKeys)
		if err != nil {
			return err
		}
		after, err := ledger.SetOperatorKey(ctx, &tombolav1.SetOperatorKeyRequest{Operator: get.Operator, Key: key[:], Reason: c.Reason})
		if err != nil {
			return err
		}
		cancelled, err := c.cancelWithdrawals(ctx, ledger, &tombolav1.ListWithdrawalsRequest{Operator: get.Operator}, !bytes.Equal(before.Operator.Key, key[:]), after.Unlocking)
		if err != nil {
			return err
		}
		now, err := ledger.GetOperator(ctx, get)
		if err != nil {
			return err
		}
		result := describeOperator(now.Operator)
		result.KeyFile = file
		return c.print(w, operatorOwnerResult{result, cancelled})
	})
}

func printFormerOwners(w io.Writer, owners []manage.FormerOwner) {
	for _, o := range owners {
		fmt.Fprintf(w, "Former owner\t%s, replaced at %s by admin %.16s: %s\n", o.Key, o.Replaced.Format(time.RFC3339), o.ReplacedBy, o.Reason)
	}
}
