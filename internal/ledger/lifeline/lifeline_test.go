package lifeline

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

func TestOnlyAnOrderlyCloseByTheNodeItselfShowsAnExit(t *testing.T) {
	for name, c := range map[string]struct {
		proxied, reset, old bool
		want                error
	}{
		"it exits":                  {},
		"a firewall resets it":      {reset: true, want: syscall.ECONNRESET},
		"a proxy exits":             {proxied: true, want: errNoProof},
		"it is of an older release": {old: true, want: errNoProof},
	} {
		t.Run(name, func(t *testing.T) {
			network := identity.New()
			listener, err := tls.Listen("tcp", "127.0.0.1:0", identity.Issue(network.Signer, proof.RoleLedger, "node").ServerTLS(network.Key()))
			require.NoError(t, err)
			server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				ended, end := context.WithCancel(r.Context())
				if end(); c.proxied {
					ended = context.WithValue(ended, http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1})
				}
				if c.old {
					http.NotFound(w, r)
					return
				}
				Serve(w, r.WithContext(ended))
				conn, _, _ := http.NewResponseController(w).Hijack()
				socket := conn.(*tls.Conn).NetConn().(*net.TCPConn)
				if c.reset {
					_ = socket.SetLinger(0)
				}
				socket.Close()
			})}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			config := identity.Issue(network.Signer, proof.RoleGateway, "gateway").ClientTLS(network.Key(), proof.RoleLedger)
			require.ErrorIs(t, hold(t.Context(), listener.Addr().String(), config, func() {}), c.want)
		})
	}
}

// A fakeLedger has three nodes, "a" to "c".
type fakeLedger struct {
	*Watch
	dialErrors sync.Map
	ends       map[string]chan error
}

func watchFakeLedger(t *testing.T) *fakeLedger {
	l := &fakeLedger{ends: map[string]chan error{"a": make(chan error), "b": make(chan error), "c": make(chan error)}}
	l.Watch = &Watch{addresses: func() []string { return []string{"a", "b", "c"} }, nodes: map[string]*node{}}
	l.hold = func(ctx context.Context, address string, connected func()) error {
		if err, fails := l.dialErrors.Load(address); fails {
			return err.(error)
		}
		connected()
		select {
		case err := <-l.ends[address]:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	go l.Run(t.Context())
	synctest.Wait()
	return l
}

// end ends a node's lifeline in that way, and has its port refuse from then on.
func (l *fakeLedger) end(address string, how error) {
	l.dialErrors.Store(address, syscall.ECONNREFUSED)
	l.ends[address] <- how
	time.Sleep(time.Minute)
}

func (l *fakeLedger) isDown() bool {
	_, down := l.DownSince()
	return down
}

func TestTheLedgerIsDownFromTheExitThatLeavesNoMajorityUntilANodeIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := watchFakeLedger(t)
		l.end("a", nil)
		require.False(t, l.isDown())
		second := time.Now()
		l.end("b", nil)
		since, _ := l.DownSince()
		require.Equal(t, second, since)
		l.dialErrors.Delete("a")
		time.Sleep(2 * redialEvery)
		require.False(t, l.isDown())
	})
}

func TestRefusalsCountOnlyIfTheyFollowAnExitWithNoBreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := watchFakeLedger(t)
		l.end("a", nil)
		l.end("b", syscall.ECONNRESET)
		require.False(t, l.isDown(), "a firewall refuses too")
		l.end("c", nil)
		require.True(t, l.isDown())
		for _, err := range []error{os.ErrDeadlineExceeded, syscall.ECONNREFUSED} {
			l.dialErrors.Store("c", err)
			time.Sleep(refusalLasts + time.Second)
			require.False(t, l.isDown(), "it may have run while it was out of reach")
		}
	})
}
