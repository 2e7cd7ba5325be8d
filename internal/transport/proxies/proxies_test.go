package proxies

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/pires/go-proxyproto"
	"github.com/stretchr/testify/require"
)

func listOf(t *testing.T, entries ...string) List {
	list, err := Parse("proxies", entries)
	require.NoError(t, err)
	return list
}

func TestAListHasAddressesAndRanges(t *testing.T) {
	list := listOf(t, "10.0.0.5", " 192.168.1.9/24 ", "2001:db8::/32", "::ffff:10.0.0.6")
	for _, remote := range []string{"10.0.0.5:1", "[::ffff:10.0.0.5]:1", "10.0.0.6:1", "192.168.1.200:1", "[2001:db8::1%eth0]:1"} {
		require.True(t, list.Has(remote), remote)
	}
	for _, remote := range []string{"10.0.0.4:1", "[2001:db9::1]:1", "", "10.0.0.5"} {
		require.False(t, list.Has(remote), remote)
	}
	for _, entry := range []string{"", "proxy.example.net", "10.0.0.0/33", "10.0.0.5:80"} {
		_, err := Parse("gateway.forwarded_for_from", []string{entry})
		require.ErrorContains(t, err, "gateway.forwarded_for_from: ", entry)
	}
}

func TestOnlyListedProxiesSayWhoTheClientIs(t *testing.T) {
	list := listOf(t, "10.0.0.0/24")
	for name, c := range map[string]struct {
		from, want string
		headers    []string
	}{
		"a stranger's header":             {"198.51.100.1:7", "198.51.100.1:7", []string{"203.0.113.7"}},
		"a stranger that names a proxy":   {"198.51.100.1:7", "198.51.100.1:7", []string{"203.0.113.7, 10.0.0.1"}},
		"no header":                       {"10.0.0.1:7", "10.0.0.1:7", nil},
		"one proxy":                       {"10.0.0.1:7", "203.0.113.7:0", []string{"203.0.113.7"}},
		"a forgery that a proxy added to": {"10.0.0.1:7", "203.0.113.7:0", []string{"192.0.2.1, 203.0.113.7"}},
		"the same, in two lines":          {"10.0.0.1:7", "203.0.113.7:0", []string{"192.0.2.1", "203.0.113.7"}},
		"two proxies":                     {"10.0.0.1:7", "203.0.113.7:0", []string{"192.0.2.1,203.0.113.7 , 10.0.0.2"}},
		"a port":                          {"10.0.0.1:7", "203.0.113.7:99", []string{"203.0.113.7:99"}},
		"IPv6":                            {"10.0.0.1:7", "[2001:db8::1]:0", []string{"[2001:db8::1%<b>]"}},
		"no address":                      {"10.0.0.1:7", "10.0.0.1:7", []string{"192.0.2.1, unknown"}},
	} {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.RemoteAddr, r.Header[forwardedFor] = c.from, c.headers
		list.Forwarded(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			require.Equal(t, c.want, r.RemoteAddr, name)
			require.Empty(t, r.Header.Values(forwardedFor), name)
		})).ServeHTTP(nil, r)
	}
}

// open returns a port behind the list, and a way to send it bytes.
func open(t *testing.T, list List) (net.Listener, func(sent string) net.Conn) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	port = list.Listener(port)
	t.Cleanup(func() { _ = port.Close() })
	return port, func(sent string) net.Conn {
		conn, err := net.Dial("tcp", port.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = io.WriteString(conn, sent)
		require.NoError(t, err)
		return conn
	}
}

func requireNext(t *testing.T, port net.Listener, remote, bytes string) {
	conn, err := port.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.True(t, strings.HasPrefix(conn.RemoteAddr().String(), remote), conn.RemoteAddr())
	require.Implements(t, (*socket)(nil), conn)
	got := make([]byte, len(bytes))
	_, err = io.ReadFull(conn, got)
	require.NoError(t, err)
	require.Equal(t, bytes, string(got))
}

const version1 = "PROXY TCP4 203.0.113.7 10.0.0.1 5000 1935\r\n"

func TestAListedProxysHeaderIsTakenOff(t *testing.T) {
	port, send := open(t, listOf(t, "127.0.0.1"))
	header := proxyproto.HeaderProxyFromAddrs(2, &net.TCPAddr{IP: net.ParseIP("2001:db8::1"), Port: 9}, &net.TCPAddr{IP: net.IPv6loopback, Port: 1})
	require.NoError(t, header.SetTLVs([]proxyproto.TLV{{Type: proxyproto.PP2_TYPE_AUTHORITY, Value: []byte("live.example.net")}}))
	version2, err := header.Format()
	require.NoError(t, err)
	send("PROXY TCP4 ") // One that is slow holds up no other.
	for sent, remote := range map[string]string{
		version1: "203.0.113.7:5000", string(version2): "[2001:db8::1]:9",
		"PROXY UNKNOWN\r\n": "127.0.0.1:", string(proxyproto.SIGV2) + "\x20\x00\x00\x00": "127.0.0.1:",
	} {
		send(sent + version1 + "video")
		requireNext(t, port, remote, version1+"video") // The client's own header is only data.
	}
	require.NoError(t, port.Close())
	_, err = port.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestAListedProxyMustSendAHeader(t *testing.T) {
	port, send := open(t, listOf(t, "127.0.0.1"))
	send(version1)
	requireNext(t, port, "203.0.113.7:", "")
	for _, sent := range []string{"GET / HTTP/1.1\r\n\r\n", "PROXY TCP4 nonsense\r\n", "PROXY " + strings.Repeat("x", 200)} {
		_, err := send(sent).Read(make([]byte, 1))
		require.Error(t, err, sent)
	}
	send(version1 + "next")
	requireNext(t, port, "203.0.113.7:", "next")
}

func TestAStrangersHeaderIsOnlyData(t *testing.T) {
	port, send := open(t, listOf(t, "10.0.0.0/8"))
	send(version1)
	requireNext(t, port, "127.0.0.1:", version1)
}
