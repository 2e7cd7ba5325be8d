package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// An Identity is a private key, and the certificate of its role if it has one.
type Identity struct {
	*proof.Signer
	Certificate *proof.Certificate
	// CellKey is set for a node of a cell. All of that cell's have the same.
	CellKey *proof.Signer
}

// New makes an identity without a role: a broadcaster, an operator, a worker or the network itself.
func New() *Identity { return &Identity{Signer: proof.NewSigner()} }

// Issue makes an identity that the network's key vouches for.
func Issue(network *proof.Signer, role proof.Role, name string) *Identity {
	id := New()
	id.Certificate = &proof.Certificate{Role: role, Key: id.Key(), Name: name}
	network.Sign(network.Key(), id.Certificate)
	return id
}

type keyFile struct {
	Version     int       `json:"version"`
	Key         proof.Key `json:"key"`
	Seed        []byte    `json:"secret"`
	Certificate []byte    `json:"certificate,omitempty"`
	CellSeed    []byte    `json:"cell_secret,omitempty"`
}

// Load reads a key file.
func Load(path string) (*Identity, error) {
	var f keyFile
	if err := readFile(path, "key", &f, &f.Version); err != nil {
		return nil, err
	}
	var seed [ed25519.SeedSize]byte
	copy(seed[:], f.Seed)
	id := &Identity{Signer: proof.SignerFromSeed(seed)}
	if id.Key() != f.Key {
		return nil, fmt.Errorf("key file %s is damaged: its secret does not match its key", path)
	}
	if len(f.CellSeed) == len(seed) {
		id.CellKey = proof.SignerFromSeed([ed25519.SeedSize]byte(f.CellSeed))
	}
	if f.Certificate != nil {
		id.Certificate = new(proof.Certificate)
		if err := canon.Unmarshal(f.Certificate, id.Certificate); err != nil {
			return nil, fmt.Errorf("key file %s has a damaged certificate: %w", path, err)
		}
	}
	return id, nil
}

// LoadAs reads a key file that must hold the given role in the given network.
func LoadAs(path string, network proof.Key, role proof.Role) (*Identity, error) {
	id, err := Load(path)
	if err != nil {
		return nil, err
	}
	if c := id.Certificate; c == nil || c.Role != role || c.Key != id.Key() || !network.Signs(network, c) {
		return nil, fmt.Errorf("key file %s does not hold the role %s in this network", path, role)
	}
	return id, nil
}

// Save writes the key file, readable by its owner alone.
func (id *Identity) Save(path string) error {
	f := keyFile{Version: fileVersion, Key: id.Key(), Seed: id.Private().Seed()}
	if id.Certificate != nil {
		f.Certificate = canon.Marshal(id.Certificate)
	}
	if id.CellKey != nil {
		f.CellSeed = id.CellKey.Private().Seed()
	}
	return writeFile(path, f, 0o600)
}

// SaveNew writes a key file that is not there yet.
func (id *Identity) SaveNew(path string) error {
	switch err := durable.Create(path, id.Save); {
	case errors.Is(err, fs.ErrExist):
		return fmt.Errorf("%s exists, and a key file is never overwritten; name another", path)
	case err != nil:
		return fmt.Errorf("write key file %s: %w", path, err)
	}
	return nil
}

// Keep returns the key in the file, which it makes if there is none. Callers that repeat or race get the same key.
func Keep(path string) (*Identity, error) {
	id, err := Load(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return id, err
	}
	if err := durable.Create(path, New().Save); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("write key file %s: %w", path, err)
	}
	return Load(path)
}
