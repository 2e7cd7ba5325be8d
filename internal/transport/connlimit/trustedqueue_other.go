//go:build !linux

package connlimit

import "net"

// TrustedQueues exist only on Linux.
func (*Limiter) TrustedQueues(net.Listener, func(net.Listener) net.Listener) (queues []net.Listener, closeAll func()) {
	return nil, func() {}
}
