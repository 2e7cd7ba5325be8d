package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
)

// Location holds the flags that say which network a command is for.
type Location struct {
	Dir     string `help:"Folder made by 'dev' or 'network init', where the network file and keys are looked for." default:".tombola" env:"TOMBOLA_DIR" placeholder:"DIR"`
	Network string `help:"Network file, in place of the folder's." env:"TOMBOLA_NETWORK" placeholder:"FILE"`
}

func (l Location) folder() cluster.Folder { return cluster.Folder(l.Dir) }

func (l Location) networkFile() string { return cmp.Or(l.Network, l.folder().NetworkFile()) }

func (l Location) network() (*identity.Network, error) {
	network, err := identity.LoadNetwork(l.networkFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; name it with --network, or its folder with --dir", err)
	}
	return network, err
}

// Access holds the flags of a command that calls the ledger.
type Access struct {
	Location
	Output
	Key     string        `help:"Key file to call with, in place of the folder's." env:"TOMBOLA_KEY" placeholder:"FILE"`
	Timeout time.Duration `help:"How long to wait for the ledger." default:"15s"`
	// manyCalls gives Timeout to each call, for a command that makes more of them the more channels there are.
	manyCalls bool
}

// A caller is a connection to the ledger under one key.
type caller = manage.Client

// call runs do with the key that --key names, or else with the first of the candidates that exists.
func (a Access) call(ctx context.Context, do func(context.Context, caller) error, candidates ...string) error {
	network, err := a.network()
	if err != nil {
		return err
	}
	if a.Key != "" {
		candidates = []string{a.Key}
	}
	var id *identity.Identity
	for _, path := range candidates {
		if id, err = identity.Load(path); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("%w; name the key to call with, with --key", err)
	}
	if c := id.Certificate; c != nil && !network.Key.Signs(network.Key, c) {
		return fmt.Errorf("the %s key belongs to another network than %s", c.Role, a.networkFile())
	}
	c := manage.New(network, id)
	defer c.Close()
	if a.manyCalls {
		return do(client.WithCallTimeout(ctx, a.Timeout), c)
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	return do(ctx, c)
}

func (a Access) asAdmin(ctx context.Context, do func(context.Context, caller) error) error {
	return a.call(ctx, do, a.folder().AdminKey())
}

func (a Access) asOwner(ctx context.Context, account name, do func(context.Context, caller) error) error {
	return a.call(ctx, do, a.folder().AccountKey(string(account)))
}

func (a Access) asAdminOrOwner(ctx context.Context, account name, do func(context.Context, caller) error) error {
	return a.call(ctx, do, a.folder().AdminKey(), a.folder().AccountKey(string(account)))
}

func (a Access) asOperator(ctx context.Context, operator name, do func(context.Context, caller) error) error {
	return a.call(ctx, do, a.folder().OperatorKey(string(operator)))
}

// Transfer holds the flag of a command that moves money. It has no default,
// because only the user knows whether a second command is a retry.
type Transfer struct {
	ID string `help:"Your reference for this transfer, such as an invoice number. A repeat with the same one moves nothing." required:""`
}

// Validate is called by the parser. The ledger's client would make up an id for an empty one.
func (t Transfer) Validate() error {
	if t.ID == "" {
		return errors.New("give --id, your reference for this transfer, so that a retry cannot pay twice")
	}
	return nil
}

func (a Access) asAdminOrOperator(ctx context.Context, operator name, do func(context.Context, caller) error) error {
	return a.call(ctx, do, a.folder().AdminKey(), a.folder().OperatorKey(string(operator)))
}
