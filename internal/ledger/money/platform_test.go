package money_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// reopen goes on from a snapshot.
func (w *world) reopen() {
	restored := money.New()
	require.NoError(w, restored.Restore(w.m.Snapshot()))
	require.Equal(w, w.m.Snapshot(), restored.Snapshot())
	w.m = restored
}

func (w *world) importing(name, imported string) *pb.Channel {
	return &pb.Channel{Name: name, Account: "acme", StreamKeyHash: key(w.id()), ImportedKeyHash: key(imported)}
}

func TestAnImportedKeyIsStaffsToGiveAndOpensOneChannel(t *testing.T) {
	w := newWorld(t, shortRules())
	holder := func(imported string) (names []string) {
		reply, err := w.m.Sync(&pb.SyncRequest{Version: w.sync(0).Version, ImportedKeyHashes: [][]byte{key(imported)}})
		require.NoError(t, err)
		for _, c := range reply.Channels {
			names = append(names, c.Name)
		}
		return names
	}
	first := w.must(admin, w.importing("news", "old")).(*pb.Channel)
	w.reopen()
	for _, caller := range []*moneyv1.Caller{as("acme"), {Key: admin.Key, Admin: true, Tenant: true}} {
		w.refused(money.Denied, caller, w.importing("sport", "old"))
		w.refused(money.Denied, caller, w.importing("sport", "free"))
	}
	w.refused(money.Taken, admin, w.importing("sport", "old"))
	w.refused(money.Taken, admin, w.importing("news", "other"))
	require.Equal(t, first.CreationId, w.must(admin, w.importing("news", "old")).(*pb.Channel).CreationId, "a script is run again")
	w.must(as("acme"), w.settingsUpdate(private))
	require.Equal(t, []string{"news"}, holder("old"))

	w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Delete: true})
	require.Empty(t, holder("old"))
	require.NotEqual(t, first.CreationId, w.must(admin, w.importing("news", "old")).(*pb.Channel).CreationId)
	w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", StreamKeyHash: key("new")})
	w.must(admin, w.importing("sport", "old"))
	require.Equal(t, []string{"sport"}, holder("old"))
}

func TestAChannelKeepsItsLastModerationsThroughADeletion(t *testing.T) {
	w := newWorld(t, shortRules())
	w.must(admin, w.importing("news", "old"))
	moderate := func(suspended bool, reason string) *pb.UpdateChannelRequest {
		return &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Suspended: &suspended, Moderation: &pb.Moderation{By: "alice", Reason: reason}}
	}
	w.refused(money.Invalid, admin, moderate(true, strings.Repeat("é", 501)))
	for n := range 13 {
		request := moderate(n%2 == 0, fmt.Sprint("report ", n))
		w.must(admin, request)
		w.must(admin, request)
	}
	w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Delete: true})
	w.reopen()
	kept := w.must(admin, w.importing("news", "old")).(*pb.Channel).Moderations
	require.Len(t, kept, 10)
	require.Equal(t, "report 3", kept[0].Reason)
	require.EqualExportedValues(t, &pb.Moderation{By: "alice", Reason: "report 12", Suspended: true, OrderId: kept[9].OrderId}, kept[9])
}

func TestRevokedTokensAreBoundedAndLapse(t *testing.T) {
	w := newWorld(t, shortRules())
	w.unixMs = time.Now().UnixMilli()
	w.must(admin, w.importing("news", "1"))
	w.must(admin, w.importing("sport", "2"))
	revoke := func(channel string, n int) *pb.UpdateChannelRequest {
		return &pb.UpdateChannelRequest{RequestId: w.id(), Name: channel, RevokeToken: &pb.RevokedToken{Mark: key(fmt.Sprint(n))[:16], UntilUnixMs: w.unixMs + 1000}}
	}
	for n := range 1000 {
		w.must(as("acme"), revoke("news", n))
	}
	require.Positive(t, w.m.ChannelRecord("news").AccessVersion, "its playlist must make gateways read the change")
	w.refused(money.Full, as("acme"), revoke("news", 1000))
	w.must(as("acme"), revoke("news", 0))
	w.refused(money.Invalid, as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: "sport", RevokeToken: &pb.RevokedToken{Mark: key("long")}})

	w.unixMs += 48 * time.Hour.Milliseconds()
	w.must(as("acme"), revoke("sport", 0))
	require.Empty(t, w.m.ChannelRecord("news").RevokedTokens)
	w.refused(money.Invalid, as("acme"), w.settingsUpdate(&pb.ChannelSettings{AllowedOrigins: new("https://a.test; script-src *")}))
}

func TestARestoreCarriesWhatShutsViewersOut(t *testing.T) {
	for kind, request := range map[money.ClauseKind][]*pb.UpdateChannelRequest{
		money.Lasting:  {{RevokeToken: &pb.RevokedToken{Mark: key("1")[:16]}}, {Settings: &pb.ChannelSettings{AllowedOrigins: new("https://a.test")}}},
		money.Ordinary: {{Settings: &pb.ChannelSettings{AllowedOrigins: new("")}}},
	} {
		for _, r := range request {
			clauses := money.ClausesOf(&moneyv1.Decision{Command: money.Encode(command(as("acme"), r))})
			require.Len(t, clauses, 1)
			require.Equal(t, kind, clauses[0].Kind)
			require.EqualExportedValues(t, r, money.CommandOf(clauses[0].Decision).GetUpdateChannel())
		}
	}
}

func TestAWithdrawalKeepsItsIDUntilItIsPaidAndAfterwards(t *testing.T) {
	w := newWorld(t, shortRules())
	w.unixMs = time.Now().UnixMilli()
	w.must(admin, &pb.FundOperatorRequest{RequestId: w.id(), Operator: "op", Amount: 100})
	w.must(as("op"), &pb.WithdrawEarningsRequest{RequestId: "march", Operator: "op", Amount: 70})
	w.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: "march", Account: "acme", Deposit: 5})
	statement := func() *pb.GetOperatorResponse {
		reply, err := w.m.Operator(admin, "op")
		require.NoError(t, err)
		return reply
	}
	require.Equal(t, "march", statement().Unlocking[0].WithdrawalId)
	require.Empty(t, w.unannounced())

	w.advance(w.rules.UnlockRounds)
	w.reopen()
	require.Empty(t, statement().Unlocking)
	require.EqualExportedValues(t, []*pb.Payout{{Serial: 1, Operator: "op", WithdrawalId: "march", Amount: 70, UnixMs: w.unixMs, Round: w.round()}}, statement().Payouts)
	require.Len(t, w.unannounced(), 2)
	require.Equal(t, "acme", w.unannounced()[1].Account)

	w.advance(w.roundsInADay() + 1)
	require.Empty(t, w.unannounced())
	require.Len(t, statement().Payouts, 1)
}
