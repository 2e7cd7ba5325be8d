package manage

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/origins"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
)

// This file shuts out some of a channel's viewers.

// revokedFor is as long as the longest token that the ledger makes.
const revokedFor = 30 * 24 * time.Hour

// lastTime is the last that RFC 3339 can write in UTC. West of Greenwich, the end of the year 9999 is later.
var lastTime = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// A Revocation names one playback token, or all that have one id.
type Revocation struct {
	Token Secret    `json:"token,omitempty" maxLength:"2048" doc:"It is refused until it expires."`
	ID    string    `json:"id,omitempty" maxLength:"256" doc:"In place of a token: every token of the channel with this jti is refused."`
	Until time.Time `json:"until,omitzero" required:"false" doc:"With an id: how long. The default is 30 days from now."`
}

// Revoked says how long a revocation holds at least.
type Revoked struct {
	Until time.Time `json:"until"`
}

// RevokeToken returns once gateways refuse it. If an account is named, another's channel is not found.
func (c Client) RevokeToken(ctx context.Context, account, name string, r Revocation) (Revoked, error) {
	channel, err := c.Channel(ctx, account, name)
	if err != nil {
		return Revoked{}, err
	}
	mark, until, err := r.mark(channel.PlaybackID)
	if err != nil {
		return Revoked{}, err
	}
	if until.After(lastTime) {
		until = lastTime
	}
	revoked := &pb.RevokedToken{Mark: mark[:], UntilUnixMs: until.UnixMilli()}
	_, err = c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: name, RevokeToken: revoked, AsTenant: c.Tenant})
	return Revoked{until.UTC()}, err
}

func (r Revocation) mark(playbackID string) (mark playtoken.Mark, until time.Time, _ error) {
	invalid := func(cause string) (playtoken.Mark, time.Time, error) {
		return mark, until, refuse(connect.CodeInvalidArgument, "%s", cause)
	}
	switch {
	case (r.Token == "") == (r.ID == ""):
		return invalid("give either a token or an id")
	case r.Token != "" && !r.Until.IsZero():
		return invalid("a token is revoked until it expires; give until only with an id")
	case !r.Until.IsZero() && r.Until.Before(time.Now()):
		return invalid("until has passed; give a time in the future")
	case r.ID != "":
		return playtoken.MarkOfID(r.ID), cmp.Or(r.Until, time.Now().Add(revokedFor).Truncate(time.Second)), nil
	}
	grant, expires, err := playtoken.Read(string(r.Token))
	if err != nil {
		return invalid(err.Error())
	}
	if grant.PlaybackID != playbackID {
		return invalid("the playback token is for another channel")
	}
	return playtoken.MarkOfToken(string(r.Token)), expires, nil
}

// AllowedOrigins returns them as a channel's setting, which is nil if they are to stay as they are.
func AllowedOrigins(given *[]string) (*string, error) {
	if given == nil {
		return nil, nil
	}
	list, err := origins.Parse(*given)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return new(string(list)), nil
}
