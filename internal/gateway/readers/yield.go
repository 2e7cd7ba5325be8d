package readers

import (
	"fmt"
	"os"
	"syscall"
)

// A yielder waits for a core with nothing else to run, by sending itself a byte. The runtime looks at sockets
// and pipes only when it has no goroutine to run, or every 10 ms. runtime.Gosched would come back before that.
type yielder struct {
	in, out *os.File
	raw     syscall.RawConn
}

func newYielder() (*yielder, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("pace viewers' requests: %w", err)
	}
	raw, _ := in.SyscallConn() // It fails only for a nil file.
	return &yielder{in, out, raw}, nil
}

// yield cannot fail, since the pipe is open and empty.
func (y *yielder) yield() {
	b, sent := []byte{0}, false
	_ = y.raw.Read(func(fd uintptr) bool {
		if !sent {
			_, _ = y.out.Write(b)
			sent = true
			return false
		}
		_, _ = syscall.Read(int(fd), b)
		return true
	})
}

func (y *yielder) close() { _, _ = y.in.Close(), y.out.Close() }
