package transport

import (
	"context"
	"crypto/tls"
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
	maxStrangers                    = 1024
	maxPerWorker                    = 8
	maxRequests                     = 2048
	requestsPerSecond, requestBurst = 2000, 8192

	// reviewEvery is how often the peers of open connections are judged again.
	reviewEvery = 500 * time.Millisecond
)

var errRevoked = errors.New("the peer's key is revoked")

// A Standing is what a port's owner makes of a peer.
type Standing uint8

const (
	// Stranger has a key that anybody could have made. All strangers share a few seats.
	Stranger Standing = iota + 1
	// Bonded is a worker that paid to join, and has seats of its own.
	Bonded
	// Staff holds a role, and has no limits.
	Staff
	// Revoked held a role. Its links are closed and its requests refused.
	Revoked
)

// A Gate decides who may use a port, and how much.
type Gate struct {
	judge                           func(identity.Peer) Standing
	handshakes, strangers, requests *connlimit.Room
	dials, calls                    *connlimit.Pace

	mu     sync.Mutex
	guests map[net.Conn]*guest
	bonded map[proof.Key][]*guest // oldest first
	seen   map[identity.Peer]bool // bounded by the keys that the network has issued
}

// A guest is a connection whose peer has proved its key.
type guest struct {
	socket net.Conn
	peer   identity.Peer
	origin string

	// The gate's lock guards these.
	standing Standing
	seat     *connlimit.Seat
}

func (v *guest) close() { _ = v.socket.Close() }

// NewGate returns a gate that asks judge about each connection and request, and again about those that stay open.
func NewGate(judge func(identity.Peer) Standing) *Gate {
	return &Gate{
		judge:      judge,
		handshakes: connlimit.NewRoom("handshakes", maxHandshakes),
		strangers:  connlimit.NewRoom("strangers", maxStrangers),
		requests:   connlimit.NewRoom("requests", maxRequests),
		dials:      connlimit.NewPace("dial_rate", dialsPerSecond, dialBurst),
		calls:      connlimit.NewPace("request_rate", requestsPerSecond, requestBurst),
		guests:     map[net.Conn]*guest{}, bonded: map[proof.Key][]*guest{}, seen: map[identity.Peer]bool{},
	}
}

// Seen returns the holders of roles that have ever connected.
func (g *Gate) Seen() []identity.Peer {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.seen))
}

func (g *Gate) enter(conn *tls.Conn, origin string) {
	v := &guest{socket: conn.NetConn(), peer: identity.PeerOf(conn.ConnectionState()), origin: origin}
	standing := g.judge(v.peer)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.guests[conn] = v
	if v.peer.Role != proof.RoleNone {
		g.seen[v.peer] = true
	}
	g.place(v, standing)
}

func (g *Gate) leave(conn net.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.place(g.guests[conn], 0)
	delete(g.guests, conn)
}

// place moves a guest to the seats of a standing, or to none for 0. The caller holds g.mu.
func (g *Gate) place(v *guest, standing Standing) {
	key := v.peer.Key
	switch v.standing {
	case Stranger, Revoked:
		v.seat.Leave()
	case Bonded:
		if g.bonded[key] = slices.DeleteFunc(g.bonded[key], func(other *guest) bool { return other == v }); len(g.bonded[key]) == 0 {
			delete(g.bonded, key)
		}
	}
	switch v.standing = standing; standing {
	case Stranger, Revoked:
		v.seat = g.strangers.Enter(v.origin, v.close)
	case Bonded:
		if g.bonded[key] = append(g.bonded[key], v); len(g.bonded[key]) > maxPerWorker {
			g.bonded[key][0].close()
			g.bonded[key] = slices.Delete(g.bonded[key], 0, 1)
		}
	}
}

// review closes what was opened before a revocation, and reseats workers that have joined or left.
func (g *Gate) review() {
	g.mu.Lock()
	guests := maps.Clone(g.guests)
	g.mu.Unlock()
	for conn, v := range guests {
		standing := g.judge(v.peer)
		g.mu.Lock()
		if g.guests[conn] == v && v.standing != standing {
			g.place(v, standing)
			if standing == Revoked {
				v.close()
			}
		}
		g.mu.Unlock()
	}
}

type guestKey struct{}

func (g *Gate) withGuest(ctx context.Context, conn net.Conn) context.Context {
	g.mu.Lock()
	defer g.mu.Unlock()
	return context.WithValue(ctx, guestKey{}, g.guests[conn])
}

// guard refuses the requests of revoked keys, and bounds those of keys without a role.
func (g *Gate) guard(api http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := r.Context().Value(guestKey{}).(*guest)
		standing, origin := g.judge(v.peer), v.origin
		if standing == Bonded {
			origin = string(v.peer.Key[:])
		}
		switch {
		case standing == Staff:
		case !g.calls.Allow(origin):
			refuse(w, http.StatusServiceUnavailable, "unavailable", fmt.Sprintf("the limit is %d requests a second; slow down", requestsPerSecond))
			return
		case standing == Revoked:
			refuse(w, http.StatusForbidden, "permission_denied", fmt.Sprintf("%s %q is revoked; issue a key under a new name", v.peer.Role, v.peer.Name))
			return
		default:
			defer g.requests.Enter(origin, v.close).Leave()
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
