package recorder

import (
	"net/http"

	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/transport"
)

// withKeyCheck refuses a key whose revocation has returned, though the feed may not have brought it.
func withKeyCheck(ledger *client.Client, next http.Handler) http.HandlerFunc {
	revocations := &client.Revocations{List: ledger.ListRevoked}
	return func(w http.ResponseWriter, r *http.Request) {
		switch revoked, err := revocations.Revoked(r.Context(), transport.PeerOf(r.Context())); {
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case revoked:
			http.Error(w, "this key is revoked; issue one under a new name", http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	}
}
