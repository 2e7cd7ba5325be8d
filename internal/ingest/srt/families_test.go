package srt

import (
	"net"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"
)

func TestAPortOnEveryAddressTakesIPv4AndIPv6AsTCPDoes(t *testing.T) {
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skip("this machine has no IPv6")
	}
	probe.Close()
	both := []string{"127.0.0.1", "::1"}
	for listen, callers := range map[string][]string{"0.0.0.0": both, "::": both, "": both, "localhost": both[:1]} {
		listener, err := Listen(net.JoinHostPort(listen, "0"))
		require.NoError(t, err, listen)
		go func() {
			for request, err := listener.Accept2(); err == nil; request, err = listener.Accept2() {
				request.Reject(gosrt.REJ_PEER)
			}
		}()
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		config := gosrt.DefaultConfig()
		config.ConnectionTimeout = time.Minute
		for _, caller := range callers {
			_, err := gosrt.Dial("srt", net.JoinHostPort(caller, port), config)
			require.ErrorContains(t, err, "rejected", "%s dials a port on %q", caller, listen)
		}
		listener.Close()
	}
}
