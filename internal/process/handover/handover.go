// Package handover passes a process's listening TCP sockets to its successor, so that no connection is refused in between.
//
// A process owns a name, as an abstract Unix socket, for as long as it accepts connections. Its successor calls there:
//
//	old: the sockets, and that of the name
//	new: ready      (it can serve now)
//	old: prepared   (the new one may bind what cannot be passed; some state for that follows the word)
//	new: taken      (it accepts from now on, and the old one stops)
//
// If the new one fails at any step before the last, the old one goes on as before. See journal/decisions/ingest/port-hand-over.md.
package handover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

const (
	ready, prepared, taken = "ready", "prepared:", "taken"
	// answerWithin bounds each step but the successor's start.
	answerWithin = 5 * time.Second
	// nameSocket stands in for an address, for the socket of the name.
	nameSocket = "name"
	// A process passes that socket a second time, as instancePrefix and its number. A release that has no numbers just closes it.
	instancePrefix = "instance "
)

var (
	// ErrRunning says that another process has the name.
	ErrRunning = errors.New("it is already running on this machine")
	// ErrReplaced says that the process which has the name came after this instance.
	ErrReplaced = errors.New("a later instance has the ports; to replace that one, start an instance with a higher number")
)

// Ports are a process's listening sockets. Call Listen for each, then Take, and then AwaitSuccessor, from one goroutine at a time.
type Ports struct {
	// predecessor is nil if there was none. inherited has those of its sockets that Listen has not been asked for.
	predecessor *net.UnixConn
	inherited   map[string]net.Listener
	// sockets are by address. The name's is missing on systems that cannot hand over.
	sockets map[string]net.Listener
	// These are closed when the process begins to accept, and when its successor does.
	taken, handedOver chan struct{}
}

// Open claims a name, or fails with ErrRunning. With takeOver, it asks the process that has the name for its sockets instead.
func Open(name string, takeOver bool) (*Ports, error) {
	p := &Ports{sockets: map[string]net.Listener{}, taken: make(chan struct{}), handedOver: make(chan struct{})}
	if !supported {
		return p, nil
	}
	address := &net.UnixAddr{Net: "unixpacket", Name: "@tombola/" + name}
	socket, err := net.ListenUnix(address.Net, address)
	switch {
	case err == nil:
		p.sockets[nameSocket] = socket
		return p, nil
	case !errors.Is(err, syscall.EADDRINUSE):
		return nil, err
	case !takeOver:
		return nil, ErrRunning
	}
	if p.predecessor, err = net.DialUnix(address.Net, nil, address); err == nil {
		p.inherited, err = receiveSockets(p.predecessor)
	}
	if err != nil {
		p.Close()
		return nil, refusedBy(err)
	}
	p.sockets[nameSocket] = p.inherited[nameSocket]
	delete(p.inherited, nameSocket)
	return p, nil
}

// SetInstance gives the process its number, or fails with ErrReplaced unless that is above its predecessor's.
// With 0, it may replace any, and keeps that one's number. Call it before Take.
func (p *Ports) SetInstance(number uint64) error {
	var earlier uint64
	for address := range p.inherited {
		_, _ = fmt.Sscanf(address, instancePrefix+"%d", &earlier)
	}
	if number != 0 && number <= earlier {
		return fmt.Errorf("%w than %d", ErrReplaced, earlier)
	}
	if name := p.sockets[nameSocket]; name != nil {
		p.sockets[fmt.Sprint(instancePrefix, max(number, earlier))] = name
	}
	return nil
}

func refusedBy(cause error) error {
	return fmt.Errorf("the running process did not hand over its ports; check that it is not frozen, and that both run as one user: %w", cause)
}

// Listen returns the predecessor's socket for a TCP address, or binds a new one. It accepts from Take until the hand-over, and blocks at other times.
func (p *Ports) Listen(address string) (_ net.Listener, err error) {
	socket := p.inherited[address]
	if socket == nil {
		if socket, err = net.Listen("tcp", address); err != nil {
			return nil, err
		}
	}
	delete(p.inherited, address)
	p.sockets[address] = socket
	return &listener{Listener: socket, ports: p, closed: make(chan struct{})}, nil
}

// Take begins to accept connections, in place of any predecessor. bindRest binds the ports that cannot be passed, once that has made room.
func (p *Ports) Take(bindRest func(state string) error) error {
	if p.predecessor == nil {
		return bindRest("")
	}
	defer p.predecessor.Close()
	_ = p.predecessor.SetDeadline(time.Now().Add(answerWithin))
	state, err := exchange(p.predecessor, ready, prepared)
	if err != nil {
		return refusedBy(err)
	}
	if err := bindRest(state); err != nil {
		return err
	}
	if err := say(p.predecessor, taken); err != nil {
		return refusedBy(err)
	}
	close(p.taken)
	closeAll(p.inherited)
	return nil
}

// A Prepare makes room for a successor's bindRest, which is given the state. finish is told whether the successor has taken over.
type Prepare func() (state string, finish func(taken bool), err error)

// AwaitSuccessor reports whether one has taken the ports before ctx ended.
func (p *Ports) AwaitSuccessor(ctx context.Context, prepare Prepare) bool {
	name := p.sockets[nameSocket]
	if name == nil {
		<-ctx.Done()
		return false
	}
	defer context.AfterFunc(ctx, func() { name.Close() })()
	for patient := connlimit.Retrying(name); ; {
		conn, err := patient.Accept()
		if err != nil {
			return false
		}
		if err := p.give(ctx, conn.(*net.UnixConn), prepare); err != nil {
			slog.Warn("a new process did not take over the ports, so this one keeps them", "error", err)
			continue
		}
		closeAll(p.sockets)
		close(p.handedOver)
		return true
	}
}

func (p *Ports) give(ctx context.Context, successor *net.UnixConn, prepare Prepare) error {
	defer successor.Close()
	defer context.AfterFunc(ctx, func() { successor.Close() })()
	if err := sendSockets(successor, p.sockets); err != nil {
		return err
	}
	if _, err := expect(successor, ready); err != nil {
		return err
	}
	state, finish, err := prepare()
	if err != nil {
		return err
	}
	// After this, the successor's word either can still be read or fails to be sent. So both agree on the outcome.
	defer time.AfterFunc(answerWithin, func() { _ = successor.CloseRead() }).Stop()
	_, err = exchange(successor, prepared+state, taken)
	finish(err == nil)
	return err
}

// HasPredecessor reports whether Take replaces another process.
func (p *Ports) HasPredecessor() bool { return p.predecessor != nil }

// HandedOver is closed once a successor has the ports.
func (p *Ports) HandedOver() <-chan struct{} { return p.handedOver }

// Close gives up the name and the sockets.
func (p *Ports) Close() {
	if p.predecessor != nil {
		p.predecessor.Close()
	}
	closeAll(p.inherited)
	closeAll(p.sockets)
}

func closeAll(sockets map[string]net.Listener) {
	for _, socket := range sockets {
		socket.Close()
	}
}

// A listener accepts only while its process has the ports. Its server takes the rest of the time for a lull.
type listener struct {
	net.Listener
	ports   *Ports
	closed  chan struct{}
	closing sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	if l.ports.predecessor != nil {
		select {
		case <-l.ports.taken:
		case <-l.closed:
		}
	}
	conn, err := l.Listener.Accept()
	if errors.Is(err, net.ErrClosed) {
		<-l.closed
	}
	return conn, err
}

func (l *listener) Close() error {
	defer l.closing.Do(func() { close(l.closed) })
	return l.Listener.Close()
}
