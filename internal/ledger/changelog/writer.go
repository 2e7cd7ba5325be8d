package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// maxWaitingBytes bounds the lines that wait for a disk that has hung. It is some hours of a large network's.
const maxWaitingBytes = 64 << 20

// stopPatience is how long a write may have been out when the node is stopping. The ledger's own log has its lines.
const stopPatience = 10 * time.Second

var errHung = errors.New("its disk has hung")

type file interface {
	io.WriteCloser
	Sync() error
}

// A writer appends to a file and syncs it on a goroutine of its own, so that a disk that hangs holds up only those who ask for it.
type writer struct {
	file file
	// failed is closed once err is set.
	failed chan struct{}
	closed chan struct{}

	mu sync.Mutex
	// out is the batch that the disk has, and next the one that gathers meanwhile. Either may be nil.
	out, next *batch
	err       error
}

type batch struct {
	text  []byte
	began time.Time
	// synced is closed if the text reaches the disk.
	synced chan struct{}
}

func newWriter(f file) *writer {
	return &writer{file: f, failed: make(chan struct{}), closed: make(chan struct{})}
}

func (w *writer) write(text string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return
	}
	if w.next == nil {
		w.next = &batch{synced: make(chan struct{})}
	}
	if w.next.text = append(w.next.text, text...); len(w.next.text) > maxWaitingBytes {
		w.fail(errHung)
	} else if w.out == nil {
		w.flush()
	}
}

// flush hands the next batch to the disk. It needs the lock.
func (w *writer) flush() {
	b := w.next
	if w.out, w.next = b, nil; b == nil {
		return
	}
	b.began = time.Now()
	go func() {
		_, err := w.file.Write(b.text)
		if err == nil {
			err = w.file.Sync()
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if err != nil {
			w.fail(err)
		} else if w.err == nil {
			close(b.synced)
			w.flush()
		}
	}()
}

func (w *writer) fail(err error) {
	if w.err == nil {
		w.err = fmt.Errorf("could not write the change log: %w", err)
		close(w.failed)
	}
}

// Sync returns once all that was appended is on the disk. It may run beside Append.
func (w *writer) Sync() error { return w.Await(context.Background()) }

// Await is Sync for a caller that may leave.
func (w *writer) Await(ctx context.Context) error {
	w.mu.Lock()
	last := cmp.Or(w.next, w.out)
	w.mu.Unlock()
	if last == nil {
		return nil
	}
	select {
	case <-last.synced:
		return nil
	case <-w.failed:
		return w.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Waited returns for how long the disk has had its present write.
func (w *writer) Waited() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.out == nil {
		return 0
	}
	return time.Since(w.out.began)
}

// Run returns when ctx ends or the log fails. From then on, nobody waits for a disk that has hung.
func (w *writer) Run(ctx context.Context) error {
	select {
	case <-w.failed:
		return w.err
	case <-ctx.Done():
		go w.failIfHung()
		return nil
	}
}

func (w *writer) failIfHung() {
	for waited := w.Waited(); waited < stopPatience; waited = w.Waited() {
		select {
		case <-time.After(stopPatience - waited):
		case <-w.closed:
			return
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fail(errHung)
}

// Close syncs and closes the file.
func (w *writer) Close() error {
	defer close(w.closed)
	if err := w.Sync(); err != nil {
		go w.file.Close() // That may hang too.
		return err
	}
	return w.file.Close()
}
