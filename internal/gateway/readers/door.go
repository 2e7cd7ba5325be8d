package readers

import (
	"net"
	"regexp"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// headBytes holds a request's path as far as its channel, with a usual token.
	headBytes = 768
	// lookEvery spaces the looks at the first of those who are held.
	lookEvery = 10 * time.Millisecond
)

// Listener accepts only a batch of connections in each round. The rest wait in the kernel, first in, first out, whatever they are for.
// To keep that queue short, up to most newcomers to crowded channels are held aside before they cost what net/http spends on a connection.
// They go on when there is room, or once they have proved patient. Only plain HTTP/1 shows its channel so early.
func (q *Queue) Listener(l net.Listener, most int) net.Listener {
	d := &door{Listener: l, queue: q, held: make(chan newcomer, most), in: make(chan net.Conn), closed: make(chan struct{})}
	d.close = sync.OnceFunc(func() { close(d.closed) })
	go d.sort()
	go d.release()
	return d
}

type door struct {
	net.Listener
	queue *Queue
	head  [headBytes]byte
	held  chan newcomer
	in    chan net.Conn

	close  func()
	closed chan struct{}
}

type newcomer struct {
	net.Conn
	channel string
	since   time.Time
}

func (d *door) Accept() (net.Conn, error) {
	select {
	case conn := <-d.in:
		return conn, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

func (d *door) Close() error {
	d.close()
	return d.Listener.Close()
}

// sort ends at the listener's first error, which means that it is closed.
func (d *door) sort() {
	defer close(d.held)
	defer d.close()
	for cost := connectionCost; ; {
		d.queue.accept(cost)
		conn, err := d.Listener.Accept()
		if err != nil {
			return
		}
		if channel := d.channelOf(conn); len(d.held) < cap(d.held) && d.queue.crowded(channel, closedAfter) {
			waiting.Inc()
			d.held <- newcomer{conn, channel, time.Now()}
			cost = doorCost
		} else {
			d.letIn(conn)
			cost = connectionCost
		}
	}
}

// release keeps the order in which they came. Most of a crowd that does not fit hangs up here, which costs least.
func (d *door) release() {
	for n := range d.held {
		for time.Since(n.since) < patient && d.queue.crowded(n.channel, 0) && !hasLeft(n.Conn) {
			time.Sleep(lookEvery)
		}
		if waiting.Dec(); hasLeft(n.Conn) {
			shed.Inc()
			_ = n.Close()
		} else {
			d.queue.accept(connectionCost)
			d.letIn(n.Conn)
		}
	}
}

func (d *door) letIn(conn net.Conn) {
	select {
	case d.in <- conn:
	case <-d.closed:
		_ = conn.Close()
	}
}

var livePath = regexp.MustCompile(`^GET (?:/t/[^/ ]+)?/hls/([^/]*)/`)

// channelOf looks at a viewer's request, if that has come, and leaves it to be read.
func (d *door) channelOf(conn net.Conn) string {
	n := 0
	withSocket(conn, func(fd int) { n, _, _ = syscall.Recvfrom(fd, d.head[:], syscall.MSG_PEEK) })
	if match := livePath.FindSubmatch(d.head[:max(n, 0)]); match != nil {
		return string(match[1])
	}
	return ""
}

// hasLeft reports whether either end has closed a connection that nothing reads yet.
func hasLeft(conn net.Conn) bool {
	polled := []unix.PollFd{{Events: pollHungUp}}
	open := withSocket(conn, func(fd int) {
		polled[0].Fd = int32(fd)
		_, _ = unix.Poll(polled, 0) // If it fails, the first read finds out.
	})
	return !open || polled[0].Revents != 0
}

// withSocket calls use with the connection's socket, if it has one that is open.
func withSocket(conn net.Conn, use func(fd int)) (open bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return true
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) { use(int(fd)) }) == nil
}
