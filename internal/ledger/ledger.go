// Package ledger is the ledger node: one port for the money API, the playlist links and replication.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/transport/tcp"
	"github.com/tombola-live/tombola/proof"
)

const (
	moneyGroup raft.GroupID = 0
	// startupPoll is how often a starting node looks whether it can serve, or must found the ledger.
	startupPoll = 20 * time.Millisecond
)

// Run serves until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	if cfg.Ready != nil {
		cfg.Ready = sync.OnceFunc(cfg.Ready)
	}
	err := run(ctx, cfg)
	if !errors.Is(err, raft.ErrOutgrown) {
		return err
	}
	aside := fmt.Sprintf("%s.outgrown-%d", logDir(cfg.Dir), time.Now().Unix())
	slog.Warn("this ledger node sets its log aside, and copies the others", "reason", err, "moved_to", aside)
	if err := os.Rename(logDir(cfg.Dir), aside); err != nil {
		return fmt.Errorf("ledger.dir: %w", err)
	}
	return run(ctx, cfg)
}

func run(ctx context.Context, cfg Config) error {
	if err := cfg.check(); err != nil {
		return err
	}
	network, id, secret, err := loadKeys(cfg)
	if err != nil {
		return err
	}
	listener, err := tcp.Listen(new(net.ListenConfig), cfg.Listen)
	if err != nil {
		return fmt.Errorf("ledger.listen: %w", err)
	}
	defer listener.Close()
	if err := errors.Join(os.MkdirAll(logDir(cfg.Dir), 0o700), os.MkdirAll(evidenceDir(cfg.Dir), 0o700)); err != nil {
		return fmt.Errorf("ledger.dir: %w", err)
	}
	machine, playlists := money.New(), playlink.NewServer(network)
	controls := &controlForwarder{control: playlists.Control}
	s := &service{dir: cfg.Dir, location: cfg.Location, name: id.Certificate.Name, network: network, secret: secret, machine: machine, playlists: playlists, controls: controls, leadershipBase: rand.Uint64()}
	if err := s.openArchive(cfg); err != nil {
		return fmt.Errorf("ledger.archive: %w", err)
	}
	machine.Hook(money.Hooks{Cell: network.Cell(), Applied: s.archive.Append, Unlocked: logUnlocked, Order: controls.add, Counted: controls.setCounted, Ending: controls.ending, Access: controls.setAccess})
	cellMachine := cell.New()
	cellMachine.Hooks = cell.Hooks{Applied: s.archive.AppendCell, Jumped: s.archive.CellJumped}
	playlists.OnDelivered, playlists.ActiveVersion = s.archiveDelivered, machine.ActiveVersion
	playlists.Started, playlists.SessionShown, playlists.LastRestore = s.archiveStart, s.archiveSession, s.lastRestore()
	if cfg.Wall != nil {
		playlists.Wall = cfg.Wall
	}
	s.audience = newAudienceService(s)
	store, err := disputes.OpenStore(disputesDir(cfg.Dir), network.Key, s.spares)
	if err != nil {
		return fmt.Errorf("ledger.dir: %w", err)
	}
	peersFile := cfg.PeersFile(network.Key, s.name)
	knownPeers, err := peersFile.read()
	if err != nil {
		return fmt.Errorf("ledger.archive: %w", err)
	}
	node, err := raft.Open(raft.Config{
		Dir: logDir(cfg.Dir), Identity: id, Network: network, KnownPeers: knownPeers, SpreadRate: cfg.spreadRate(), Mutes: cfg.Mutes,
		OtherWrite: func() time.Duration { return s.archive.Status().Waited },
		Machines:   append([]raft.Machine{machine}, cellMachine.Share(playlists.Machines())...),
	})
	if err != nil {
		return err
	}
	playlists.Attach(node)
	s.node, s.evidence.dir, s.disputes = node, evidenceDir(cfg.Dir), store
	s.evidenceRecordsDue = make(chan chan struct{})
	s.edits.paidUntil = map[string]time.Time{}
	s.roster = roster.New()
	s.roster.IsElsewhere = s.isElsewhere
	s.leader, s.revocations.List = client.New(network, id), s.listRevoked
	s.moneyGroup = s.leader.InCell(0).CellNodes()
	defer s.leader.Close()
	s.cell = s.newCellServer(cellMachine)
	s.port = transport.NewServer(s.trust)
	if cfg.Health != nil {
		cfg.Health(s.serving)
	}

	tasks, ctx := errgroup.WithContext(ctx)
	// The port and the archive stay open until the node has handed its groups on.
	port, closePort := context.WithCancel(context.WithoutCancel(ctx))
	tasks.Go(func() error {
		defer closePort()
		return node.Run(ctx)
	})
	tasks.Go(func() error { return playlists.Run(ctx) })
	tasks.Go(func() error {
		controls.run(ctx)
		return nil
	})
	tasks.Go(func() error { return s.archive.Run(port) })
	go s.watchDisk(ctx, cfg.Dir, cfg.archiveDir())
	go pace.Repeat(ctx, diskInterval, func() { backupAgeGauge.Set(s.archive.Status().BackupAge.Seconds()) })
	var cpu cores.Meter
	go pace.Repeat(ctx, time.Second, func() { node.SetBusy(cpu.Use().Busy) })
	go s.archiveNotices(ctx)
	tasks.Go(func() error {
		s.keepPeersFile(ctx, peersFile)
		return nil
	})
	tasks.Go(func() error {
		s.noteCallers(ctx)
		return nil
	})
	tasks.Go(func() error {
		s.audience.run(ctx)
		return nil
	})
	go s.watchEvidence(ctx)
	tasks.Go(func() error {
		s.runEvidenceRecords(ctx)
		return nil
	})
	go s.cell.Run(ctx)
	go s.resetControls(ctx)
	go s.probeOtherClusters(ctx)
	go s.exchangeStandby(ctx)
	s.trimFeeds()
	go pace.Repeat(ctx, roster.CallEvery, s.trimFeeds)
	peers := client.New(network, id)
	go s.copyEvidence(ctx, peers)
	go store.Copy(ctx, disputes.Nodes{Addresses: s.peers, Client: peers.DisputeStores()})
	go store.SettleHeld(ctx, s.isGatewayRevoked)
	go store.Run(ctx, machine.EngineRetired)
	tasks.Go(func() error {
		return s.port.Serve(port, listener, id.ServerTLS(network.Key), s.handler(),
			node.Protocol(), playlists.Protocol(), s.withKeyCheck(playlists.InspectProtocol()))
	})
	tasks.Go(func() error {
		if s.isOwnCell() {
			go pace.Repeat(ctx, forgetEvery, s.forgetInCell)
			s.runMirror(ctx)
			return nil
		}
		go s.forgetChannels(ctx)
		go s.updateWitnesses(ctx)
		go s.forEachCell(ctx, s.briefCell)
		go s.forEachCell(ctx, s.moveOutOf)
		s.found(ctx, cfg.Dir)
		runRounds(ctx, machine, s.proposeRound)
		return nil
	})
	tasks.Go(func() error {
		for s.serving() != nil {
			if !pace.Sleep(ctx, startupPoll) {
				return nil
			}
		}
		slog.Info("ledger node is serving", "name", s.name, "listen", listener.Addr(), "round", machine.Stats().Round)
		if cfg.Ready != nil {
			cfg.Ready()
		}
		return nil
	})
	return tasks.Wait()
}

func loadKeys(cfg Config) (*identity.Network, *identity.Identity, *proof.Signer, error) {
	network, err := identity.LoadNetwork(cfg.Network)
	if err != nil {
		return nil, nil, nil, err
	}
	if id, err := identity.LoadAs(cfg.Key, network.Key, proof.RoleCell); err == nil {
		number := identity.CellOf(id.Certificate.Name)
		if id.CellKey == nil || number == 0 {
			return nil, nil, nil, fmt.Errorf("ledger.key: %s lacks its cell's secret; issue it again", cfg.Key)
		}
		return network.OfCell(number), id, id.CellKey, network.CheckCell(number)
	}
	id, err := identity.LoadAs(cfg.Key, network.Key, proof.RoleLedger)
	if err != nil {
		return nil, nil, nil, err
	}
	secret, err := identity.Load(cfg.NetworkKey)
	if err != nil {
		return nil, nil, nil, fmt.Errorf("ledger.network_key: %w", err)
	}
	if secret.Key() != network.Key {
		return nil, nil, nil, fmt.Errorf("ledger.network_key: %s is not the secret key of the network in %s", cfg.NetworkKey, cfg.Network)
	}
	return network, id, secret.Signer, nil
}

// groupsServe says why one of this node's replicas may be far behind, if one may.
func (s *service) groupsServe() error {
	for g := range raft.GroupID(1 + s.network.PlaylistGroups) {
		switch status := s.node.Status(g); {
		case status.Stalled:
			return errors.New("the disk of this node's folder, or of its archive, has hung")
		case !status.Serving:
			return cmp.Or(s.node.Strangers(), fmt.Errorf("group %d is recovering or has no leader", g))
		}
	}
	return nil
}

// serving says why this node cannot serve, if it cannot.
func (s *service) serving() error {
	if err := cmp.Or(s.checkNotLost(), s.groupsServe()); err != nil {
		return err
	}
	if s.machine.Stats().RoundMs == 0 && s.isOwnCell() {
		return s.errNoCatalog()
	} else if s.machine.Stats().RoundMs == 0 {
		return errors.New("the ledger has no rules yet")
	}
	if !s.hasCopied() {
		return errors.New("this node is copying the disputes and evidence of the others")
	}
	return nil
}

// hasDisputes reports whether this node has caught up with the others' dispute stores, so that the next can be replaced.
// It is for a node whose groups serve, since only that knows its peers.
func (s *service) hasDisputes() bool { return s.disputes.HasCopied(s.peers()) }

// hasCopied is hasDisputes, for the evidence of convictions too.
func (s *service) hasCopied() bool { return s.hasDisputes() && s.evidence.copied.Load() }

// peers returns the addresses of the other members.
func (s *service) peers() []string { return s.node.OtherMembers().Addresses }
