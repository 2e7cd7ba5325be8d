package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

var alice = &moneyv1.Caller{Key: key("alice"), Admin: true, Holder: &pb.Holder{Role: "admin", Name: "alice"}}

// tokenFor lasts a minute. Its secret's hash is the key of its name.
func tokenFor(name string, count uint32, roles ...string) *pb.CreateEnrolmentTokenRequest {
	r := &pb.CreateEnrolmentTokenRequest{Name: name, SecretHash: key(name), Roles: roles, Count: count, LifeSeconds: 60}
	if roles[0] == money.WorkerRole {
		r.Operator = "op"
	}
	return r
}

func enrolment(token, role, name string) *moneyv1.Enrolment {
	return &moneyv1.Enrolment{SecretHash: key(token), Role: role, Name: name}
}

// reloaded goes on from a snapshot.
func (w *world) reloaded() {
	again := money.New()
	require.NoError(w, again.Restore(w.m.Snapshot()))
	require.Equal(w, w.m.Snapshot(), again.Snapshot())
	w.m = again
}

func TestATokenEnrolsOnlyItsRolesAndItsCount(t *testing.T) {
	w := newWorld(t, shortRules())
	for range 2 {
		w.must(alice, tokenFor("edge", 2, "gateway", "ingest"))
	}
	for _, role := range []string{"referee", "worker", "admin", "ledger", "cell", ""} {
		w.refused(money.Denied, as("k0"), enrolment("edge", role, "a"))
	}
	w.refused(money.Denied, as("k0"), enrolment("guess", "gateway", "a"))
	w.refused(money.Invalid, as("k0"), enrolment("edge", "gateway", "a until 2030"))
	w.must(alice, &pb.Holder{Role: "gateway", Name: "burnt"})
	w.refused(money.Denied, as("k0"), enrolment("edge", "gateway", "burnt"))

	w.must(as("k0"), enrolment("edge", "gateway", "a"))
	w.must(as("k1"), enrolment("edge", "ingest", "a"))
	w.reloaded()
	w.must(as("k0"), enrolment("edge", "gateway", "a")) // Its answer was lost.
	w.refused(money.Denied, as("k0"), enrolment("edge", "gateway", "b"))
	w.refused(money.Denied, as("k0"), enrolment("edge", "ingest", "a"))
	w.refused(money.Denied, as("k2"), enrolment("edge", "gateway", "a"))
}

func TestATokenThatHasEndedEnrolsNothing(t *testing.T) {
	for name, end := range map[string]func(*world){
		"expired": func(w *world) { w.unixMs += 60_000 },
		"revoked": func(w *world) {
			w.must(admin, &pb.RevokeEnrolmentTokenRequest{Name: "edge"})
			w.must(admin, &pb.RevokeEnrolmentTokenRequest{Name: "farm", Operator: "op"})
		},
		"its maker's key is gone": func(w *world) {
			w.must(admin, &pb.Holder{Role: "admin", Name: "alice"})
			w.must(admin, &pb.SetOperatorKeyRequest{Operator: "op", Key: key("new"), Reason: "stolen"})
		},
		"the ledger was restored": func(w *world) {
			w.must(nil, &moneyv1.Restore{Replay: &moneyv1.Replay{Whole: true}})
			w.advance(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, shortRules())
			w.must(alice, tokenFor("edge", 9, "gateway"))
			w.must(as("op"), tokenFor("farm", 9, "worker"))
			w.unixMs += 59_999
			w.must(as("k0"), enrolment("edge", "gateway", "a"))
			end(w)
			w.reloaded()
			w.refused(money.Denied, as("k0"), enrolment("edge", "gateway", "a"))
			w.refused(money.Denied, as("k1"), enrolment("edge", "gateway", "b"))
			w.refused(money.Denied, as("k2"), enrolment("farm", "worker", ""))
		})
	}
}

func TestOnlyItsOwnerMakesOrSeesAToken(t *testing.T) {
	w := newWorld(t, shortRules())
	w.refused(money.Denied, as("op"), tokenFor("edge", 1, "gateway"))
	w.refused(money.Denied, admin, tokenFor("farm", 1, "worker"))
	w.refused(money.Invalid, as("op"), tokenFor("farm", 1, "worker", "gateway"))
	for _, role := range []string{"admin", "ledger", "cell"} {
		w.refused(money.Invalid, admin, tokenFor("edge", 1, role))
	}
	w.refused(money.Invalid, admin, tokenFor("edge", 0, "gateway"))
	w.must(admin, tokenFor("edge", 1, "gateway"))
	namesake := tokenFor("other", 1, "gateway")
	namesake.Name = "edge"
	w.refused(money.Taken, admin, namesake)
	w.refused(money.Denied, as("op"), &pb.RevokeEnrolmentTokenRequest{Name: "edge"})
	w.refused(money.Unknown, as("op"), &pb.RevokeEnrolmentTokenRequest{Name: "edge", Operator: "op"})
	_, err := w.m.EnrolmentTokens(as("op"), "")
	require.Error(t, err)

	for i := range 100 {
		w.must(as("op"), tokenFor(fmt.Sprint("farm", i), 1, "worker"))
	}
	w.refused(money.Full, as("op"), tokenFor("more", 1, "worker"))
	w.must(as("op"), &pb.RevokeEnrolmentTokenRequest{Name: "farm7", Operator: "op"})
	w.must(as("op"), tokenFor("more", 1, "worker"))
	own, err := w.m.EnrolmentTokens(as("op"), "op")
	require.NoError(t, err)
	require.Len(t, own.Tokens, 100)
}

func TestAWorkerEnrolsLeavesAndReturnsOnOneBond(t *testing.T) {
	w := newWorld(t, shortRules())
	balance := func() uint64 { return w.inspect().Operators[0].Balance }
	w.must(admin, &pb.FundOperatorRequest{RequestId: w.id(), Operator: "op", Amount: bond})
	before := balance()
	w.must(as("op"), tokenFor("farm", 2, "worker"))
	w.refused(money.Unknown, as("pod"), new(pb.LeaveRequest))
	for range 2 {
		for range 2 {
			w.must(as("pod"), enrolment("farm", "worker", ""))
		}
		require.Equal(t, pb.Worker_STANDING_ACTIVE, w.worker("pod").Standing)
		require.Equal(t, before-bond, balance())
		w.must(as("pod"), new(pb.LeaveRequest))
		require.Equal(t, pb.Worker_STANDING_RETIRED, w.worker("pod").Standing)
	}
	w.refused(money.Denied, as("pod"), enrolment("farm", "worker", ""))
	w.advance(w.rules.UnlockRounds + 1)
	require.Equal(t, before, balance())
}

func leaving(name, run string) *pb.LeaveRequest {
	return &pb.LeaveRequest{Role: "gateway", Name: name, Run: key(run)}
}

func TestAGatewayThatHasLeftIsNotExpectedAndItsTicketsStand(t *testing.T) {
	w := newWorld(t, shortRules())
	w.must(gateway("g1"), start("g1"))
	book := w.buy("g0", w.order("acme", 100, 100))
	w.refused(money.Denied, gateway("g1"), leaving("g1", "g0"))
	w.must(gateway("g0"), leaving("g0", "g0"))
	w.reloaded()
	w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0"), Sequence: 9}) // It was sent before.
	require.Equal(t, []string{"g1"}, w.m.GatewayNames())
	require.Equal(t, []string{"g1"}, w.m.PresentGateways())
	require.Equal(t, []string{"g1:1"}, w.m.RecentLinkAddresses(0))
	require.True(t, w.inspect().Gateways[0].Left)
	w.advance(1)
	w.must(nil, claim(book, "w0", 0, book.Prize))
	require.EqualValues(t, 100, w.worker("w0").Won)

	w.must(&moneyv1.Caller{Key: key("another key"), Gateway: "g0"}, start("again"))
	w.must(gateway("g0"), leaving("g0", "g0")) // This too.
	require.Equal(t, []string{"g0", "g1"}, w.m.GatewayNames())
	require.Equal(t, []string{"g0", "g1"}, w.m.PresentGateways())
}

func TestATakedownWaitsForAnIncarnationThatOutlivesTheOneThatLeft(t *testing.T) {
	w := newWorld(t, shortRules())
	w.must(gateway("g0"), start("twin"))
	w.must(gateway("g0"), leaving("g0", "twin"))
	require.Equal(t, []string{"g0:1"}, w.m.RecentLinkAddresses(0))
}

func TestStaffForgetOnlyAGatewayThatIsAbsent(t *testing.T) {
	w := newWorld(t, shortRules())
	forget := &pb.LeaveRequest{Role: "gateway", Name: "g0"}
	w.refused(money.Unmet, admin, forget)
	w.advance(30_000/uint64(w.rules.RoundMs) + 2)
	w.must(admin, forget)
	require.Empty(t, w.m.GatewayNames())
	w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0"), Sequence: 1}) // It was only cut off.
	require.Equal(t, []string{"g0"}, w.m.GatewayNames())
}

func TestAnIngestProcessThatHasLeftIsNotListedAgainByALateCall(t *testing.T) {
	w := newWorld(t, shortRules())
	w.must(nil, &pb.Ingest{Name: "i0", Host: "h"})
	w.must(nil, &pb.LeaveRequest{Role: "ingest", Name: "i0"})
	w.must(nil, &pb.Ingest{Name: "i0", Host: "h", Draining: true})
	require.Empty(t, w.inspect().Ingests)
}
