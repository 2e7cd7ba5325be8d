package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/proof"
)

type accountSetOwner struct {
	Name   name       `arg:"" help:"The account."`
	Owner  *proof.Key `help:"The new owner's public key, from 'key new'. Without it, a key is made in the folder." placeholder:"HEX"`
	Reason string     `help:"Why. It stays in the account's record." required:"" placeholder:"TEXT"`
	Access
}

func (c accountSetOwner) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		before, err := ledger.GetAccount(ctx, &tombolav1.GetAccountRequest{Account: string(c.Name)})
		if err != nil {
			return err
		}
		owner, file, err := ownerKey(c.Owner, c.folder().AccountKey(string(c.Name)))
		if err != nil {
			return err
		}
		if file != "" && hasOwned(before, owner) {
			return fmt.Errorf("%s owns the account, or did; to replace a key that has leaked, move that file away first", file)
		}
		account, err := manage.DescribeAccount(ledger.UpdateAccount(ctx, &tombolav1.UpdateAccountRequest{Account: string(c.Name), NewOwner: owner[:], Reason: c.Reason}))
		return c.printOrFail(w, accountResult{account, file}, err)
	})
}

func hasOwned(a *tombolav1.Account, key proof.Key) bool {
	for _, former := range a.FormerOwners {
		if bytes.Equal(former.Key, key[:]) {
			return true
		}
	}
	return bytes.Equal(a.Owner, key[:])
}

func printFormerOwners(w io.Writer, owners []manage.FormerOwner) {
	for _, o := range owners {
		fmt.Fprintf(w, "Former owner\t%s, replaced at %s by admin %.16s: %s\n", o.Key, o.Replaced.Format(time.RFC3339), o.ReplacedBy, o.Reason)
	}
}
