package playauth

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A ledger has the channel "news". Either of its groups may be cut off.
type ledger struct {
	mu                             sync.Mutex
	version, syncs                 uint64
	creation                       uint64
	keys                           []string
	private, cutOff                bool
	deleted, noPlaylist, ownOutage bool
	// testimony is that of one of the two other gateways, if it answers.
	testimony     *vitals.Testimony
	access        playview.Access
	revoked       []*v1.Holder
	origins       string
	revokedTokens []*v1.RevokedToken
	gateways      []*v1.Gateway
}

func (l *ledger) Sync(context.Context, *v1.SyncRequest) (*v1.SyncResponse, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.syncs++; l.cutOff {
		return nil, errors.New("no leader")
	}
	account := &v1.Account{Name: "acme"}
	for _, id := range l.keys {
		account.SigningKeys = append(account.SigningKeys, &v1.SigningKey{Id: id, Secret: "secret of " + id, BuiltIn: id == "built-in"})
	}
	return &v1.SyncResponse{
		Version: l.version, Accounts: []*v1.Account{account}, Channels: []*v1.Channel{l.channel()}, Revoked: l.revoked,
		Witnesses: &v1.Witnesses{Addresses: []string{"a", "b", "c"}}, Gateways: l.gateways,
	}, nil
}

func (l *ledger) channel() *v1.Channel {
	return &v1.Channel{
		Name: "news", Account: "acme", CreationId: l.creation, Certificate: canon.Marshal(&proof.Channel{Name: "news"}),
		Settings: &v1.ChannelSettings{Private: new(l.private), AllowedOrigins: new(l.origins)}, Deleted: l.deleted, RevokedTokens: l.revokedTokens,
	}
}

// change commits to the money group, and restrict to the playlist too.
func (l *ledger) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.version++
	do()
}

func (l *ledger) restrict(do func()) {
	l.change(do)
	l.access = playview.Access{Version: l.version, Private: l.private, CreationID: l.creation}
}

func (l *ledger) token(t *testing.T, key string) string {
	token, err := playtoken.Sign(key, "secret of "+key, playtoken.Grant{PlaybackID: money.PlaybackID(l.channel())}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	return token
}

func (l *ledger) gate(t *testing.T) Gate {
	current := func(context.Context, string) (*playview.View, error) {
		if l.noPlaylist {
			return nil, viewers.ErrNotCurrent
		}
		if l.deleted {
			return nil, nil
		}
		return &playview.View{Access: l.access}, nil
	}
	gate := Gate{
		Registry: registry.New(l, 1<<20), Current: current, TryCurrent: current, Date: time.Now,
		LastSeen: func(string) (*playview.View, playview.Time) { return &playview.View{Access: l.access}, 0 },
		Allows:   func(health.Action, string) bool { return !l.ownOutage },
	}
	gate.Registry.Join(0, "a")
	gate.AwaitWitnesses = func(context.Context) bool {
		if _, _, hear := gate.Registry.Question(); l.testimony != nil {
			hear("b", l.testimony)
		}
		return gate.Registry.KnowsRevocations()
	}
	go gate.Registry.Follow(t.Context(), func(registry.Update) {}) //nolint:errcheck // It ends with the test.
	return gate
}

func TestAStaleCopyLetsNobodyInWithoutATokenUnlessMostGatewaysVouchForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(ledger)
		gate := l.gate(t)
		ask := func() error {
			_, err := gate.Authorise(t.Context(), viewers.Subject{Channel: "news"}, "")
			return err
		}
		time.Sleep(time.Second)
		stamp := gate.Stamp("news")
		l.restrict(func() { l.cutOff, l.private = true, true })
		require.NotEqual(t, stamp, gate.Stamp("news"), "requests that wait are judged again")
		time.Sleep(registry.MaxAge)
		require.Equal(t, viewers.ErrNoToken, ask())
		l.restrict(func() { l.private, l.deleted = false, true })
		l.noPlaylist = true
		require.Equal(t, errBehind, ask())
		l.testimony = new(vitals.Testimony)
		require.NoError(t, ask())
		l.ownOutage = true
		require.Equal(t, errBehind, ask(), "others reach the ledger")
		l.ownOutage, l.testimony = false, &vitals.Testimony{Testimony: witness.Testimony{Closed: []string{"news"}}}
		require.Equal(t, errBehind, ask(), "the other knows of the deletion")
		l.testimony = new(vitals.Testimony)

		l.change(func() { l.cutOff = false })
		time.Sleep(time.Second)
		l.change(func() { l.cutOff = true })
		time.Sleep(time.Minute)
		require.Equal(t, errBehind, ask(), "it has seen the deletion")
	})
}

func TestAStaleCopyDoesNotCallADeletedChannelPrivate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{private: true}
		gate := l.gate(t)
		time.Sleep(time.Second)
		l.restrict(func() { l.cutOff, l.deleted = true, true })
		time.Sleep(registry.MaxAge)
		for _, l.noPlaylist = range []bool{false, true} {
			_, err := gate.Authorise(t.Context(), viewers.Subject{Channel: "news"}, "")
			require.Equal(t, errBehind, err)
		}
	})
}

func TestAGatewayThatIsBehindNeverJudgesByItsOldCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(ledger)
		l.restrict(func() { l.private, l.keys = true, []string{"old"} })
		gate := l.gate(t)
		ask := func(token string) error {
			_, err := gate.Authorise(t.Context(), viewers.Subject{Channel: "news"}, token)
			return err
		}

		require.NoError(t, ask(l.token(t, "old")), "it has just started, and has no copy yet")
		syncs := l.syncs
		require.NoError(t, ask(l.token(t, "old")))
		require.Equal(t, viewers.ErrNoToken, ask(""))
		require.Equal(t, syncs, l.syncs, "a usual request costs the money group nothing")

		l.change(func() { l.keys = []string{"old", "new"} })
		require.NoError(t, ask(l.token(t, "new")), "a key that is a moment old")

		l.change(func() { l.cutOff = true })
		time.Sleep(time.Minute)
		require.NoError(t, ask(l.token(t, "old")), "the playlist shows that nothing has changed")
		l.restrict(func() { l.keys = []string{"new"} })
		require.Equal(t, errBehind, ask(l.token(t, "old")))
		l.change(func() { l.cutOff = false })
		require.ErrorContains(t, ask(l.token(t, "old")), "revoked")

		earlier := l.token(t, "new")
		l.restrict(func() { l.creation++ })
		require.ErrorContains(t, ask(earlier), "for another channel", "an earlier channel of the same name")
		l.change(func() { l.creation++ })
		time.Sleep(time.Minute)
		require.Equal(t, errBehind, ask(l.token(t, "new")), "the playlist has not heard of the new channel")

		l.restrict(func() { l.private, l.cutOff = false, true })
		require.NoError(t, ask(""), "it has turned public")
	})
}

func TestATokenThatNamesNoMakerEndsWhenAnAdminIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{private: true, keys: []string{"built-in", "site"}, revoked: []*v1.Holder{{Role: "admin", Name: "before-the-upgrade"}}}
		gate := l.gate(t)
		ask := func(token string) error {
			_, err := gate.Authorise(t.Context(), viewers.Subject{Channel: "news"}, token)
			return err
		}
		owners, err := playtoken.Sign("built-in", "secret of built-in", playtoken.Grant{PlaybackID: money.PlaybackID(l.channel()), ByOwner: true}, time.Now().Add(time.Hour))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NoError(t, ask(l.token(t, "built-in")))
		l.change(func() { l.revoked = []*v1.Holder{{Role: "admin", Name: "eve", EndsUnnamedTokens: true}} })
		time.Sleep(time.Second)
		require.ErrorContains(t, ask(l.token(t, "built-in")), errMakerUnknown.Error())
		require.NoError(t, ask(owners))
		require.NoError(t, ask(l.token(t, "site")))
	})
}

func TestATokenExpiresByTheNetworksDateThoughTheGatewaysClockIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(ledger)
		l.restrict(func() { l.private, l.keys = true, []string{"site"} })
		gate := l.gate(t)
		gate.Date = func() time.Time { return time.Now().Add(2 * time.Hour) }
		_, err := gate.Authorise(t.Context(), viewers.Subject{Channel: "news"}, l.token(t, "site"))
		require.ErrorContains(t, err, playtoken.ErrExpired.Error())
	})
}

func TestAGatewayThatHasMissedARevokedTokenOrNewOriginsLetsNobodyIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{keys: []string{"site"}}
		gate, news := l.gate(t), viewers.Subject{Channel: "news"}
		time.Sleep(time.Second)
		token := l.token(t, "site")
		mark := playtoken.MarkOfToken(token)
		l.restrict(func() {
			l.cutOff, l.origins = true, "https://example.com"
			l.revokedTokens = []*v1.RevokedToken{{Mark: mark[:], UntilUnixMs: time.Now().Add(time.Minute).UnixMilli()}}
		})
		_, err := gate.Authorise(t.Context(), news, token)
		require.Equal(t, errBehind, err)
		time.Sleep(registry.MaxAge) // The change is confirmed only then.
		_, err = gate.AllowedOrigins(t.Context(), "news")
		require.Equal(t, errBehind, err)

		l.change(func() { l.cutOff = false })
		allowed, err := gate.AllowedOrigins(t.Context(), "news")
		require.NoError(t, err)
		require.EqualValues(t, "https://example.com", allowed)
		_, err = gate.Authorise(t.Context(), news, token)
		require.ErrorContains(t, err, "is revoked")
		_, err = gate.Authorise(t.Context(), news, token+"\n")
		require.ErrorContains(t, err, "not authorised", "another spelling of it")
		time.Sleep(time.Minute)
		_, err = gate.Authorise(t.Context(), news, token)
		require.NoError(t, err)
	})
}

func TestOnlyTheLedgerCanMakeATokenForReview(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{keys: []string{"site", "built-in"}}
		gate := l.gate(t)
		time.Sleep(time.Second)
		ask := func(key, admin string) error {
			grant := playtoken.Grant{PlaybackID: money.PlaybackID(l.channel()), Admin: admin, ByOwner: admin == "", ForReview: true}
			token, err := playtoken.Sign(key, "secret of "+key, grant, time.Now().Add(time.Hour))
			require.NoError(t, err)
			_, err = gate.Authorise(t.Context(), viewers.Subject{Channel: "news"}, token)
			return err
		}
		require.NoError(t, ask("built-in", "admin"))
		for _, err := range []error{ask("site", "admin"), ask("site", ""), ask("built-in", "")} {
			require.ErrorContains(t, err, errNotReviewer.Error())
		}
	})
}

func TestTheWatchPageOfEveryCellIsTheNetworksOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := (&ledger{version: 1, gateways: []*v1.Gateway{{Name: "a", Url: "http://a.test"}, {Name: "b", Url: "http://b.test", Cell: 2}}}).gate(t)
		time.Sleep(time.Second)
		require.True(t, gate.IsOwnOrigin("http://a.test"))
		require.True(t, gate.IsOwnOrigin("http://b.test"))
		require.False(t, gate.IsOwnOrigin("http://c.test"))
	})
}
