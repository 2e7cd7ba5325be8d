package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A Family is a protocol that has an ALPN name for each version, such as "tombola-store/v6". A link uses the
// highest that both ends know. Its heads may gain fields at their end: an older peer skips them, and a newer one
// asks Codec.More before it reads them. Both ends skip frames of a kind that they do not know.
type Family string

// Names returns those of the versions that this build speaks, newest first.
func (f Family) Names() (names []string) {
	for v := version.Newest; v >= version.Oldest; v-- {
		names = append(names, version.Name(string(f), v))
	}
	return names
}

// Version returns the one that the link's ends agreed, or 0 if its protocol is not of a Family.
func (c *Conn) Version() uint32 { return c.version }

// noteOffer keeps the highest version that a client offers, whichever protocol is chosen.
func noteOffer(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	s := hello.Conn.(*socket)
	for _, name := range hello.SupportedProtos {
		s.peerKnows = max(s.peerKnows, version.Of(name))
	}
	return nil, nil
}

// VersionKnown returns the highest version that the maker of a request knows, given the request's context. It is 0 for a release from before there were any.
func VersionKnown(ctx context.Context) uint32 { return ctx.Value(peerConnKey{}).(*peerConn).knows }

// Versions returns the highest version that each holder of a role knows, of those that are connected.
// For one with several processes, it is that of the oldest.
func (s *Server) Versions() map[identity.Peer]uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	versions := map[identity.Peer]uint32{}
	for _, c := range s.conns {
		if known, ok := versions[c.peer]; c.peer.Role != proof.RoleNone && (!ok || c.knows < known) {
			versions[c.peer] = c.knows
		}
	}
	return versions
}

// noApplicationProtocol is the alert of a server that speaks none of the protocols that were offered.
const noApplicationProtocol = tls.AlertError(120)

var mismatchLog = rate.Sometimes{Interval: 10 * time.Second}

// explainMismatch names the cause of a handshake that failed for want of a common version. Links redial quietly, so it also logs that.
func explainMismatch(err error, address string, offered []string) error {
	if !strings.HasSuffix(err.Error(), noApplicationProtocol.Error()) { // The alert's own type is not exported.
		return err
	}
	err = fmt.Errorf("it speaks none of this build's %s; upgrade the older of the two: %w", strings.Join(offered, ", "), err)
	mismatchLog.Do(func() {
		slog.Warn("a node runs a release that this one cannot talk to", "address", address, "error", err)
	})
	return err
}
