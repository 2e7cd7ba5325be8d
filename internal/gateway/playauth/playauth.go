// Package playauth decides whether a viewer may watch.
//
// A gateway's copy of the channels and signing keys may be behind. So each change to who may watch is also committed to the
// channel's playlist, before its caller is answered, and a token is judged only by a copy that has reached the playlist's last one.
// No clock takes part, but for the token's expiry. See journal/decisions/viewers/private-playback.md.
package playauth

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
)

const (
	// refreshLimit is enough to ride out an election in the money group.
	refreshLimit = 3 * time.Second
	// A viewer without a token waits at most recheckLimit, for news that the channel has turned public.
	recheckLimit = 500 * time.Millisecond
)

var (
	errOtherVideo = errors.New("the playback token is for another channel or recording; its sub must be this channel's playback_id")
	errBehind     = viewers.Refuse(http.StatusServiceUnavailable, "this gateway cannot learn who may watch; try again, or try another gateway")
)

// A Gate is safe for concurrent use.
type Gate struct {
	Registry *registry.Registry
	// Current returns a channel's playlist as of some moment after the call, or nil if it has never broadcast.
	Current func(ctx context.Context, channel string) (*playlist.View, error)
}

// Authorise is the router's step.
func (g Gate) Authorise(ctx context.Context, subject viewers.Subject, token string) (playbackID string, _ error) {
	if token == "" {
		return "", g.withoutToken(ctx, subject.Channel)
	}
	view, err := g.Current(ctx, subject.Channel)
	if err != nil {
		return "", err
	}
	access := g.Registry.Access(subject.Channel)
	if upToDate := view != nil && access.Known && access.Version >= view.Access.Version; upToDate {
		// An unknown key may be a new one, of which playlists are not told. So that is judged again below.
		if err := judge(access, view, subject, token); !errors.Is(err, playtoken.ErrUnknownKey) {
			return access.PlaybackID, refusalOf(err)
		}
	}
	if access, err = g.refreshed(ctx, subject.Channel); err != nil {
		return "", err
	}
	return access.PlaybackID, refusalOf(judge(access, view, subject, token))
}

// withoutToken may let a viewer in by a copy that is behind. The router then sends only what was listed as public.
func (g Gate) withoutToken(ctx context.Context, channel string) error {
	if !g.Registry.Access(channel).Private {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recheckLimit)
	defer cancel()
	if view, err := g.Current(ctx, channel); err == nil && view != nil && !view.Access.Private {
		return nil
	}
	return viewers.ErrNoToken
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

func judge(access registry.Access, view *playlist.View, subject viewers.Subject, token string) error {
	grant, err := playtoken.Verify(token, access.Secret)
	if err == nil && !grant.Covers(playtoken.Grant{PlaybackID: access.PlaybackID, Recording: subject.Recording}) {
		return errOtherVideo
	}
	if err == nil && view != nil && view.Access.Version > 0 && view.Access.CreationID != access.CreationID {
		return errBehind // The playlist is still that of an earlier channel of this name.
	}
	return err
}

func refusalOf(err error) error {
	if err == nil || errors.Is(err, errBehind) {
		return err
	}
	return viewers.Refuse(http.StatusForbidden, "not authorised: "+err.Error())
}
