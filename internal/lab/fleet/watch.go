package fleet

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A cheat watches this many of a segment's parts. It has seen them all before it must sign the last, at any hold.
	watchedParts = 3
	// partDelay puts a part's receipt just past the shortest hold.
	partDelay = 210 * time.Millisecond
)

var watchClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}, Timeout: 3 * time.Second}

// noteParts records the receipts for parts that a message has.
func (l *link) noteParts(receipts []work.PartReceipt) {
	a := l.agent
	for _, receipt := range receipts {
		a.mu.Lock()
		meant, planned := a.intents[taskName{l.gateway, receipt.Task}]
		a.mu.Unlock()
		a.record.Write(&record.PartReceipt{
			TaskKey: l.key(receipt.Task), At: a.clock().Now() + a.RoundTrip, Output: receipt.Output, Spoiled: planned && meant.quality != record.Right,
		})
	}
}

func (a *agent) watches() bool {
	return slices.Contains([]scenario.Strategy{scenario.Watch, scenario.Delay, scenario.Bait}, a.Strategy)
}

// A watch is what a cheat has seen, as a viewer, of one attempt's parts.
type watch struct {
	mu sync.Mutex
	// folder is the URL of its parts, up to their index.
	folder string
	own    proof.Key
	// shown counts those that appeared with its own receipt. Another's would show that the job has a second copy.
	asked, shown int
	// slowest is the longest that one took to appear after its mark.
	slowest time.Duration
	// heldUntil is when the strategy Delay lets its engine make the first.
	heldUntil time.Time
}

// startWatch takes an assignment. A watch is forgotten when no part of it can come any more.
func (l *link) startWatch(assign *work.Assign) {
	a := l.agent
	if !a.watches() || !assign.InParts {
		return
	}
	h := &assign.Header
	w := &watch{own: a.id.Key(), folder: fmt.Sprintf("%s/hls/%s/%s/%d", a.gatewayNamed(l.gateway).GetUrl(), h.Channel, assign.Tasks[0].Profile.Name, h.Position)}
	for _, t := range assign.Tasks {
		name := taskName{l.gateway, t.ID}
		a.watched.Store(name, w)
		time.AfterFunc(abandonedAfter, func() { a.watched.CompareAndDelete(name, w) })
	}
}

// watchOf returns an empty one for a task that is not watched.
func (a *agent) watchOf(name taskName) *watch {
	if w, ok := a.watched.Load(name); ok {
		return w.(*watch)
	}
	return new(watch)
}

func (a *agent) watchOfOffer(offer *worker.Offer) *watch {
	return a.watchOf(taskName{offer.Gateway, offer.Task.ID})
}

// noteMark asks the gateway for the parts that a chunk finishes. It answers at the moment when each is shown.
func (l *link) noteMark(chunk *work.Chunk) {
	w, marked := l.agent.watchOf(taskName{l.gateway, chunk.Attempt}), time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; w.folder != "" && w.asked < min(int(chunk.Parts), watchedParts); w.asked++ {
		if w.asked == 0 && l.agent.Strategy == scenario.Delay {
			w.heldUntil = marked.Add(partDelay)
		}
		go w.await(w.asked, marked)
	}
}

func (w *watch) await(index int, marked time.Time) {
	response, err := watchClient.Get(fmt.Sprintf("%s.%d.ts", w.folder, index)) //nolint:noctx // The client has a timeout.
	if err != nil {
		return
	}
	took := time.Since(marked)
	defer response.Body.Close()
	served, _ := io.ReadAll(response.Body) // Less does not parse.
	_, chain, err := proof.ParsePart(served)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && chain.Receipt.Worker == w.own {
		w.shown, w.slowest = w.shown+1, max(w.slowest, took)
	}
}

// heldFor returns how much longer the strategy Delay keeps the first part from its engine.
func (w *watch) heldFor() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Until(w.heldUntil)
}

// seen reports whether all of the watched parts have appeared, and how long the slowest took.
func (w *watch) seen() (all bool, slowest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.shown == watchedParts, w.slowest
}

// judgeParts reports whether an attempt's parts all appeared, and sooner than the median attempt's. It remembers them.
func (h *habit) judgeParts(w *watch) bool {
	all, slowest := w.seen()
	h.mu.Lock()
	defer h.mu.Unlock()
	return all && belowMedian(&h.slowestPart, slowest)
}
