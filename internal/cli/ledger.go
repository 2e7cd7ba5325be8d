package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/raft"
)

type ledgerCommands struct {
	Serve   ledgerRun     `cmd:"" default:"withargs" help:"Run a ledger node. This is the default."`
	Create  ledgerCreate  `cmd:"" help:"Prepare the disk of one of the first nodes of a new network, or of a new cell."`
	Members ledgerMembers `cmd:"" help:"List the ledger nodes, and how each is doing."`
	Add     ledgerAdd     `cmd:"" help:"Add a ledger node, which runs on an empty folder."`
	Remove  ledgerRemove  `cmd:"" help:"Remove a ledger node."`
	Backup  ledgerBackup  `cmd:"" help:"Save the whole ledger to a file."`
	Restore ledgerRestore `cmd:"" help:"Rebuild a lost ledger from its nodes' archives, as a backup. It needs no running node."`
	Resume  ledgerResume  `cmd:"" help:"After a restore, let channels broadcast. It frees no money."`
	Release ledgerRelease `cmd:"" help:"After a restore, let withdrawals go on too."`
}

type ledgerCreate struct {
	Configured
	Member     []member          `help:"A first ledger node, this one included. Give the same ones on each, in the order in which they should lead." required:"" placeholder:"NAME=HOST:PORT"`
	Rule       map[string]uint64 `help:"A rule to change from its default, for good. Give the same ones on each." placeholder:"NAME=N" mapsep:"," xor:"origin"`
	FromBackup string            `help:"Carry on from a backup, rules included. The ledger then starts paused, with withdrawals held." placeholder:"FILE" xor:"origin"`
	Output
}

type member raft.Member

func (m *member) UnmarshalText(text []byte) error {
	var found bool
	if m.Name, m.Address, found = strings.Cut(string(text), "="); !found {
		return fmt.Errorf("%q is not NAME=HOST:PORT", text)
	}
	return new(address).UnmarshalText([]byte(m.Address))
}

type createdResult struct {
	Name string `json:"name"`
	Dir  string `json:"dir"`
}

func (r createdResult) Print(w io.Writer) { fmt.Fprintf(w, "Created %s in %s\n", r.Name, r.Dir) }

func (c ledgerCreate) Run(w io.Writer) error {
	file, err := c.load()
	if err != nil {
		return err
	}
	rules, err := changeRules(c.Rule)
	if err != nil {
		return usageError{err}
	}
	cfg := file.Ledger
	network, err := identity.LoadNetwork(cfg.Network)
	if err != nil {
		return err
	}
	id, err := identity.Load(cfg.Key)
	if err == nil && id.CellKey != nil && id.Certificate != nil {
		network = network.OfCell(identity.CellOf(id.Certificate.Name))
	}
	if id, err = identity.LoadAs(cfg.Key, network.Key, network.NodeRole()); err != nil {
		return err
	}
	if err := c.checkCell(network); err != nil {
		return err
	}
	var members []raft.Member
	var addresses []string
	for _, m := range c.Member {
		members, addresses = append(members, raft.Member(m)), append(addresses, m.Address)
	}
	// A node that was told of too few members would be a majority by itself.
	if slices.Sort(addresses); !slices.Equal(addresses, slices.Sorted(slices.Values(network.Nodes()))) {
		return misuse("give one --member for each %s node in %s: %s", network.NodeRole(), cfg.Network, strings.Join(network.Nodes(), ", "))
	}
	if c.FromBackup == "" {
		err = ledger.Create(cfg.Dir, id.Certificate.Name, members, network, rules)
	} else {
		var backup []byte
		if backup, err = os.ReadFile(c.FromBackup); err == nil {
			err = ledger.Restore(cfg.Dir, id.Certificate.Name, members, backup)
		}
	}
	if err == nil {
		err = cfg.PeersFile(network.Key, id.Certificate.Name).Remove()
	}
	if err != nil {
		return err
	}
	return c.print(w, createdResult{id.Certificate.Name, cfg.Dir})
}

// checkCell refuses what only the ledger's own nodes can do, and a member that could never join the cell.
func (c ledgerCreate) checkCell(network *identity.Network) error {
	cell := network.Cell()
	stranger := slices.IndexFunc(c.Member, func(m member) bool { return identity.CellOf(m.Name) != cell })
	switch {
	case cell == 0:
		return nil
	case c.FromBackup != "":
		return misuse("a cell is never restored; empty a lost one with `tombola cell empty`, and add another")
	case len(c.Rule) > 0:
		return misuse("a cell has the network's rules; leave out --rule")
	case stranger >= 0:
		return misuse("%s cannot be a member of cell %d, whose nodes' names begin with cell-%[2]d-", c.Member[stranger].Name, cell)
	}
	return network.CheckCell(cell)
}

func changeRules(changes map[string]uint64) (*tombolav1.Rules, error) {
	rules := money.DefaultRules()
	message := rules.ProtoReflect()
	for name, value := range changes {
		switch field := message.Descriptor().Fields().ByTextName(name); {
		case field == nil:
			return nil, fmt.Errorf("there is no rule %q; docs/reference/payments.md lists them", name)
		case value > math.MaxUint32:
			return nil, fmt.Errorf("rule %s is %d; it must be at most %d", name, value, uint32(math.MaxUint32))
		case field.Kind() == protoreflect.Uint32Kind:
			message.Set(field, protoreflect.ValueOfUint32(uint32(value)))
		default:
			message.Set(field, protoreflect.ValueOfUint64(value))
		}
	}
	return rules, money.CheckRules(rules)
}

type ledgerBackup struct {
	File string `arg:"" help:"Where to write it. The file must not exist."`
	Access
}

type backupResult struct {
	File  string `json:"file"`
	Bytes int    `json:"bytes"`
}

func (r backupResult) Print(w io.Writer) { fmt.Fprintf(w, "Wrote %d bytes to %s\n", r.Bytes, r.File) }

func (c ledgerBackup) Run(ctx context.Context, w io.Writer) error {
	if err := checkNewFile(c.File); err != nil {
		return err
	}
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		saved, err := ledger.Backup(ctx, &tombolav1.BackupRequest{})
		if err != nil {
			return err
		}
		if err := durable.WriteFile(c.File, saved.Backup, 0o600); err != nil {
			return err
		}
		return c.print(w, backupResult{c.File, len(saved.Backup)})
	})
}
