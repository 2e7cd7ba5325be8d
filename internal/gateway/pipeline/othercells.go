package pipeline

import (
	"fmt"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/rendezvous"
)

// CheckCell refuses a channel of another cell, and names a gateway of that.
func (p *Pipeline) CheckCell(channel string) error {
	cell, elsewhere := p.Registry.Elsewhere(channel)
	if !elsewhere {
		return nil
	}
	gateways := p.Registry.GatewaysOf(cell)
	if len(gateways) == 0 {
		return ingest.Reword(ingest.ErrOtherCell, fmt.Sprintf("%v: channel %q is in cell %d, which has no gateway", ingest.ErrUnavailable, channel, cell))
	}
	rendezvous.Sort(gateways, channel, func(g *v1.Gateway) rendezvous.Node { return rendezvous.NodeOf(g.GetName()) })
	return &ingest.Referral{Err: fmt.Errorf("%w, number %d", ingest.ErrOtherCell, cell), URL: gateways[0].GetUrl()}
}
