package registry

import v1 "github.com/tombola-live/tombola/api/tombola/v1"

// Access says who may watch a channel.
type Access struct {
	// Version is one of the money group's. Every change up to it is in here.
	Version uint64
	// Known is false where Channel returns nil.
	Known, Private bool
	PlaybackID     string
	CreationID     uint64

	keys []*v1.SigningKey
}

// Access returns what the copy says now.
func (d *Registry) Access(channel string) Access {
	v := d.view.Load() // A read stores its channels before its view, so these are at least as new.
	c := d.Channel(channel)
	if c == nil {
		return Access{}
	}
	return Access{Version: v.version, Known: true, Private: c.Settings.GetPrivate(), PlaybackID: c.playbackID, CreationID: c.CreationID, keys: v.accounts[c.Account].GetSigningKeys()}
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
