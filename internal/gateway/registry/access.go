package registry

import (
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/origins"
)

// Access says who may watch a channel.
type Access struct {
	// Version is one of the money group's. Every change up to it is in here.
	Version uint64
	// Known is false where Channel returns nil.
	Known, Private bool
	// Fresh says that every deletion and turn to private that has returned is in here. Those wait for each fresh copy.
	Fresh bool
	// Current says the same, by that or by the word of other gateways.
	Current bool
	// Deleted says that the copy has lately seen the name deleted, and MayBeNew that it has room for the name and has never seen it.
	Deleted, MayBeNew bool
	PlaybackID        string
	CreationID        uint64
	AllowedOrigins    origins.List

	keys    []*v1.SigningKey
	revoked revokedTokens
}

// Access returns what the copy says now.
func (d *Registry) Access(channel string) Access {
	// A read stores its channels, then its view, and then tells the witness. So each of these is at least as new as the last.
	fresh := d.Covers(channel)
	current, v := fresh || d.witness.KnowsChannel(time.Now(), channel), d.view.Load()
	c := d.Channel(channel)
	if c == nil {
		deleted, partial := d.channels.lacks(channel)
		return Access{Fresh: fresh, Current: current, Deleted: deleted, MayBeNew: !deleted && !partial}
	}
	return Access{
		Version: v.version, Known: true, Private: c.Settings.GetPrivate(), Fresh: fresh, Current: current,
		PlaybackID: c.playbackID, CreationID: c.CreationID, keys: v.accounts[c.Account].GetSigningKeys(),
		AllowedOrigins: origins.List(c.Settings.GetAllowedOrigins()), revoked: c.revoked,
	}
}

// MayBeOfLostCell reports whether staff may have emptied the gateway's cell by now. That cell's playlists would then hear of no takedown.
func (d *Registry) MayBeOfLostCell() bool {
	return d.ownCell != 0 && time.Since(d.ReadAt()) >= deadlines.MoneyOutage
}

// AccessChanges returns a number that changes whenever the copy hears that somebody may no longer watch a channel.
func (d *Registry) AccessChanges(channel string) uint64 {
	v, c := d.view.Load(), d.Channel(channel)
	if c == nil {
		return 0
	}
	return 1 + c.accessVersion + v.accounts[c.Account].GetRevocationVersion() + uint64(d.RevokedCount())
}

// HasSuccessor reports whether a playlist with this access is not that of the channel that has the name in the copy.
func (d *Registry) HasSuccessor(channel string, access playview.Access) bool {
	c := d.Channel(channel)
	return c != nil && access.IsOfNamesake(c.CreationID, c.recreated)
}

// Secret returns that of one of the account's signing keys, or nothing.
func (a Access) Secret(keyID string) string {
	for _, key := range a.keys {
		if key.GetId() == keyID {
			return key.GetSecret()
		}
	}
	return ""
}

// IsBuiltIn reports whether a signing key is the one with which the ledger makes the account's tokens.
func (a Access) IsBuiltIn(keyID string) bool {
	return slices.ContainsFunc(a.keys, func(key *v1.SigningKey) bool { return key.GetId() == keyID && key.GetBuiltIn() })
}
