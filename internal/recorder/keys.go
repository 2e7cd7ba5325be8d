package recorder

import (
	"net/http"

	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording/keptsources"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// linkHandler serves the link port. Only kept sources are taken before the first feed, which the store needs.
func (p *process) linkHandler() http.Handler {
	roleOf := func(r *http.Request) proof.Role { return transport.PeerOf(r.Context()).Role }
	revocations, sources := &client.Revocations{List: p.ledger.ListRevoked}, p.keeper.Handler(roleOf)
	afterFeed := func(next http.Handler) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			for p.revoked.Load() == nil {
				if !pace.Sleep(r.Context(), tickInterval) {
					panic(http.ErrAbortHandler)
				}
			}
			withKeyCheck(revocations, next)(w, r)
		}
	}
	mux := http.NewServeMux()
	mux.Handle(keptsources.KeepPath, unlessKnownRevoked(revocations, sources))
	mux.Handle(keptsources.LackingPath, unlessKnownRevoked(revocations, sources))
	mux.Handle(keptsources.WaitingPath, afterFeed(sources))
	mux.Handle("/", afterFeed(p.Handler(roleOf)))
	return mux
}

const keyRevoked = "this key is revoked; issue one under a new name"

// withKeyCheck refuses a key whose revocation has returned, though the feed may not have brought it.
func withKeyCheck(revocations *client.Revocations, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch revoked, err := revocations.Revoked(r.Context(), transport.PeerOf(r.Context())); {
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case revoked:
			http.Error(w, keyRevoked, http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	}
}

// unlessKnownRevoked is withKeyCheck for a call that gives nothing away, and must work while the ledger is out.
func unlessKnownRevoked(revocations *client.Revocations, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if revocations.KnownRevoked(r.Context(), transport.PeerOf(r.Context())) {
			http.Error(w, keyRevoked, http.StatusForbidden)
		} else {
			next.ServeHTTP(w, r)
		}
	}
}
