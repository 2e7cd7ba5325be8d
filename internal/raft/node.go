package raft

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/internal/raft/storage"
)

const (
	defaultSnapshotBytes = 4 << 20
	// transferTimeout is how long a node that is stopping waits for others to take its groups.
	transferTimeout = 300 * time.Millisecond
	contactInterval = 100 * time.Millisecond
	// spreadRate is how much log a second one node leads, over all groups: that of about 14,000 channels, which takes it about
	// one core. Each further leader adds its own packets and syncs to every node, so below this a segment would cost more.
	spreadRate     = 4 << 20
	backupAttempts = 5
	reportInterval = 5 * time.Second
)

// Config describes a node.
type Config struct {
	// Dir is the node's folder. With an empty one it copies its state from Network.Ledgers.
	Dir      string
	Identity *identity.Identity
	Network  *identity.Network
	// KnownPeers is from a record outside Dir. If Dir says that the node is alone, and is not the newer of the two, it first asks them.
	KnownPeers KnownPeers
	// Machines has one for each group, in its initial state.
	Machines []Machine
	// OnLeader, if set, is called between a group's commands when Status.Leading changes.
	OnLeader func(g GroupID, leading bool)
	// SnapshotBytes is the least log between two snapshots of a group. Zero means 4 MiB.
	SnapshotBytes int
	// SpreadRate is the bytes of log a second from which a group has a leader of its own. Nil means its share of spreadRate, or less while the node is full.
	SpreadRate *int
	// OtherWrite, if set, says for how long a write to another disk that a leader needs has been out. It must be quick.
	OtherWrite func() time.Duration
	// Mutes is as in core.Config.
	Mutes func(GroupID) bool
	// FS holds Dir. Nil means the operating system's.
	FS vfs.FS
}

// A Node is one ledger node's part in all groups.
type Node struct {
	cfg      Config
	name     string
	disk     *storage.Disk
	links    *links
	appliers []*applier
	inbox    inbox
	writes   chan *core.Write
	failed   chan error
	// saving counts the snapshots on their way to the disk.
	saving sync.WaitGroup

	// Each event runs the core on the goroutine that it arrived on, which saves a hand-off.
	mu      sync.Mutex
	core    *core.Core
	stopped bool
}

// Open reads a node's folder. The caller must Run the node, which closes it.
func Open(cfg Config) (*Node, error) {
	cert := cfg.Identity.Certificate
	if cert == nil || cert.Role != cfg.Network.NodeRole() || cert.Name == "" {
		return nil, errors.New("a ledger node needs a named ledger key")
	}
	if cfg.Dir == "" {
		return nil, errors.New("a ledger node needs a folder")
	}
	owner := storage.Owner{Network: cfg.Network.Key, Name: cert.Name, Groups: uint32(len(cfg.Machines))}
	d, contents, err := storage.Open(cmp.Or(cfg.FS, vfs.Default), cfg.Dir, owner)
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // It never fails.
	n := &Node{cfg: cfg, name: cert.Name, disk: d, writes: make(chan *core.Write, 1), failed: make(chan error, 1)}
	n.inbox.wake = make(chan struct{}, 1)
	n.links = newLinks(n)
	for i, m := range cfg.Machines {
		n.appliers = append(n.appliers, newApplier(n, GroupID(i), m))
	}
	n.core = core.New(core.Config{
		Self: n.name, Disk: contents, Rand: rand.New(rand.NewChaCha8(seed)),
		SnapshotBytes: cmp.Or(cfg.SnapshotBytes, defaultSnapshotBytes),
		Mutes:         cfg.Mutes, SpreadRate: *cmp.Or(cfg.SpreadRate, new(spreadRate/max(len(cfg.Machines)-1, 1))), KeepsSpreadRate: cfg.SpreadRate != nil,
	})
	return n, nil
}

// Run returns nil once ctx has ended and the node's groups are handed on. It returns an
// error if the disk fails, and the process should then exit. After ErrOutgrown, it need not.
func (n *Node) Run(ctx context.Context) error {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	var appliers, others sync.WaitGroup
	for _, a := range n.appliers {
		appliers.Go(a.run)
	}
	others.Go(func() { n.write(running) })
	others.Go(func() { n.pace(running) })

	err := n.keepTime(ctx, running)

	unsent := n.inbox.close()
	n.event(func(c *core.Core) {
		c.Stop()
		n.stopped = true
	})
	stop()
	for _, a := range n.appliers {
		close(a.wake)
	}
	appliers.Wait()
	refuse(unsent)
	if err != nil && !errors.Is(err, ErrOutgrown) {
		return err // A store that failed may never finish a write, or a Close.
	}
	written := make(chan struct{})
	go func() { others.Wait(); close(written) }()
	select {
	case <-written:
	case err := <-n.disk.Failed():
		return err
	}
	n.saving.Wait()
	n.links.wait()
	select {
	case failure := <-n.failed:
		if err = failure; !errors.Is(err, ErrOutgrown) {
			return err
		}
	default:
	}
	return cmp.Or(n.disk.Close(), err)
}

// keepTime ticks until ctx has ended and the node has retired, or something fails.
func (n *Node) keepTime(ctx, running context.Context) error {
	tick, contact, report := time.Tick(core.TickInterval), time.Tick(contactInterval), time.Tick(reportInterval)
	ending := ctx.Done()
	var deadline <-chan time.Time
	n.contact(running)
	ticked := time.Now()
	for leads := true; leads || deadline == nil; {
		select {
		case <-tick:
			n.event(func(c *core.Core) {
				if n.cfg.OtherWrite != nil {
					c.SetOtherWrite(n.cfg.OtherWrite())
				}
				c.TickIsLate(time.Since(ticked) - core.TickInterval)
				ticked = time.Now()
				c.Tick()
				leads = c.Leads()
			})
			for _, a := range n.appliers {
				a.nudge()
			}
		case <-contact:
			n.contact(running)
		case <-report:
			n.reportRecovery()
		case <-ending:
			ending, deadline = nil, time.After(transferTimeout)
			n.event((*core.Core).Retire)
		case <-deadline:
			return nil
		case err := <-n.failed:
			return err
		case err := <-n.disk.Failed():
			return err
		}
	}
	return nil
}

// event runs f on the core and starts all that follows, none of which blocks. It does nothing once the node has stopped.
func (n *Node) event(f func(*core.Core)) (ran bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer crash.OnPanic() // With the lock held, so that a broken core sends nothing more.
	if n.stopped {
		return false
	}
	if f(n.core); n.core.Outgrown() {
		n.fail(ErrOutgrown)
	}
	actions := n.core.Take()
	for _, p := range actions.Packets {
		n.links.send(p)
	}
	if actions.Write != nil {
		n.writes <- actions.Write
	}
	for _, t := range actions.Tasks {
		n.appliers[t.Group].add(t)
	}
	return true
}

func (n *Node) write(ctx context.Context) {
	for {
		select {
		case w := <-n.writes:
			began := time.Now()
			if err := n.disk.Write(w); err != nil {
				n.fail(err)
				return
			}
			syncSeconds.Observe(time.Since(began).Seconds())
			n.event((*core.Core).Written)
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) fail(err error) {
	select {
	case n.failed <- fmt.Errorf("ledger node %s stopped: %w", n.name, err):
	default:
	}
}

// contact keeps the links in step with the members. The network file matters only until the node has recovered.
func (n *Node) contact(ctx context.Context) {
	addresses := map[string]bool{}
	n.event(func(c *core.Core) {
		for _, m := range c.Contacts() {
			addresses[m.Address] = true
		}
		recovering.Set(gauge(!c.Recovered()))
		if c.Recovered() {
			return
		}
		var names []string
		expected := n.cfg.Network.Nodes()
		known := n.cfg.KnownPeers
		isOutdated := known.Version != 0 && known.Version < c.MembersVersion()
		if members := c.Members(); len(members) == 1 && members[0].Name == n.name && !isOutdated {
			expected = slices.Concat(expected, known.Addresses)
		}
		for _, address := range expected {
			if addresses[address] = true; !slices.Contains(c.Members(), Member{Name: n.name, Address: address}) {
				names = append(names, n.links.nameAt(address))
			}
		}
		c.Expect(names)
	})
	n.links.keep(ctx, addresses)
}

func (n *Node) reportRecovery() {
	n.event(func(c *core.Core) {
		if err := strangers(c); err != nil {
			slog.Error(err.Error(), "node", n.name)
		}
		members := c.Members()
		switch {
		case c.Recovered():
		case len(members) == 1 && members[0].Name == n.name:
			slog.Warn("this ledger node's folder says that it is the only one, but its network file, or the .peers file in its archive, names others; "+
				"start them, or take them out of those files if they were removed",
				"node", n.name, "waiting_for", c.Unanswered())
		case len(members) == 0:
			slog.Warn("this ledger node's folder is empty, and it has reached too few nodes with one ledger; start the others, or create the cluster", "node", n.name)
		case !slices.ContainsFunc(members, func(m Member) bool { return m.Name == n.name }):
			slog.Warn("this ledger node is not a member; add it to the cluster", "node", n.name)
		default:
			slog.Warn("this ledger node is still recovering", "node", n.name, "waiting_for", c.Unanswered())
		}
	})
}

func strangers(c *core.Core) error {
	names := c.Strangers()
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("this ledger node holds another history than %s, as after a restore that not all took part in; "+
		"stop each node whose history is not wanted, move its folder away, and start it again", strings.Join(names, ", "))
}

// Strangers returns an error that names the nodes of another history, if any are within reach.
func (n *Node) Strangers() (err error) {
	n.event(func(c *core.Core) { err = strangers(c) })
	return err
}

// SetReach says how many gateways the node is in touch with. One that has far fewer than another hands its groups on.
func (n *Node) SetReach(gateways int) { n.event(func(c *core.Core) { c.SetReach(gateways) }) }

// SetMissed says how many nodes of other clusters this one needs, and cannot reach. One that misses more than a peer hands its groups on.
func (n *Node) SetMissed(nodes int) { n.event(func(c *core.Core) { c.SetMissed(nodes) }) }

// SetBusy says what share of the node's CPU is in use. One that is full hands groups to nodes that are not.
func (n *Node) SetBusy(share float64) { n.event(func(c *core.Core) { c.SetBusy(int(100 * share)) }) }

// Busy returns that share for the busiest node that this one's commits must wait for.
func (n *Node) Busy() (share float64) {
	n.event(func(c *core.Core) { share = float64(c.QuorumBusy()) / 100 })
	return share
}

// PassedOver says why the node leads only if no other is better off, or returns "".
func (n *Node) PassedOver() (why string) {
	n.event(func(c *core.Core) { why = c.PassedOver() })
	return why
}

// Status is cheap enough to call for every request.
func (n *Node) Status(g GroupID) Status { return *n.appliers[g].status.Load() }

// Backup returns a file's worth of all that this node knows to be committed, for Restore.
func (n *Node) Backup() ([]byte, error) {
	backup := storage.Backup{Network: n.cfg.Network.Key}
	for attempt := 1; ; attempt++ {
		n.mu.Lock()
		backup.Groups = n.core.Backup()
		n.mu.Unlock()
		if slices.ContainsFunc(backup.Groups, func(s core.Saved) bool { return s.Snapshot.Index == 0 }) {
			return nil, fmt.Errorf("ledger node %s has not copied the ledger yet; back up another node", n.name)
		}
		// All at once, so that every file is open before its group can take another snapshot.
		var reads errgroup.Group
		for g := range backup.Groups {
			reads.Go(func() error { return n.disk.Fill(GroupID(g), &backup.Groups[g].Snapshot) })
		}
		if err := reads.Wait(); err == nil {
			if slices.ContainsFunc(backup.Groups, func(s core.Saved) bool { return uint64(len(s.Snapshot.Data)) > math.MaxUint32 }) {
				return nil, fmt.Errorf("%w: a backup holds up to 4 GiB for each group, and one has more", ErrRefused)
			}
			return backup.Encode(), nil
		} else if !errors.Is(err, os.ErrNotExist) || attempt == backupAttempts {
			return nil, err
		}
	}
}
