package network

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

var (
	ledger  = Node{Ops: 10000, Link: 10001}
	gateway = Node{Ops: 10002, Link: 10003, Public: []int{10004}}
	worker  = Node{Ops: 10005}
	referee = Node{Ops: 10006}

	// Only these are shaped.
	narrow   = Node{Ops: 10010, Link: 10011, Shape: scenario.Link{Up: 20e6, Down: 40e6, Queue: 50 * time.Millisecond}}
	distant  = Node{Ops: 10012, Link: 10013, Shape: scenario.Link{RoundTrip: 80 * time.Millisecond}}
	abroad   = Node{Ops: 10014, Link: 10015, Shape: scenario.Link{Site: "west", SiteRoundTrip: 70 * time.Millisecond}}
	lossy    = Node{Ops: 10016, Link: 10017, Shape: scenario.Link{RoundTrip: 40 * time.Millisecond, Loss: 0.03}}
	loopback *Network
	shaper   *Shaper
)

func TestMain(m *testing.M) {
	ctx := context.Background()
	var err error
	flag.Parse()
	switch {
	case os.Geteuid() != 0 || testing.Short():
	case !Isolated():
		err = Isolate(ctx)
	default:
		loopback, err = Open(ctx, []Node{ledger, gateway, worker, referee, narrow, distant, abroad, lossy})
		if err == nil {
			shaper, err = loopback.Shape(ctx, 1500)
		}
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

// connect returns both ends of a connection that a node opens to a port.
func connect(t *testing.T, from Node, port int) (client, server *net.TCPConn) {
	tier.System(t)
	if loopback == nil {
		t.Skip("a network namespace needs root")
	}
	address := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}
	listener, err := net.ListenTCP("tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	// A socket has the group of the thread that makes it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if from.Ops != Audience.Ops {
		require.NoError(t, syscall.Setfsgid(int(from.Group())))
		defer func() { require.NoError(t, syscall.Setfsgid(os.Getegid())) }()
	}
	client, err = net.DialTCP("tcp", nil, address)
	require.NoError(t, err)
	server, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = client.SetLinger(0) // Unsent bytes would take the next test's bandwidth.
		_ = server.SetLinger(0)
		client.Close()
		server.Close()
	})
	return client, server
}

// arrives reports whether a byte that is on its way is read in time.
func arrives(conn net.Conn, within time.Duration) bool {
	_ = conn.SetReadDeadline(time.Now().Add(within))
	_, err := io.ReadFull(conn, make([]byte, 1))
	return err == nil
}

func tcpInfo(t *testing.T, conn *net.TCPConn) (info *unix.TCPInfo) {
	raw, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
	require.NoError(t, err)
	return info
}

func TestACutDropsOnlyWhatItNames(t *testing.T) {
	connections := []struct {
		from Node
		port int
	}{{referee, ledger.Link}, {referee, gateway.Link}, {gateway, ledger.Link}, {worker, gateway.Link}, {Audience, gateway.Public[0]}, {Audience, gateway.Ops}}
	for name, c := range map[string]struct {
		side, others []Node
		oneWay       bool
		// lost has a character for each connection: > towards its server, < back, x both, and - neither.
		lost string
	}{
		"referee and ledger":     {[]Node{referee}, []Node{ledger}, false, "x-----"},
		"to the ledger":          {[]Node{referee, gateway}, []Node{ledger}, true, ">->---"},
		"from a gateway":         {[]Node{gateway}, []Node{worker, ledger}, true, "--><--"},
		"gateway and audience":   {[]Node{gateway}, []Node{Audience}, false, "----x-"},
		"gateway and all others": {[]Node{gateway}, nil, false, "-xxxx-"},
		"two that never talk":    {[]Node{worker}, []Node{referee}, false, "------"},
	} {
		t.Run(name, func(t *testing.T) {
			var ends []*net.TCPConn
			for _, connection := range connections {
				client, server := connect(t, connection.from, connection.port)
				ends = append(ends, client, server)
			}
			heal, err := loopback.Cut(t.Context(), c.side, c.others, c.oneWay)
			require.NoError(t, err)
			for _, end := range ends {
				_, err := end.Write([]byte{1})
				require.NoError(t, err, "a cut is silent")
			}
			var waiting []*net.TCPConn
			for i, lost := range c.lost {
				client, server := ends[2*i], ends[2*i+1]
				for receiver, dropped := range map[*net.TCPConn]bool{server: lost == '>' || lost == 'x', client: lost == '<' || lost == 'x'} {
					if dropped {
						require.False(t, arrives(receiver, 20*time.Millisecond), fmt.Sprint("connection ", i))
						waiting = append(waiting, receiver)
					} else {
						require.True(t, arrives(receiver, 10*time.Second), fmt.Sprint("connection ", i))
					}
				}
				// One direction loses the bytes, and the other their acknowledgements.
				for _, end := range []*net.TCPConn{client, server} {
					if lost != '-' {
						require.Eventually(t, func() bool { info := tcpInfo(t, end); return info.Unacked > 0 && info.Total_retrans > 0 }, 10*time.Second, 10*time.Millisecond)
					}
				}
			}
			require.NoError(t, heal())
			for _, receiver := range waiting {
				require.True(t, arrives(receiver, 30*time.Second), "a retransmission passes once the cut is healed")
			}
		})
	}
}
