package ledger_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func codeOf[Request, Reply any](ctx context.Context, call func(context.Context, *Request) (Reply, error)) connect.Code {
	return code(call(ctx, new(Request)))
}

func TestEveryMethodOfTheCellRefusesEveryWrongKeyAndARevokedOne(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	methods := map[string]struct {
		allowed string
		call    func(party) connect.Code
	}{
		"ReadCell":          {"gateway", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.ReadCell) }},
		"FileVerdict":       {"gateway referee", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.FileVerdict) }},
		"StopChannel":       {"admin", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.StopChannel) }},
		"InspectCell":       {"admin", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.InspectCell) }},
		"RaiseFloor":        {"ledger", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.RaiseFloor) }},
		"ListRevokedInCell": {"ledger recorder", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.ListRevokedInCell) }},
		"AwaitCellArchive":  {"ledger", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.AwaitCellArchive) }},
		"AwaitControls":     {"", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.AwaitControls) }},
		"DescribeChannels":  {"", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.DescribeChannels) }},
		"ReleaseChannel":    {"ledger", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.ReleaseChannel) }},
		"AdoptChannel":      {"ledger", func(p party) connect.Code { return codeOf(n.ctx, p.Cell.AdoptChannel) }},
		"ReadCatalog":       {"", func(p party) connect.Code { return codeOf(n.ctx, p.Reports.ReadCatalog) }},
		"ReportCell":        {"ledger", func(p party) connect.Code { return codeOf(n.ctx, p.Reports.ReportCell) }},
	}
	services := pb.File_tombola_v1_cell_proto.Services()
	require.Len(t, methods, services.Get(0).Methods().Len()+services.Get(1).Methods().Len())
	for _, role := range []proof.Role{proof.RoleNone, proof.RoleRun, proof.RoleIngest, proof.RoleRecorder, proof.RoleReferee, proof.RoleGateway, proof.RoleLedger, proof.RoleAdmin} {
		p := n.party(role)
		for method, m := range methods {
			require.Equal(t, slices.Contains(strings.Fields(m.allowed), role.String()), m.call(p) != connect.CodePermissionDenied, "%s by %s", method, role)
		}
	}
	must(n.admin.Revoke(n.ctx, &pb.Holder{Role: "gateway", Name: "gateway"}))
	require.Equal(t, connect.CodePermissionDenied, methods["ReadCell"].call(n.gateway))
	require.Len(t, must(n.party(proof.RoleRecorder).Cell.ListRevokedInCell(n.ctx, &pb.ListRevokedRequest{})).Revoked, 1)
}

// readCell describes a copy of the money group as it is now.
func (n *network) readCell() *pb.ReadCellRequest {
	synced := must(n.admin.Sync(n.ctx, &pb.SyncRequest{}))
	return &pb.ReadCellRequest{LifeUnixMs: synced.LifeUnixMs, Version: synced.Version, Run: bytesOf(n.incarnation.Key()), WantsLease: true}
}

func (n *network) leasedCopy() (r *pb.ReadCellRequest) {
	n.until(func() bool { r = n.readCell(); return must(n.gateway.Cell.ReadCell(n.ctx, r)).Leased })
	return r
}

// isLeasedFor reports whether the cell gives a copy a lease that covers a channel.
func (n *network) isLeasedFor(channel string, r *pb.ReadCellRequest) bool {
	news := must(n.gateway.Cell.ReadCell(n.ctx, r))
	return news.Leased && !slices.ContainsFunc(news.Closings, func(c *pb.Closing) bool { return c.Channel == channel })
}

func TestTheCellLeasesNoCopyFromBeforeATakedownOrARestore(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	before := n.leasedCopy()
	backup := must(n.admin.Backup(n.ctx, &pb.BackupRequest{})).Backup
	must(n.owner.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", StreamKeyHash: bytesOf(proof.Sum(nil))}))
	require.False(t, n.isLeasedFor("news", before))
	require.True(t, n.isLeasedFor("sport", before))
	n.approve("another")
	must(n.admin.RetireEngine(n.ctx, &pb.RetireEngineRequest{Id: n.approve("engine")}))
	require.False(t, n.isLeasedFor("sport", before))
	after := n.leasedCopy()

	n.restore(backup, ".lost")
	for _, old := range []*pb.ReadCellRequest{before, after} {
		require.False(t, must(n.gateway.Cell.ReadCell(n.ctx, old)).Leased)
	}
	n.leasedCopy()
}

func TestEachGroupPassesAVerdictToTheOther(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	job, stale := proof.Job{Channel: "news", Engine: n.approve("engine")}, n.leasedCopy()
	banned := func() bool { return len(must(n.gateway.Cell.ReadCell(n.ctx, stale)).Bans) > 0 }
	conviction := must(n.referee.LedgerServiceClient.Convict(n.ctx, n.evidence(n.referee.Identity, job)))
	n.until(banned)
	must(n.admin.Overturn(n.ctx, &pb.OverturnRequest{Id: conviction.Id}))
	stale = n.readCell()
	require.False(t, banned())

	job.Position++
	stale.Verdicts = []*pb.ConvictRequest{n.evidence(n.gateway.Identity, job)}
	require.False(t, banned(), "a gateway cannot judge")
	stale.Verdicts = []*pb.ConvictRequest{n.evidence(n.referee.Identity, job)}
	require.True(t, banned())
	n.until(func() bool { return len(must(n.admin.Inspect(n.ctx, &pb.InspectRequest{})).Convictions) == 2 })
}
