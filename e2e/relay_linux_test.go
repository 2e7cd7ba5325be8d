package e2e

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// A relay stands in front of the ledger nodes, and can silence connections by their TLS hello. It needs no privilege.
type relay struct {
	t *testing.T
	// doomed says which connections carry nothing while cut is set.
	doomed func(*tls.ClientHelloInfo) bool
	cut    atomic.Bool
	// While hold is locked, those connections keep their bytes, to pass them on afterwards.
	hold sync.Mutex
	// wrapAnswers, if set, stands between the node and those connections.
	wrapAnswers func(io.Reader) io.Reader
}

// front moves a ledger node behind the relay, before its files are written.
func (r *relay) front(node *cluster.Node) {
	node.Host, node.Bind, node.Port = cluster.PrivateHost(), cluster.PrivateHost(), 9000
	for offset := range node.Role.Ports() {
		port := strconv.Itoa(node.Port + offset)
		listener, err := net.Listen("tcp", net.JoinHostPort(node.Host, port))
		require.NoError(r.t, err)
		r.t.Cleanup(func() { listener.Close() })
		go func() {
			for {
				client, err := listener.Accept()
				if err != nil {
					return
				}
				go r.serve(client, net.JoinHostPort(node.Bind, port))
			}
		}()
	}
}

func (r *relay) serve(client net.Conn, address string) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	peek, doomed := &peeked{Conn: client}, false
	_ = tls.Server(peek, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		doomed = r.doomed(hello)
		return nil, errors.New("only looking")
	}}).Handshake()
	go r.pump(server, io.MultiReader(&peek.read, client), doomed)
	answers := io.Reader(server)
	if doomed && r.wrapAnswers != nil {
		answers = r.wrapAnswers(server)
	}
	r.pump(client, answers, doomed)
}

// pump ends a connection that has lost bytes as soon as it could carry more.
func (r *relay) pump(to net.Conn, from io.Reader, doomed bool) {
	defer to.Close()
	for buffer, broken := make([]byte, 32<<10), false; ; {
		size, err := from.Read(buffer)
		if doomed {
			r.hold.Lock()
			r.hold.Unlock() //nolint:staticcheck // It only waits.
		}
		switch {
		case err != nil:
			return
		case doomed && r.cut.Load():
			broken = true
		case broken:
			return
		default:
			_, _ = to.Write(buffer[:size]) // The other pump finds out if that end has gone.
		}
	}
}

// A peeked connection keeps what is read from it, and sends nothing.
type peeked struct {
	net.Conn
	read bytes.Buffer
}

func (p *peeked) Read(data []byte) (int, error)  { return io.TeeReader(p.Conn, &p.read).Read(data) }
func (p *peeked) Write(data []byte) (int, error) { return len(data), nil }
