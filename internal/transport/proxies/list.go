// Package proxies finds a client's own address behind load balancers. It believes only those that are listed.
package proxies

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// A List has the addresses from which proxies call.
type List []netip.Prefix

// Parse reads addresses and CIDR ranges. The setting's name is for the error.
func Parse(setting string, entries []string) (list List, _ error) {
	for _, entry := range entries {
		entry = strings.TrimSpace(entry)
		prefix, err := netip.ParsePrefix(entry)
		if address, notOne := netip.ParseAddr(entry); notOne == nil {
			prefix, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil || prefix.Addr().Is4In6() {
			return nil, fmt.Errorf("%s: %q is neither an address such as 10.0.0.5 nor a range such as 10.0.0.0/24", setting, entry)
		}
		list = append(list, prefix)
	}
	return list, nil
}

// Has reports whether a host:port is on the list.
func (l List) Has(remote string) bool {
	address, err := netip.ParseAddrPort(remote)
	return err == nil && l.has(address.Addr())
}

func (l List) has(address netip.Addr) bool {
	return slices.ContainsFunc(l, func(p netip.Prefix) bool { return p.Contains(address.Unmap().WithZone("")) })
}
