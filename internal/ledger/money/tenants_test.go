package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestOfTwoSignUpsWithOneKeyOneIsRefused(t *testing.T) {
	w := emptyWorld(t, shortRules())
	signUp := func(nonce string) *pb.CreateAccountRequest {
		return &pb.CreateAccountRequest{Name: "acme", Owner: key("hosted"), Nonce: []byte(nonce)}
	}
	w.must(admin, signUp("first"))
	w.refused(money.Taken, admin, signUp("second"))
	w.must(admin, signUp("first"))
	w.must(admin, signUp(""))
}

func TestATenantIsNotStaffThoughItHasTheAdminsKey(t *testing.T) {
	w := newWorld(t, shortRules())
	tenant := &moneyv1.Caller{Key: admin.Key, Admin: true, Tenant: true}
	ladder := func(heights ...uint32) *pb.UpdateChannelRequest {
		r := &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news"}
		for i, height := range heights {
			r.Ladder = append(r.Ladder, &pb.Profile{Name: fmt.Sprint(i), Height: height, Kbps: 1000})
		}
		return r
	}
	create := &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("k"), Ladder: ladder(2160).Ladder}
	w.refused(money.Denied, &moneyv1.Caller{Key: key("acme"), Tenant: true}, create)
	w.must(as("acme"), create)
	w.must(tenant, ladder(1080, 720, 480, 360, 240))
	w.refused(money.Denied, tenant, ladder(2160))
	w.must(admin, ladder(2160, 720))
	w.must(tenant, ladder(360))
	w.must(tenant, ladder(2160, 720))
	w.refused(money.Denied, tenant, ladder(2160, 2160))

	w.must(admin, w.settingsUpdate(&pb.ChannelSettings{MaxKbps: new(uint32(3000))}))
	w.refused(money.Denied, tenant, w.settingsUpdate(&pb.ChannelSettings{MaxKbps: new(uint32(0))}))
	w.refused(money.Denied, tenant, w.settingsUpdate(&pb.ChannelSettings{Priority: new(int32(1))}))
	w.refused(money.Denied, tenant, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Suspended: new(false)})
}

func TestEveryEndAndSuspensionIsPassedOn(t *testing.T) {
	w := newWorld(t, shortRules())
	var last string
	hooks := money.Hooks{Order: func(channel string, ends uint32, suspended bool) { last = fmt.Sprint(channel, " ", ends, suspended) }}
	w.m.Hook(hooks)
	w.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("k")})
	w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", End: true})
	require.Equal(t, "news 1 false", last)
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Suspended: new(true)})
	require.Equal(t, "news 2 true", last)

	snapshot := w.m.Snapshot()
	w.m, last = money.New(), ""
	w.m.Hook(hooks)
	require.NoError(t, w.m.Restore(snapshot))
	require.Equal(t, "news 2 true", last)
	w.must(as("acme"), &pb.Channel{Name: "sport", Account: "acme", StreamKeyHash: key("k")})
	require.Equal(t, "sport 1 true", last)
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Suspended: new(false)})
	require.Equal(t, "sport 1 false", last)
}

func TestANewNameIsNoWayOutOfStaffsLimits(t *testing.T) {
	w := newWorld(t, shortRules())
	channel := func(name string, settings *pb.ChannelSettings) *pb.Channel {
		return &pb.Channel{Name: name, Account: "acme", StreamKeyHash: key("k"), Settings: settings}
	}
	kbps := func(n uint32) *pb.ChannelSettings { return &pb.ChannelSettings{MaxKbps: &n} }
	created := func(by *moneyv1.Caller, name string, settings *pb.ChannelSettings) []any {
		got := w.must(by, channel(name, settings)).(*pb.Channel).Settings
		return []any{int(got.GetMaxKbps()), int(got.GetPriority())}
	}
	w.must(admin, channel("news", &pb.ChannelSettings{MaxKbps: new(uint32(3000)), Priority: new(int32(-1))}))
	w.refused(money.Denied, as("acme"), w.settingsUpdate(kbps(0)))
	require.Equal(t, []any{9000, 0}, created(admin, "staffs", kbps(9000)))
	w.refused(money.Denied, as("acme"), channel("sport", kbps(3001)))
	require.Equal(t, []any{3000, -1}, created(as("acme"), "sport", nil))

	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Limits: kbps(0)})
	require.Equal(t, []any{0, -1}, created(as("acme"), "film", nil))
}
