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
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

func (s *service) GetVersions(ctx context.Context, _ *pb.GetVersionsRequest) (*pb.Versions, error) {
	return current(ctx, s, func() (*pb.Versions, error) { return s.withCellNodes(ctx, s.versions()), nil })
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
		if cause := version.WhyCannotFollow(r.Version, node.Knows, node.Connected, node.MayLag); cause != "" {
			behind = append(behind, fmt.Sprintf("%s %q %s", node.Role, node.Name, cause))
		}
	}
	if len(behind) > 0 {
		return nil, money.Refuse(money.Unmet, "not every node can follow version %d: %s; upgrade, start or remove those first", r.Version, strings.Join(behind, ", "))
	}
	if _, err := change[proto.Message](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_RaiseVersion{RaiseVersion: r}}); err != nil {
		return nil, err
	}
	return s.withCellNodes(ctx, s.versions()), nil
}

// refuseOldBuild refuses a caller that does not know the active version. Only the leader says so, since `status` learns from it what each node runs.
func (s *service) refuseOldBuild(ctx context.Context) error {
	active := s.machine.ActiveVersion()
	if transport.VersionKnown(ctx) >= active {
		return nil
	}
	_, err := current(ctx, s, func() (proto.Message, error) {
		return nil, money.Refuse(money.Unmet, "%v", &version.TooOldError{Active: active})
	})
	return err
}

// versions lists the network's own nodes, and those that are down too. Each said what it runs when it connected to this one.
func (s *service) versions() *pb.Versions {
	type holder struct {
		role proof.Role
		name string
	}
	builds := map[holder]transport.Build{}
	expect := func(role proof.Role, name string) {
		if !s.machine.Revoked(role, name) {
			builds[holder{role, name}] = transport.Build{}
		}
	}
	for _, m := range s.node.Members() {
		builds[holder{s.network.NodeRole(), m.Name}] = transport.Build{}
	}
	for _, name := range s.machine.GatewayNames() {
		expect(proof.RoleGateway, name)
	}
	for _, recorder := range s.roster.Recorders() {
		expect(proof.RoleRecorder, recorder.Name)
	}
	for _, peer := range s.noted() {
		expect(peer.Role, peer.Name)
	}
	for peer, build := range s.port.Builds() {
		h := holder{peer.Role, peer.Name}
		// A name has two keys for a moment after its node is given a new one.
		if known, member := builds[h]; !known.Connected && (member || s.isOtherNode(peer)) {
			builds[h] = build
		}
	}
	builds[holder{s.network.NodeRole(), s.name}] = transport.Build{Release: version.Release(), Knows: version.Newest, Connected: true}
	reply := &pb.Versions{Active: s.machine.ActiveVersion()}
	for _, h := range slices.SortedFunc(maps.Keys(builds), func(a, b holder) int { return cmp.Or(cmp.Compare(a.role, b.role), cmp.Compare(a.name, b.name)) }) {
		b := builds[h]
		reply.Nodes = append(reply.Nodes, &pb.Versions_Node{
			Role: h.role.String(), Name: h.name, Knows: b.Knows, Release: b.Release, Connected: b.Connected, Mismatched: b.Mismatched,
			MayLag: h.role == proof.RoleIngest,
		})
	}
	return reply
}

// isOtherNode reports whether a peer is a node of the network, though not of its ledger.
func (s *service) isOtherNode(peer identity.Peer) bool {
	return !slices.Contains([]proof.Role{proof.RoleNone, proof.RoleAdmin, proof.RoleLedger, s.network.NodeRole()}, peer.Role) &&
		!s.machine.Revoked(peer.Role, peer.Name) && !s.machine.HasLeft(peer.Role, peer.Name)
}
