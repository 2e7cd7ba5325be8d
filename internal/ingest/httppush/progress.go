package httppush

import (
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/push"
)

// endWithin is how long a publisher has to end its body, once the answer is ready. After that it loses the connection.
const endWithin = 500 * time.Millisecond

// A progress tells a publisher who is owed an answer that its segment is getting somewhere: its first bytes
// are arriving, or the position is open. A gateway that cannot reach the ledger stays silent, and so is left.
type progress struct {
	server *server
	body   io.Reader
	// arrived says that bytes have come since the last heartbeat, and endless that the publisher has not said where they end.
	arrived, endless atomic.Bool
	// received counts the body's bytes, and is negative once it has ended.
	received atomic.Int64

	mu    sync.Mutex
	w     http.ResponseWriter // nil once stopped
	timer *time.Timer
	// channel is set once the pipeline has the segment.
	channel string
	opened  bool
	// trailerDue is the nominal end of a segment that is still arriving.
	trailerDue time.Time
}

func (s *server) startProgress(w http.ResponseWriter, r *http.Request) *progress {
	p := &progress{server: s, w: w, body: r.Body}
	p.endless.Store(r.ContentLength < 0)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timer = time.AfterFunc(push.Heartbeat, p.tick)
	return p
}

// Read reads the request's body, a little at a time, because net/http fills all of a buffer from a chunk before it returns.
func (p *progress) Read(data []byte) (int, error) {
	const step = 16 << 10
	n, err := p.body.Read(data[:min(len(data), step)])
	p.received.Add(int64(n))
	if p.arrived.Store(true); err != nil {
		p.received.Store(-1)
		p.endless.Store(false)
	}
	return n, err
}

// submitted notes that the pipeline has the segment, of which so much is still to come.
func (p *progress) submitted(channel string, toCome time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.channel = channel; toCome > 0 {
		p.trailerDue = time.Now().Add(toCome)
	}
}

// open answers a header.
func (p *progress) open() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.opened = true; p.w != nil && !p.trailerDue.IsZero() {
		p.sendOpened()
	}
}

// sendOpened gives a sign, and times the next: the early one, or else when a slow link may be holding up the trailer.
func (p *progress) sendOpened() {
	next := push.Heartbeat
	switch left := time.Until(p.trailerDue); {
	case left > push.EarlySign+push.TrailerHeartbeat:
		next = left - push.EarlySign
		p.w.Header()[push.HeaderNextSign] = []string{strconv.FormatInt(next.Milliseconds(), 10)}
		defer delete(p.w.Header(), push.HeaderNextSign)
	case left > 0:
		next = left + push.TrailerHeartbeat
	}
	p.send(push.Opened)
	p.timer.Reset(next)
}

func (p *progress) trailerCame() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.trailerDue = (time.Time{}); p.w != nil {
		p.timer.Reset(push.TrailerHeartbeat)
	}
}

func (p *progress) tick() {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.w == nil:
		return
	case p.opened:
		p.sendOpened()
		return
	case p.channel == "" && p.arrived.Swap(false):
		p.sign()
	case p.channel != "" && p.server.gateway.InTouch(p.channel):
		// The publisher must not take a wait for silence. It goes on feeding any gateway that has the position.
		p.w.WriteHeader(http.StatusProcessing)
	}
	p.timer.Reset(push.Heartbeat)
}

func (p *progress) send(state string) {
	p.server.showClock(p.w)
	p.w.Header()[push.HeaderProgress] = []string{state}
	p.sign()
	delete(p.w.Header(), push.HeaderProgress)
}

func (p *progress) sign() {
	if bytes := p.received.Load(); bytes > 0 {
		p.w.Header()[push.HeaderReceived] = []string{strconv.FormatInt(bytes, 10)}
		defer delete(p.w.Header(), push.HeaderReceived)
	}
	p.w.WriteHeader(http.StatusProcessing)
}

// stop hands the reply back to the handler. Over HTTP/1.1, net/http and most proxies hold a final
// reply until the request's body has ended, but pass an interim one at once. So that asks for the end.
func (p *progress) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.w != nil && p.endless.Load() {
		p.send(push.Answered)
		_ = http.NewResponseController(p.w).SetReadDeadline(time.Now().Add(endWithin))
	}
	p.w = nil
	p.timer.Stop()
}
