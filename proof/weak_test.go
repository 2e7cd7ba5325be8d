package proof_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

// forgeable tries the signature that has the neutral point and a scalar of 0. One message in eight, or more, takes it.
func forgeable(key proof.Key) bool {
	signature := [ed25519.SignatureSize]byte{1}
	for message := range byte(100) {
		if ed25519.Verify(key[:], []byte{message}, signature[:]) {
			return true
		}
	}
	return false
}

func TestWeakKeysAreThoseThatAnybodyCanSignFor(t *testing.T) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // 0 again, past the field's prime
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // and 1
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	} {
		var key proof.Key
		require.NoError(t, key.UnmarshalText([]byte(text)))
		for range 2 {
			require.True(t, forgeable(key), key)
			require.True(t, key.Weak(), key)
			key[31] ^= 0x80
		}
	}
	for range 100 {
		require.False(t, proof.NewSigner().Key().Weak())
	}
}
