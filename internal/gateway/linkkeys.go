package gateway

import (
	"context"
	"errors"
	"net/http"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/gatelink"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// The link port goes by the gateway's copy of the revocations. This file covers the times when that copy may be behind.

var (
	errKeyRevoked = errors.New("this key is revoked; issue one under a new name")
	errKeyInDoubt = errors.New("this gateway reaches neither the ledger nor most of the gateways, so it cannot tell whether the key is revoked")
)

// judgeKey waits for news after a pause. An admin, who can only read how the gateway fares, is told that even if none comes.
func (g *gateway) judgeKey(ctx context.Context, peer identity.Peer) error {
	if peer.Role == proof.RoleNone {
		return nil
	}
	informed := g.Peers.AwaitWitnesses(ctx)
	switch {
	case g.Registry.Revoked(peer.Role, peer.Name):
		return errKeyRevoked
	case !informed && peer.Role != proof.RoleAdmin:
		return errKeyInDoubt
	}
	return nil
}

// judgingRequests passes over questions about readiness and takedowns, since other gateways wait for their answers.
// It passes over check-ins too: an ingest process that takes itself for cut off fails its balancer, which drops its encoders.
func (g *gateway) judgingRequests(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var err error
		if !vitals.AsksForNews(r) && !gatelink.IsCheckIn(r) {
			err = g.judgeKey(r.Context(), transport.PeerOf(r.Context()))
		}
		switch {
		case errors.Is(err, errKeyRevoked):
			http.Error(w, err.Error(), http.StatusForbidden)
		case err != nil && !gatelink.IsKeptSource(r): // That gives nothing away, and must work in the worst outage.
			ingest.WriteRefusal(w, ingest.Reword(ingest.ErrUnavailable, err.Error()), "")
		default:
			next.ServeHTTP(w, r)
		}
	}
}

// judgingFrames covers links that were opened before a pause, whose frames would be read before any news.
func (g *gateway) judgingFrames(protocols ...transport.Protocol) []transport.Protocol {
	for i, p := range protocols {
		protocols[i].Serve = func(ctx context.Context, conn *transport.Conn) error {
			admit := func() error { return g.judgeKey(ctx, conn.Peer()) }
			if err := admit(); errors.Is(err, errKeyInDoubt) && conn.Peer().Role == proof.RoleReferee && p.Name == work.Protocol {
				return g.Fleet.RelayVerdicts(conn)
			} else if err != nil {
				return err
			}
			conn.Admit = admit
			return p.Serve(ctx, conn)
		}
	}
	return protocols
}
