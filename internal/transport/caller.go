package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// callSilence is how long a link may bring nothing while a call waits. After a cut, a new link beats TCP's back-off.
const callSilence = 6 * time.Second

// A Caller is an http.RoundTripper that uses CallProtocol. It keeps one link to each address.
type Caller struct {
	config *tls.Config

	mu    sync.Mutex
	links map[string]*callLink
}

// A callLink is one connection, from before it is dialled.
type callLink struct {
	// conn is set when ready is closed, and err when ended is.
	ready, ended chan struct{}
	conn         *Conn
	err          error
	stop         context.CancelFunc

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan reply
}

type reply struct {
	status  int
	headers http.Header
	body    []byte
}

// NewCaller takes a config from Identity.ClientTLS that names CallProtocol.
func NewCaller(config *tls.Config) *Caller {
	return &Caller{config: config, links: map[string]*callLink{}}
}

// Close ends the links, and the calls on them. A later call dials again.
func (c *Caller) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		l.stop()
	}
}

// Heard returns when the link to an address last brought anything, or zero.
func (c *Caller) Heard(address string) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.links[address]; l != nil {
		select {
		case <-l.ready:
			return l.conn.Heard()
		default:
		}
	}
	return time.Time{}
}

// link begins to dial if need be. The dial outlasts the call that wants it, or a busy node would start handshake after handshake and finish none.
func (c *Caller) link(address string) *callLink {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.links[address]; l != nil {
		return l
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &callLink{ready: make(chan struct{}), ended: make(chan struct{}), stop: stop, waiting: map[uint64]chan reply{}}
	c.links[address] = l
	go func() {
		defer close(l.ended)
		defer stop()
		l.err = l.run(ctx, address, c.config)
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.links, address)
	}()
	return l
}

func (l *callLink) run(ctx context.Context, address string, config *tls.Config) (err error) {
	if l.conn, err = Dial(ctx, address, config, callerLimits); err != nil {
		return err
	}
	defer l.conn.Close()
	context.AfterFunc(ctx, l.conn.Close)
	// Or a call that was given up, and made again, could arrive minutes after later changes.
	if err := l.conn.DropUnacknowledged(callSilence); err != nil {
		return err
	}
	l.conn.Expedite()
	for close(l.ready); ; {
		_, head, headers, body, err := l.conn.nextCall()
		if err != nil {
			return fmt.Errorf("the link to %s ended: %w", address, err)
		}
		if answer := l.take(head.ID); answer != nil {
			answer <- reply{int(head.Status), headers, body}
		}
	}
}

func (l *callLink) add() (id uint64, answer chan reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	l.waiting[l.lastID] = make(chan reply, 1)
	return l.lastID, l.waiting[l.lastID]
}

// take returns nil if the call has been answered or given up.
func (l *callLink) take(id uint64) chan reply {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer delete(l.waiting, id)
	return l.waiting[id]
}

// RoundTrip implements http.RoundTripper, for a POST with a body.
func (c *Caller) RoundTrip(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	body, err := io.ReadAll(request.Body)
	if err = cmp.Or(err, request.Context().Err()); err != nil {
		return nil, err
	}
	ctx, l := request.Context(), c.link(request.URL.Host)
	select {
	case <-l.ready:
	case <-l.ended:
		return nil, l.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	id, answer := l.add()
	sent := time.Now()
	_ = l.conn.Send(kindRequest, &callHead{ID: id, Path: request.URL.Path, Headers: flatten(request.Header)}, body) // A broken link shows when it is read.
	// A call that is given up still watches the link, or a run of short calls would never notice its silence.
	watch := time.AfterFunc(callSilence, func() {
		if !l.conn.Heard().After(sent) {
			l.stop()
		}
	})
	select {
	case r := <-answer:
		watch.Stop()
		return &http.Response{StatusCode: r.status, Header: r.headers, Body: io.NopCloser(bytes.NewReader(r.body))}, nil
	case <-l.ended:
		return nil, l.err
	case <-ctx.Done():
		l.take(id)
		_ = l.conn.Send(kindCancel, &callHead{ID: id})
		return nil, ctx.Err()
	}
}
