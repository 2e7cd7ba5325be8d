package ingest_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// A gateway's listener takes TLS off before net/http sees it, so only a real port shows what the handler is told.
func TestAnUploadToARealHTTPSPortIsNeverRedirectedToPlainHTTP(t *testing.T) {
	t.Parallel()
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	path := "/live/" + key + "/7.ts"
	for elsewhere, location := range map[string]string{"http://roomy.test": "", "https://roomy.test": "https://roomy.test" + path} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := &http.Server{Handler: routes(alone(ingest.NewServer(&referrer{url: elsewhere}))), Protocols: new(http.Protocols), ErrorLog: crash.ServerLog()}
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true)
		connlimit.BoundRequests(server)
		config := &tls.Config{Certificates: issuer.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}
		go server.Serve(connlimit.New("test", 100).Listener(listener, config)) //nolint:errcheck // It ends with the test.
		t.Cleanup(func() { server.Close() })
		for _, version := range []int{1, 2} {
			client := issuer.Client().Transport.(*http.Transport).Clone()
			client.ForceAttemptHTTP2 = version == 2
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://"+listener.Addr().String()+path, nil)
			require.NoError(t, err)
			response, err := client.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, version, response.ProtoMajor)
			require.Equal(t, location, response.Header.Get("Location"))
		}
	}
}

func TestACauseThatIsKeptHoldsNoStreamKey(t *testing.T) {
	t.Parallel()
	issued := ingest.NewStreamKey("show")
	secret := strings.TrimPrefix(issued, "show.")
	for _, name := range []string{
		issued, issued + "0.mp4", "a/" + issued + "/b.mp4", strings.ToUpper(issued), secret + ".mp4", "x_" + secret + "_1.mp4", "show%2E" + secret + ".mp4",
		strings.Repeat("-", 360) + issued, // The cause is cut inside it.
	} {
		server := ingest.NewServer(&pipeline{})
		u := &uploads{server: alone(server)}
		require.Equal(t, http.StatusBadRequest, u.request(http.MethodPut, (&url.URL{Path: "/live/" + key + "/" + name}).String(), nil).Code)
		cause := server.Troubles.Recent()["show"].Cause
		require.Contains(t, cause, "malformed name")
		require.NotContains(t, strings.ToLower(cause), secret[:12])
	}
}
