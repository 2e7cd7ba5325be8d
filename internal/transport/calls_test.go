package transport_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// A callee serves a handler on loopback.
type callee struct {
	*testing.T
	network *proof.Signer
	address string
	revoked atomic.Bool
}

func newCallee(t *testing.T, handler http.HandlerFunc) *callee {
	tier.System(t)
	t.Parallel()
	listener, err := transport.Listen("127.0.0.1:0")
	require.NoError(t, err)
	return calleeAt(t, listener, handler)
}

func calleeAt(t *testing.T, listener net.Listener, handler http.HandlerFunc) *callee {
	c := &callee{T: t, network: proof.NewSigner(), address: listener.Addr().String()}
	server := transport.NewServer(func(identity.Peer) transport.Trust {
		if c.revoked.Load() {
			return transport.Revoked
		}
		return transport.Trusted
	})
	config := identity.Issue(c.network, proof.RoleLedger, "ledger").ServerTLS(c.network.Key())
	go server.Serve(t.Context(), listener, config, handler) //nolint:errcheck // It ends with the test.
	return c
}

func (c *callee) caller(id *identity.Identity) *transport.Caller {
	caller := transport.NewCaller(id.ClientTLS(c.network.Key(), proof.RoleLedger, transport.Family(transport.CallProtocol).Names()...))
	c.Cleanup(caller.Close)
	return caller
}

func (c *callee) gateway() *transport.Caller {
	return c.caller(identity.Issue(c.network, proof.RoleGateway, "gateway"))
}

// post returns the response's status, its Echo headers and its body.
func (c *callee) post(ctx context.Context, caller *transport.Caller, path, body string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.address+path, strings.NewReader(body))
	require.NoError(c, err)
	request.Header["Echo"] = []string{"", "two"}
	response, err := caller.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %q %s", response.StatusCode, response.Header["Echo"], answer), err
}

func TestCallsOnOneLinkGetTheirOwnAnswersInAnyOrder(t *testing.T) {
	const calls = 50
	var arrived sync.WaitGroup
	arrived.Add(calls)
	c := newCallee(t, func(w http.ResponseWriter, r *http.Request) {
		arrived.Done()
		arrived.Wait()
		w.Header()["Echo"] = r.Header["Echo"]
		w.WriteHeader(http.StatusTeapot)
		fmt.Fprint(w, transport.PeerOf(r.Context()).Name, r.URL.Path, " ")
		_, _ = io.Copy(w, r.Body)
	})
	caller := c.gateway()
	var all sync.WaitGroup
	for i := range calls {
		all.Go(func() {
			body := strings.Repeat(fmt.Sprint(i), i*i*100)
			answer, err := c.post(t.Context(), caller, fmt.Sprint("/", i), body)
			assert.NoError(t, err)
			assert.Equal(t, fmt.Sprintf(`418 ["" "two"] gateway/%d %s`, i, body), answer)
		})
	}
	all.Wait()
}

func TestACallThatIsGivenUpEndsAtTheServerAndTheLinkGoesOn(t *testing.T) {
	began, ended := make(chan struct{}), make(chan struct{})
	c := newCallee(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			close(began)
			<-r.Context().Done()
			close(ended)
		}
	})
	caller := c.gateway()
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { <-began; giveUp() }()
	_, err := c.post(ctx, caller, "/slow", "")
	require.ErrorIs(t, err, context.Canceled)
	<-ended
	answer, err := c.post(t.Context(), caller, "/quick", "")
	require.NoError(t, err)
	require.Equal(t, "200 [] ", answer)
}

// A mutableListener can have all that is written to its last connection dropped.
type mutableListener struct {
	net.Listener
	last atomic.Pointer[mutableConn]
}

type mutableConn struct {
	net.Conn
	muted atomic.Bool
}

func (l *mutableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	mutable := &mutableConn{Conn: conn}
	l.last.Store(mutable)
	return mutable, err
}

func (c *mutableConn) Write(p []byte) (int, error) {
	if c.muted.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestASilentLinkIsReplaced(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		listener := &mutableListener{Listener: simnet.Listen(t)}
		var first sync.Once
		c := calleeAt(t, listener, func(http.ResponseWriter, *http.Request) { first.Do(func() { listener.last.Load().muted.Store(true) }) })
		caller := c.gateway()
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
		defer cancel()
		_, err := c.post(ctx, caller, "/", "")
		require.ErrorContains(t, err, "ended")
		_, err = c.post(ctx, caller, "/", "")
		require.NoError(t, err)
	})
}

func TestALinkShowsLifeOnlyWhileAnAnswerIsOverdue(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := calleeAt(t, simnet.Listen(t), func(http.ResponseWriter, *http.Request) { time.Sleep(10 * time.Second) })
		caller := c.gateway()
		var calling sync.WaitGroup
		calling.Go(func() {
			_, err := c.post(t.Context(), caller, "/", "")
			assert.NoError(t, err)
		})
		for range 90 {
			time.Sleep(100 * time.Millisecond)
			require.Less(t, time.Since(caller.Heard(c.address)), 300*time.Millisecond)
		}
		calling.Wait()
		time.Sleep(time.Second)
		require.GreaterOrEqual(t, time.Since(caller.Heard(c.address)), time.Second)
	})
}

func TestTheCallLinkRefusesStrangersAndTellsARevokedKeyWhy(t *testing.T) {
	c := newCallee(t, func(http.ResponseWriter, *http.Request) { t.Error("a call was let in") })
	_, err := c.post(t.Context(), c.caller(identity.New()), "/", "")
	require.Error(t, err)
	c.revoked.Store(true)
	answer, err := c.post(t.Context(), c.gateway(), "/", "")
	require.NoError(t, err)
	require.Regexp(t, `^403 .*is revoked`, answer)
}
