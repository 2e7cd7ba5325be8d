package readers

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// The kernel's queue is kept to what is accepted in kernelWait, but has room for shortestBacklog.
	kernelWait, shortestBacklog = 250 * time.Millisecond, 32
	// The kernel has a limit of its own, which is usually lower.
	longestBacklog = 1 << 16
)

// A kernelQueue is a listener's queue of connections that have not been accepted.
type kernelQueue interface {
	length() int
	// limit has the kernel ignore callers while so many wait. Those that wait already stay.
	limit(backlog int)
}

// KeepFresh keeps the kernel's queue of a listener short while callers come faster than they are accepted, until ctx ends.
// That queue is first in, first out, so once it outlasts their patience, all the CPU goes to callers who have left.
// A caller that finds it full costs this process nothing, and its own kernel tries again. See journal/bugs/overload/dead-callers-fill-the-kernels-queue.md.
func KeepFresh(ctx context.Context, l net.Listener) net.Listener {
	counted := &countingListener{Listener: l}
	if queue := kernelQueueOf(l); queue != nil {
		go keepShort(ctx, queue, &counted.accepted)
	}
	return counted
}

type countingListener struct {
	net.Listener
	accepted atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	defer l.accepted.Add(1)
	return l.Listener.Accept()
}

func keepShort(ctx context.Context, queue kernelQueue, accepted *atomic.Int64) {
	queue.limit(longestBacklog) // The socket may have outlived a gateway that had shortened it.
	backlog, last, wasLong := longestBacklog, time.Now(), false
	pace.Repeat(ctx, kernelWait, func() {
		inTime := max(int(float64(accepted.Swap(0))*kernelWait.Seconds()/time.Since(last).Seconds()), shortestBacklog)
		length, was := queue.length(), backlog
		switch {
		case length > inTime && wasLong: // One look may have met a burst, or the end of a pause.
			backlog = inTime
		case length < backlog/2:
			backlog = min(2*backlog, longestBacklog)
		}
		last, wasLong = time.Now(), length > inTime
		if backlog != was {
			queue.limit(backlog)
		}
	})
}
