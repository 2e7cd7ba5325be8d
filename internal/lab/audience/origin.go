package audience

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/proof"
)

// An origin keeps connections to one gateway. A request runs on the caller's goroutine:
// http.Transport would add two goroutines to each of 24,000 connections, and three hand-offs to each request.
type origin struct {
	address string
	dialer  *dialer
	// faults is when the plan hits the gateway. Only the observer may look at it.
	faults []scenario.Span
	mu     sync.Mutex
	idle   []*connection
}

type connection struct {
	net.Conn
	reader  *bufio.Reader
	request []byte
	timeout timeout
}

// A timeout ends a request at its deadline. With idle above 0, each read puts the deadline that far ahead.
type timeout struct {
	deadline time.Time
	idle     time.Duration
	// From probeAt, if that is set, it also ends if the gateway is silent to a probe for probeFor.
	probeAt  time.Time
	probeFor time.Duration
}

func (c *connection) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.timeout.idle > 0 {
		_ = c.SetDeadline(time.Now().Add(c.timeout.idle)) // The next read fails too.
	}
	return n, err
}

var bodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// get returns the status of the answer, or 0 if there was none. It lends the body to use.
func (o *origin) get(path string, limit timeout, use func(status int, body []byte)) int {
	return o.ask(path, limit, use).status
}

// ask is get, with all that the answer says.
func (o *origin) ask(path string, limit timeout, use func(status int, body []byte)) answer {
	for {
		c, reused := o.take()
		if !reused {
			ctx, cancel := context.WithDeadline(context.Background(), limit.dialBy())
			conn, err := o.dialer.dial(ctx, "tcp", o.address)
			cancel()
			if err != nil {
				return answer{}
			}
			c = &connection{Conn: conn}
			c.reader = bufio.NewReaderSize(c, 2048)
		}
		stop := o.endIfFrozen(c, limit)
		response, err := c.exchange(o.address, path, limit, use)
		stop()
		if err == nil && !response.closed {
			o.keep(c)
			return response
		}
		c.Close()
		// The gateway may have closed an idle connection, which says nothing about a new one.
		if !reused || response.status != 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			return response
		}
	}
}

type answer struct {
	status int
	// avoid says that the gateway advises a move.
	closed, avoid bool
}

func (c *connection) exchange(host, path string, limit timeout, use func(int, []byte)) (answer, error) {
	c.timeout = limit
	_ = c.SetDeadline(limit.deadline) // The write fails too.
	c.request = append(append(append(c.request[:0], "GET "...), path...), " HTTP/1.1\r\nHost: "...)
	c.request = append(append(c.request, host...), "\r\n\r\n"...)
	if _, err := c.Write(c.request); err != nil {
		return answer{}, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	body := bodies.Get().(*bytes.Buffer)
	defer bodies.Put(body)
	body.Reset()
	if _, err := body.ReadFrom(io.LimitReader(response.Body, proof.MaxOutputBytes)); err != nil {
		return answer{}, err
	}
	use(response.StatusCode, body.Bytes())
	return answer{response.StatusCode, response.Close, response.Header[viewers.HeaderAvoid] != nil}, nil
}

func (o *origin) take() (*connection, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.idle) == 0 {
		return nil, false
	}
	c := o.idle[len(o.idle)-1]
	o.idle = o.idle[:len(o.idle)-1]
	return c, true
}

// maxIdle keeps the connections of observers that moved away from using up the process's open files.
const maxIdle = 256

func (o *origin) keep(c *connection) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.idle) == maxIdle {
		c.Close()
		return
	}
	o.idle = append(o.idle, c)
}
