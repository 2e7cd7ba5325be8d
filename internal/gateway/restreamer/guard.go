package restreamer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/restream"
)

// connectLimit bounds the lookup, and the handshake at each address.
const connectLimit = 5 * time.Second

// A Guard keeps tenants' restreams out of the networks around a gateway. The zero value allows only public addresses.
type Guard struct{ allowed []netip.Prefix }

// NewGuard also allows these networks, each written as 10.1.0.0/16 or as one address.
func NewGuard(networks []string) (g Guard, _ error) {
	for _, text := range networks {
		prefix, err := netip.ParsePrefix(text)
		if address, bad := netip.ParseAddr(text); bad == nil {
			prefix, err = address.Prefix(address.BitLen())
		}
		if err != nil {
			return g, fmt.Errorf("%.80q is neither an address nor a network such as 10.1.0.0/16", text)
		}
		g.allowed = append(g.allowed, prefix)
	}
	return g, nil
}

var (
	// Of IPv6, only publicIPv6 is routed on the internet. The rest includes the forms that embed an IPv4 address, but for the last two of notPublic.
	publicIPv6 = netip.MustParsePrefix("2000::/3")
	notPublic  = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"),
		netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("240.0.0.0/4"),
		netip.MustParsePrefix("2001::/32"), netip.MustParsePrefix("2002::/16"),
	}
)

func (g Guard) allows(a netip.Addr) bool {
	a = a.Unmap()
	contains := func(p netip.Prefix) bool { return p.Contains(a) }
	public := a.IsGlobalUnicast() && !a.IsPrivate() && (a.Is4() || publicIPv6.Contains(a)) && !slices.ContainsFunc(notPublic, contains)
	return public || slices.ContainsFunc(g.allowed, contains)
}

// connect dials only addresses that it has judged, so a name cannot change its meaning in between. Its errors are restream.Causes.
func (g Guard) connect(ctx context.Context, target restream.Target, t tracks) (conn connection, err error) {
	lookup, cancel := context.WithTimeout(ctx, connectLimit)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(lookup, "ip", target.Host)
	if err != nil {
		return nil, restream.UnknownHost
	}
	addresses = slices.DeleteFunc(addresses, func(a netip.Addr) bool { return !g.allows(a) })
	dial := dialRTMP
	if target.Scheme == "srt" {
		dial = dialSRT
	}
	const mostTried = 3
	err = restream.AddressNotAllowed
	for _, a := range addresses[:min(len(addresses), mostTried)] {
		attempt, cancel := context.WithTimeout(ctx, connectLimit)
		conn, err = dial(attempt, net.JoinHostPort(a.Unmap().String(), target.Port), target, t)
		if cancel(); !errors.Is(err, restream.Unreachable) {
			break
		}
	}
	return conn, err
}
