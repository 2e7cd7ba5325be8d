package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

func (s *service) GetVersions(ctx context.Context, _ *pb.GetVersionsRequest) (*pb.Versions, error) {
	return current(ctx, s, func() (*pb.Versions, error) { return s.versions(), nil })
}

func (s *service) RaiseVersion(ctx context.Context, r *pb.RaiseVersionRequest) (*pb.Versions, error) {
	versions, err := s.GetVersions(ctx, nil)
	if err != nil || r.Version == versions.Active {
		return versions, err
	}
	if r.Version < versions.Active {
		return nil, money.Refuse(money.Unmet, "the active version is %d already, and it never goes down", versions.Active)
	}
	var behind []string
	for _, node := range versions.Nodes {
		if node.Knows == 0 {
			behind = append(behind, fmt.Sprintf("%s %q is not connected", node.Role, node.Name))
		} else if node.Knows < r.Version {
			behind = append(behind, fmt.Sprintf("%s %q knows only version %d", node.Role, node.Name, node.Knows))
		}
	}
	if len(behind) > 0 {
		return nil, money.Refuse(money.Unmet, "not every node can follow version %d: %s; upgrade, start or remove those first", r.Version, strings.Join(behind, ", "))
	}
	if _, err := change[proto.Message](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_RaiseVersion{RaiseVersion: r}}); err != nil {
		return nil, err
	}
	return s.versions(), nil
}

// versions lists the nodes that must know a version before it is made active. Each said what it knows when it connected to this one.
func (s *service) versions() *pb.Versions {
	type holder struct {
		role proof.Role
		name string
	}
	knows := map[holder]uint32{}
	for _, m := range s.node.Members() {
		knows[holder{proof.RoleLedger, m.Name}] = 0
	}
	for _, name := range s.machine.PresentGateways() {
		knows[holder{proof.RoleGateway, name}] = 0
	}
	for peer, highest := range s.port.Versions() {
		h := holder{peer.Role, peer.Name}
		if _, needed := knows[h]; needed || peer.Role == proof.RoleReferee && !s.machine.Revoked(peer.Role, peer.Name) {
			knows[h] = highest
		}
	}
	knows[holder{proof.RoleLedger, s.name}] = version.Newest
	reply := &pb.Versions{Active: s.machine.ActiveVersion()}
	for _, h := range slices.SortedFunc(maps.Keys(knows), func(a, b holder) int { return cmp.Or(cmp.Compare(a.role, b.role), cmp.Compare(a.name, b.name)) }) {
		reply.Nodes = append(reply.Nodes, &pb.Versions_Node{Role: h.role.String(), Name: h.name, Knows: knows[h]})
	}
	return reply
}
