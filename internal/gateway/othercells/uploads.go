package othercells

import (
	"context"
	"errors"
	"net/http"
)

// IsElsewhere reports whether a channel is in another cell.
func (p *Proxy) IsElsewhere(ctx context.Context, channel string) bool {
	_, elsewhere := p.registry.FindElsewhere(ctx, channel)
	return elsewhere
}

// ForwardUpload sends a request, which has only a path, to the link port of one gateway of a channel's cell.
// If that fails or declines, the channel's next request goes to another.
func (p *Proxy) ForwardUpload(channel string, r *http.Request) (*http.Response, error) {
	cell, _ := p.registry.FindElsewhere(r.Context(), channel)
	gateways := p.choices.order(channel, p.registry.GatewaysOf(cell))
	if len(gateways) == 0 {
		return nil, errors.New("the cell has no gateway")
	}
	passed.Inc()
	r.URL.Scheme, r.URL.Host = "https", gateways[0].GetLinkAddress()
	answer, err := p.forSenders.RoundTrip(r)
	if err != nil {
		p.choices.shun(gateways[0])
	}
	if next := successor(gateways, 0, answer, err != nil || answer.StatusCode == http.StatusMisdirectedRequest); next != nil {
		p.choices.choose(channel, next)
	}
	return answer, err
}
