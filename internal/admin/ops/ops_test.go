package ops

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadinessFollowsTheNode(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	probe := new(Probe)
	expect := func(path string, status int, text string) {
		t.Helper()
		response := httptest.NewRecorder()
		probe.handler(ctx).ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, status, response.Code)
		require.Contains(t, response.Body.String(), text)
	}
	var trouble error
	probe.Health(func() error { return trouble })
	expect("/readyz", 503, "starting")
	probe.Ready()
	expect("/readyz", 200, "ok")
	trouble = errors.New("cut off")
	expect("/readyz", 503, "cut off")
	expect("/readyz?stopping=404", 503, "cut off")
	trouble = nil
	expect("/readyz", 200, "ok")
	stop()
	expect("/readyz", 503, "stopping")
	expect("/readyz?stopping=404", 404, "stopping")
	expect("/healthz", 200, "ok")
	expect("/metrics", 200, "go_goroutines")
}

func TestProfilesAreForTheNodesOwnMachine(t *testing.T) {
	own := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP("10.0.0.1"), Port: 9470})
	get := func(path, remote string, header http.Header) int {
		request, response := httptest.NewRequestWithContext(own, http.MethodGet, path, nil), httptest.NewRecorder()
		request.RemoteAddr, request.Header = remote, header
		new(Probe).handler(own).ServeHTTP(response, request)
		return response.Code
	}
	for _, remote := range []string{"127.0.0.1:1", "[::1]:1", "10.0.0.1:1"} {
		require.Equal(t, 200, get("/debug/pprof/heap", remote, nil), remote)
		require.Equal(t, 403, get("/debug/pprof/heap", remote, http.Header{"X-Forwarded-For": {"127.0.0.1"}}))
	}
	for _, name := range []string{"", "heap", "goroutine", "profile?seconds=1", "symbol", "trace"} {
		require.Equal(t, 403, get("/debug/pprof/"+name, "10.0.0.2:1", nil), name)
	}
	require.Equal(t, 200, get("/metrics", "10.0.0.2:1", nil))
	require.Equal(t, 200, get("/healthz", "10.0.0.2:1", nil))
}

func TestNodeDoesNotStartWithoutItsPort(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer taken.Close()
	err = Run(t.Context(), taken.Addr().String(), func(*Probe) error { return errors.New("started") })
	require.ErrorContains(t, err, "set ops to a free address")
}
