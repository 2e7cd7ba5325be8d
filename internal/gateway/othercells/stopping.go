package othercells

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// An upload cannot be sent again, and its encoder begins each file before the last is answered. So a gateway that is stopping says so
// in the answer to the file that it finishes. It forwards the next, and the one after that goes to another gateway of its cell.

const (
	headerStopping = "Tombola-Stopping"
	uploadsPoll    = 20 * time.Millisecond
)

// Drain has other cells' gateways pass their uploads elsewhere.
func (p *Proxy) Drain() { p.isStopping.Store(true) }

// AwaitUploads follows Drain. It returns once they have done so, or ctx has ended.
func (p *Proxy) AwaitUploads(ctx context.Context) {
	for p.openUploads.Load() > 0 {
		if !pace.Sleep(ctx, uploadsPoll) {
			return
		}
	}
}

// An uploadAnswer has headerStopping if that holds when it is written.
type uploadAnswer struct {
	http.ResponseWriter
	isStopping *atomic.Bool
}

func (w uploadAnswer) noteStopping() {
	if w.isStopping.Load() {
		w.Header().Set(headerStopping, "1")
	}
}

func (w uploadAnswer) WriteHeader(status int) {
	w.noteStopping()
	w.ResponseWriter.WriteHeader(status)
}

func (w uploadAnswer) Write(data []byte) (int, error) {
	w.noteStopping()
	return w.ResponseWriter.Write(data)
}

func (w uploadAnswer) Unwrap() http.ResponseWriter { return w.ResponseWriter }
