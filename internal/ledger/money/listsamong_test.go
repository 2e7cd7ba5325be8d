package money_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestAListOfSomeChannelsShowsAnOwnerOnlyItsOwn(t *testing.T) {
	w := newWorld(t, money.DefaultRules())
	w.addAccount("beta", 1, 0)
	for name, account := range map[string]string{"a": "acme", "b": "beta", "c": "acme", "d": "acme", "e": "acme", "idle": "acme"} {
		w.must(admin, &pb.Channel{Name: name, Account: account, StreamKeyHash: key(name)})
	}
	w.must(admin, &pb.UpdateChannelRequest{RequestId: "gone", Name: "c", Delete: true})
	live := slices.Values([]string{"e", "unknown", "d", "c", "b", "a"})
	page := func(after string) (names []string) {
		list, err := w.m.ChannelsAmong(live, as("acme"), &pb.ListChannelsRequest{Account: "acme", After: after, Limit: 2})
		require.NoError(t, err)
		require.Len(t, list.Activities, len(list.Channels))
		for _, c := range list.Channels {
			names = append(names, c.Name)
		}
		return append(names, "next:"+list.Next)
	}
	require.Equal(t, []string{"a", "d", "next:d"}, page(""))
	require.Equal(t, []string{"e", "next:"}, page("d"))

	_, err := w.m.ChannelsAmong(live, as("acme"), &pb.ListChannelsRequest{})
	require.ErrorContains(t, err, "only the admin")
}
