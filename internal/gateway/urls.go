package gateway

import (
	"cmp"
	"errors"
	"net"
	"net/url"
	"slices"
	"strings"
)

// completeURLs prefers HTTPS wherever the gateway has it, because a stream key is part of the URLs that senders are given.
func (c *Config) completeURLs() (err error) {
	if c.HTTPS != "" && !strings.HasPrefix(strings.ToLower(c.URL), "https:") {
		if c.httpsURL, err = c.findHTTPSURL(); err != nil {
			return err
		}
	}
	c.URL = cmp.Or(c.URL, c.httpsURL, "http://"+c.HTTP)
	return nil
}

// findHTTPSURL names the https port by the host that staff gave. Without one, it prefers a host that the certificate covers.
func (c *Config) findHTTPSURL() (string, error) {
	listening, port, err := net.SplitHostPort(c.HTTPS)
	if err != nil {
		return "", errors.New("gateway.https must be a host:port, such as 0.0.0.0:443")
	}
	at := func(host string) string { return "https://" + strings.TrimSuffix(net.JoinHostPort(host, port), ":443") }
	if given, err := url.Parse(c.URL); err == nil && given.Hostname() != "" {
		return at(given.Hostname()), nil
	}
	config, err := loadTLS(*c)
	if err != nil {
		return "", err
	}
	certificate, _ := config.GetCertificate(nil) // It has just been read.
	hosts := slices.Concat([]string{listening}, certificate.Leaf.DNSNames)
	for _, address := range certificate.Leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	hosts = slices.DeleteFunc(hosts, func(host string) bool {
		return !reachable(host) || strings.HasPrefix(host, "*") || strings.EqualFold(host, c.IngestHost)
	})
	if len(hosts) == 0 {
		return "", errors.New("the certificate does not say what this gateway is called; set gateway.url, such as https://gateway-1.example.com")
	}
	covered := slices.IndexFunc(hosts, func(host string) bool { return certificate.Leaf.VerifyHostname(host) == nil })
	return at(hosts[max(covered, 0)]), nil
}
