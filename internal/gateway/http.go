package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/readers"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/transport/certfile"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

const (
	// HTTP connections and streams have their share of memory_mb, less some for the program itself.
	programBytes = 9 << 20
	mostWaiting  = 4096
)

// serveHTTP serves HTTP/1.1 and HTTP/2 on the http and https ports, until stop is called.
func (g *gateway) serveHTTP(ports listeners, handler http.Handler) (stop func()) {
	files := fileLimit()
	var lobby uint64
	if ports.https != nil {
		lobby = min(mostWaiting, files/6)
	}
	slots := connectionLimit(g.config.MemoryMB, files-lobby)
	limiter := connlimit.New("http", slots)
	serve := func(l net.Listener, secure bool) *http.Server {
		server := &http.Server{
			Handler:           g.config.withClientAddresses(handler),
			ReadHeaderTimeout: 10 * time.Second,
			MaxHeaderBytes:    16 << 10,
			ErrorLog:          crash.ServerLog(),
			ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
				return g.readers.Connected(viewers.Connected(ctx), conn.RemoteAddr(), secure)
			},
			Protocols: new(http.Protocols),
			HTTP2: &http.HTTP2Config{
				// Each blocking reload holds a stream.
				MaxConcurrentStreams: 1000,
				// The budget does not count these bytes. A stream's window carries 20 Mbit/s over 100 ms.
				MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerStream: 256 << 10, MaxReceiveBufferPerConnection: 1 << 20,
				// A download that is cut off lets go of its bytes only once its connection moves or ends.
				WriteByteTimeout: 10 * time.Second,
			},
		}
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true) // The listener takes TLS off.
		connlimit.BoundRequests(server)
		go server.Serve(l) //nolint:errcheck // It returns only when it is closed.
		return server
	}
	serving, stopped := context.WithCancel(context.Background())
	fresh := func(l net.Listener) net.Listener { return g.config.balancers.Listener(readers.KeepFresh(serving, l)) }
	withSlots := func(l net.Listener) net.Listener { return limiter.Listener(fresh(l), nil) }
	withoutSlots := func(l net.Listener) net.Listener { return connlimit.Retrying(fresh(l)) }
	senders, closeSenders := limiter.TrustedQueues(ports.http, withSlots)
	plain := serve(g.readers.Listener(withSlots(ports.http), slots/4, senders...), false)
	if ports.https == nil {
		return func() { stopped(); _ = plain.Close(); closeSenders() }
	}
	certificate, _ := ports.tls.GetCertificate(nil) // It gives the last that could be read.
	secureSenders, closeSecureSenders := limiter.TrustedQueues(ports.https, withoutSlots)
	// Those that wait for a handshake have no slot yet, so that they push out nobody who is being served.
	waiting := g.readers.SecureListener(withoutSlots(ports.https), certificate.PrivateKey, int(lobby), limiter.Vouches, secureSenders...)
	secure := serve(limiter.Listener(waiting, ports.tls), true)
	return func() {
		stopped()
		_, _ = plain.Close(), secure.Close()
		closeSenders()
		closeSecureSenders()
	}
}

func fileLimit() uint64 {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It cannot fail.
	return files.Cur
}

// connectionLimit leaves a quarter of the process's files to encoders, workers and the ledger.
// At the system's own limit nobody could connect, where at this one an idle viewer makes room.
func connectionLimit(memoryMB int, files uint64) int {
	return int(min(uint64((sharesOf(memoryMB).connections-programBytes)/connlimit.SlotBytes), files/4*3))
}

// loadTLS reads the certificate of the https port, and reads it again now and then, so that a renewal needs no restart.
func loadTLS(config Config) (*tls.Config, error) {
	if config.TLSCert == "" || config.TLSKey == "" {
		return nil, errors.New("gateway.https and gateway.rtmps need a certificate; set gateway.tls_cert and gateway.tls_key to its PEM files")
	}
	secure, err := certfile.Load("gateway", config.TLSCert, config.TLSKey)
	secure.NextProtos = []string{"h2", "http/1.1"}
	return secure, err
}
