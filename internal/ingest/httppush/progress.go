package httppush

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/push"
)

// A progress tells a publisher that its segment is getting somewhere: bytes are arriving, or the
// position is open. A gateway that cannot reach the ledger stays silent, and so is left.
type progress struct {
	body            io.Reader
	arrived, opened atomic.Bool

	mu    sync.Mutex
	w     http.ResponseWriter // nil once stopped
	timer *time.Timer
}

func startProgress(w http.ResponseWriter, body io.Reader) *progress {
	p := &progress{w: w, body: body}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timer = time.AfterFunc(push.FirstProgress, p.tick)
	return p
}

// Read reads the request's body.
func (p *progress) Read(data []byte) (int, error) {
	n, err := p.body.Read(data)
	p.arrived.Store(true)
	return n, err
}

func (p *progress) open() { p.opened.Store(true) }

func (p *progress) tick() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.w == nil {
		return
	}
	if p.arrived.Swap(false) || p.opened.Load() {
		p.w.WriteHeader(http.StatusProcessing)
	}
	p.timer.Reset(push.NextProgress)
}

// stop hands the reply back to the handler.
func (p *progress) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.w = nil
	p.timer.Stop()
}
