package registry

import "github.com/tombola-live/tombola/internal/ledger/playview"

// Creation tells the channel from others that have had its name.
func (c *Channel) Creation() playview.Creation {
	return playview.Creation{Account: c.Account, ID: c.CreationID}
}

// Creation returns that of the channel which has a name now, or zero.
func (d *Registry) Creation(name string) playview.Creation {
	if c := d.Channel(name); c != nil {
		return c.Creation()
	}
	return playview.Creation{}
}
