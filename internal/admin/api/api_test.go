package api

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

func TestAnAPIOnEveryAddressGoesByItsCertificatesName(t *testing.T) {
	network := proof.NewSigner()
	for listen, want := range map[string]string{"0.0.0.0:0": `^https://api.example.com:\d+$`, "127.0.0.1:0": `^https://127.0.0.1:\d+$`} {
		server, err := Open(Config{
			Network: &identity.Network{Key: network.Key()}, Admin: identity.Issue(network, proof.RoleAdmin, "admin"), Listen: listen,
			TLS: &tls.Config{Certificates: []tls.Certificate{{Leaf: &x509.Certificate{DNSNames: []string{"api.example.com"}}}}},
		})
		require.NoError(t, err)
		require.NoError(t, server.listener.Close())
		require.Regexp(t, want, server.URL())
	}
}

func TestAnAPIOverTLSKeepsItsConnectionsAndBoundsTheirHeads(t *testing.T) {
	issuer, network := httptest.NewTLSServer(nil), proof.NewSigner()
	defer issuer.Close()
	server, err := Open(Config{
		Network: &identity.Network{Key: network.Key()}, Admin: identity.Issue(network, proof.RoleAdmin, "admin"), Listen: "127.0.0.1:0",
		TLS: &tls.Config{Certificates: issuer.TLS.Certificates},
	})
	require.NoError(t, err)
	go server.Run(t.Context())
	config := issuer.Client().Transport.(*http.Transport).TLSClientConfig
	config.ClientSessionCache, config.MaxVersion = tls.NewLRUClientSessionCache(1), tls.VersionTLS12 // These resume with no key exchange.
	var conns []net.Conn
	for range maxConnections {
		conn, err := tls.Dial("tcp", server.listener.Addr().String(), config)
		require.NoError(t, err)
		defer conn.Close()
		// A connection that has had a request may be idle for minutes.
		require.True(t, answersHealth(conn, 0))
		conns = append(conns, conn)
	}
	require.True(t, answersHealth(conns[0], 90))
	require.False(t, answersHealth(conns[1], 500))
}

func answersHealth(conn net.Conn, headers int) bool {
	_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: h\r\n"+strings.Repeat("a:\r\n", headers)+"\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}
