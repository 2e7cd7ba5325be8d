package webhook

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFailureNamesItsCauseAndNotItsAddress(t *testing.T) {
	secure, plain, closed := httptest.NewTLSServer(nil), httptest.NewServer(nil), httptest.NewServer(nil)
	defer secure.Close()
	defer plain.Close()
	closed.Close()
	failure := func(address string, config *tls.Config) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, address+"/secret", nil)
		require.NoError(t, err)
		_, err = (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Do(request) //nolint:bodyclose // None comes.
		return err
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(secure.Certificate())
	lookup := func(e net.DNSError) error {
		return &url.Error{URL: "https://secret.test", Err: &net.OpError{Op: "dial", Err: &e}}
	}
	for cause, err := range map[string]error{
		"signed by unknown authority":   failure(secure.URL, &tls.Config{RootCAs: x509.NewCertPool()}),
		"for another host name":         failure(secure.URL, &tls.Config{RootCAs: trusted, ServerName: "secret.test"}),
		"HTTP response to HTTPS client": failure("https://"+plain.Listener.Addr().String(), nil),
		"connection refused":            failure(closed.URL, nil),
		"DNS does not know":             lookup(net.DNSError{Name: "secret.test", IsNotFound: true}),
		"no DNS server answered":        lookup(net.DNSError{Name: "secret.test", Server: "127.0.0.1:53", IsTimeout: true}),
	} {
		require.ErrorContains(t, withoutAddress(err), cause)
		require.NotRegexp(t, `secret|127\.0\.0\.1`, withoutAddress(err).Error())
	}
}
