package registry

import (
	"context"
	"slices"
	"time"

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
	if channel != "" && d.view.Load().hasCells && d.Channel(channel) == nil {
		defer d.Want(channel)()
		d.MayExist(ctx, channel)
	}
	return d.Elsewhere(channel)
}

// MayBeElsewhere reports false only on the ledger's word that no other cell has a channel. It may first read the ledger.
func (d *Registry) MayBeElsewhere(ctx context.Context, channel string) bool {
	if deleted, _ := d.channels.lacks(channel); deleted && d.isMomentsOld() || !d.view.Load().hasCells || money.CheckName("channel", channel) != nil {
		return false
	}
	defer d.Want(channel)()
	mayExist, c := d.MayExist(ctx, channel), d.Channel(channel)
	return mayExist && (c == nil || c.cell != d.ownCell || !d.isStillHere(ctx, channel))
}

// isMomentsOld reports whether no channel can have listed a segment in a cell that it has come to since the copy was read.
func (d *Registry) isMomentsOld() bool { return time.Since(d.ReadAt()) < silentAfter }

// isStillHere reports whether a wanted channel has not moved away since the copy was read. An older copy needs the cell's word.
func (d *Registry) isStillHere(ctx context.Context, channel string) bool {
	if d.isMomentsOld() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, existenceLimit)
	defer cancel()
	if !d.channels.stays(channel) {
		select {
		case <-d.cellReads.soon():
		case <-ctx.Done():
		}
	}
	return d.channels.stays(channel) && d.Covers(channel)
}

// stays reports whether the cell has said that it still has a wanted channel, and has it asked from now on.
func (s *shelf) stays(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.wanted[name]
	w.asksCell = true
	return w.stays
}

// mayHaveLeft returns the names for the next read of the cell.
func (s *shelf) mayHaveLeft() (names []string) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for name, w := range s.wanted {
		if w.asksCell && len(names) < mostAsked {
			names = append(names, name)
		}
	}
	return names
}

func (s *shelf) takeLeft(asked, left []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	note := func(names []string, stays bool) {
		for _, name := range names {
			if w := s.wanted[name]; w != nil {
				w.stays = stays
			}
		}
	}
	note(asked, true)
	note(left, false)
}
