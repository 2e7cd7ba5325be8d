package registry

import (
	"context"
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// The copy has the channels and gateways of every cell. Only its own cell's floor and witnesses vouch for it,
// so all that it may do with a channel of another cell is to pass its requests on.

// SetCell names the gateway's. date returns its word on the date, for each read. It must come before the first Sync.
func (d *Registry) SetCell(cell uint32, date func() int64) {
	d.request.Cell, d.ownCell, d.date = cell, cell, date
}

// Cell returns the gateway's.
func (d *Registry) Cell() uint32 { return d.ownCell }

// AllGateways returns those of every cell that are not absent, by name.
func (d *Registry) AllGateways() []*v1.Gateway { return slices.Clone(d.view.Load().present) }

// GatewaysOf returns those of one cell.
func (d *Registry) GatewaysOf(cell uint32) []*v1.Gateway {
	return slices.DeleteFunc(d.AllGateways(), func(g *v1.Gateway) bool { return g.GetCell() != cell })
}

// Elsewhere returns a channel's cell, if the copy has the channel in another than the gateway's.
func (d *Registry) Elsewhere(channel string) (cell uint32, elsewhere bool) {
	if c := d.Channel(channel); c != nil {
		return c.cell, c.cell != d.ownCell
	}
	return 0, false
}

// FindElsewhere is Elsewhere, but first reads the ledger for a channel that the copy lacks, if the network has several cells.
func (d *Registry) FindElsewhere(ctx context.Context, channel string) (cell uint32, elsewhere bool) {
	if channel == "" || !d.view.Load().hasCells {
		return 0, false
	}
	if d.Channel(channel) == nil {
		defer d.Want(channel)()
		d.MayExist(ctx, channel)
	}
	return d.Elsewhere(channel)
}

// MayBeElsewhere reports false only on the ledger's word that no other cell has a channel. It may first read the ledger.
func (d *Registry) MayBeElsewhere(ctx context.Context, channel string) bool {
	if deleted, _ := d.channels.lacks(channel); deleted || !d.view.Load().hasCells || money.CheckName("channel", channel) != nil {
		return false
	}
	defer d.Want(channel)()
	mayExist, c := d.MayExist(ctx, channel), d.Channel(channel)
	return mayExist && (c == nil || c.cell != d.ownCell)
}
