package money

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/origins"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
)

// This file has the ways in which a channel shuts out some of its viewers.

// Every gateway holds each revocation, and gets all of a channel's at each change of it.
const maxRevokedPerChannel, maxRevokedPerAccount = 1000, 10_000

func checkAllowedOrigins(list origins.List) error {
	if parsed, err := origins.Parse(list.All()); err != nil {
		return Refuse(Invalid, "%v", err)
	} else if parsed != list {
		return Refuse(Invalid, "the allowed origins must be as browsers write them, with one space between")
	}
	return nil
}

// restrictsViewers reports whether a gateway whose copy lacks a channel's record could let the wrong viewer in.
func restrictsViewers(c *pb.Channel) bool {
	return c.Settings.GetPrivate() || c.Settings.GetAllowedOrigins() != "" || len(c.RevokedTokens) > 0
}

// ShutsViewersOut reports whether an update must reach every gateway, or most, before it is confirmed.
func ShutsViewersOut(r *pb.UpdateChannelRequest) bool {
	return r.Delete || r.Settings.GetPrivate() || r.Settings.GetAllowedOrigins() != "" || r.RevokeToken != nil
}

func (s *catalog) hasLapsed(t *pb.RevokedToken) bool { return t.UntilUnixMs < s.now-clockSlackMs }

// clockSlackMs keeps a revocation for a day after its end, since this date is only the leader's.
const clockSlackMs = 24 * 60 * 60 * 1000

// revokeToken adds to the changed copy of a channel's record. A repeat can only make a revocation last longer.
func (s *catalog) revokeToken(changed *pb.Channel, t *pb.RevokedToken) error {
	if len(t.Mark) != len(playtoken.Mark{}) {
		return Refuse(Invalid, "a revoked token's mark has %d bytes, not %d", len(t.Mark), len(playtoken.Mark{}))
	}
	changed.RevokedTokens = slices.DeleteFunc(changed.RevokedTokens, s.hasLapsed)
	if i := slices.IndexFunc(changed.RevokedTokens, func(old *pb.RevokedToken) bool { return bytes.Equal(old.Mark, t.Mark) }); i >= 0 {
		changed.RevokedTokens[i].UntilUnixMs = max(changed.RevokedTokens[i].UntilUnixMs, t.UntilUnixMs)
		return nil
	}
	inAccount, withLapsed := len(changed.RevokedTokens), []*pb.Channel{}
	for _, c := range s.accounts[changed.Account].channels {
		if c.Name == changed.Name || len(c.RevokedTokens) == 0 {
			continue
		}
		standing := slices.DeleteFunc(slices.Clone(c.RevokedTokens), s.hasLapsed)
		if inAccount += len(standing); len(standing) < len(c.RevokedTokens) {
			withLapsed = append(withLapsed, c)
		}
	}
	if len(changed.RevokedTokens) >= maxRevokedPerChannel || inAccount >= maxRevokedPerAccount {
		return Refuse(Full, "a channel can have %d revoked tokens that have yet to expire, and an account %d; revoke their signing key, and make shorter tokens", maxRevokedPerChannel, maxRevokedPerAccount)
	}
	slices.SortFunc(withLapsed, byName) // An account's channels are in another order after a snapshot.
	for _, c := range withLapsed {
		pruned := proto.CloneOf(c)
		pruned.RevokedTokens = slices.DeleteFunc(pruned.RevokedTokens, s.hasLapsed)
		s.replaceChannel(c, pruned)
	}
	changed.RevokedTokens = append(changed.RevokedTokens, &pb.RevokedToken{Mark: t.Mark, UntilUnixMs: t.UntilUnixMs})
	return nil
}
