// Package cluster lays out a whole network in one folder, and runs its nodes as
// child processes. It serves `tombola dev`, the lab and the end-to-end tests.
//
// A cluster comes up in this order: Create or Open, Start the ledger nodes and then the cells',
// ApproveEngine, AddAccounts and AddOperators, Start the gateways, then ingest processes, recorders, referees and workers.
package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

const layoutVersion = 1

// A Spec says what a new cluster is made of.
type Spec struct {
	Ledgers, Gateways, Ingests, Recorders, Referees, Workers int
	// Cells is how many have nodes of their own: CellNodes each, or else three. Gateways, recorders, referees and workers are dealt among them in turn.
	Cells, CellNodes int
	// Engine is "builtin" unless set.
	Engine string
	// EngineCost is the builtin engine's CPU cost, as in identity.Network.
	EngineCost uint32
	// PlaylistGroups is 4 unless set.
	PlaylistGroups int
	// Rules are money.DefaultRules unless set.
	Rules *tombolav1.Rules
	// Settings go into the config of every node of a role.
	Settings map[Role]Settings
	// Host is every node's address. Unless set, it is a PrivateHost.
	Host string
	// FirstPort starts the run of ports that the nodes take. Unless set, a free run is found.
	FirstPort int
	// Customize may change a node's Cell, Host, Bind, Port, Settings and how it is
	// started, before its files are written.
	Customize func(*Node)
}

// A Cluster is a network's files, and the processes that were started from them.
type Cluster struct {
	Folder
	// Binary is the tombola program.
	Binary  string
	Network *identity.Network
	// Admin calls the ledger with the admin's key.
	Admin *client.Client

	// Cells has the nodes of all cells.
	Ledgers, Cells, Gateways, Ingests, Recorders, Referees, Workers []*Node
}

type layout struct {
	Version int     `json:"version"`
	Nodes   []*Node `json:"nodes"`
}

// Exists reports whether dir holds a whole cluster.
func Exists(dir string) bool {
	_, err := os.Stat(Folder(dir).layoutFile())
	return err == nil
}

// Create writes a new network's keys, configs and ledger disks into dir, and starts nothing.
func Create(dir, binary string, spec Spec) (*Cluster, error) {
	// Staff's folder for a real network may have only some of these.
	f := Folder(dir)
	for _, path := range []string{f.NetworkKey(), f.NetworkFile(), f.AdminKey(), f.Tokens(), f.path("accounts"), f.path("operators")} {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s already holds a network's keys or files, such as %s; name another folder", dir, filepath.Base(path))
		}
	}
	nodes := spec.nodes(nil)
	if err := place(nodes, spec.FirstPort); err != nil {
		return nil, err
	}
	c, err := assemble(dir, binary, nodes)
	if err != nil {
		return nil, err
	}
	if err := c.write(spec); err != nil {
		return nil, fmt.Errorf("create a cluster in %s: %w", dir, err)
	}
	return c, c.connect()
}

// Open reads the cluster that Create left in dir, and starts nothing.
func Open(dir, binary string) (*Cluster, error) {
	path := Folder(dir).layoutFile()
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s holds no cluster: %w", dir, err)
	}
	var l layout
	if err := json.Unmarshal(text, &l); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if l.Version != layoutVersion {
		return nil, fmt.Errorf("%s has version %d; this build reads version %d", path, l.Version, layoutVersion)
	}
	c, err := assemble(dir, binary, l.Nodes)
	if err != nil {
		return nil, err
	}
	return c, c.connect()
}

// Nodes returns all nodes, in the order in which they start.
func (c *Cluster) Nodes() []*Node {
	return slices.Concat(c.Ledgers, c.Cells, c.Gateways, c.Ingests, c.Recorders, c.Referees, c.Workers)
}

// Recordings is the folder that the recorders use as their store.
func (c *Cluster) Recordings() string { return c.path("recordings") }

// Node returns the node of that name, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, n := range c.Nodes() {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// nodes returns new ones, whose names and cells follow those of the existing.
func (s Spec) nodes(existing []*Node) []*Node {
	host, cellNodes := cmp.Or(s.Host, PrivateHost()), cmp.Or(s.CellNodes, 3)
	counts := map[Role]int{Ledger: s.Ledgers, Cell: s.Cells * cellNodes, Gateway: s.Gateways, Ingest: s.Ingests, Recorder: s.Recorders, Referee: s.Referees, Worker: s.Workers}
	first, firstCell := map[Role]int{}, uint32(1)
	for _, n := range existing {
		first[n.Role], firstCell = first[n.Role]+1, max(firstCell, n.Cell+1)
	}
	var nodes []*Node
	for _, role := range []Role{Ledger, Cell, Gateway, Ingest, Recorder, Referee, Worker} {
		for i := range counts[role] {
			n := &Node{Role: role, Index: first[role] + i, Name: fmt.Sprintf("%s-%d", role, first[role]+i+1), Host: host, Settings: Settings{}}
			if role == Cell {
				n.Cell = firstCell + uint32(i/cellNodes)
				n.Name = CellNodeName(n.Cell, i%cellNodes)
			} else if s.Cells > 0 && role != Ledger && role != Ingest {
				n.Cell = firstCell + uint32(i%s.Cells)
			}
			maps.Copy(n.Settings, s.Settings[role])
			if s.Customize != nil {
				s.Customize(n)
			}
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func assemble(dir, binary string, nodes []*Node) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Folder: Folder(dir), Binary: binary}
	return c, c.include(nodes)
}

func (c *Cluster) include(nodes []*Node) error {
	lists := map[Role]*[]*Node{Ledger: &c.Ledgers, Cell: &c.Cells, Gateway: &c.Gateways, Ingest: &c.Ingests, Recorder: &c.Recorders, Referee: &c.Referees, Worker: &c.Workers}
	for _, n := range nodes {
		list, ok := lists[n.Role]
		if !ok {
			return fmt.Errorf("node %s has the unknown role %q", n.Name, n.Role)
		}
		n.cluster = c
		*list = append(*list, n)
	}
	return nil
}

// write saves the layout last, so that a folder that has one is whole.
func (c *Cluster) write(spec Spec) error {
	root := identity.New()
	network := &identity.Network{
		Key: root.Key(), PlaylistGroups: cmp.Or(spec.PlaylistGroups, 4),
		Engine: cmp.Or(spec.Engine, engine.Builtin), EngineCost: spec.EngineCost,
	}
	// This finds a missing ffmpeg before any file is written.
	if _, err := engine.New(network); err != nil {
		return err
	}
	for _, sub := range []string{"accounts", "operators"} {
		if err := os.MkdirAll(c.path(sub), 0o700); err != nil {
			return err
		}
	}
	if len(c.Recorders) > 0 {
		if err := os.MkdirAll(c.Recordings(), 0o700); err != nil {
			return err
		}
	}
	network.Ledgers, network.Cells = links(c.Ledgers), c.listCells()
	if err := root.SaveNew(c.NetworkKey()); err != nil {
		return err
	}
	if err := network.Save(c.NetworkFile()); err != nil {
		return err
	}
	if err := identity.Issue(root.Signer, proof.RoleAdmin, "admin").SaveNew(c.AdminKey()); err != nil {
		return err
	}
	return c.writeNodes(c.Nodes(), root.Signer, network, cmp.Or(spec.Rules, money.DefaultRules()))
}

func (c *Cluster) writeNodes(nodes []*Node, root *proof.Signer, network *identity.Network, rules *tombolav1.Rules) error {
	err := each(context.Background(), nodes, func(_ context.Context, n *Node) error {
		if err := n.create(root); err != nil || n.Role != Ledger && n.Role != Cell {
			return err
		}
		var members []raft.Member
		for _, peer := range c.CellNodes(n.Cell) {
			members = append(members, raft.Member{Name: peer.Name, Address: peer.Link()})
		}
		return ledger.Create(n.DataDir(), n.Name, members, network, rules)
	})
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(layout{Version: layoutVersion, Nodes: c.Nodes()}, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.layoutFile(), text, 0o644)
}

func (c *Cluster) connect() (err error) {
	if c.Network, err = identity.LoadNetwork(c.NetworkFile()); err != nil {
		return err
	}
	admin, err := identity.LoadAs(c.AdminKey(), c.Network.Key, proof.RoleAdmin)
	if err != nil {
		return err
	}
	c.Admin = client.New(c.Network, admin)
	return nil
}

// each runs enough calls at once for the ledger to commit them in batches.
func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}
