package audience

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"syscall"
)

// bindAddressNoPort is Linux's IP_BIND_ADDRESS_NO_PORT. It leaves the choice of a port to connect,
// which can then use one port for many addresses.
const bindAddressNoPort = 24

// A shard has 65,536 addresses.
const senderAddresses, viewerAddresses = 16, 0xff01

// A dialer opens each connection to the loopback from another of its addresses. One address has only 28,000
// ports, which the kernel searches one by one as they fill, and a gateway would take it for a single client.
type dialer struct {
	shard  int
	opened atomic.Uint32
	// forSenders keeps to senderAddresses, since a real sender keeps its own, and a gateway knows it by that.
	forSenders bool
	// standIn, if set, takes the place of the network.
	standIn func(ctx context.Context, network, address string) (net.Conn, error)
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if d.standIn != nil {
		return d.standIn(ctx, network, address)
	}
	dialer := net.Dialer{KeepAlive: -1}
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().Is4() && to.Addr().IsLoopback() && runtime.GOOS == "linux" {
		n := d.opened.Add(1)
		if d.forSenders {
			n = viewerAddresses + n%senderAddresses
		} else {
			n %= viewerAddresses
		}
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, byte(1+d.shard%254), byte(n>>8), byte(n))}
		dialer.Control = func(_, _ string, raw syscall.RawConn) (err error) {
			if failure := raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, bindAddressNoPort, 1) }); failure != nil {
				return failure
			}
			return err
		}
	}
	return dialer.DialContext(ctx, network, address)
}
