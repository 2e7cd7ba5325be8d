// Package playauth decides whether a viewer may watch.
//
// A gateway's copy of the channels and signing keys may be behind. So each change to who may watch is also committed to the
// channel's playlist, before its caller is answered, and a token is judged only by a copy that has reached the playlist's last one.
// No clock takes part in that, but for the token's expiry. See journal/decisions/viewers/private-playback.md.
//
// A deletion or a turn to private also waits for every copy that is fresh, and for most gateways. So a copy that is fresh, or for which
// most gateways vouch, can let in a viewer without a token.
package playauth

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
	"github.com/tombola-live/tombola/proof"
)

const (
	// refreshLimit is enough to ride out an election in the money group.
	refreshLimit = 3 * time.Second
	// A viewer without a token waits at most recheckLimit, for news that the channel has turned public.
	recheckLimit = 500 * time.Millisecond
)

var (
	errOtherVideo   = errors.New("the playback token is for another channel or recording; its sub must be this channel's playback_id")
	errMakerUnknown = errors.New("the playback token is from before an upgrade, and may be that of an admin whose key is revoked; get a new one")
	errMakerRevoked = errors.New("the playback token was made by an admin whose key is revoked")
	errNotReviewer  = errors.New("the playback token claims to be a moderator's, and is not one that staff had the ledger make")
	errBehind       = viewers.Refuse(http.StatusServiceUnavailable, "this gateway cannot learn who may watch; try again, or try another gateway")
)

// A Gate is safe for concurrent use.
type Gate struct {
	Registry *registry.Registry
	// Current returns a channel's playlist as of some moment after the call, or nil if it has never broadcast.
	Current func(ctx context.Context, channel string) (*playview.View, error)
	// TryCurrent is Current, but does not wait out an outage.
	TryCurrent func(ctx context.Context, channel string) (*playview.View, error)
	// LastSeen returns the playlist that was read last, or nil.
	LastSeen func(channel string) (*playview.View, playview.Time)
	// Date is the one that the network agrees on, since this machine's clock may be wrong.
	Date func() time.Time
	// AwaitWitnesses gives other gateways a moment to vouch for a copy that has lapsed.
	AwaitWitnesses func(context.Context) bool
	// Allows is the gateway's health. One that alone lacks the ledger may have missed withdrawals that others know of.
	Allows func(action health.Action, channel string) bool
}

// Stamp is the router's step of that name.
func (g Gate) Stamp(channel string) viewers.Stamp {
	access := g.Registry.Access(channel)
	stamp := viewers.Stamp{Fresh: access.Fresh, Current: access.Current, Copy: g.Registry.AccessChanges(channel)}
	if view, _ := g.LastSeen(channel); view != nil {
		stamp.Playlist = view.Access.Version
	}
	return stamp
}

// Authorise is the router's step.
func (g Gate) Authorise(ctx context.Context, subject viewers.Subject, token string) (playbackID string, _ error) {
	if g.Registry.MayBeOfLostCell() && !g.Registry.Access(subject.Channel).Current { // Takedowns wait only for gateways that are vouched for.
		return "", errBehind
	}
	if token == "" {
		return "", g.withoutToken(ctx, subject.Channel)
	}
	view, err := g.Current(ctx, subject.Channel)
	if err != nil {
		return "", err
	}
	access := g.Registry.Access(subject.Channel)
	if covers(access, view) {
		// Playlists are not told of new keys, nor of revoked admins. So those are judged again below.
		if err := g.judge(access, view, subject, token); !errors.Is(err, playtoken.ErrUnknownKey) && !errors.Is(err, errBehind) {
			return access.PlaybackID, refusalOf(err)
		}
	}
	if access, err = g.refreshed(ctx, subject.Channel); err != nil {
		// On the cell's lease the copy may lack a new key or channel, but nothing that was taken away. So its yes stands.
		access = g.Registry.Access(subject.Channel) // The cell may just have sent the channel.
		if (covers(access, view) || view == nil && access.Fresh && access.Known) && g.judge(access, view, subject, token) == nil {
			return access.PlaybackID, nil
		}
		return "", err
	}
	return access.PlaybackID, refusalOf(g.judge(access, view, subject, token))
}

// covers reports whether the copy has all that a playlist, which may be nil, has heard of who may watch.
func covers(access registry.Access, view *playview.View) bool {
	return view != nil && access.Known && access.Version >= view.Access.Version
}

// withoutToken asks the playlist unless a fresh copy says that the channel is public. If the ledger is out of reach, it goes by a copy
// for which other gateways vouch, so that listed segments can still be fetched. The router then sends only what was listed as public.
func (g Gate) withoutToken(ctx context.Context, channel string) error {
	access := g.Registry.Access(channel)
	if access.Fresh && access.Known && !access.Private {
		return nil
	}
	view, err := g.tryCurrent(ctx, channel)
	if err == nil && view == nil && access.Private && !access.Fresh { // Only the money group can say whether it still is.
		if access, err = g.refreshed(ctx, channel); err != nil {
			return err
		}
	}
	if err == nil {
		return judgeWithoutToken(access, view)
	}
	g.AwaitWitnesses(ctx)
	switch access = g.Registry.Access(channel); {
	case !access.Current, access.Deleted, !access.Fresh && !g.Allows(health.ServeListed, channel):
		return errBehind
	case access.Private:
		return viewers.ErrNoToken
	case !access.Known && !access.MayBeNew: // The copy has no room for it.
		if view, err = g.Current(ctx, channel); err != nil {
			return err
		}
		return judgeWithoutToken(access, view)
	}
	return nil
}

func (g Gate) tryCurrent(ctx context.Context, channel string) (*playview.View, error) {
	ctx, cancel := context.WithTimeout(ctx, recheckLimit)
	defer cancel()
	return g.TryCurrent(ctx, channel)
}

// judgeWithoutToken takes a current view, which is nil if the channel is deleted or has never broadcast.
// It has no live video then, and recordings are served only by a fresh copy.
func judgeWithoutToken(access registry.Access, view *playview.View) error {
	switch {
	case view == nil && !access.Private:
		return nil
	case view == nil, view.Access.Private:
		return viewers.ErrNoToken
	case access.Deleted && !view.Access.Recreated: // Before version 7, playlists were not told.
		return errBehind
	}
	return nil
}

// refreshed returns what the money group says after the call.
func (g Gate) refreshed(ctx context.Context, channel string) (registry.Access, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshLimit)
	defer cancel()
	defer g.Registry.Want(channel)()
	if !g.Registry.Confirm(ctx) || !g.Registry.Knows(channel) {
		return registry.Access{}, errBehind
	}
	access := g.Registry.Access(channel)
	if !access.Known {
		return access, viewers.ErrNoChannel
	}
	return access, nil
}

func (g Gate) judge(access registry.Access, view *playview.View, subject viewers.Subject, token string) error {
	grant, err := playtoken.Verify(token, access.Secret, g.Date())
	switch {
	case err != nil:
		return err
	case !grant.Covers(playtoken.Grant{PlaybackID: access.PlaybackID, Recording: subject.Recording}):
		return errOtherVideo
	case view != nil && view.Access.Version > 0 && view.Access.CreationID != access.CreationID:
		return errBehind // The playlist is still that of an earlier channel of this name.
	case access.Revokes(token, grant.ID, g.Date()):
		return playtoken.ErrRevoked
	case grant.ForReview && (grant.Admin == "" || !access.IsBuiltIn(grant.KeyID)):
		return errNotReviewer
	case grant.ByOwner, !access.IsBuiltIn(grant.KeyID) && grant.Admin == "":
		return nil
	}
	switch informed := g.Registry.KnowsRevocations(); {
	case grant.Admin == "" && g.Registry.EndsUnnamedTokens():
		return errMakerUnknown
	case g.Registry.Revoked(proof.RoleAdmin, grant.Admin):
		return errMakerRevoked
	case !informed:
		return errBehind
	}
	return nil
}

func refusalOf(err error) error {
	if err == nil || errors.Is(err, errBehind) {
		return err
	}
	return viewers.Refuse(http.StatusForbidden, "not authorised: "+err.Error())
}
