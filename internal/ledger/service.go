package ledger

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A service answers the API. It checks and makes signatures; the machine decides all else.
type service struct {
	// dir is the node's folder.
	dir      string
	location zones.Location

	name string
	// network is as this node's cell sees it. secret is the network's key, or on a cell's own nodes that cell's.
	network   *identity.Network
	secret    *proof.Signer
	node      *raft.Node
	machine   *money.Machine
	playlists *playlink.Server
	cell      *cell.Server
	roster    *roster.Roster
	audience  *audienceService
	evidence  evidenceFolder
	// evidenceRecordsDue takes a channel, which is closed once the archive has been brought up to date.
	evidenceRecordsDue chan chan struct{}
	disputes           *disputes.Store
	archive            *archive.Writer
	archives           *archive.Quorum
	cellArchives       *archive.Quorum
	controls           *controlForwarder
	port               *transport.Server
	withdrawals        blockedWithdrawals
	voids              voidWait
	// leaderWatches are those of the money group and of the cell.
	leaderWatches [cell.Group + 1]leaderWatch
	edits         editPace
	copies        gatewayCopies
	revocations   client.Revocations
	// leader is only for small calls, so that they never wait behind evidence.
	// It calls this node's own cluster. moneyGroup is the same on the ledger's nodes.
	leader, moneyGroup *client.Client
	mirror             mirror
	cellNews           cellNews
	// cellKeys has the public key of each cell, by its number.
	cellKeys sync.Map
	// disk is the folder's.
	disk, archiveDisk atomic.Pointer[vfs.DiskUsage]
	archiveSharesDisk bool
	// leadershipBase is random, so that with a term it names one leadership of one process.
	leadershipBase uint64
}

func callerOf(ctx context.Context) *moneyv1.Caller {
	peer := peerOf(ctx)
	caller := &moneyv1.Caller{Key: peer.Key[:], Admin: peer.Role == proof.RoleAdmin}
	if peer.Role == proof.RoleGateway {
		caller.Gateway = peer.Name
	}
	return caller
}

// sign returns a statement of the network's, or a standby book of a cell's.
func (s *service) sign(statement proof.Statement) []byte {
	s.secret.Sign(s.network.Key, statement)
	return canon.Marshal(statement)
}

// readIndex returns once the machine holds all that was committed before the call. Only a leader's does.
// It refuses a caller whose key is revoked by then.
func (s *service) readIndex(ctx context.Context) error {
	done := make(chan error, 1)
	s.node.ReadIndex(moneyGroup, func(err error) { done <- err })
	select {
	case err := <-done:
		if peer := peerOf(ctx); err == nil && s.isRevoked(peer.Role, peer.Name) {
			return money.ErrRevoked(holderOf(peer))
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *service) propose(ctx context.Context, cmd *moneyv1.Command) (proto.Message, error) {
	term := s.node.Status(moneyGroup).Term
	cmd.UnixMs, cmd.Leadership = s.playlists.Date(), s.leadershipBase+term
	cmd.Version = s.machine.VersionOf(cmd)
	if err := money.CheckActive(cmd, cmd.Version); err != nil {
		return nil, err
	}
	done := make(chan money.Result, 1)
	s.node.Propose(moneyGroup, money.Encode(cmd), func(result any, err error) {
		if err != nil {
			done <- money.Result{Err: err}
		} else {
			done <- result.(money.Result)
		}
	})
	select {
	case result := <-done:
		if result.Err == nil {
			s.copies.leadAll(s.machine.Cells(), term)
		}
		if result.Decision != nil {
			slog.Info("ledger change", "change", money.Describe(cmd))
		}
		return result.Reply, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// current is a linearizable read.
func current[T any](ctx context.Context, s *service, read func() (T, error)) (none T, err error) {
	if err := s.readIndex(ctx); err != nil {
		return none, err
	}
	return read()
}

// optimistic takes this node's word for a yes. A no may only mean that it is behind, so that takes a current read.
func optimistic[T any](ctx context.Context, s *service, read func() (T, error)) (T, error) {
	if value, err := read(); err == nil {
		return value, nil
	}
	return current(ctx, s, read)
}

// permit makes a command the caller's, and says whether it may go to the log.
func (s *service) permit(ctx context.Context, cmd *moneyv1.Command) error {
	tenant := cmd.Caller.GetTenant() || client.IsForTenant(ctx)
	cmd.Caller = callerOf(ctx)
	cmd.Caller.Tenant = tenant
	if peer := peerOf(ctx); peer.Role != proof.RoleNone && peer.Role != proof.RoleGateway {
		cmd.Caller.Holder = holderOf(peer)
	}
	if !money.OnlyRevokesToken(cmd.GetUpdateChannel()) {
		cmd.Caller.Seen, _ = ctx.Value(seenKey{}).(*uint64)
	}
	_, err := optimistic(ctx, s, func() (struct{}, error) { return struct{}{}, s.machine.Permit(cmd) })
	return err
}

// change commits a command for the caller, and returns the machine's reply.
func change[Reply proto.Message](ctx context.Context, s *service, cmd *moneyv1.Command) (reply Reply, err error) {
	if err = s.permit(ctx, cmd); err == nil {
		err = s.awaitCellOrders(ctx, cmd.GetUpdateChannel())
	}
	edit := s.machine.EditOf(cmd)
	if err == nil {
		err = s.edits.take(edit)
	}
	if err != nil {
		s.edits.ended(edit, false, err)
		return reply, err
	}
	message, err := s.propose(ctx, cmd)
	s.edits.ended(edit, true, err)
	// Nobody is told of a change that a restore could lose. A gateway is told of none, and must not wait for a second disk.
	if err == nil && cmd.Caller.Gateway == "" {
		err = s.awaitArchives(ctx)
	}
	reply, _ = message.(Reply)
	return reply, err
}
