package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestAnAccountsRestreamsAreBoundedAndAreListedOnlyInPages(t *testing.T) {
	w := newWorld(t, money.DefaultRules())
	w.addAccount("beta", 1, 0)
	add := func(name string) *pb.UpdateChannelRequest { // The API takes 1 KB, so this stands for a thousand of its restreams.
		return &pb.UpdateChannelRequest{RequestId: w.id(), Name: name, AddRestream: &pb.Restream{Id: "a", SealedUrl: make([]byte, 1<<20)}}
	}
	for i := range 64 {
		w.must(as("acme"), add(w.createIn(0, fmt.Sprint("c", i)).Name))
	}
	w.createIn(0, "last")
	w.restartFromSnapshot()
	w.refused(money.Full, as("acme"), add("last"))
	w.must(admin, &pb.Channel{Name: "others", Account: "beta", StreamKeyHash: key("others")})
	w.must(as("beta"), add("others"))
	w.edit(&pb.UpdateChannelRequest{Name: "c0", Delete: true})
	w.must(as("acme"), add("last"))

	_, err := w.m.Channels(as("acme"), &pb.ListChannelsRequest{Account: "acme"})
	require.ErrorContains(t, err, "give a limit")
	listed, err := w.m.Channels(as("beta"), &pb.ListChannelsRequest{Account: "beta"})
	require.NoError(t, err)
	require.Len(t, listed.Channels, 1)
}

func TestASearchForSuspendedChannelsFindsThemAllInPagesOfBoundedWork(t *testing.T) {
	w := newWorld(t, money.DefaultRules())
	w.addAccount("beta", 1, 0)
	for i := range 10_050 {
		w.createIn(0, fmt.Sprintf("c%05d", i))
	}
	w.must(admin, &pb.Channel{Name: "z", Account: "beta", StreamKeyHash: key("z")})
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "beta", Suspended: new(true)})
	w.edit(&pb.UpdateChannelRequest{Name: "c10000", Suspended: new(true)})

	request := &pb.ListChannelsRequest{Limit: 100, OnlySuspended: true}
	first, err := w.m.Channels(admin, request)
	require.NoError(t, err)
	require.Empty(t, first.Channels)
	request.After = first.Next
	second, err := w.m.Channels(admin, request)
	require.NoError(t, err)
	require.Len(t, second.Channels, 2)
	require.Equal(t, []string{"c10000", "z", ""}, []string{second.Channels[0].Name, second.Channels[1].Name, second.Next})
}
