package gateway

import (
	"context"
	"net/http"

	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// withAdminCheck has a gateway whose copy is stale, as after a pause, read the ledger before it answers an admin.
// It gives up soon, since admins must see what it makes of an outage.
func (g *gateway) withAdminCheck(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		peer := transport.PeerOf(r.Context())
		if peer.Role == proof.RoleAdmin && !g.Registry.Fresh() {
			ctx, cancel := context.WithTimeout(r.Context(), client.OutagePatience)
			g.Registry.Refresh(ctx)
			cancel()
		}
		if g.Registry.Revoked(peer.Role, peer.Name) {
			http.Error(w, "this key is revoked; issue one under a new name", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	}
}
