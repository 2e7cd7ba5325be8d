// Package manage is what the commands and the HTTP API do to accounts and channels, and what both say of them.
package manage

import (
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// A Client acts under one key. The ledger decides what that key may do, and its refusals come back as connect errors.
type Client struct {
	*client.Client
	Network *identity.Network
	ID      *identity.Identity
	// Tenant says that an admin's key changes channels for a platform's customer.
	Tenant bool
	// Recorded calls the recorders.
	Recorded *library.Client

	liveness *liveness
	// recorders has a *library.Client for each cell's number. They share Recorded's transport.
	recorders *sync.Map
}

// New returns a client that must be closed.
func New(network *identity.Network, id *identity.Identity) Client {
	ledger := client.New(network, id)
	c := Client{Client: ledger, Network: network, ID: id, Recorded: library.NewClient(network.Key, id, ledger.Recorders()), liveness: new(liveness)}
	c.recorders = new(sync.Map)
	c.Recorded.Addresses = c.recorderAddresses
	return c
}

// Close drops the connections.
func (c Client) Close() {
	c.Client.Close()
	c.Recorded.Close()
}

// A Page asks for the first names after a cursor. A Limit of 0 means all.
type Page struct {
	After string
	Limit uint32
}

func refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}
