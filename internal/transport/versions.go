package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/version"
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
func VersionKnown(ctx context.Context) uint32 {
	return ctx.Value(peerConnKey{}).(*peerConn).build.Knows
}

// A Build is what a peer has said of its program.
type Build struct {
	Release string
	// Knows is its highest version.
	Knows uint32
	// Mismatched says that it asked for a protocol of which this build speaks no version.
	Mismatched bool
	Connected  bool
}

// A visit is the last that a port saw of the holder of a role.
type visit struct {
	build            Build
	left, mismatched time.Time
}

// visitMemory outlasts a restart, and the pauses of a node that redials.
const visitMemory = 30 * time.Second

// Builds returns those of the bonded workers that are connected, and of the holders of roles that are, or were a moment ago.
// For a peer with several processes, it is that of the oldest.
func (s *Server) Builds() map[identity.Peer]Build {
	s.mu.Lock()
	defer s.mu.Unlock()
	builds := map[identity.Peer]Build{}
	for _, c := range s.conns {
		if c.trust != Trusted && c.trust != Bonded {
			continue
		}
		if oldest, ok := builds[c.peer]; !ok || c.build.Knows < oldest.Knows {
			builds[c.peer] = c.build
		}
	}
	for peer, last := range s.seen {
		build, connected := builds[peer]
		if !connected && time.Since(last.left) > visitMemory {
			continue
		} else if !connected {
			build = last.build
		}
		build.Connected, build.Mismatched = connected, time.Since(last.mismatched) < visitMemory
		builds[peer] = build
	}
	return builds
}

// noteVisit keeps what the holder of a role has just said. The caller holds s.mu.
func (s *Server) noteVisit(c *peerConn) {
	last := s.seen[c.peer]
	if last.build.Release != c.build.Release || last.build.Knows != c.build.Knows {
		last = visit{}
	}
	if last.build = c.build; c.build.Mismatched {
		last.mismatched = time.Now()
	}
	s.seen[c.peer] = last
}

// noApplicationProtocol is the alert of a server that knows none of the protocols that were offered, not even NoCommonProtocol.
const noApplicationProtocol = tls.AlertError(120)

var mismatchLog = rate.Sometimes{Interval: 10 * time.Second}

// explainMismatch passes on the result of a client's handshake, unless that found no common version. Links redial quietly, so it also logs that.
func explainMismatch(conn *tls.Conn, err error, offered []string) error {
	theirs := "an unknown release"
	if state := conn.ConnectionState(); err == nil && state.NegotiatedProtocol == identity.NoCommonProtocol {
		theirs = cmp.Or(identity.ReleaseOf(state), theirs)
	} else if err == nil || !strings.HasSuffix(err.Error(), noApplicationProtocol.Error()) { // The alert's own type is not exported.
		return err
	}
	err = fmt.Errorf("%s runs %s, which does not speak the %s of this node's %s; upgrade the older of the two", conn.RemoteAddr(), theirs, offered[0], version.Release())
	version.NoteMismatch(err)
	mismatchLog.Do(func() { slog.Warn("a node runs a release that this one cannot talk to", "error", err) })
	return err
}
