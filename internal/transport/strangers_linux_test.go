package transport_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// A connection keeps a buffer of the size of its largest frame.
func TestAFrameOverTheLeastSizeEndsItsConnection(t *testing.T) {
	s := limited(t, new(sync.Map), nil)
	conn, err := tls.Dial("tcp", s.address, identity.New().ClientTLS(s.network.Key(), proof.RoleGateway, "h2"))
	require.NoError(t, err)
	defer conn.Close()
	const preface, settings, unknownOf17KiB = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x44\x00\xf0\x00\x00\x00\x00\x00"
	_, err = io.WriteString(conn, preface+settings+unknownOf17KiB)
	require.NoError(t, err)
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err = io.Copy(io.Discard, conn)
	require.NoError(t, err)
}

func TestALongHandshakeIsRefused(t *testing.T) {
	s := limited(t, new(sync.Map), nil)
	config := identity.New().ClientTLS(s.network.Key(), proof.RoleGateway, protocol)
	for range 200 {
		config.NextProtos = append(config.NextProtos, strings.Repeat("x", 200))
	}
	raw, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	defer raw.Close()
	require.Error(t, tls.Client(raw, config).HandshakeContext(t.Context()))
}

func TestAPortWithinABudgetHoldsFewStrangersAndNoneOfTheirRequests(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	port := transport.NewLinkServer(func(identity.Peer) transport.Trust { return transport.Unauthenticated }, 4<<20)
	s, done := server{proof.NewSigner(), listener.Addr().String()}, make(chan error)
	config := identity.Issue(s.network, proof.RoleGateway, "gateway").ServerTLS(s.network.Key())
	go func() {
		done <- port.Serve(t.Context(), listener, config, nil, transport.Protocol{Name: protocol, Limits: limits, Serve: echo})
	}()
	t.Cleanup(func() { require.NoError(t, <-done) })

	var links []*transport.Conn
	for range 20 {
		links = append(links, s.dial(t, identity.New()))
		require.NoError(t, ping(links[len(links)-1]))
	}
	require.Error(t, ping(links[9]))
	require.NoError(t, ping(links[10]))

	for id, served := range map[*identity.Identity]bool{identity.New(): false, identity.Issue(s.network, proof.RoleAdmin, "admin"): true} {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: id.ClientTLS(s.network.Key(), proof.RoleGateway, "http/1.1")}}
		response, err := client.Get("https://" + s.address)
		if require.Equal(t, served, err == nil, err); served {
			require.NoError(t, response.Body.Close())
		}
	}
}

func TestAHeadOverHTTP1MayHaveAHundredLines(t *testing.T) {
	s := limited(t, new(sync.Map), func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil || r.TLS == nil {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})
	for _, protocols := range [][]string{nil, {"http/1.1"}} {
		config := identity.New().ClientTLS(s.network.Key(), proof.RoleGateway, "")
		config.NextProtos = protocols
		conn, err := tls.Dial("tcp", s.address, config)
		require.NoError(t, err)
		defer conn.Close()
		answers := bufio.NewReader(conn)
		served := func(lines int) bool {
			_, _ = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2000\r\n"+strings.Repeat("a:\r\n", lines)+"\r\n"+strings.Repeat("x\n", 1000))
			response, err := http.ReadResponse(answers, nil)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			return response.StatusCode == http.StatusOK
		}
		require.True(t, served(90))
		require.True(t, served(90))
		require.False(t, served(2000))
	}
}
