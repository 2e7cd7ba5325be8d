package identity_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

// An older ledger may hold such a key, as an account's owner.
func TestNobodyConnectsWithAKeyOfSmallOrder(t *testing.T) {
	verify := func(key proof.Key) error {
		state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{{PublicKey: ed25519.PublicKey(key[:])}}}
		return identity.New().ServerTLS(identity.New().Key()).VerifyConnection(state)
	}
	require.NoError(t, verify(identity.New().Key()))
	require.ErrorContains(t, verify(proof.Key{}), "small order")
}
