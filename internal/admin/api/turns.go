package api

import (
	"context"
	"fmt"
	"slices"

	"github.com/danielgtaylor/huma/v2"
)

// All calls share the few that the ledger's client makes at a time. So customers' lists, whose cost grows with their
// channels, get only some: listsPerAccount for each, and customersLists together. Staff and /readyz have the rest.
const listsPerAccount, customersLists = 2, 16

var longLists = []string{"listChannels", "getUsage", "listBroadcasts"}

// awaitTurn returns once the call may ask the ledger. done gives the turn back.
func (s *Server) awaitTurn(ctx context.Context, c call, token Token) (done func(), err error) {
	if token.Account == "" || !slices.Contains(longLists, c.id) {
		return func() {}, nil
	}
	own, all := s.queue(token.Account, listsPerAccount), s.queue("", customersLists)
	select {
	case own <- struct{}{}:
		select {
		case all <- struct{}{}:
			return func() { <-all; <-own }, nil
		case <-ctx.Done():
			<-own
		}
	case <-ctx.Done():
	}
	if !s.ledgerAnswers(ctx) {
		return nil, huma.Error503ServiceUnavailable(ledgerIsOut) // That is what held up the calls before it.
	}
	return nil, huma.Error429TooManyRequests(fmt.Sprintf("an account's lists are made %d at a time, and this one's turn did not come; ask for fewer at once", listsPerAccount))
}

func (s *Server) queue(account string, turns int) chan struct{} {
	queue, _ := s.queues.LoadOrStore(account, make(chan struct{}, turns))
	return queue.(chan struct{})
}
