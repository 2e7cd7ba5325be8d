package readers

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// These are a gateway's CPU time on an AMD EPYC, with room for the collector's work among many connections.
const (
	connectionCost, handshakeCost = 80 * time.Microsecond, 300 * time.Microsecond
	requestCost                   = 60 * time.Microsecond
	// rsaCost is what a key of 2,048 bits adds to a handshake.
	rsaCost = time.Millisecond
	// A KiB costs kibCost, and more with TLS or in HTTP/2's frames.
	kibCost, tlsKiBCost, framedKiBCost = 400 * time.Nanosecond, 700 * time.Nanosecond, 900 * time.Nanosecond
	// It saves too little to refuse an answer that costs less than largeCost.
	largeCost = 3 * requestCost / 2
	// playerBytes is about the mean size of the player's files.
	playerBytes = 128 << 10
)

var (
	waiting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_hls_waiting", Help: "Answers to viewers that wait for CPU, which goes to broadcasts first."})
	shed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_hls_shed_total", Help: "Viewers that hung up while they waited for CPU, or were refused for lack of it."})
)

type connectionKey struct{}

// Connections are numbered in the order in which they were opened.
type connection struct {
	number uint64
	tls    bool
	// redials is the viewer's address, if giving up on an answer would cost it a handshake.
	redials string
}

// Connected returns the context of a new connection's requests. It is for http.Server.ConnContext.
func (q *Queue) Connected(ctx context.Context, from net.Addr, tls bool) context.Context {
	c := connection{number: q.connections.Add(1), tls: tls}
	if tls {
		c.redials = connlimit.Origin(from)
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

// Turn returns when an answer of this size may be sent. It fails if the viewer has left, or has shown that it would rather leave than wait.
// Ask once the answer is ready, so that the blocking reloads of a popular channel do not all take the cores at one moment.
func (q *Queue) Turn(r *http.Request, channel string, bytes int) error {
	c, _ := r.Context().Value(connectionKey{}).(connection)
	each := kibCost
	if c.tls {
		each += tlsKiBCost
	}
	if r.ProtoMajor == 2 {
		each, c.redials = each+framedKiBCost, ""
	}
	return q.wait(r.Context(), channel, c, requestCost+each*time.Duration(bytes>>10))
}

// Handler makes the answers of next wait for their turns, as the player's files.
func (q *Queue) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 {
			_ = r.Body.Close() // HTTP/2 would keep a body in memory, read or not.
		}
		if err := q.Turn(r, "", playerBytes); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	})
}
