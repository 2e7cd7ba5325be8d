package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func (s *service) Revoke(ctx context.Context, r *pb.Holder) (*pb.Holder, error) {
	member := slices.ContainsFunc(s.node.Members(), func(m raft.Member) bool { return m.Name == r.Name })
	switch {
	case r.Role == proof.RoleAdmin.String() && r.Name == peerOf(ctx).Name:
		return nil, money.Refuse(money.Unmet, "admin %q cannot revoke itself; issue an admin key under a new name, and call with that", r.Name)
	case r.Role == proof.RoleLedger.String() && member:
		return nil, money.Refuse(money.Unmet, "ledger node %q still counts toward the majority; run `tombola ledger remove %s` first", r.Name, r.Name)
	}
	revoked, err := change[*pb.Holder](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_Revoke{Revoke: r}})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmLimit)
	defer cancel()
	cells := s.machine.Cells()
	if err := inEach(cells, func(cell uint32) error { return s.raiseFloor(ctx, cell, 0) }); err != nil { // Their lists are used too.
		return nil, err
	}
	committed := time.Now()
	if err := s.awaitTakedown(ctx, cells, s.machine.SyncVersion()); err != nil {
		return nil, err
	}
	pace.Sleep(ctx, client.RevocationLease-time.Since(committed))
	return revoked, ctx.Err()
}

func (s *service) ListRevoked(ctx context.Context, _ *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	return current(ctx, s, func() (*pb.ListRevokedResponse, error) {
		return &pb.ListRevokedResponse{Revoked: s.allRevoked()}, nil
	})
}

// isRevoked goes by what this node has applied. After a restore a cell's mirror starts empty, while the cell's own list stays whole.
func (s *service) isRevoked(role proof.Role, name string) bool {
	return s.machine.Revoked(role, name) || s.isOwnCell() && s.cell.Machine.IsRevoked(role, name)
}

func (s *service) allRevoked() []*pb.Holder {
	revoked := s.machine.AllRevoked()
	if !s.isOwnCell() {
		return revoked
	}
	return append(revoked, slices.DeleteFunc(s.cell.Machine.Revoked(), func(h *pb.Holder) bool {
		return slices.ContainsFunc(revoked, func(known *pb.Holder) bool { return known.Role == h.Role && known.Name == h.Name })
	})...)
}

// A keyCheck says how a method learns that its caller's key is revoked.
type keyCheck int

const (
	// byReadIndex is for a method that only the leader answers.
	byReadIndex keyCheck = iota
	// byCellReadIndex is for one that only the cell's leader answers.
	byCellReadIndex
	// byMethod saves the busiest of those a round: each begins with a read index, or is refused where its command is applied.
	byMethod
	// byLeadersList is for a method that any node answers.
	byLeadersList
	// byLeadersListIfAny is for one that must be answered in an outage too, when it goes by the node's own copy.
	// None of these changes the ledger, or gives out video, money or secrets.
	byLeadersListIfAny
)

func (s *service) keyCheckOf(procedure string) keyCheck {
	if s.isOwnCell() && procedure == api.LedgerServicePostCueProcedure { // The money group has checked who posts.
		return byLeadersList
	}
	how, listed := keyChecks[procedure]
	if !listed && groupOf(procedure) == cell.Group {
		return byCellReadIndex
	}
	return how
}

// keyChecks has the methods that are not checked by a read index of their group.
var keyChecks = map[string]keyCheck{
	api.LedgerServiceSyncProcedure:        byMethod,
	api.LedgerServiceBuyBooksProcedure:    byMethod,
	api.LedgerServiceLodgeProcedure:       byMethod,
	api.LedgerServiceReportProcedure:      byMethod,
	api.LedgerServiceListRevokedProcedure: byMethod,

	api.LedgerServicePollProcedure:               byLeadersList,
	api.LedgerServiceRedeemProcedure:             byLeadersList,
	api.LedgerServiceWithdrawOutputProcedure:     byLeadersList,
	api.LedgerServiceKeepEvidenceProcedure:       byLeadersList,
	api.LedgerServiceAwaitArchiveProcedure:       byLeadersList,
	api.CellServiceAwaitCellArchiveProcedure:     byLeadersList,
	api.CellServiceAwaitControlsProcedure:        byLeadersList,
	api.CellServiceDescribeChannelsProcedure:     byLeadersList,
	api.CellServiceReleaseChannelProcedure:       byLeadersList,
	api.CellServiceAdoptChannelProcedure:         byLeadersList,
	api.LedgerServiceGetEvidenceProcedure:        byLeadersList,
	api.LibraryServiceAnnounceRecordingProcedure: byLeadersList,
	api.LibraryServiceConfirmWithdrawalProcedure: byLeadersList,
	api.DocketServiceFileDisputeProcedure:        byLeadersList,
	api.DocketServiceOfferEvidenceProcedure:      byLeadersList,
	api.DocketServiceGetDisputeProcedure:         byLeadersList,
	api.AudienceServiceReportAudienceProcedure:   byLeadersList,
	api.AudienceServiceMergeBroadcastsProcedure:  byLeadersList,
	api.AudienceServiceCopyBroadcastsProcedure:   byLeadersList,

	api.LedgerServiceGetNodeProcedure:         byLeadersListIfAny,
	api.RecorderServiceListRecordersProcedure: byLeadersListIfAny,
	api.RecorderServiceFollowProcedure:        byLeadersListIfAny,
	api.DocketServiceListDisputesProcedure:    byLeadersListIfAny,
}

// checkKey refuses a caller whose revocation had returned before the call, though this node may not have applied it.
func (s *service) checkKey(ctx context.Context, how keyCheck) (err error) {
	peer, revoked := peerOf(ctx), false
	switch {
	case peer.Role == proof.RoleNone, how == byMethod:
	case how == byReadIndex:
		err = s.readIndex(ctx)
	case how == byCellReadIndex:
		err = s.cellReadIndex(ctx)
	case how == byLeadersList:
		revoked, err = s.revocations.Revoked(ctx, peer)
	default:
		revoked = s.revocations.KnownRevoked(ctx, peer)
	}
	if revoked {
		return money.ErrRevoked(holderOf(peer))
	}
	return err
}

// holdClaim follows a failed checkKey. If no leader could judge a gateway that files a dispute, other gateways can.
func (s *service) holdClaim(ctx context.Context, request any, refusal error) {
	claim, isFiling := request.(*pb.Dispute)
	if peer := peerOf(ctx); isFiling && peer.Role == proof.RoleGateway && !errors.As(refusal, new(*money.Refusal)) {
		s.disputes.Hold(claim, peer.Name)
	}
}

func (s *service) isGatewayRevoked(ctx context.Context, name string) (bool, error) {
	return s.revocations.Revoked(ctx, identity.Peer{Role: proof.RoleGateway, Name: name})
}

// withKeyCheck is checkKey for a link.
func (s *service) withKeyCheck(protocol transport.Protocol) transport.Protocol {
	serve := protocol.Serve
	protocol.Serve = func(ctx context.Context, conn *transport.Conn) error {
		if err := s.checkKey(context.WithValue(ctx, peerKey{}, conn.Peer()), byLeadersList); err != nil {
			return err
		}
		return serve(ctx, conn)
	}
	return protocol
}

// listRevoked makes one attempt at each leader that this node knows, the money group's and the cell's.
func (s *service) listRevoked(ctx context.Context, r *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	return client.MoneyOrCell(ctx, client.RevokedHeadStart, func(ctx context.Context) (*pb.ListRevokedResponse, error) {
		switch leader := s.node.Status(moneyGroup).Leader; leader.Name {
		case "":
			return nil, &raft.NotLeaderError{}
		case s.name:
			return s.ListRevoked(ctx, r)
		default:
			return s.leader.Node(leader.Address).ListRevoked(ctx, r)
		}
	}, func(ctx context.Context) (*pb.ListRevokedResponse, error) {
		leader := s.node.Status(cell.Group).Leader
		if leader.Name == "" {
			return nil, &raft.NotLeaderError{}
		}
		return s.leader.CellNode(leader.Address).ListRevokedInCell(ctx, r)
	})
}

func holderOf(peer identity.Peer) *pb.Holder {
	return &pb.Holder{Role: peer.Role.String(), Name: peer.Name}
}

// trust classifies a peer by what this node has applied, which may be behind. checkKey has the last word.
func (s *service) trust(peer identity.Peer) transport.Trust {
	switch {
	case s.isRevoked(peer.Role, peer.Name):
		return transport.Revoked
	case peer.Role != proof.RoleNone:
		return transport.Trusted
	case s.machine.Bonded(peer.Key):
		return transport.Bonded
	}
	return transport.Unauthenticated
}
