package e2e

import (
	"net/netip"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
)

// TCP would go on sending it after the link was closed, and so past the 10 s in which a ban must hold.
func TestTaskSentIntoAPartitionDoesNotArriveAfterIt(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Referees: -1, Workers: 1})
	g, link := n.Gateways[0], new(firstLink)
	var once sync.Once
	n.impersonate(n.Workers[0], func(cfg *worker.Config) {
		cfg.WrapLink = func(_ string, conn *transport.Conn) (wrapped worker.Link) {
			wrapped = conn
			once.Do(func() { link.Conn, wrapped = conn, link })
			return wrapped
		}
	})
	b := n.broadcaster("parted", g)
	b.push(b.next())

	socket := socketTo(t, g.Link())
	keep := func(bytes uint32) {
		filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: bytes}}
		require.NoError(t, unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter))
	}
	keep(0)
	assigned, s := link.assigned.Load(), b.next()
	go b.sender.Send(t.Context(), &s.Source, s.data, time.Now()) //nolint:errcheck // It has no worker.
	eventually(t, "the gateway to give the link up", func() bool { return n.metric(g, "worker_links") == 0 })
	keep(1 << 20)
	require.NoError(t, unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1)) // So that the worker soon finds out.

	eventually(t, "the worker to lose the link", link.ended.Load)
	require.Positive(t, assigned)
	require.Equal(t, assigned, link.assigned.Load(), "the task came after its link was given up")
}

// A firstLink counts its attempts.
type firstLink struct {
	*transport.Conn
	assigned atomic.Int64
	ended    atomic.Bool
}

func (l *firstLink) Next() (transport.Frame, error) {
	frame, err := l.Conn.Next()
	if l.ended.Store(err != nil); err == nil && frame.Kind == work.KindAssign {
		l.assigned.Add(1)
	}
	return frame, err
}

// socketTo returns a descriptor of this process's connection to an address.
func socketTo(t *testing.T, address string) int {
	want := netip.MustParseAddrPort(address)
	files, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, file := range files {
		fd, _ := strconv.Atoi(file.Name())
		peer, _ := unix.Getpeername(fd)
		if p, ok := peer.(*unix.SockaddrInet4); ok && netip.AddrPortFrom(netip.AddrFrom4(p.Addr), uint16(p.Port)) == want {
			own, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
			require.NoError(t, err)
			t.Cleanup(func() { unix.Close(own) })
			return own
		}
	}
	require.FailNow(t, "no connection to "+address)
	return 0
}
