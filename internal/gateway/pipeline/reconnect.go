package pipeline

import (
	"cmp"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// reconnectSettings returns the newest that this gateway knows. They may have changed since a segment began.
func (p *Pipeline) reconnectSettings(c *registry.Channel) playlist.ReconnectSettings {
	c = cmp.Or(p.Registry.Channel(c.Certificate.Name), c)
	return playlist.ReconnectSettings{
		Window: time.Duration(c.Settings.GetReconnectWindowS()) * time.Second, Slate: c.Settings.GetSlate() && c.Delegation != nil,
	}
}
