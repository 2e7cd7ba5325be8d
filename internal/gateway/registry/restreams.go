package registry

import v1 "github.com/tombola-live/tombola/api/tombola/v1"

// Restreams returns those of a channel that are to be sent, with their URLs. A suspended channel has none.
func (d *Registry) Restreams(name string) []*v1.Restream {
	if c := d.Channel(name); c != nil && len(c.Restreams) > 0 && !d.Suspended(name) {
		return c.Restreams
	}
	return nil
}
