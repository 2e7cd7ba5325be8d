package registry

import v1 "github.com/tombola-live/tombola/api/tombola/v1"

// Restreams returns those of a channel that are to be sent, with their URLs. A suspended channel has none, and nor has one whose URLs only the money group could give.
func (d *Registry) Restreams(name string) []*v1.Restream {
	if c := d.Channel(name); c != nil && len(c.Restreams) > 0 && !c.withoutSecrets && !d.Suspended(name) {
		return c.Restreams
	}
	return nil
}
