package audit

import "slices"

// A takeover is a listed position that several gateways worked on. They made the same bytes, so the record
// does not show which of them listed it. But only one did, and only that one may charge for it.
type takeover struct {
	// charged is the first of its winning tickets that an account bears, or nil.
	charged *issued
}

// noteTakeover needs c.mu.
func (c *channel) noteTakeover(s *slot, r *attempt) {
	elsewhere := slices.ContainsFunc(s.attempts, func(o *attempt) bool { return o.Gateway != r.Gateway })
	if !elsewhere || len(s.segments) != 1 || !s.shows(r.Rendition) || c.senderWasted(s, r) {
		return
	}
	shared := new(takeover)
	for _, o := range s.attempts {
		if noted := c.takeovers[withoutTicketBits(o.TaskKey)]; noted != nil {
			shared = noted
		}
	}
	c.takeovers[withoutTicketBits(r.TaskKey)] = shared
}

// checkOneGatewayCharges takes a winning ticket that its account bears.
func (b *book) checkOneGatewayCharges(winner *issued) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := b.takeovers[withoutTicketBits(winner.TaskKey)]
	if t == nil {
		return
	}
	if t.charged == nil {
		t.charged = winner
	}
	if b.breaks(chargedForCause, t.charged.Gateway != winner.Gateway) {
		b.report(chargedForCause, "two gateways charged %s for one position: for the %s, and for the %s", b.last.Account, b.describe(t.charged), b.describe(winner))
	}
}
