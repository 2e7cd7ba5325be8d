package fastget

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// A part of a body up to inlineBytes is copied behind the head, which costs less than a vectored write.
const inlineBytes = 32 << 10

var (
	responses = sync.Pool{New: func() any { return &response{header: http.Header{}} }}
	// A response takes a buffer only to write, not while it waits.
	buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// A response implements http.ResponseWriter.
type response struct {
	to     io.Writer
	header http.Header
	status int
	held   []byte // a body of unknown length
	// owed is how much of the body is still to come, once the head is sent.
	owed int64
	sent bool
	err  error
}

// answer serves one request. After an error the connection is of no more use.
func answer(to io.Writer, h http.Handler, r *http.Request) error {
	w := responses.Get().(*response)
	w.to = to
	h.ServeHTTP(w, r)
	err := w.finish()
	clear(w.header)
	*w = response{header: w.header}
	responses.Put(w)
	return err
}

func (w *response) Header() http.Header    { return w.header }
func (w *response) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	switch {
	case w.bodiless():
		return 0, http.ErrBodyNotAllowed
	case w.header["Content-Length"] == nil:
		w.held = append(w.held, p...)
	default:
		w.send(p)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(p), nil
}

func (w *response) bodiless() bool {
	return w.status == http.StatusNoContent || w.status == http.StatusNotModified
}

func (w *response) finish() error {
	if w.WriteHeader(http.StatusOK); w.bodiless() {
		delete(w.header, "Content-Length")
	} else if w.header["Content-Length"] == nil {
		w.header["Content-Length"] = []string{strconv.Itoa(len(w.held))}
	}
	if !w.sent {
		w.send(w.held)
	}
	if w.err == nil && w.owed > 0 {
		return io.ErrShortWrite
	}
	return w.err
}

func (w *response) send(part []byte) {
	b := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(b)
	if b.Reset(); !w.sent {
		w.sent = true
		w.owed, _ = strconv.ParseInt(w.header.Get("Content-Length"), 10, 64)
		w.writeHead(b)
	}
	if w.owed -= int64(len(part)); w.owed < 0 {
		w.err = http.ErrContentLength
	}
	switch {
	case w.err != nil:
	case len(part) <= inlineBytes:
		b.Write(part)
		_, w.err = w.to.Write(b.Bytes())
	default:
		_, w.err = (&net.Buffers{b.Bytes(), part}).WriteTo(w.to)
	}
}

func (w *response) writeHead(b *bytes.Buffer) {
	line := strconv.AppendInt(append(b.AvailableBuffer(), "HTTP/1.1 "...), int64(w.status), 10)
	line = append(append(append(line, ' '), http.StatusText(w.status)...), "\r\nDate: "...)
	b.Write(append(time.Now().UTC().AppendFormat(line, http.TimeFormat), "\r\n"...))
	_ = w.header.Write(b) // A buffer cannot fail.
	b.WriteString("\r\n")
}
