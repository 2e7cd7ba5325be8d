package ledger_test

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func TestEachCallAboutRecordingIsOnlyForItsRoles(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for role, p := range map[proof.Role]party{
		proof.RoleNone: n.owner, proof.RoleAdmin: n.admin, proof.RoleGateway: n.gateway, proof.RoleReferee: n.referee,
		proof.RoleIngest: n.party(proof.RoleIngest), proof.RoleRecorder: n.party(proof.RoleRecorder),
	} {
		onlyFor := func(call string, got connect.Code, roles ...proof.Role) {
			require.Equal(t, !slices.Contains(roles, role), got == connect.CodePermissionDenied, "%s by a %v got %v", call, role, got)
		}
		onlyFor("Follow", code(p.Recorders().Follow(n.ctx, &pb.FollowRequest{})), proof.RoleRecorder)
		onlyFor("ListRecorders", code(p.Recorders().ListRecorders(n.ctx, &pb.ListRecordersRequest{})), proof.RoleGateway, proof.RoleAdmin)
		onlyFor("GetRetention", code(p.Library().GetRetention(n.ctx, &pb.GetRetentionRequest{})), proof.RoleRecorder)
		onlyFor("ConfirmWithdrawal", code(p.Library().ConfirmWithdrawal(n.ctx, &pb.ConfirmWithdrawalRequest{})), proof.RoleRecorder)
		onlyFor("AnnounceRecording", code(p.Library().AnnounceRecording(n.ctx, &pb.AnnounceRecordingRequest{})), proof.RoleRecorder)
	}
}

func TestNoRecordingExpiresByTheLeadersClockAlone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	created := must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{
		Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32),
		Settings: &pb.ChannelSettings{Recording: &pb.RecordingSettings{RetentionDays: new(uint32(30))}},
	}))
	library := n.party(proof.RoleRecorder).Library()
	days := func() uint32 {
		return must(library.GetRetention(n.ctx, &pb.GetRetentionRequest{Account: "acme", Channel: "news", CreationId: created.CreationId})).Days
	}
	require.Zero(t, days())
	n.until(func() bool {
		must(n.gateway.Sync(n.ctx, &pb.SyncRequest{UnixMs: time.Now().UnixMilli()}))
		return days() == 30
	})
}
