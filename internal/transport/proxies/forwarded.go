package proxies

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

const forwardedFor = "X-Forwarded-For"

// Forwarded gives a request from a listed proxy its client's address as RemoteAddr, with port 0 if none is known.
// It takes X-Forwarded-For off every request, so that nothing later reads a forged one.
func (l List) Forwarded(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hops := r.Header.Values(forwardedFor); len(hops) > 0 {
			r.RemoteAddr = l.client(r.RemoteAddr, hops)
			r.Header.Del(forwardedFor)
		}
		next.ServeHTTP(w, r)
	})
}

// client reads from the right, since each proxy appends its own caller. All that is left of the first unlisted hop is that one's word.
func (l List) client(remote string, hops []string) string {
	for _, hop := range slices.Backward(strings.Split(strings.Join(hops, ","), ",")) {
		hop = strings.TrimSpace(hop)
		caller, err := netip.ParseAddrPort(hop)
		if address, notBare := netip.ParseAddr(strings.Trim(hop, "[]")); notBare == nil {
			caller, err = netip.AddrPortFrom(address, 0), nil
		}
		if err != nil || !l.Has(remote) {
			break
		}
		remote = netip.AddrPortFrom(caller.Addr().Unmap().WithZone(""), caller.Port()).String()
	}
	return remote
}
