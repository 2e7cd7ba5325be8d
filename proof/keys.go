// Package proof holds Tombola's signed statements, and checks the chain of them
// that ties the bytes of a segment to the network's public key.
package proof

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"github.com/tombola-live/tombola/proof/canon"
)

// A Key is an Ed25519 public key. The network's own key is also its id.
type Key [ed25519.PublicKeySize]byte

// A Hash is a BLAKE3-256 digest.
type Hash [32]byte

// Sum hashes data.
func Sum(data []byte) Hash { return sumOnce(data) }

// Fields implements canon.Value.
func (k *Key) Fields(c *canon.Codec) { c.Fixed(k[:]) }

// Fields implements canon.Value.
func (h *Hash) Fields(c *canon.Codec) { c.Fixed(h[:]) }

func (k Key) String() string  { return hex.EncodeToString(k[:]) }
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes the key in hex.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// MarshalText writes the hash in hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads a key in hex.
func (k *Key) UnmarshalText(text []byte) error { return unhex(k[:], text) }

// UnmarshalText reads a hash in hex.
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }

func unhex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hex digits, got %d characters", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}

// KeyFrom converts bytes of unchecked length.
func KeyFrom(b []byte) (Key, error) {
	if len(b) != len(Key{}) {
		return Key{}, fmt.Errorf("a key has %d bytes, not %d", len(Key{}), len(b))
	}
	return Key(b), nil
}

// A Signer holds a private key.
type Signer struct {
	private ed25519.PrivateKey
}

// NewSigner makes a fresh key.
func NewSigner() *Signer {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return SignerFromSeed(seed)
}

// SignerFromSeed rebuilds the signer that a seed stands for.
func SignerFromSeed(seed [ed25519.SeedSize]byte) *Signer {
	return &Signer{ed25519.NewKeyFromSeed(seed[:])}
}

// Key returns the public half.
func (s *Signer) Key() Key { return Key(s.private[ed25519.SeedSize:]) }

// Private returns the private key, for TLS and for storage.
func (s *Signer) Private() ed25519.PrivateKey { return s.private }
