package ledger

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// The money group has no record of referees and recorders. So each node keeps an empty folder for every one that has called it,
// and one that is down still holds up the end of an upgrade.

func (s *service) knownDir(role proof.Role) string {
	return filepath.Join(s.dir, "nodes", role.String())
}

func (s *service) noteCallers() {
	for peer := range s.port.Builds() {
		if peer.Role != proof.RoleReferee && peer.Role != proof.RoleRecorder {
			continue
		}
		if err := os.MkdirAll(filepath.Join(s.knownDir(peer.Role), peer.Name), 0o700); err != nil {
			slog.Warn("could not note a node's name", "error", err)
		}
	}
}

// withAbsentNodes adds those that have been down for long, and are not revoked.
func (s *service) withAbsentNodes(nodes []*pb.Versions_Node) []*pb.Versions_Node {
	add := func(role proof.Role, name string) {
		isListed := slices.ContainsFunc(nodes, func(n *pb.Versions_Node) bool { return n.Role == role.String() && n.Name == name })
		if !isListed && !s.machine.Revoked(role, name) {
			nodes = append(nodes, &pb.Versions_Node{Role: role.String(), Name: name})
		}
	}
	for _, name := range s.machine.GatewayNames() {
		add(proof.RoleGateway, name)
	}
	for _, role := range []proof.Role{proof.RoleReferee, proof.RoleRecorder} {
		known, _ := os.ReadDir(s.knownDir(role)) // It is missing until one has called.
		for _, folder := range known {
			add(role, folder.Name())
		}
	}
	return nodes
}
