package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// stock gives an account channels named after it, from 0, far more quickly than commands would.
func (w *world) stock(account string, count int, deleted bool) {
	more, version, hash := new(moneyv1.Snapshot), w.sync(0).Version, key("key")
	for i := range count {
		c := &pb.Channel{Name: fmt.Sprint(account, "-", i), Account: account, StreamKeyHash: hash, Deleted: deleted, Ends: 7}
		more.Records = append(more.Records, &moneyv1.Record{Version: version + 1 + uint64(i), Record: &moneyv1.Record_Channel{Channel: c}})
	}
	both, err := proto.MarshalOptions{}.MarshalAppend(w.m.Snapshot(), more)
	require.NoError(w, err)
	require.NoError(w, w.m.Restore(both))
}

func fresh(name, account string) *pb.Channel {
	return &pb.Channel{Name: name, Account: account, StreamKeyHash: key("fresh")}
}

func TestTheOldestDeletedChannelIsForgottenInTwoSteps(t *testing.T) {
	inSaga(t, forgetTheOldestDeletedChannel)
}

func forgetTheOldestDeletedChannel(s *saga) {
	t := s.t
	before := s.world.sync(0).Version
	s.stock("acme", 100_000, true)
	s.run(s.m) // The archive must begin again from the stocked state.
	_, more := s.m.Forgetting()
	require.False(t, more, "all that an earlier release could store is kept")

	s.createChannel("event", "key")
	s.must(as("acme"), &pb.UpdateChannelRequest{RequestId: s.id(), Name: "event", Delete: true})
	seen := s.world.sync(before + 100_000).Version
	s.must(nil, &moneyv1.Forget{})
	require.NoError(t, s.m.Restore(s.m.Snapshot()))
	names, more := s.m.Forgetting()
	require.False(t, more)
	require.Len(t, names, 1)
	require.Equal(t, []any{"acme-0", uint32(8)}, []any{names[0].Name, names[0].Below})
	s.refused(money.Taken, as("acme"), fresh("acme-0", "acme"))

	// A gateway that missed the deletion is told that it has missed something.
	for version, missed := range map[uint64]bool{0: false, before: true, seen: false} {
		news, err := s.m.Sync(&pb.SyncRequest{Version: version, MaxChannels: 1 << 20})
		require.NoError(t, err)
		require.Equal(t, missed, news.ChannelsLeftOut)
	}
	_, err := s.m.Sync(&pb.SyncRequest{Version: before})
	require.ErrorContains(t, err, "start again from 0")

	s.must(nil, &moneyv1.Forget{Gone: []*moneyv1.Forgetting{{Name: "acme-0", Below: 3}}})
	s.refused(money.Taken, as("beta"), fresh("acme-0", "beta"))
	s.must(nil, &moneyv1.Forget{Gone: names})
	taken := s.must(as("beta"), fresh("acme-0", "beta")).(*pb.Channel)
	require.EqualValues(t, 8, taken.Ends, "no order for the name's last channel may reach this one")
	s.refused(money.Taken, as("beta"), fresh("acme-1", "beta"))

	s.restore("")
	require.True(t, proto.Equal(taken, s.channel("acme-0")), "a backup that still has the old record is replayed")
}

func TestAnAccountThatDeletesFasterThanTheLedgerForgetsWaits(t *testing.T) {
	w := newWorld(t, shortRules())
	w.stock("acme", 250_000, true)
	w.refused(money.Full, as("acme"), fresh("event", "acme"))
	w.must(nil, &moneyv1.Forget{})
	w.must(as("acme"), fresh("event", "acme"))
}

func TestAFullLedgerForgetsTheChannelsOfTheAccountThatHasDeletedMost(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addAccount("beta", funds, 0)
	w.addAccount("many", funds, 0)
	w.stock("acme", 10, true)
	w.stock("beta", 20, true)
	w.stock("many", 950_000-25, false)
	w.must(nil, &moneyv1.Forget{})
	names, more := w.m.Forgetting()
	require.False(t, more)
	require.Len(t, names, 5)
	for i, n := range names {
		require.Equal(t, fmt.Sprint("beta-", i), n.Name)
	}
}

func TestAnOwnerCannotHaveASuspensionOrRecentUsageForgotten(t *testing.T) {
	rules := shortRules()
	rules.RoundMs = 60_000
	w := newWorld(t, rules)
	for _, name := range []string{"pirate", "billed"} {
		w.must(as("acme"), fresh(name, "acme"))
		w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: name, Suspended: new(name == "pirate")})
		w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: name, Delete: true})
	}
	forgotten := func() (all []string) {
		w.must(nil, &moneyv1.Forget{})
		names, _ := w.m.Forgetting()
		for _, n := range names {
			all = append(all, n.Name)
		}
		return all
	}
	young := twinOf(t, w.m)
	w.advance(62 * 24 * 60)
	w.stock("acme", 100_000, true)
	require.Equal(t, []string{"acme-0", "billed"}, forgotten())

	w.m = young
	w.stock("acme", 100_000, true)
	require.Equal(t, []string{"acme-0", "acme-1"}, forgotten())
}
