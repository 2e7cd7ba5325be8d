package ledger

import (
	"context"
	"log/slog"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

func (s *service) CreateEnrolmentToken(ctx context.Context, r *pb.CreateEnrolmentTokenRequest) (*pb.EnrolmentToken, error) {
	return s.changeToken(ctx, &moneyv1.Command{Change: &moneyv1.Command_CreateEnrolmentToken{CreateEnrolmentToken: r}})
}

func (s *service) RevokeEnrolmentToken(ctx context.Context, r *pb.RevokeEnrolmentTokenRequest) (*pb.EnrolmentToken, error) {
	return s.changeToken(ctx, &moneyv1.Command{Change: &moneyv1.Command_RevokeEnrolmentToken{RevokeEnrolmentToken: r}})
}

func (s *service) changeToken(ctx context.Context, cmd *moneyv1.Command) (*pb.EnrolmentToken, error) {
	token, err := change[*pb.EnrolmentToken](ctx, s, cmd)
	if err == nil {
		slog.Info("ledger change", "change", money.Describe(cmd))
	}
	return token, err
}

func (s *service) ListEnrolmentTokens(ctx context.Context, r *pb.ListEnrolmentTokensRequest) (*pb.ListEnrolmentTokensResponse, error) {
	reply, err := current(ctx, s, func() (*pb.ListEnrolmentTokensResponse, error) {
		return s.machine.EnrolmentTokens(callerOf(ctx), r.Operator)
	})
	if err == nil {
		reply.NowUnixMs = s.playlists.Date()
	}
	return reply, err
}

// Enrol certifies the key of the caller's TLS handshake, so nobody can enrol a key that is not theirs.
func (s *service) Enrol(ctx context.Context, r *pb.EnrolRequest) (*pb.EnrolResponse, error) {
	key, role, hash := peerOf(ctx).Key, money.EnrolledRoles[r.Role], proof.Sum(r.Secret)
	if r.Role == money.WorkerRole {
		// A worker asks at every start. One that has its bond needs no token, though that has expired since.
		if err := s.readIndex(ctx); err != nil || s.machine.Bonded(key) {
			return new(pb.EnrolResponse), err
		}
	}
	cmd := &moneyv1.Command{Change: &moneyv1.Command_Enrol{Enrol: &moneyv1.Enrolment{SecretHash: hash[:], Role: r.Role, Name: r.Name, Salt: newSalt()}}}
	if err := s.permit(ctx, cmd); err != nil {
		return nil, err
	}
	if role != proof.RoleNone && s.isConnected(role, r.Name) {
		return nil, money.Refuse(money.Taken, "the %s named %q is running; stop that one, or enrol under another name", r.Role, r.Name)
	}
	reply, err := change[*pb.EnrolResponse](ctx, s, cmd)
	if err != nil {
		return nil, err
	}
	if role != proof.RoleNone {
		reply.Certificate = s.sign(&proof.Certificate{Role: role, Key: key, Name: r.Name})
	}
	slog.Info("a node has enrolled", "role", r.Role, "name", r.Name, "key", key)
	return reply, nil
}

func (s *service) GetAddresses(context.Context, *pb.GetAddressesRequest) (*pb.GetAddressesResponse, error) {
	reply := new(pb.GetAddressesResponse)
	for _, number := range s.network.CellNumbers() {
		reply.Cells = append(reply.Cells, &pb.GetAddressesResponse_Cell{Number: number, Nodes: s.network.OfCell(number).Nodes()})
	}
	return reply, nil
}

// isConnected catches two machines that were given one name. It is no proof that a name is free.
func (s *service) isConnected(role proof.Role, name string) bool {
	for peer, build := range s.port.Builds() {
		if peer.Role == role && peer.Name == name && build.Connected {
			return true
		}
	}
	return false
}

func (s *service) Leave(ctx context.Context, r *pb.LeaveRequest) (*pb.LeaveResponse, error) {
	switch peer := peerOf(ctx); peer.Role {
	case proof.RoleAdmin:
		r = &pb.LeaveRequest{Role: r.Role, Name: r.Name}
	case proof.RoleGateway:
		r = &pb.LeaveRequest{Role: peer.Role.String(), Name: peer.Name, Run: r.Run}
	case proof.RoleIngest:
		r = &pb.LeaveRequest{Role: peer.Role.String(), Name: peer.Name}
	default:
		r = new(pb.LeaveRequest)
	}
	return change[*pb.LeaveResponse](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_Leave{Leave: r}})
}
