package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

var private = &pb.ChannelSettings{Private: new(true)}

func (w *world) keyRequest() *pb.CreateSigningKeyRequest {
	return &pb.CreateSigningKeyRequest{RequestId: w.id(), Account: "acme", Name: "site"}
}

func TestPrivatePlaybackWaitsForTheUpgrade(t *testing.T) {
	w := &world{TestingT: t, m: money.New()}
	at5 := func(change proto.Message) error {
		cmd := command(admin, change)
		cmd.Version = 5
		entry, err := proto.Marshal(cmd)
		require.NoError(t, err)
		return w.m.Apply(entry).(money.Result).Err
	}
	for _, change := range []proto.Message{
		shortRules(), &pb.CreateAccountRequest{Name: "acme", Owner: key("acme")}, &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("1")},
	} {
		require.NoError(t, at5(change))
	}
	for _, change := range []proto.Message{
		&pb.Channel{Name: "club", Account: "acme", StreamKeyHash: key("2"), Settings: private}, w.settingsUpdate(private), w.keyRequest(),
	} {
		require.ErrorContains(t, at5(change), "private playback needs version 6")
	}
	require.ErrorContains(t, at5(w.settingsUpdate(&pb.ChannelSettings{LowLatency: new(true)})), "low latency needs version 6")
	require.ErrorContains(t, at5(w.settingsUpdate(&pb.ChannelSettings{Meta: new("{}")})), "meta needs version 6")
}

func TestOnlyTheOwnerHasSigningKeysAndARevokedOneStaysGone(t *testing.T) {
	w := newWorld(t, shortRules())
	require.ErrorContains(t, w.do(as("stranger"), w.keyRequest()).Err, "does not own")
	creation := w.keyRequest()
	id := w.do(as("acme"), creation).Reply.(*pb.SigningKey).Id
	require.Equal(t, id, w.do(as("acme"), creation).Reply.(*pb.SigningKey).Id, "a retry")
	for range 15 {
		require.NoError(t, w.do(as("acme"), w.keyRequest()).Err)
	}
	require.ErrorContains(t, w.do(as("acme"), w.keyRequest()).Err, "limit of 16")
	for range 2 {
		require.NoError(t, w.do(admin, &pb.CreateSigningKeyRequest{RequestId: w.id(), Account: "acme", Name: "built-in", BuiltIn: true}).Err)
	}
	require.Len(t, w.account("acme").SigningKeys, 17)

	revocation := &pb.RevokeSigningKeyRequest{RequestId: w.id(), Account: "acme", Id: id}
	require.ErrorContains(t, w.do(as("stranger"), revocation).Err, "does not own")
	for range 2 {
		require.NoError(t, w.do(as("acme"), revocation).Err)
	}
	require.ErrorContains(t, w.do(as("acme"), creation).Err, "it may be revoked")
	require.Len(t, w.account("acme").SigningKeys, 16)
}

func TestEachChangeOfAccessReachesThePlaylistWithAVersionThatASyncHas(t *testing.T) {
	w := newWorld(t, shortRules())
	var version uint64
	var isPrivate bool
	w.m.Hook(money.Hooks{Access: func(c *pb.Channel, v uint64) { version, isPrivate = v, c.Settings.GetPrivate() }})
	first := w.do(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("1")}).Reply.(*pb.Channel)
	id := w.do(as("acme"), w.keyRequest()).Reply.(*pb.SigningKey).Id
	require.Zero(t, version)
	tells := func(wantPrivate bool, change proto.Message) proto.Message {
		t.Helper()
		before := version
		result := w.do(as("acme"), change)
		require.NoError(t, result.Err)
		require.Greater(t, version, before)
		require.Equal(t, []any{w.sync(0).Version, wantPrivate}, []any{version, isPrivate})
		return result.Reply
	}
	tells(true, w.settingsUpdate(private))
	tells(true, &pb.RevokeSigningKeyRequest{RequestId: w.id(), Account: "acme", Id: id})
	tells(true, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Delete: true})
	second := tells(false, &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("2")}).(*pb.Channel)
	require.NotEqual(t, money.PlaybackID(first), money.PlaybackID(second))
}

func TestARestoreCarriesOverATurnToPrivateAndARevocation(t *testing.T) {
	lost, restored := newWorld(t, shortRules()), newWorld(t, shortRules())
	var id string
	for _, w := range []*world{lost, restored} {
		require.NoError(t, w.do(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("1")}).Err)
		id = w.do(as("acme"), w.keyRequest()).Reply.(*pb.SigningKey).Id
	}
	require.NoError(t, restored.do(nil, &moneyv1.Restore{Replay: &moneyv1.Replay{}}).Err)
	for _, change := range []proto.Message{lost.settingsUpdate(private), &pb.RevokeSigningKeyRequest{RequestId: lost.id(), Account: "acme", Id: id}} {
		decision := lost.do(as("acme"), change).Decision
		decision.Command = money.Encode(command(as("acme"), change))
		clauses := money.ClausesOf(decision)
		require.Len(t, clauses, 1)
		require.Equal(t, money.Carried, restored.m.Carry(clauses[0].Decision))
	}
	restored.advance(1)
	require.True(t, restored.m.Stats().Paused)
	private := map[string]bool{}
	restored.m.EachAccess(func(c *pb.Channel, _ uint64) { private[c.Name] = c.Settings.GetPrivate() })
	require.Equal(t, map[string]bool{"news": true}, private)
	require.Empty(t, restored.account("acme").SigningKeys)
}
