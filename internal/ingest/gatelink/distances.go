package gatelink

import (
	"maps"
	"time"

	"github.com/tombola-live/tombola/internal/zones"
)

// This file tells which gateways are in another region, from the time that check-ins take.

const (
	// The first calls include a handshake, and any may meet a busy moment.
	timesToJudge = 4
	// A distance grows by creep with each slower answer, so a stutter makes no gateway far, and a new route does in the end.
	creep = 100 * time.Microsecond
)

// A distance is about the shortest round trip to a gateway.
type distance struct {
	least time.Duration
	timed int
}

// distances is by the gateway's address.
type distances map[string]distance

func (d distances) note(address string, took time.Duration) {
	if last, known := d[address]; known {
		d[address] = distance{min(took, last.least+creep), last.timed + 1}
	} else {
		d[address] = distance{took, 1}
	}
}

// far returns those of the targets that are farther than the nearest's region. It forgets all others' distances.
func (d distances) far(targets []Target) map[string]bool {
	listed, nearest := map[string]bool{}, time.Hour
	for _, t := range targets {
		if listed[t.Address] = true; d[t.Address].timed > 0 {
			nearest = min(nearest, d[t.Address].least)
		}
	}
	maps.DeleteFunc(d, func(address string, _ distance) bool { return !listed[address] })
	far := map[string]bool{}
	for address, to := range d {
		if to.timed >= timesToJudge && to.least > nearest+zones.SameRegion {
			far[address] = true
		}
	}
	return far
}

// noteRoundTrips takes the answers to one round of check-ins.
func (c *Client) noteRoundTrips(targets []Target, took []time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.distances == nil {
		c.distances = distances{}
	}
	for i, t := range targets {
		if took[i] > 0 {
			c.distances.note(t.Address, took[i])
		}
	}
	if far := c.distances.far(c.targets); !maps.Equal(far, c.far) {
		c.far = far
		c.outdateRoutes()
	}
}
