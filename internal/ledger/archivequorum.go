package ledger

import (
	"context"
	"errors"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
)

// awaitArchives returns once most nodes' archives can restore all that this node has applied.
func (s *service) awaitArchives(ctx context.Context) error {
	return s.archives.Await(ctx, s.archive.Newest())
}

func (s *service) awaitArchiveOf(ctx context.Context, name string, entry *moneyv1.Mark) error {
	if name == s.name {
		return s.archive.Await(ctx, entry.Count)
	}
	address, err := s.addressOf(name)
	if err == nil {
		_, err = s.leader.Node(address).AwaitArchive(ctx, &pb.AwaitArchiveRequest{Count: entry.Count, Leadership: entry.Leadership})
	}
	return err
}

func (s *service) awaitCellArchiveOf(ctx context.Context, name string, entry *moneyv1.Mark) error {
	address, err := s.addressOf(name)
	if err == nil {
		_, err = s.leader.CellNode(address).AwaitCellArchive(ctx, &pb.AwaitCellArchiveRequest{Count: entry.Count})
	}
	return err
}

func (s *service) addressOf(name string) (string, error) {
	members := s.node.Members()
	at := slices.IndexFunc(members, func(m raft.Member) bool { return m.Name == name })
	if at < 0 {
		return "", errors.New("it has been removed")
	}
	return members[at].Address, nil
}

func (s *service) AwaitArchive(ctx context.Context, r *pb.AwaitArchiveRequest) (*pb.AwaitArchiveResponse, error) {
	if err := s.archive.Await(ctx, r.Count); err != nil {
		return nil, err
	}
	if !money.Spans(s.machine.History().Applied).Has(&moneyv1.Mark{Count: r.Count, Leadership: r.Leadership}) {
		return nil, money.Refuse(money.Unmet, "this node holds another history")
	}
	return &pb.AwaitArchiveResponse{}, nil
}
