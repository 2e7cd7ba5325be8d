// Package tcp opens the connections and ports of nodes, so that a simulation can take the kernel's place.
package tcp

import (
	"context"
	"net"
	"time"
)

// A Simulation has some addresses of its own.
type Simulation interface {
	Has(address string) bool
	Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// Simulated is set only by package memnet, as a program starts.
var Simulated Simulation

// With returns the dialer's DialContext.
func With(d net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if Simulated != nil && Simulated.Has(address) {
			return Simulated.Dial(ctx, address, d.Timeout)
		}
		return d.DialContext(ctx, network, address)
	}
}

// Listen opens a port.
func Listen(config *net.ListenConfig, address string) (net.Listener, error) {
	if Simulated != nil && Simulated.Has(address) {
		return Simulated.Listen(address)
	}
	return config.Listen(context.Background(), "tcp", address)
}
