package gateway

import (
	"net/http"

	"github.com/tombola-live/tombola/internal/transport/proxies"
)

func (c *Config) completeProxies() (err error) {
	if c.balancers, err = proxies.Parse("gateway.proxy_protocol_from", c.ProxyProtocolFrom); err == nil {
		c.forwarders, err = proxies.Parse("gateway.forwarded_for_from", c.ForwardedForFrom)
	}
	return err
}

// withClientAddresses leaves X-Forwarded-For alone while no proxy is listed. It then serves only to tell apart uploaders that have one stream key.
func (c *Config) withClientAddresses(next http.Handler) http.Handler {
	if len(c.balancers)+len(c.forwarders) == 0 {
		return next
	}
	return c.forwarders.Forwarded(next)
}
