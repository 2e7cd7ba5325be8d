package registry

// Ends counts the orders to end a channel's broadcast, as a playlist.ChannelControl does.
func (d *Registry) Ends(name string) uint64 {
	c, v := d.Channel(name), d.view.Load()
	if c == nil {
		return 0
	}
	return uint64(max(v.moneyEnds(c), v.cellOrders[name].GetEnds()))
}

// moneyEnds leaves out the cell's orders. The channel may be nil.
func (v *view) moneyEnds(c *Channel) uint32 {
	if c == nil {
		return 0
	}
	return c.ends + v.accounts[c.Account].GetEnds()
}
