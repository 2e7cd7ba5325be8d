package proof_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Workers and players that know of no expiry read it as part of the name.
func TestAnExpiryLeavesACertificatesEncodingAsItWas(t *testing.T) {
	expiring := proof.Certificate{Role: proof.RoleRun, Name: "gateway-1", Expires: 1_800_000_000}
	named := proof.Certificate{Role: proof.RoleRun, Name: "gateway-1 until 2027-01-15T08:00:00Z"}
	require.Equal(t, canon.Marshal(&named), canon.Marshal(&expiring))

	var read proof.Certificate
	require.NoError(t, canon.Unmarshal(canon.Marshal(&named), &read))
	require.Equal(t, expiring, read)

	for _, name := range []string{"gateway-1", "a until b", "a until 2027-01-15T09:00:00+01:00", "a until 1970-01-01T00:00:00Z"} {
		require.NoError(t, canon.Unmarshal(canon.Marshal(&proof.Certificate{Name: name}), &read))
		require.Equal(t, proof.Certificate{Name: name}, read)
	}
}
