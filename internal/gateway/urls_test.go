package gateway

import (
	"cmp"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/certificates"
)

func TestAGatewayWithHTTPSGivesSendersThat(t *testing.T) {
	for name, c := range map[string]struct {
		https, url       string
		covers           []string
		wantURL, senders string
	}{
		"its address is covered": {"10.0.0.1:8443", "", []string{"a.test", "10.0.0.1"}, "https://10.0.0.1:8443", ""},
		"only a name is":         {"10.0.0.1:8443", "", []string{"a.test"}, "https://a.test:8443", ""},
		"nothing is":             {"10.0.0.1:8443", "", nil, "https://10.0.0.1:8443", ""},
		"on every address":       {":443", "", []string{"*.test", "ingest.test", "a.test"}, "https://a.test", ""},
		"its url is plain":       {":8443", "http://b.test:8080", []string{"a.test", "b.test"}, "http://b.test:8080", "https://b.test:8443"},
		"its url is not covered": {":8443", "http://10.0.0.1:8080", []string{"a.test"}, "http://10.0.0.1:8080", "https://10.0.0.1:8443"},
		"its url is a proxy's":   {":8443", "https://b.test", []string{"a.test"}, "https://b.test", ""},
	} {
		config := Defaults()
		config.TLSCert = certificates.Write(t, filepath.Join(t.TempDir(), "tls.pem"), c.covers...)
		config.TLSKey, config.HTTPS, config.URL, config.IngestHost = config.TLSCert, c.https, c.url, "ingest.test"
		require.NoError(t, config.complete(), name)
		require.Equal(t, c.wantURL, config.URL, name)
		require.Equal(t, cmp.Or(c.senders, c.wantURL), cmp.Or(config.httpsURL, config.URL), name)
	}

	config := Defaults()
	config.TLSCert = certificates.Write(t, filepath.Join(t.TempDir(), "tls.pem"), "*.test")
	config.TLSKey, config.HTTPS = config.TLSCert, "0.0.0.0:443"
	require.ErrorContains(t, config.complete(), "set gateway.url")
}
