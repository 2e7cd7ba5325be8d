// Package identity reads and writes the files that say who a node is and which
// network it belongs to, and turns them into mutual TLS.
package identity

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/proof"
)

const fileVersion = 1

// A Network is the public description of a network. A viewer needs only its Key.
type Network struct {
	Version int       `json:"version"`
	Key     proof.Key `json:"key"`
	// Ledgers holds the host:port of each ledger node, as they were at the start. Nodes has today's.
	Ledgers []string `json:"ledgers"`
	// Cells lists those on nodes of their own, as they were at the start.
	Cells []Cell `json:"cells,omitempty"`
	// PlaylistGroups is fixed when the network is created. Each cell has as many.
	PlaylistGroups int `json:"playlist_groups"`
	// Engine is the kind that all workers run: "builtin" or "ffmpeg". The ledger lists the approved builds.
	Engine string `json:"engine"`
	// EngineHash is ignored. It is here so that older files load.
	EngineHash proof.Hash `json:"engine_hash,omitzero"`
	// EngineCost is the builtin engine's work for two seconds of 360p, in thousands of hashes.
	EngineCost uint32 `json:"engine_cost,omitempty"`

	// file is nil unless the network was loaded.
	file *networkFile
	// cell is from OfCell.
	cell uint32
}

// LoadNetwork reads a network file.
func LoadNetwork(path string) (*Network, error) {
	var n Network
	if err := readFile(path, "network", &n, &n.Version); err != nil {
		return nil, err
	}
	if n.Key.Weak() {
		return nil, fmt.Errorf("network file %s has no key, or one that anybody can sign for", path)
	}
	if err := checkCells(n.Cells); err != nil {
		return nil, fmt.Errorf("network file %s: %w", path, err)
	}
	n.file = &networkFile{path: path, key: n.Key, last: addresses{slices.Clone(n.Ledgers), slices.Clone(n.Cells)}, read: time.Now()}
	return &n, nil
}

// Save writes the network file.
func (n Network) Save(path string) error {
	n.Version = fileVersion
	return writeFile(path, n, 0o644)
}

func readFile(path, kind string, into any, version *int) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("%s file: %w", kind, err)
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return fmt.Errorf("%s is not a %s file: %w", path, kind, err)
	}
	if decoder.More() {
		return fmt.Errorf("%s file %s has more text after its end; keep only one", kind, path)
	}
	if *version != fileVersion {
		return fmt.Errorf("%s file %s has version %d; this build reads version %d", kind, path, *version, fileVersion)
	}
	return nil
}

func writeFile(path string, v any, mode os.FileMode) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'), mode)
}
