package enrolment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Config says how a node that has no key gets one.
type Config struct {
	// Token is from `tombola enrolment create`. Empty means that the node's key was made for it.
	Token string `yaml:"token"`
	// Name is the node's. Empty means the first part of the machine's.
	Name string `yaml:"name"`
}

// Files are the paths of a node's network file and key.
type Files struct{ Network, Key string }

// Enrol writes those of a node's files that are missing, and waits for the ledger if that is down.
// It asks nothing of the ledger for a key that has its certificate. It is safe to repeat after a crash.
func (c Config) Enrol(ctx context.Context, role string, files Files) error {
	if c.Token == "" {
		return nil
	}
	token, network, id, err := c.open(files)
	if err != nil || id.Certificate != nil {
		return err
	}
	request := &pb.EnrolRequest{Secret: token.Secret, Role: role}
	if role != money.WorkerRole {
		if request.Name, err = c.name(); err != nil {
			return err
		}
	}
	slog.Info("asking the ledger to enrol this node", "role", role, "name", request.Name, "key", id.Key(), "ledgers", network.Nodes())
	ledger := client.New(network, id)
	defer ledger.Close()
	enrolled, err := ledger.Enrolment.Enrol(ctx, request)
	if err != nil || role == money.WorkerRole {
		return err
	}
	id.Certificate = new(proof.Certificate)
	if err := canon.Unmarshal(enrolled.Certificate, id.Certificate); err != nil {
		return fmt.Errorf("the ledger's certificate: %w", err)
	}
	return id.Save(files.Key)
}

// WriteFiles is the part of Enrol that costs nothing. A worker needs no more to test its machine.
func (c Config) WriteFiles(files Files) (err error) {
	if c.Token != "" {
		_, _, _, err = c.open(files)
	}
	return err
}

func (c Config) open(files Files) (token Token, network *identity.Network, id *identity.Identity, err error) {
	if token, err = ParseToken(c.Token); err == nil {
		network, err = keepNetwork(files.Network, token)
	}
	if err == nil {
		id, err = identity.Keep(files.Key)
	}
	return token, network, id, err
}

func (c Config) name() (string, error) {
	if c.Name != "" {
		return c.Name, nil
	}
	host, err := os.Hostname()
	first, _, _ := strings.Cut(host, ".")
	return strings.ToLower(first), err
}

// keepNetwork prefers the file to the token, whose ledger nodes may have been replaced since.
func keepNetwork(path string, token Token) (*identity.Network, error) {
	network, err := identity.LoadNetwork(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(durable.MakeFolder(filepath.Dir(path)), token.Network.Save(path)); err != nil {
			return nil, fmt.Errorf("write the network file: %w", err)
		}
		network, err = identity.LoadNetwork(path)
	}
	if err == nil && network.Key != token.Network.Key {
		return nil, fmt.Errorf("the enrolment token is for another network than %s", path)
	}
	return network, err
}
