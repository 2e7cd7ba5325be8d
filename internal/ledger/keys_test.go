package ledger_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// post calls a method with JSON, as curl would, until a leader answers.
func (n *network) post(id *identity.Identity, method, body string) (status int, answer string) {
	transport := &http.Transport{TLSClientConfig: id.ClientTLS(n.public.Key, proof.RoleLedger)}
	defer transport.CloseIdleConnections()
	n.until(func() bool {
		url := "https://" + n.leader().Address + "/tombola.v1.LedgerService/" + method
		response, err := (&http.Client{Transport: transport}).Post(url, "application/json", strings.NewReader(body))
		require.NoError(n, err)
		defer response.Body.Close()
		status, answer = response.StatusCode, string(must(io.ReadAll(response.Body)))
		return status != http.StatusServiceUnavailable
	})
	return status, answer
}

func TestEveryMethodRefusesEveryWrongKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	parties := map[string]party{
		"admin": n.admin, "owner": n.owner, "operator": n.operator, "worker": n.worker, "gateway": n.gateway, "referee": n.referee,
		"stranger": n.party(proof.RoleNone), "ledger": n.party(proof.RoleLedger), "run": n.party(proof.RoleRun),
		"ingest": n.party(proof.RoleIngest), "recorder": n.party(proof.RoleRecorder),
	}
	worker, incarnation := bytesOf(n.worker.Key()), bytesOf(n.incarnation.Key())
	conviction, _ := n.convictOf(0, nil)
	must(n.admin.Overturn(n.ctx, &pb.OverturnRequest{Id: conviction.Id}))
	// The requests name real records but change nothing that a later case needs.
	methods := map[string]struct {
		allowed string
		request proto.Message
	}{
		"CreateAccount":      {"admin", &pb.CreateAccountRequest{}},
		"FundAccount":        {"admin", &pb.FundAccountRequest{Account: "acme"}},
		"SetRateCap":         {"owner admin", &pb.SetRateCapRequest{Account: "acme"}},
		"GetAccount":         {"owner admin", &pb.GetAccountRequest{Account: "acme"}},
		"WithdrawFunds":      {"owner", &pb.WithdrawFundsRequest{Account: "acme"}},
		"UpdateAccount":      {"admin", &pb.UpdateAccountRequest{Account: "acme"}},
		"ListAccounts":       {"admin", &pb.ListAccountsRequest{}},
		"GetFund":            {"admin", &pb.GetFundRequest{}},
		"UpdateFund":         {"admin", &pb.UpdateFundRequest{}},
		"ReviewRefunds":      {"admin", &pb.ReviewRefundsRequest{Account: "acme"}},
		"CreateChannel":      {"owner admin", &pb.CreateChannelRequest{Account: "acme"}},
		"UpdateChannel":      {"owner admin", &pb.UpdateChannelRequest{Name: "news"}},
		"ListChannels":       {"owner admin", &pb.ListChannelsRequest{Account: "acme"}},
		"CreateOperator":     {"admin", &pb.CreateOperatorRequest{}},
		"FundOperator":       {"admin", &pb.FundOperatorRequest{Operator: "op"}},
		"GetOperator":        {"operator admin", &pb.GetOperatorRequest{Operator: "op"}},
		"WithdrawEarnings":   {"operator", &pb.WithdrawEarningsRequest{Operator: "op"}},
		"JoinWorker":         {"operator", &pb.JoinWorkerRequest{Operator: "op", Worker: worker}},
		"RetireWorker":       {"operator", &pb.RetireWorkerRequest{Worker: worker}},
		"SetOperatorKey":     {"admin", &pb.SetOperatorKeyRequest{Operator: "op"}},
		"SetOperatorCells":   {"admin", &pb.SetOperatorCellsRequest{Operator: "op"}},
		"ListWithdrawals":    {"admin", &pb.ListWithdrawalsRequest{Account: "acme"}},
		"CancelWithdrawal":   {"admin", &pb.CancelWithdrawalRequest{Account: "acme"}},
		"Poll":               {"worker referee", &pb.PollRequest{}},
		"Redeem":             {"worker gateway", &pb.RedeemRequest{Ticket: canon.Marshal(n.winner(10))}},
		"WithdrawOutput":     {"referee", &pb.WithdrawOutputRequest{}},
		"Convict":            {"referee gateway", &pb.ConvictRequest{}},
		"KeepEvidence":       {"referee gateway", &pb.Evidence{Conviction: conviction.Id}},
		"GetEvidence":        {"operator admin ledger", &pb.GetEvidenceRequest{Conviction: conviction.Id}},
		"Overturn":           {"admin", &pb.OverturnRequest{}},
		"StartRun":           {"gateway", &pb.StartRunRequest{}},
		"PostCue":            {"owner admin", &pb.PostCueRequest{Channel: "news"}},
		"GetSlatePicture":    {"gateway", &pb.GetSlatePictureRequest{Account: "acme"}},
		"RenewRun":           {"gateway", &pb.RenewRunRequest{}},
		"GetChannelLabels":   {"gateway", &pb.GetChannelLabelsRequest{Channel: "news"}},
		"ListPayouts":        {"gateway", &pb.ListPayoutsRequest{}},
		"ListOperators":      {"admin", &pb.ListOperatorsRequest{}},
		"JoinIngest":         {"ingest", &pb.JoinIngestRequest{}},
		"Sync":               {"gateway admin", &pb.SyncRequest{}},
		"BuyBooks":           {"gateway", &pb.BuyBooksRequest{Run: incarnation}},
		"Lodge":              {"gateway", &pb.LodgeRequest{Run: incarnation}},
		"Report":             {"gateway", &pb.ReportRequest{Run: incarnation}},
		"Inspect":            {"admin", &pb.InspectRequest{}},
		"ApproveEngine":      {"admin referee", &pb.ApproveEngineRequest{}},
		"RetireEngine":       {"admin", &pb.RetireEngineRequest{}},
		"Revoke":             {"admin", &pb.Holder{}},
		"ListRevoked":        {"ledger recorder", &pb.ListRevokedRequest{}},
		"GetNode":            {"admin ledger", &pb.GetNodeRequest{}},
		"ListMembers":        {"admin", &pb.ListMembersRequest{}},
		"AddMember":          {"admin", &pb.Member{Name: n.members[0].Name, Address: n.members[0].Address}},
		"RemoveMember":       {"admin", &pb.RemoveMemberRequest{Name: "nobody"}},
		"GetVersions":        {"admin", &pb.GetVersionsRequest{}},
		"RaiseVersion":       {"admin", &pb.RaiseVersionRequest{}},
		"Backup":             {"admin", &pb.BackupRequest{}},
		"AwaitArchive":       {"ledger", &pb.AwaitArchiveRequest{}},
		"Resume":             {"admin", &pb.ResumeRequest{}},
		"ReleaseWithdrawals": {"admin", &pb.ReleaseWithdrawalsRequest{}},
	}
	require.Len(t, methods, pb.File_tombola_v1_ledger_proto.Services().Get(0).Methods().Len())
	for method, m := range methods {
		for name, p := range parties {
			status, answer := n.post(p.Identity, method, protojson.Format(m.request))
			// To the ledger, a polling key that never joined is a worker that has not joined yet.
			refused := status == http.StatusForbidden || method == "Poll" && status == http.StatusNotFound
			require.Equal(t, slices.Contains(strings.Fields(m.allowed), name), !refused, "%s by %s: %s", method, name, answer)
		}
	}
}

func TestForgedAndOversizedRequests(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	forger := proof.NewSigner()

	t.Run("an admin of another network", func(t *testing.T) {
		c := client.New(n.public, identity.Issue(forger, proof.RoleAdmin, "admin"))
		defer c.Close()
		_, err := c.Node(n.leader().Address).FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 1})
		require.Error(t, err)
		require.EqualValues(t, 1_000_000, n.account().Funded)
	})
	t.Run("a ticket", func(t *testing.T) {
		forged := n.winner(10)
		forger.Sign(n.public.Key, forged)
		require.Equal(t, connect.CodeInvalidArgument, code(n.redeem(n.worker, forged)))
		require.Equal(t, connect.CodeInvalidArgument, code(n.worker.Redeem(n.ctx, &pb.RedeemRequest{Ticket: []byte("junk")})))
	})
	t.Run("a consent", func(t *testing.T) {
		join := &pb.JoinWorkerRequest{Operator: "op", Worker: bytesOf(forger.Key())}
		for _, join.Consent = range [][]byte{nil, money.Consent(n.public.Key, n.operator.Signer, "op"), money.Consent(n.public.Key, forger, "rival")} {
			require.Equal(t, connect.CodePermissionDenied, code(n.operator.JoinWorker(n.ctx, join)))
		}
	})
	t.Run("a delegation", func(t *testing.T) {
		create := func(signer *proof.Signer, channel string) (*pb.Channel, error) {
			d := &proof.Delegation{Channel: channel}
			signer.Sign(n.public.Key, d)
			return n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32), Delegation: canon.Marshal(d)})
		}
		require.Equal(t, connect.CodeInvalidArgument, code(create(forger, "news")))
		require.Equal(t, connect.CodeInvalidArgument, code(create(n.owner.Signer, "sport")))
		d := &proof.Delegation{Channel: "news"}
		n.admin.Sign(n.public.Key, d)
		staffs := &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32), Delegation: canon.Marshal(d)}
		require.Equal(t, connect.CodeInvalidArgument, code(n.admin.CreateChannel(n.ctx, staffs)), "the admin cannot delegate for an owner")
		var certificate proof.Channel
		staffs.Name, staffs.Delegation = "staffs", nil
		n.signed(must(n.admin.CreateChannel(n.ctx, staffs)).Certificate, &certificate)
		require.Equal(t, n.owner.Key(), certificate.Broadcaster)
		n.signed(must(create(n.owner.Signer, "news")).Certificate, &certificate)
		require.Equal(t, n.owner.Key(), certificate.Broadcaster)
	})
	t.Run("size", func(t *testing.T) {
		require.Equal(t, connect.CodeResourceExhausted, code(n.worker.Redeem(n.ctx, &pb.RedeemRequest{Ticket: make([]byte, 17<<10)})))
		require.Equal(t, connect.CodeResourceExhausted, code(n.gateway.Report(n.ctx, &pb.ReportRequest{Run: bytes.Repeat([]byte{1}, 5<<20)})))
	})
	t.Run("a node with the wrong files", func(t *testing.T) {
		cfg := n.config(n.members[0])
		cfg.NetworkKey = cfg.Key
		require.ErrorContains(t, ledger.Run(context.Background(), cfg), "ledger.network_key")
		cfg.Dir = ""
		require.ErrorContains(t, ledger.Run(context.Background(), cfg), "ledger.dir")
	})
}

func TestAConvictionNeedsBothReceipts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	engine := n.approve("engine")
	receipt := func(worker proof.Key, signer *proof.Signer, position proof.Position, output byte) []byte {
		r := &proof.Receipt{Job: proof.Job{Channel: "news", Position: position, Engine: engine}, Output: proof.Hash{output}, Worker: worker}
		signer.Sign(n.public.Key, r)
		return canon.Marshal(r)
	}
	wrong, right := receipt(n.worker.Key(), n.worker.Signer, 1, 'w'), receipt(n.referee.Key(), n.referee.Signer, 1, 'r')
	for name, request := range map[string]*pb.ConvictRequest{
		"a framed worker":    {Receipt: receipt(n.worker.Key(), n.operator.Signer, 1, 'w'), Verdict: right},
		"a worker's verdict": {Receipt: wrong, Verdict: receipt(n.operator.Key(), n.operator.Signer, 1, 'r')},
		"a forged verdict":   {Receipt: wrong, Verdict: receipt(n.referee.Key(), n.operator.Signer, 1, 'r')},
		"another job":        {Receipt: wrong, Verdict: receipt(n.referee.Key(), n.referee.Signer, 2, 'r')},
		"agreement":          {Receipt: receipt(n.worker.Key(), n.worker.Signer, 1, 'r'), Verdict: right},
	} {
		require.Equal(t, connect.CodeInvalidArgument, code(n.referee.Convict(n.ctx, request)), name)
	}
	unredeemed, version := n.winner(10), must(n.gateway.Sync(n.ctx, &pb.SyncRequest{})).Version
	require.EqualValues(t, 400_000, must(n.referee.Convict(n.ctx, &pb.ConvictRequest{Receipt: wrong, Verdict: right})).Held)
	require.Equal(t, pb.Worker_STANDING_BANNED, must(n.gateway.Sync(n.ctx, &pb.SyncRequest{Version: version})).Workers[0].Standing)
	require.Equal(t, connect.CodeFailedPrecondition, code(n.redeem(n.worker, unredeemed)))
}
