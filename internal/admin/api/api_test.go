package api

import (
	"crypto/tls"
	"crypto/x509"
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
