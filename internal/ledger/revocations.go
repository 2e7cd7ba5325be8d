package ledger

import (
	"context"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func (s *service) Revoke(ctx context.Context, r *pb.Holder) (*pb.Holder, error) {
	if err := s.readIndex(ctx); err != nil {
		return nil, err
	}
	member := slices.ContainsFunc(s.node.Members(), func(m raft.Member) bool { return m.Name == r.Name })
	switch {
	case r.Role == proof.RoleAdmin.String() && r.Name == peerOf(ctx).Name:
		return nil, money.Refuse(money.Unmet, "admin %q cannot revoke itself; issue an admin key under a new name, and call with that", r.Name)
	case r.Role == proof.RoleLedger.String() && member:
		return nil, money.Refuse(money.Unmet, "ledger node %q still counts toward the majority; run `tombola ledger remove %s` first", r.Name, r.Name)
	}
	return change[*pb.Holder](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_Revoke{Revoke: r}})
}

func (s *service) ListRevoked(ctx context.Context, _ *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	return current(ctx, s, func() (*pb.ListRevokedResponse, error) {
		return &pb.ListRevokedResponse{Revoked: s.machine.AllRevoked()}, nil
	})
}

// trust classifies a peer by what this node has applied. Changes and current reads go through the leader, which is never behind.
func (s *service) trust(peer identity.Peer) transport.Trust {
	switch {
	case s.machine.Revoked(peer.Role, peer.Name):
		return transport.Revoked
	case peer.Role != proof.RoleNone:
		return transport.Trusted
	case s.machine.Bonded(peer.Key):
		return transport.Bonded
	}
	return transport.Unauthenticated
}
