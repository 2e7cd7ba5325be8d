package cli

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

type networkCommands struct {
	Init   networkInit   `cmd:"" help:"Write a new network's file, its secret key and an admin key."`
	Issue  networkIssue  `cmd:"" help:"Make a key that the network vouches for."`
	Keys   networkKeys   `cmd:"" help:"List the nodes and admins that the ledger has seen, and those that are revoked."`
	Revoke networkRevoke `cmd:"" help:"Refuse a node's or an admin's key everywhere, for good."`
	Forget networkForget `cmd:"" help:"Stop expecting a gateway or an ingest process that is gone. Its name can be used again."`
}

// An address is a host:port that others can dial.
type address string

func (a *address) UnmarshalText(text []byte) error {
	*a = address(text)
	host, port, err := net.SplitHostPort(string(text))
	if n, bad := strconv.ParseUint(port, 10, 16); err != nil || bad != nil || host == "" || n == 0 {
		return fmt.Errorf("%q is not a host:port", text)
	}
	return nil
}

type networkInit struct {
	Dir            string    `help:"Folder to write into." required:"" placeholder:"DIR"`
	Ledger         []address `help:"A ledger node's address. Give three or five." required:"" placeholder:"HOST:PORT"`
	Engine         string    `help:"What every worker transcodes with: ffmpeg or builtin. The first referee's build is approved." enum:"ffmpeg,builtin" default:"ffmpeg"`
	PlaylistGroups uint32    `help:"Raft groups to spread the channels over. It cannot be changed later." default:"4"`
	Output
}

type networkResult struct {
	Key         proof.Key `json:"key"`
	NetworkFile string    `json:"network_file"`
	NetworkKey  string    `json:"network_key_file"`
	AdminKey    string    `json:"admin_key_file"`
}

func (r networkResult) Print(w io.Writer) {
	lines(w, "Public key", r.Key, "Network file (public)", r.NetworkFile, "Network key (secret)", r.NetworkKey, "Admin key (secret)", r.AdminKey)
}

func (c networkInit) Run(w io.Writer) error {
	if c.PlaylistGroups < 1 || c.PlaylistGroups > 64 {
		return misuse("--playlist-groups is %d; it must be from 1 to 64", c.PlaylistGroups)
	}
	root, folder := identity.New(), cluster.Folder(c.Dir)
	network := identity.Network{Key: root.Key(), PlaylistGroups: int(c.PlaylistGroups), Engine: c.Engine}
	for _, a := range c.Ledger {
		if slices.Contains(network.Ledgers, string(a)) {
			return misuse("--ledger names %s twice", a)
		}
		network.Ledgers = append(network.Ledgers, string(a))
	}
	for _, path := range []string{folder.NetworkFile(), folder.NetworkKey(), folder.AdminKey()} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists, and is never overwritten; name another folder", path)
		}
	}
	if err := root.SaveNew(folder.NetworkKey()); err != nil {
		return err
	}
	if err := identity.Issue(root.Signer, proof.RoleAdmin, "admin").SaveNew(folder.AdminKey()); err != nil {
		return err
	}
	if err := network.Save(folder.NetworkFile()); err != nil {
		return err
	}
	return c.print(w, networkResult{network.Key, folder.NetworkFile(), folder.NetworkKey(), folder.AdminKey()})
}

type networkIssue struct {
	Role string `arg:"" help:"ledger, cell, gateway, ingest, recorder, referee or admin." enum:"ledger,cell,gateway,ingest,recorder,referee,admin"`
	Name name   `arg:"" help:"The node's name. No two nodes of a role may share one. That of a node of cell 1 begins with cell-1-."`
	Out  string `help:"Where to write the key." required:"" placeholder:"FILE"`
	Location
	Key string `help:"The network's secret key, in place of the folder's." placeholder:"FILE"`
	Output
}

func (c networkIssue) Run(w io.Writer) error {
	network, err := c.network()
	if err != nil {
		return err
	}
	path := cmp.Or(c.Key, c.folder().NetworkKey())
	root, err := identity.Load(path)
	if err != nil {
		return err
	}
	if root.Key() != network.Key {
		return fmt.Errorf("%s is not the secret key of the network in %s", path, c.networkFile())
	}
	roles := map[string]proof.Role{
		"ledger": proof.RoleLedger, "gateway": proof.RoleGateway, "ingest": proof.RoleIngest, "recorder": proof.RoleRecorder,
		"referee": proof.RoleReferee, "admin": proof.RoleAdmin,
	}
	id := identity.Issue(root.Signer, roles[c.Role], string(c.Name))
	if c.Role == proof.RoleCell.String() {
		if id, err = identity.IssueCell(root.Signer, string(c.Name)); err != nil {
			return usageError{err}
		}
	}
	if err := id.SaveNew(c.Out); err != nil {
		return err
	}
	return c.print(w, describeKey(c.Out, id))
}
