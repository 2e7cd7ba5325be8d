package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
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
	if done = takeTurns(ctx, s.queue(token.Account, listsPerAccount), s.queue("", customersLists)); done != nil {
		return done, nil
	}
	if !s.ledgerAnswers(ctx) {
		return nil, huma.Error503ServiceUnavailable(ledgerIsOut) // That is what held up the calls before it.
	}
	return nil, huma.Error429TooManyRequests(fmt.Sprintf("an account's lists are made %d at a time, and this one's turn did not come; ask for fewer at once", listsPerAccount))
}

// A file is read whole, so only filesPerAccount of each account's are at a time, and allFiles in all.
const filesPerAccount, allFiles = 2, 8

// awaitFileTurn comes before any of a file is read.
func (s *Server) awaitFileTurn(ctx huma.Context, next func(huma.Context)) {
	wait, cancel := context.WithTimeout(ctx.Context(), callTimeout)
	defer cancel()
	done := takeTurns(wait, s.queue("files of "+wait.Value(visitKey{}).(*visit).token.Account, filesPerAccount), s.queue("all files", allFiles))
	_, w := humago.Unwrap(ctx)
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * callTimeout)) // It fails only if the caller has left.
	if done == nil {
		_ = huma.WriteErr(s.api, ctx, http.StatusServiceUnavailable, "too many pictures are being uploaded; call again")
		return
	}
	defer done()
	next(ctx) // The library gives the body its own time from here.
}

// takeTurns returns nil if ctx ends first.
func takeTurns(ctx context.Context, own, all chan struct{}) (done func()) {
	select {
	case own <- struct{}{}:
		select {
		case all <- struct{}{}:
			return func() { <-all; <-own }
		case <-ctx.Done():
			<-own
		}
	case <-ctx.Done():
	}
	return nil
}

func (s *Server) queue(name string, turns int) chan struct{} {
	queue, _ := s.queues.LoadOrStore(name, make(chan struct{}, turns))
	return queue.(chan struct{})
}
