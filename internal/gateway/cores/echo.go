package cores

import (
	"fmt"
	"os"
	"syscall"
)

// An Echo sends itself a byte, which queues behind every goroutine and socket that is ready. The runtime looks at sockets
// and pipes only when it has no goroutine to run, or every 10 ms. A timer, or runtime.Gosched, would come back before that.
type Echo struct{ in, out *os.File }

// NewEcho returns an echo for one goroutine.
func NewEcho() (*Echo, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("measure the load: %w", err)
	}
	return &Echo{in, out}, nil
}

// Wait returns when the byte has come back. It cannot fail, since the pipe is open and empty.
func (e *Echo) Wait() {
	b, sent := []byte{0}, false
	raw, _ := e.in.SyscallConn()
	_ = raw.Read(func(fd uintptr) bool {
		if sent = !sent; sent {
			_, _ = e.out.Write(b)
		} else {
			_, _ = syscall.Read(int(fd), b)
		}
		return !sent
	})
}

// Close closes the pipe.
func (e *Echo) Close() { _, _ = e.in.Close(), e.out.Close() }
