// Package spool keeps a reader of the log that has stalled from stalling the node. Lines are logged under locks and
// on the ledger's applier, and journald stops reading when its disk hangs.
package spool

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	maxBytes = 1 << 20
	// The first line that the reader does not take waits for patience, and a process that ends for flushTimeout.
	patience, flushTimeout = 20 * time.Millisecond, 2 * time.Second
)

// Stderr is the process's standard error.
var Stderr = New(os.Stderr)

// A Writer passes lines on in order, and does not wait for a reader that is behind. It drops those that come while maxBytes are waiting, and later logs how many.
type Writer struct {
	to io.Writer

	mu      sync.Mutex
	waiting bytes.Buffer
	dropped int
	// drained is closed when all has been passed on. It is nil while nothing waits.
	drained chan struct{}
}

// New returns a Writer that passes lines to another.
func New(to io.Writer) *Writer { return &Writer{to: to} }

// Write takes whole lines, and never fails. A reader that keeps up has the line on return, so that a kill loses none.
func (w *Writer) Write(line []byte) (int, error) {
	if w.add(line) {
		go w.drain()
		w.await(patience)
	}
	return len(line), nil
}

// add reports whether the line is the only one that waits.
func (w *Writer) add(line []byte) (first bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting.Len() >= maxBytes {
		w.dropped++
		return false
	}
	w.waiting.Write(line)
	if first = w.drained == nil; first {
		w.drained = make(chan struct{})
	}
	return first
}

// drain writes each line by itself, since processes that share a pipe would otherwise cut into each other's.
func (w *Writer) drain() {
	for {
		w.mu.Lock()
		lines, dropped := w.waiting.Bytes(), w.dropped
		if w.waiting, w.dropped = (bytes.Buffer{}), 0; len(lines) == 0 {
			close(w.drained)
			w.drained = nil
			w.mu.Unlock()
			return
		}
		w.mu.Unlock()
		if dropped > 0 {
			slog.Error("lines of this log were dropped, since standard error was not read", "lines", dropped)
		}
		for line := range bytes.Lines(lines) {
			_, _ = w.to.Write(line) // There is nowhere to report that.
		}
	}
}

// Flush waits for a while for all lines to be passed on.
func (w *Writer) Flush() { w.await(flushTimeout) }

func (w *Writer) await(timeout time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
