package cluster

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// An Account is a broadcaster to register.
type Account struct {
	Name             string
	Deposit, Reserve uint64
	// RateCap is the default unless set.
	RateCap  uint32
	Channels []Channel
	// Owner is filled in by AddAccounts, which keeps it in the Folder.
	Owner *identity.Identity
}

// A Channel is a channel to register. It takes both direct ingest and the publisher.
type Channel struct {
	Name string
	// Ladder is the default unless set.
	Ladder   []*tombolav1.Profile
	Settings *tombolav1.ChannelSettings
	// Cell is the ledger's choice unless set.
	Cell *uint32
}

// StreamKey returns the stream key that AddAccounts gives one of the account's channels.
// It follows from the owner's secret, so it need not be stored.
func (a *Account) StreamKey(channel string) string {
	secret := proof.Sum(fmt.Appendf(nil, "tombola/stream-key/1\x00%s\x00%s", a.Owner.Private().Seed(), channel))
	return channel + "." + hex.EncodeToString(secret[:16])
}

// An Operator is an operator to register, with its workers.
type Operator struct {
	Name string
	// Funds must cover the workers' bonds.
	Funds uint64
	// Rate is the default unless set.
	Rate    uint32
	Workers []*Node
	// Identity is filled in by AddOperators, which keeps it in the Folder.
	Identity *identity.Identity
}

// AddAccounts registers and funds accounts, and their channels. A repeated call changes nothing.
func (c *Cluster) AddAccounts(ctx context.Context, accounts ...*Account) error {
	return each(ctx, accounts, func(ctx context.Context, a *Account) error {
		if err := c.addAccount(ctx, a); err != nil {
			return fmt.Errorf("register account %s: %w", a.Name, err)
		}
		return nil
	})
}

func (c *Cluster) addAccount(ctx context.Context, a *Account) (err error) {
	if a.Owner, err = keep(c.AccountKey(a.Name)); err != nil {
		return err
	}
	key := a.Owner.Key()
	if _, err := c.Admin.CreateAccount(ctx, &tombolav1.CreateAccountRequest{Name: a.Name, Owner: key[:], RateCap: a.RateCap}); err != nil {
		return err
	}
	if a.Deposit > 0 || a.Reserve > 0 {
		funds := &tombolav1.FundAccountRequest{RequestId: "open/account/" + a.Name, Account: a.Name, Deposit: a.Deposit, Reserve: a.Reserve}
		if _, err := c.Admin.FundAccount(ctx, funds); err != nil {
			return err
		}
	}
	owner := client.New(c.Network, a.Owner)
	defer owner.Close()
	return each(ctx, a.Channels, func(ctx context.Context, channel Channel) error {
		delegation := &proof.Delegation{Channel: channel.Name}
		a.Owner.Sign(c.Network.Key, delegation)
		hash := proof.Sum([]byte(a.StreamKey(channel.Name)))
		_, err := owner.CreateChannel(ctx, &tombolav1.CreateChannelRequest{
			Name: channel.Name, Account: a.Name, Delegation: canon.Marshal(delegation), StreamKeyHash: hash[:], Ladder: channel.Ladder,
			Settings: channel.Settings, Cell: channel.Cell,
		})
		return err
	})
}

// AddOperators registers and funds operators, and bonds their workers. A repeated call changes nothing.
// An operator gets the cells of its workers, among which the ledger draws each one's.
func (c *Cluster) AddOperators(ctx context.Context, operators ...*Operator) error {
	return each(ctx, operators, func(ctx context.Context, o *Operator) error {
		if err := c.addOperator(ctx, o); err != nil {
			return fmt.Errorf("register operator %s: %w", o.Name, err)
		}
		return nil
	})
}

func (c *Cluster) addOperator(ctx context.Context, o *Operator) (err error) {
	if o.Identity, err = keep(c.OperatorKey(o.Name)); err != nil {
		return err
	}
	key := o.Identity.Key()
	if _, err := c.Admin.CreateOperator(ctx, &tombolav1.CreateOperatorRequest{Name: o.Name, Key: key[:]}); err != nil {
		return err
	}
	if o.Funds > 0 {
		funds := &tombolav1.FundOperatorRequest{RequestId: "open/operator/" + o.Name, Operator: o.Name, Amount: o.Funds}
		if _, err := c.Admin.FundOperator(ctx, funds); err != nil {
			return err
		}
	}
	if cells := cellsOf(o.Workers); len(c.Cells) > 0 && len(cells) > 0 {
		if _, err := c.Admin.SetOperatorCells(ctx, &tombolav1.SetOperatorCellsRequest{Operator: o.Name, Cells: cells}); err != nil {
			return err
		}
	}
	operator := client.New(c.Network, o.Identity)
	defer operator.Close()
	return each(ctx, o.Workers, func(ctx context.Context, n *Node) error {
		worker, err := identity.Load(n.KeyFile())
		if err != nil {
			return err
		}
		_, err = operator.JoinWorker(ctx, &tombolav1.JoinWorkerRequest{
			RequestId: "join/" + n.Name, Operator: o.Name, Worker: n.Key[:], Rate: o.Rate,
			Consent: money.Consent(c.Network.Key, worker.Signer, o.Name),
		})
		return err
	})
}

// keep returns the key in the file, which it makes if there is none.
func keep(path string) (*identity.Identity, error) {
	id, err := identity.Load(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return id, err
	}
	id = identity.New()
	return id, id.Save(path)
}
