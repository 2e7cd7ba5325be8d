package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// CallProtocol is a Family that carries POST requests to a port's HTTP handler, each as one frame, with one frame for its response.
// That takes the server one read and one write, and about a third of the CPU that net/http's HTTP/2 does.
// It is for keys with a role that make small calls all the time.
const CallProtocol = "tombola-call"

const (
	kindRequest  Kind = iota + 1 // callHead, and the body
	kindCancel                   // callHead with only its ID
	kindResponse                 // callHead, and the body
	kindWorking                  // nothing. A caller before version 9 skips it
)

const (
	maxHeaders = 64
	// While a call waits for its answer, its link brings something about every workingEvery. So a caller can tell a slow node from a link that is cut.
	workingEvery = 250 * time.Millisecond
)

var (
	// A handler refuses most requests at a lower size, and can then say why.
	calleeLimits = Limits{Head: 16 << 10, Payload: 16 << 20, Backlog: 256 << 20}
	callerLimits = Limits{Head: 16 << 10, Payload: 1 << 30, Backlog: 64 << 20}
)

// A callHead has the Path of a request, or the Status of a response.
type callHead struct {
	ID      uint64
	Path    string
	Status  uint16
	Headers []header
}

type header struct{ name, value string }

func (h *callHead) Fields(c *canon.Codec) {
	canon.U64(c, &h.ID)
	c.String(&h.Path)
	canon.U16(c, &h.Status)
	canon.List(c, &h.Headers, maxHeaders)
}

func (h *header) Fields(c *canon.Codec) {
	c.String(&h.name)
	c.String(&h.value)
}

func flatten(from http.Header) (headers []header) {
	for name, values := range from {
		for _, value := range values {
			headers = append(headers, header{name, value})
		}
	}
	return headers
}

// nextCall reads a frame of the protocol.
func (c *Conn) nextCall() (kind Kind, head callHead, headers http.Header, body []byte, err error) {
	frame, err := c.Next()
	for err == nil && frame.Kind > kindResponse { // It is a sign of life, or of a later version.
		frame, err = c.Next()
	}
	if err == nil {
		err = frame.Decode(&head)
	}
	if err == nil {
		body, err = c.Payload()
	}
	headers = make(http.Header, len(head.Headers))
	for _, h := range head.Headers {
		headers[h.name] = append(headers[h.name], h.value)
	}
	return frame.Kind, head, headers, body, err
}

// serveCalls gives a link's requests to a handler, each on a goroutine of its own.
func serveCalls(ctx context.Context, conn *Conn, handler http.Handler) error {
	if conn.Peer().Role == proof.RoleNone {
		return errors.New("only a key with a role may use the call link")
	}
	conn.Expedite()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var cancels sync.Map // by ID
	state, open := conn.tls.ConnectionState(), newOpenCalls(conn)
	for {
		kind, head, headers, body, err := conn.nextCall()
		switch {
		case err != nil:
			return err
		case kind == kindCancel:
			if cancel, running := cancels.Load(head.ID); running {
				cancel.(context.CancelFunc)()
			}
		case kind == kindRequest:
			call, cancel := context.WithCancel(ctx)
			cancels.Store(head.ID, cancel)
			request := &http.Request{
				Method: http.MethodPost, URL: &url.URL{Path: head.Path}, Header: headers, ProtoMajor: 1, ProtoMinor: 1, TLS: &state,
				Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)),
			}
			open.add(1)
			go func() {
				defer open.add(-1)
				defer cancels.Delete(head.ID)
				defer cancel()
				answerCall(conn, head.ID, handler, request.WithContext(call))
			}()
		default:
			return fmt.Errorf("unknown call frame of kind %d", kind)
		}
	}
}

// openCalls sends a link's signs of life.
type openCalls struct {
	mu    sync.Mutex
	count int
	next  *time.Timer
}

func newOpenCalls(conn *Conn) *openCalls {
	o := new(openCalls)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.next = time.AfterFunc(workingEvery, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.count > 0 && conn.Send(kindWorking, nil) == nil {
			o.next.Reset(workingEvery)
		}
	})
	return o
}

// add counts calls that begin or end. An answer is a sign of life too.
func (o *openCalls) add(calls int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch o.count += calls; {
	case o.count == 0:
		o.next.Stop()
	case o.count == calls || calls < 0:
		o.next.Reset(workingEvery)
	}
}

func answerCall(conn *Conn, id uint64, handler http.Handler, request *http.Request) {
	defer crash.OnPanic()
	w := &callResponse{header: http.Header{}, status: http.StatusOK}
	handler.ServeHTTP(w, request)
	_ = conn.Send(kindResponse, &callHead{ID: id, Status: uint16(w.status), Headers: flatten(w.header)}, w.Bytes()) // A broken link shows when it is read.
}

// A callResponse implements http.ResponseWriter.
type callResponse struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *callResponse) Header() http.Header    { return r.header }
func (r *callResponse) WriteHeader(status int) { r.status = status }
