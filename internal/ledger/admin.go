package ledger

import (
	"context"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
)

func (s *service) Inspect(ctx context.Context, r *pb.InspectRequest) (*pb.InspectResponse, error) {
	reply, err := current(ctx, s, func() (*pb.InspectResponse, error) { return s.machine.Inspect(r) })
	if err == nil && r.Audiences {
		reply.Audiences = s.audience.totals.Channels(time.Now())
	}
	return reply, err
}

func (s *service) GetNode(context.Context, *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	reply := &pb.GetNodeResponse{Name: s.name, Round: s.machine.Stats().Round, DiskHung: s.node.Status(moneyGroup).Stalled}
	reply.Archive, reply.Recovering = s.describeArchive(), s.node.Recovering()
	reply.PassedOver = s.node.PassedOver()
	if disk := s.fullestDisk(); disk != nil {
		reply.DiskFreeBytes, reply.DiskTotalBytes = disk.AvailBytes, disk.TotalBytes
	}
	reply.Seen, reply.Region, reply.Zone = s.seen(), s.location.Region, s.location.Zone
	for g := range raft.GroupID(1 + s.network.PlaylistGroups) {
		status := s.node.Status(g)
		if g == moneyGroup && status.Serving && !s.hasCopied() {
			status.Serving, reply.CopyingDisputes = false, true
		}
		reply.Groups = append(reply.Groups, &pb.GetNodeResponse_Group{
			Id: uint32(g), Leading: status.Leading, Serving: status.Serving, Term: status.Term,
			Leader: &pb.Member{Name: status.Leader.Name, Address: status.Leader.Address},
		})
	}
	return reply, nil
}

func (s *service) ListMembers(ctx context.Context, _ *pb.ListMembersRequest) (*pb.Members, error) {
	return current(ctx, s, func() (*pb.Members, error) { return s.members(), nil })
}

func (s *memberService) AddMember(ctx context.Context, r *pb.Member) (*pb.Members, error) {
	if s.machine.Revoked(s.network.NodeRole(), r.Name) {
		return nil, money.Refuse(money.Denied, "ledger node %q is revoked; issue a key under a new name", r.Name)
	}
	return s.changeMember(ctx, r, func(ctx context.Context) error {
		return s.node.AddMember(ctx, raft.Member{Name: r.Name, Address: r.Address})
	})
}

func (s *memberService) RemoveMember(ctx context.Context, r *pb.RemoveMemberRequest) (*pb.Members, error) {
	return s.changeMember(ctx, &pb.Member{Name: r.Name}, func(ctx context.Context) error { return s.node.RemoveMember(ctx, r.Name) })
}

func (s *service) Backup(ctx context.Context, r *pb.BackupRequest) (*pb.BackupResponse, error) {
	if _, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_Backup{Backup: r}}); err != nil {
		return nil, err
	}
	backup, err := s.node.Backup()
	return &pb.BackupResponse{Backup: backup}, err
}

func (s *service) members() *pb.Members {
	reply := &pb.Members{}
	for _, m := range s.node.Members() {
		reply.Members = append(reply.Members, &pb.Member{Name: m.Name, Address: m.Address})
	}
	return reply
}
