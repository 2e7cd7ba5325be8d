package gateway

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	// After longestWait a segment could only be a gap, and a reload would have had its 503.
	longestWait = 6 * time.Second
	// A line that waited longer than turnLag for a core rests as long again, up to longestRest.
	turnLag, longestRest = 2 * time.Millisecond, 100 * time.Millisecond
)

// A line is a listener for a gateway that may fall behind. Readers and publishers then give up and reconnect, which costs it
// more than serving them, and so keeps it behind. So while goroutines wait for a core, new connections that begin with a push or
// a blocking reload wait too. The newest goes first, since the oldest have mostly given up again. Fetches never wait (P9).
type line struct {
	net.Listener
	ready           chan net.Conn
	arrived, closed chan struct{}

	mu      sync.Mutex
	waiting []arrival
}

type arrival struct {
	net.Conn
	at time.Time
}

// lineUp takes a listener whose connections are each a tcp.Conn, and which bounds their number.
func lineUp(listener net.Listener) net.Listener {
	l := &line{Listener: listener, ready: make(chan net.Conn), arrived: make(chan struct{}, 1), closed: make(chan struct{})}
	go l.sort()
	go l.admit()
	return l
}

func (l *line) Accept() (net.Conn, error) {
	select {
	case conn := <-l.ready:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *line) sort() {
	defer close(l.arrived)
	defer close(l.closed)
	for buffer := make([]byte, 256); ; {
		conn, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			slog.Warn("could not accept a connection", "error", err)
			time.Sleep(longestRest)
			continue
		}
		// If nothing has come yet, the gateway is not behind.
		head := buffer[:conn.(interface{ Peek([]byte) int }).Peek(buffer)]
		if !bytes.HasPrefix(head, []byte("POST /push/")) && !bytes.Contains(head, []byte("_HLS_msn=")) {
			l.pass(conn)
			continue
		}
		l.mu.Lock()
		l.waiting = append(l.waiting, arrival{conn, time.Now()})
		l.mu.Unlock()
		select {
		case l.arrived <- struct{}{}:
		default:
		}
	}
}

func (l *line) admit() {
	for range l.arrived {
		for conn := l.next(); conn != nil; conn = l.next() {
			l.pass(conn)
			began := time.Now()
			runtime.Gosched()
			if waited := time.Since(began); waited > turnLag {
				time.Sleep(min(waited, longestRest))
			}
		}
	}
}

// next takes the newest that is waiting, and closes those that have waited too long.
func (l *line) next() net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) > 0 && time.Since(l.waiting[0].at) > longestWait {
		_ = l.waiting[0].Close()
		l.waiting[0], l.waiting = arrival{}, l.waiting[1:]
	}
	last := len(l.waiting) - 1
	if last < 0 {
		return nil
	}
	conn := l.waiting[last].Conn
	l.waiting[last], l.waiting = arrival{}, l.waiting[:last]
	return conn
}

func (l *line) pass(conn net.Conn) {
	select {
	case l.ready <- conn:
	case <-l.closed:
		_ = conn.Close()
	}
}
