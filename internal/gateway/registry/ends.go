package registry

// Ends counts the orders to end a channel's broadcast, as a playlist.ChannelControl does.
func (d *Registry) Ends(name string) uint64 {
	c, v := d.Channel(name), d.view.Load()
	if c == nil {
		return 0
	}
	return uint64(c.ends + v.accounts[c.Account].GetEnds())
}
