package readers

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// These are a gateway's CPU time on an AMD EPYC, with room for the collector's work among many connections.
const (
	connectionCost, handshakeCost = 80 * time.Microsecond, 300 * time.Microsecond
	requestCost                   = 60 * time.Microsecond
	// A KiB costs kibCost, and more with TLS or in HTTP/2's frames.
	kibCost, tlsKiBCost, framedKiBCost = 400 * time.Nanosecond, 700 * time.Nanosecond, 900 * time.Nanosecond
	// It saves too little to refuse an answer that costs less than largeCost.
	largeCost = 3 * requestCost / 2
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

// Listener accepts only a batch of connections in each round. The rest wait in the kernel, where they cost nothing.
func (q *Queue) Listener(l net.Listener, tls bool) net.Listener {
	closed := make(chan struct{})
	paced := &listener{Listener: l, queue: q, cost: connectionCost, closed: closed, stop: sync.OnceFunc(func() { close(closed) })}
	if tls {
		paced.cost += handshakeCost
	}
	return paced
}

type listener struct {
	net.Listener
	queue     *Queue
	cost      time.Duration
	nextRound <-chan struct{}
	closed    <-chan struct{}
	stop      func()
}

func (l *listener) Accept() (net.Conn, error) {
	if l.nextRound != nil {
		select {
		case <-l.nextRound:
		case <-l.closed:
		}
	}
	conn, err := l.Listener.Accept()
	if err == nil {
		l.nextRound = l.queue.accepted(l.cost)
	}
	return conn, err
}

func (l *listener) Close() error {
	l.stop()
	return l.Listener.Close()
}

// Handler makes each of next's answers wait for its turn. That is when it is ready, so that
// the blocking reloads of a popular channel do not all take the cores at one moment.
func (q *Queue) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 {
			_ = r.Body.Close() // HTTP/2 would keep a body in memory, read or not.
		}
		next.ServeHTTP(&answer{ResponseWriter: w, queue: q, request: r}, r)
	})
}

type answer struct {
	http.ResponseWriter
	queue   *Queue
	request *http.Request
	begun   bool
	err     error
}

func (a *answer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *answer) Write(p []byte) (int, error) {
	if a.WriteHeader(http.StatusOK); a.err != nil {
		return 0, a.err
	}
	return a.ResponseWriter.Write(p)
}

func (a *answer) WriteHeader(status int) {
	if a.begun {
		return
	}
	ctx := a.request.Context()
	c, _ := ctx.Value(connectionKey{}).(connection)
	channel, _, _ := strings.Cut(strings.TrimPrefix(a.request.URL.Path, "/hls/"), "/") // It is empty for the player's files.
	if a.begun, a.err = true, a.queue.wait(ctx, channel, c.number, a.cost(c)); a.err == nil {
		a.ResponseWriter.WriteHeader(status)
		return
	}
	if errors.Is(a.err, errBusy) {
		shed.Inc()
	}
	header := a.Header()
	for _, name := range []string{"Etag", "Accept-Ranges", "Content-Range"} {
		delete(header, name)
	}
	header.Set("Cache-Control", "no-store") // Another gateway may have the CPU.
	header.Set("Retry-After", "1")
	http.Error(a.ResponseWriter, errBusy.Error(), http.StatusServiceUnavailable)
}

func (a *answer) cost(c connection) time.Duration {
	length := a.Header()["Content-Length"]
	if len(length) == 0 || a.request.Method == http.MethodHead {
		return requestCost
	}
	each := kibCost
	if c.tls {
		each += tlsKiBCost
	}
	if a.request.ProtoMajor == 2 {
		each += framedKiBCost
	}
	bytes, _ := strconv.Atoi(length[0]) // It is the handler's own.
	return requestCost + each*time.Duration(bytes>>10)
}
