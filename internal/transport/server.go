package transport

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/proof"
)

// The limits of one port. The bursts let a whole fleet restart behind one address.
const (
	maxHandshakes                   = 2048
	dialsPerSecond, dialBurst       = 500, 4096
	maxUnauthenticated              = 1024
	maxPerWorker                    = 8
	maxRequests                     = 2048
	requestsPerSecond, requestBurst = 2000, 8192

	// A handshake of ours has under 4 KiB. TLS alone would take 320 from a stranger.
	maxHandshakeBytes = 16 << 10
	// A handshake holds at most handshakeMemory, and a stranger's link strangerMemory, with TLS's buffers at their largest.
	handshakeMemory, strangerMemory = 64 << 10, 192 << 10

	// reviewEvery is how often the peers of open connections are judged again.
	reviewEvery = 500 * time.Millisecond
)

var (
	errRevoked       = errors.New("the peer's key is revoked")
	errLongHandshake = fmt.Errorf("the handshake has more than %d bytes", maxHandshakeBytes)
)

// A Trust is what a port's owner makes of a peer.
type Trust uint8

const (
	// Unauthenticated has a key that anybody could have made. All such peers share a few slots.
	Unauthenticated Trust = iota + 1
	// Bonded is a worker that paid to join, and has slots of its own.
	Bonded
	// Trusted holds a role, and has no limits.
	Trusted
	// Revoked held a role. Its links are closed and its requests refused.
	Revoked
)

// A Server decides who may use a port, and how much.
type Server struct {
	classify                              func(identity.Peer) Trust
	handshakes, unauthenticated, requests *connlimit.Limiter
	dials, calls                          *connlimit.RateLimiter
	// linksOnly closes the HTTP connections of keys without a role.
	linksOnly bool

	mu     sync.Mutex
	conns  map[net.Conn]*peerConn
	bonded map[proof.Key][]*peerConn // oldest first
	seen   map[identity.Peer]visit   // bounded by the keys that the network has issued
}

// A peerConn is a connection whose peer has proved its key.
type peerConn struct {
	// greeted is when its handshake began here.
	greeted time.Time
	socket  net.Conn
	peer    identity.Peer
	origin  string
	build   Build

	// The server's lock guards these.
	trust Trust
	slot  *connlimit.Slot
}

func (v *peerConn) close() { _ = v.socket.Close() }

// NewServer returns a server that asks classify about each connection and request, and again about those that stay open.
func NewServer(classify func(identity.Peer) Trust) *Server {
	return &Server{
		classify:        classify,
		handshakes:      connlimit.New("handshakes", maxHandshakes),
		unauthenticated: connlimit.New("strangers", maxUnauthenticated),
		requests:        connlimit.New("requests", maxRequests),
		dials:           connlimit.NewRateLimiter("dial_rate", dialsPerSecond, dialBurst),
		calls:           connlimit.NewRateLimiter("request_rate", requestsPerSecond, requestBurst),
		conns:           map[net.Conn]*peerConn{}, bonded: map[proof.Key][]*peerConn{}, seen: map[identity.Peer]visit{},
	}
}

// NewLinkServer is NewServer for a port on which only roles make HTTP requests. Strangers get at most that much memory.
func NewLinkServer(classify func(identity.Peer) Trust, bytes int) *Server {
	s := NewServer(classify)
	s.linksOnly = true
	s.handshakes = connlimit.New("handshakes", min(bytes/2/handshakeMemory, maxHandshakes))
	strangers := min(bytes/2/strangerMemory, maxUnauthenticated)
	s.unauthenticated, s.requests = connlimit.New("strangers", strangers), connlimit.New("requests", strangers)
	return s
}

// Seen returns the holders of roles that have ever connected.
func (s *Server) Seen() []identity.Peer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.seen))
}

func (s *Server) enter(conn net.Conn, v *peerConn) {
	trust := s.classify(v.peer)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns[conn] = v
	if v.peer.Role != proof.RoleNone {
		s.noteVisit(v)
	}
	s.place(v, trust)
}

func (s *Server) leave(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := s.conns[conn]
	if last, ok := s.seen[v.peer]; ok {
		last.left = time.Now()
		s.seen[v.peer] = last
	}
	s.place(v, 0)
	delete(s.conns, conn)
}

// place moves a connection to the slots of a level of trust, or to none for 0. The caller holds s.mu.
func (s *Server) place(v *peerConn, trust Trust) {
	key := v.peer.Key
	switch v.trust {
	case Unauthenticated, Revoked:
		v.slot.Release()
	case Bonded:
		if s.bonded[key] = slices.DeleteFunc(s.bonded[key], func(other *peerConn) bool { return other == v }); len(s.bonded[key]) == 0 {
			delete(s.bonded, key)
		}
	}
	switch v.trust = trust; trust {
	case Unauthenticated, Revoked:
		v.slot = s.unauthenticated.Acquire(v.origin, v.close)
	case Bonded:
		if s.bonded[key] = append(s.bonded[key], v); len(s.bonded[key]) > maxPerWorker {
			s.bonded[key][0].close()
			s.bonded[key] = slices.Delete(s.bonded[key], 0, 1)
		}
	}
}

// review closes what was opened before a revocation, and reclassifies workers that have joined or left.
func (s *Server) review() {
	s.mu.Lock()
	conns := maps.Clone(s.conns)
	s.mu.Unlock()
	for conn, v := range conns {
		trust := s.classify(v.peer)
		s.mu.Lock()
		if s.conns[conn] == v && v.trust != trust {
			s.place(v, trust)
			if trust == Revoked {
				v.close()
			}
		}
		s.mu.Unlock()
	}
}

type peerConnKey struct{}

func (s *Server) withPeerConn(ctx context.Context, conn net.Conn) context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	peer := s.conns[conn]
	if peer != nil {
		ctx = connlimit.WithHandshake(ctx, peer.greeted)
	}
	return context.WithValue(ctx, peerConnKey{}, peer)
}

// PeerOf returns who made a request to a Server, given the request's context.
func PeerOf(ctx context.Context) identity.Peer { return ctx.Value(peerConnKey{}).(*peerConn).peer }

// guard refuses the requests of revoked keys, and bounds those of keys without a role.
func (s *Server) guard(api http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := r.Context().Value(peerConnKey{}).(*peerConn)
		trust, origin := s.classify(v.peer), v.origin
		if trust == Bonded {
			origin = string(v.peer.Key[:])
		}
		if trust != Trusted {
			defer s.requests.Acquire(origin, v.close).Release()
			defer connlimit.Finish(w, r)
		}
		switch {
		case trust == Trusted:
		case !s.calls.Allow(origin):
			refuse(w, http.StatusServiceUnavailable, "unavailable", fmt.Sprintf("the limit is %d requests a second; slow down", requestsPerSecond))
			return
		case trust == Revoked:
			refuse(w, http.StatusForbidden, "permission_denied", fmt.Sprintf("%s %q is revoked; issue a key under a new name", v.peer.Role, v.peer.Name))
			return
		}
		api.ServeHTTP(w, r)
	})
}

// refuse answers in the form of a Connect error, so that the ledger's clients show the cause.
func refuse(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": code, "message": message})
}
