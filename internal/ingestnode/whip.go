package ingestnode

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/internal/ingest/whip"
)

// completeWHIP checks WHIP's settings, and fills in those that follow from the others.
func (c *Config) completeWHIP() error {
	if c.WHIP == "" {
		if c.WHIPURL != "" || len(c.WHIPMedia) > 0 {
			return errors.New("ingest.whip_url and ingest.whip_media are for ingest.whip, which is not set; give it an address such as 0.0.0.0:8889")
		}
		return nil
	}
	listening, digits, err := net.SplitHostPort(c.WHIP)
	port, badPort := strconv.ParseUint(digits, 10, 16)
	if err != nil || badPort != nil || port == 0 {
		return fmt.Errorf("ingest.whip is %.80q; give it a host:port, such as 0.0.0.0:8889", c.WHIP)
	}
	if c.WHIPURL == "" {
		scheme := "http"
		if c.TLSCert != "" {
			scheme = "https"
		}
		c.WHIPURL = scheme + "://" + net.JoinHostPort(c.Host, digits)
	}
	c.WHIPURL = strings.TrimSuffix(strings.TrimRight(c.WHIPURL, "/"), whip.Path)
	if u, err := url.Parse(c.WHIPURL); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.Path+u.RawQuery+u.Fragment != "" {
		return fmt.Errorf("ingest.whip_url is %.80q; give a scheme and a host with no path, such as https://ingest.example.com", c.WHIPURL)
	}
	if len(c.WHIPMedia) == 0 {
		return c.lookUpWHIPMedia(listening, uint16(port))
	}
	for _, text := range c.WHIPMedia {
		address, err := netip.ParseAddrPort(text)
		if alone, bad := netip.ParseAddr(text); bad == nil {
			address, err = netip.AddrPortFrom(alone, uint16(port)), nil
		}
		if err != nil || address.Addr().IsUnspecified() || address.Port() == 0 {
			return fmt.Errorf("ingest.whip_media has %.80q; give IP addresses, each with a port if that differs from ingest.whip's", text)
		}
		c.whipMedia = append(c.whipMedia, address)
	}
	return nil
}

// lookUpWHIPMedia takes the addresses of the process's host. A socket that is bound to one address has only that family.
func (c *Config) lookUpWHIPMedia(listening string, port uint16) error {
	found, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip", c.Host)
	if bound, bad := netip.ParseAddr(listening); bad == nil && !bound.IsUnspecified() {
		found = slices.DeleteFunc(found, func(a netip.Addr) bool { return a.Unmap().Is4() != bound.Is4() })
	}
	if len(found) == 0 {
		return errors.Join(fmt.Errorf("WHIP needs an IP address, and ingest.host %q has none that fits; set ingest.whip_media", c.Host), err)
	}
	for _, a := range found {
		c.whipMedia = append(c.whipMedia, netip.AddrPortFrom(a.Unmap(), port))
	}
	return nil
}
