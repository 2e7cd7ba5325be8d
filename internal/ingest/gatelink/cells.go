package gatelink

import (
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
)

// In a network of several cells, only the gateways of one take a channel, and any other refers to one of those.
// So a channel's cell is that of whichever gateway has answered for it. Its route then has that cell's gateways alone.

// A knownCell is forgotten when it has not been used for routeLife.
type knownCell struct {
	number uint32
	used   time.Time
}

func cellsOf(targets []Target) (cells []uint32) {
	for _, t := range targets {
		cells = append(cells, t.Cell)
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

// targetsIn needs the client's lock.
func (c *Client) targetsIn(cell uint32) []Target {
	return slices.DeleteFunc(slices.Clone(c.targets), func(t Target) bool { return t.Cell != cell })
}

// cellOf reports false unless a channel's cell is known, and has a gateway. It needs the client's lock.
func (c *Client) cellOf(channel string) (cell uint32, known bool) {
	found, known := c.channelCells[channel]
	if known {
		c.channelCells[channel] = knownCell{found.number, time.Now()}
	}
	return found.number, known && slices.Contains(c.cells, found.number)
}

// noteOutcome follows a request by a route. It reports whether the channel may be in another cell than the route's.
func (c *Client) noteOutcome(channel string, r *route, err error) (mayHaveMoved bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, known := c.cellOf(channel)
	switch {
	case len(c.cells) < 2 || channel == c.ownRoute:
		return false
	case known && errors.Is(err, ingest.ErrUnavailable):
		delete(c.channelCells, channel)
	case !known && err == nil:
		current := r.sender.Current()
		at := slices.IndexFunc(c.targets, func(t Target) bool { return t.forSender().Base == current })
		if at < 0 {
			return false
		}
		c.channelCells[channel] = knownCell{c.targets[at].Cell, time.Now()}
	default:
		return false
	}
	if kept := c.routes[channel]; kept != nil {
		kept.outdated = true
	}
	return known
}
