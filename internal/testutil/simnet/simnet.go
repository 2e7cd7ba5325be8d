// Package simnet runs real nodes on a simulated clock, over connections in memory, so that a test's outcome
// does not depend on how fast or crowded the machine is. Time passes only while every node waits. It is for tests only.
package simnet

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/transport/memnet"
)

// Test runs f beside other tests, on a clock of its own. All that f starts must end with it.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The clock stops with the test, and would strand whatever has yet to wind down.
		f(t)
	})
}

// Run is Test for a subtest.
func Run(t *testing.T, name string, f func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, f) })
}

// Listen returns a port that package tcp can reach. It closes with the test. A benchmark gets a real one.
func Listen(t testing.TB) net.Listener {
	if _, timed := t.(*testing.B); timed {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = l.Close() })
		return l
	}
	l, err := memnet.NewHost().Listen(0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// Serve answers plain HTTP until the test ends, and returns its address.
func Serve(t testing.TB, handler http.HandlerFunc) string {
	l, server := Listen(t), &http.Server{Handler: handler, ErrorLog: crash.ServerLog()}
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { _ = server.Close() })
	return l.Addr().String()
}
