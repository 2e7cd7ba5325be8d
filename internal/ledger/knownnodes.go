package ledger

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// The money group has no record of referees and recorders. So each node keeps an empty folder for every one that has called it
// or its peers, and one that is down still holds up the end of an upgrade.

var notedRoles = []proof.Role{proof.RoleReferee, proof.RoleRecorder}

func (s *service) knownDir(role string) string { return filepath.Join(s.dir, "nodes", role) }

// noteCallers asks each other node once, since this one's disk may be new or old.
func (s *service) noteCallers(ctx context.Context) {
	answered := map[string]bool{s.name: true}
	pace.Repeat(ctx, time.Second, func() {
		s.note(s.seen())
		for _, m := range s.node.Members() {
			if !answered[m.Name] {
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				node, err := s.leader.Node(m.Address).GetNode(ctx, new(pb.GetNodeRequest))
				cancel()
				s.note(node.GetSeen())
				answered[m.Name] = err == nil
			}
		}
	})
}

func (s *service) note(holders []*pb.Holder) {
	for _, h := range holders {
		if !slices.ContainsFunc(notedRoles, func(role proof.Role) bool { return role.String() == h.Role }) || money.CheckName(h.Role, h.Name) != nil {
			continue
		}
		if err := os.MkdirAll(filepath.Join(s.knownDir(h.Role), h.Name), 0o700); err != nil {
			slog.Warn("could not note a node's name", "error", err)
		}
	}
}

// noted returns the referees and recorders in this node's folder.
func (s *service) noted() (peers []identity.Peer) {
	for _, role := range notedRoles {
		known, _ := os.ReadDir(s.knownDir(role.String())) // It is missing until one has called.
		for _, folder := range known {
			peers = append(peers, identity.Peer{Role: role, Name: folder.Name()})
		}
	}
	return peers
}

// seen returns those who have connected since this node started, and those that it has noted.
func (s *service) seen() (holders []*pb.Holder) {
	listed := map[identity.Peer]bool{}
	for _, peer := range slices.Concat(s.port.Seen(), s.noted()) {
		if holder := (identity.Peer{Role: peer.Role, Name: peer.Name}); !listed[holder] {
			listed[holder], holders = true, append(holders, &pb.Holder{Role: peer.Role.String(), Name: peer.Name})
		}
	}
	return holders
}
