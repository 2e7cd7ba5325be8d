package registry

import (
	"maps"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
)

// This file has what the cell says of single channels: staff's ends and suspensions that the copy lacks, and the channels that have
// changed since the copy was read.

// cellOrders never changes, and nor do its maps.
type cellOrders struct {
	// byChannel may have some that the copy has counted since.
	byChannel map[string][]*v1.CellOrder
	// closedBelow has the version that a copy needs for the cell's lease to cover a channel.
	closedBelow map[string]uint64
	// newest is the highest number that the cell has given any of them.
	newest uint32
}

// Ends counts the orders to end a channel's broadcast, as its playlist group does.
func (d *Registry) Ends(name string) uint64 { return d.view.Load().ends(d.Channel(name)) }

// UncountedEnds returns how many of them are the cell's, which the catalog has yet to count.
func (d *Registry) UncountedEnds(name string) uint64 {
	return d.view.Load().uncountedEnds(d.Channel(name))
}

// ends does not change when the catalog counts an order of the cell's. The channel may be nil.
func (v *view) ends(c *Channel) uint64 {
	if c == nil {
		return 0
	}
	ends := v.catalogEnds(c)
	for _, o := range v.orders.byChannel[c.name] {
		ends = max(ends, o.GetEnds()) // Only an order of version 8 has any.
	}
	return uint64(ends) + v.uncountedEnds(c)
}

func (v *view) catalogEnds(c *Channel) uint32 { return c.ends + v.accounts[c.Account].GetEnds() }

func (v *view) uncountedEnds(c *Channel) (count uint64) {
	if c == nil {
		return 0
	}
	for _, o := range v.orders.byChannel[c.name] {
		if o.GetId() != 0 && v.lacks(c, o) {
			count++
		}
	}
	return count
}

// lacks reports whether the catalog's record of a channel, which may be nil, is without an order.
func (v *view) lacks(c *Channel, o *v1.CellOrder) bool {
	if c != nil && o.GetId() == 0 {
		return o.GetEnds() > v.catalogEnds(c)
	}
	return c == nil || !slices.Contains(c.countedOrders, o.GetId())
}

func orderIDs(record *v1.Channel) (ids []uint64) {
	for _, end := range record.GetCountedEnds() {
		ids = append(ids, end.GetOrderId())
	}
	return ids
}

// SuspendedInCell reports whether a channel is, by an order that the money group has yet to take.
func (d *Registry) SuspendedInCell(name string) bool {
	c, v := d.Channel(name), d.view.Load()
	return slices.ContainsFunc(v.orders.byChannel[name], func(o *v1.CellOrder) bool { return isSuspension(o) && v.lacks(c, o) })
}

// takeOrders takes the answer to a read of the cell.
func (d *Registry) takeOrders(v *view, asked *v1.ReadCellRequest, news *v1.ReadCellResponse, u *CellUpdate) {
	old, next := v.orders.byChannel, map[string][]*v1.CellOrder{}
	isSame := func(a *v1.CellOrder) func(*v1.CellOrder) bool {
		return func(b *v1.CellOrder) bool { return cell.NumberOf(a) == cell.NumberOf(b) }
	}
	for _, o := range news.GetOrders() {
		name := o.GetRequest().GetName()
		next[name], v.orders.newest = append(next[name], o), max(v.orders.newest, cell.NumberOf(o))
		if !slices.ContainsFunc(old[name], isSame(o)) && v.lacks(d.Channel(name), o) {
			u.Ended = append(u.Ended, name)
		}
	}
	// The answer leaves an order out because the copy has its outcome, unless the answer is older than the order, or the floor has dropped that.
	copyHasTheRest := asked.GetVersion() <= v.version && news.GetFloor() <= v.version
	for name, orders := range old {
		for _, o := range orders {
			if (!copyHasTheRest || cell.NumberOf(o) > asked.GetNewestOrder()) && !slices.ContainsFunc(next[name], isSame(o)) {
				next[name] = append(next[name], o)
			}
		}
	}
	v.orders.byChannel = next
}

// endsInCell comes before a read of the money group is taken. It returns the ends of each channel that has an order of the cell's.
func (d *Registry) endsInCell() map[string]uint64 {
	ends := map[string]uint64{}
	for name := range d.view.Load().orders.byChannel {
		ends[name] = d.Ends(name)
	}
	return ends
}

// dropRepeatedEnds takes out of an update the channels of which it has only counted orders that have been carried out.
func (d *Registry) dropRepeatedEnds(v *view, before map[string]uint64, u *Update) {
	u.Ended = slices.DeleteFunc(u.Ended, func(name string) bool {
		ends, hasOrders := before[name]
		c := d.Channel(name)
		return hasOrders && c != nil && v.ends(c) <= ends && (!v.suspends(c) || slices.ContainsFunc(v.orders.byChannel[name], isSuspension))
	})
}

func isSuspension(o *v1.CellOrder) bool { return o.GetRequest().GetSuspended() || o.GetSuspended() }

// takeClosings keeps each until the copy has caught up with it.
func (v *view) takeClosings(closings []*v1.Closing) {
	next := map[string]uint64{}
	maps.Copy(next, v.orders.closedBelow)
	for _, c := range closings {
		next[c.GetChannel()], v.orders.newest = max(next[c.GetChannel()], c.GetVersion()), max(v.orders.newest, c.GetNumber())
	}
	maps.DeleteFunc(next, func(_ string, version uint64) bool { return version <= v.version })
	v.orders.closedBelow = next
}

// Closed reports whether the copy's only lease is the cell's, and that leaves this channel out.
func (d *Registry) Closed(name string) bool {
	v := d.view.Load()
	return v.orders.closedBelow[name] > v.version && time.Since(v.readAt) >= MaxAge
}

// Covers is Fresh, for one channel.
func (d *Registry) Covers(name string) bool { return d.Fresh() && !d.Closed(name) }
