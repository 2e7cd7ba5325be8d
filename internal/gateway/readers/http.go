package readers

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// These are a gateway's CPU time on an AMD EPYC, with room for the collector's work among many connections.
const (
	connectionCost, handshakeCost = 80 * time.Microsecond, 300 * time.Microsecond
	requestCost                   = 60 * time.Microsecond
	// rsaCost is what a key of 2,048 bits adds to a handshake.
	rsaCost = time.Millisecond
	// doorCost is that of a connection that is turned away.
	doorCost = 40 * time.Microsecond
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
		Name: "tombola_hls_shed_total", Help: "Requests of viewers that were refused for lack of CPU."})
)

type connectionKey struct{}

type connection struct {
	number uint64
	tls    bool
}

// Connected returns the context of a new connection's requests. It is for http.Server.ConnContext.
func (q *Queue) Connected(ctx context.Context, tls bool) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection{q.connections.Add(1), tls})
}

// Turn returns when an answer of this size may be sent. It fails if the viewer has left, or if a large answer has waited too long.
// Ask once the answer is ready, so that the blocking reloads of a popular channel do not all take the cores at one moment.
func (q *Queue) Turn(r *http.Request, channel string, bytes int) error {
	c, _ := r.Context().Value(connectionKey{}).(connection)
	each := kibCost
	if c.tls {
		each += tlsKiBCost
	}
	if r.ProtoMajor == 2 {
		each += framedKiBCost
	}
	err := q.wait(r.Context(), channel, c.number, requestCost+each*time.Duration(bytes>>10))
	if errors.Is(err, errBusy) {
		shed.Inc()
	}
	return err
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
