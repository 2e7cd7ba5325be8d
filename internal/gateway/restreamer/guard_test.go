package restreamer

import (
	"net"
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/restream"
)

// Nothing is dialled here.
func TestOnlyPublicAddressesAreAllowedByDefault(t *testing.T) {
	const private = "127.0.0.1 127.9.9.9 ::1 0.0.0.0 0.1.2.3 :: 10.1.2.3 172.16.0.1 192.168.1.1 169.254.1.1 100.64.0.1 198.18.0.1 224.0.0.1 255.255.255.255 " +
		"fe80::1 fd00::1 fec0::1 ff02::1 ::ffff:10.1.2.3 ::ffff:127.0.0.1 ::10.1.2.3 64:ff9b::a01:203 2002:a01:203:: 2001::1"
	for text := range strings.FieldsSeq(private) {
		require.False(t, Guard{}.allows(netip.MustParseAddr(text)), text)
	}
	for text := range strings.FieldsSeq("203.0.113.7 ::ffff:203.0.113.7 2001:db8::1") {
		require.True(t, Guard{}.allows(netip.MustParseAddr(text)), text)
	}
	guard, err := NewGuard([]string{"10.1.0.0/16", "::1"})
	require.NoError(t, err)
	for text, want := range map[string]bool{"10.1.2.3": true, "::ffff:10.1.2.3": true, "::1": true, "10.2.0.1": false, "127.0.0.1": false} {
		require.Equal(t, want, guard.allows(netip.MustParseAddr(text)), text)
	}
	_, err = NewGuard([]string{"intranet"})
	require.ErrorContains(t, err, "neither an address nor a network")
}

func TestATargetOnLoopbackIsDialledOnlyIfThatIsAllowed(t *testing.T) {
	own, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer own.Close()
	dialled := make(chan struct{}, 8)
	go func() {
		for conn, err := own.Accept(); err == nil; conn, err = own.Accept() {
			dialled <- struct{}{}
			conn.Close()
		}
	}()
	target := restream.Target{Port: strconv.Itoa(own.Addr().(*net.TCPAddr).Port), App: "live"}
	for _, target.Scheme = range []string{"rtmp", "rtmps", "srt"} {
		for _, target.Host = range []string{"127.0.0.1", "localhost", "::ffff:127.0.0.1"} {
			_, err := Guard{}.connect(t.Context(), target, tracks{})
			require.ErrorIs(t, err, restream.AddressNotAllowed)
		}
	}
	require.Empty(t, dialled)

	guard, err := NewGuard([]string{"127.0.0.1"})
	require.NoError(t, err)
	for scheme, want := range map[string]restream.Cause{"rtmp": restream.Refused, "rtmps": restream.TLSFailed} {
		target.Scheme = scheme
		_, err = guard.connect(t.Context(), target, tracks{})
		require.ErrorIs(t, err, want)
		<-dialled
	}
}
