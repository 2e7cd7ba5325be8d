package viewers

import (
	"context"
	"net/http"
	"time"
)

// This file sends viewers away from a gateway that is much slower than the others. Nobody is refused who may have nowhere else to go.

const (
	// HeaderAvoid comes with the answers of such a gateway, and has its own base URLs. A player that uses one of them moves on. One behind a cache does not.
	HeaderAvoid = "Tombola-Avoid"
	// headerCanMove comes from a cache that tries another gateway after a 502, as deploy/nginx.conf does.
	headerCanMove = "Tombola-Can-Move"
	// A balancer has stopped sending new connections after balancerNotice. Any later one has come directly, and would only come again if it were closed.
	balancerNotice = time.Second
)

// No other answer has that status, so a cache can hold it against the gateway.
var errAvoided = Refuse(http.StatusBadGateway, "this gateway is much slower than others just now; ask another")

type connectedKey struct{}

// Connected returns the context for the requests of a connection that has just been accepted.
func Connected(ctx context.Context) context.Context {
	return context.WithValue(ctx, connectedKey{}, time.Now())
}

func (router *Router) avoidedSince() time.Time {
	if router.AvoidedSince == nil {
		return time.Time{}
	}
	return router.AvoidedSince()
}

// sendsAway reports whether a request is from a cache that should ask another gateway.
func (r *Request) sendsAway() bool {
	return r.Header.Get(headerCanMove) != "" && !r.router.avoidedSince().IsZero()
}

// adviseMove comes just before an answer, since the freeze may have come while the request was held.
func (r *Request) adviseMove() {
	since := r.router.avoidedSince()
	if since.IsZero() {
		return
	}
	if r.router.URLs != "" {
		r.w.Header().Set(HeaderAvoid, r.router.URLs)
	}
	if connected, _ := r.Context().Value(connectedKey{}).(time.Time); connected.Before(since.Add(balancerNotice)) {
		r.w.Header().Set("Connection", "close") // In HTTP/2 that is a GOAWAY, and other requests are still answered.
	}
}
