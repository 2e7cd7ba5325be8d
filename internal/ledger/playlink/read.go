package playlink

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// lazyTicks is how long a blocked read goes unproven before it gets a read index request of its own.
	lazyTicks = int(250 * time.Millisecond / clientTick)
	// A playlist that nobody has read for idleTicks is dropped, by a sweep every sweepTicks.
	idleTicks  = int(10 * time.Second / clientTick)
	sweepTicks = int(2 * time.Second / clientTick)
	maxReaders = 1 << 17
)

// copies is the reading half of a remote, under the same lock.
//
// A read is proven by the leader's answer to any request sent after the read began,
// because the changes that were committed before then come first on the link.
type copies struct {
	watches   map[string]*watch
	watchByID map[uint64]*watch
	readers   int
	unproven  []*reader // oldest first; may hold some that have given up

	firstID   uint64 // of the requests to this leader
	wanted    uint64 // an answer after this id is all that some read still waits for; 0 if none
	readIndex uint64 // the one in flight, or 0
}

// A watch is this gateway's copy of one playlist.
type watch struct {
	channel string
	id      uint64
	view    *playview.View // nil if the channel has never broadcast, or nothing has come yet
	readers []*reader
	used    int // the tick of the last read
}

type reader struct {
	watch  *watch // nil once it is finished
	index  int    // in watch.readers
	reach  playview.Cursor
	after  uint64 // the last id when the read began
	began  int    // tick
	proven bool
	view   *playview.View
	done   chan error
}

// content reports whether the copy, if it is current, answers the read.
func (r *reader) content() bool {
	v := r.watch.view
	return v == nil || v.Ended || v.End().Compare(r.reach) >= 0
}

// reachFor returns the point after the position that a read waits for, if any.
func reachFor(wait *proof.Position) playview.Cursor {
	if wait == nil {
		return playview.Cursor{}
	}
	return playview.Cursor{Position: max(*wait+1, *wait)} // The last position must not wrap to the first.
}

// readFor is the read that answers a fetch.
func (c *Client) readFor(ctx context.Context, channel string, reach playview.Cursor) (*playview.View, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	return c.group(channel).readForViewer(ctx, channel, reach)
}

// readForViewer is readTo, but shows every gap that is due.
func (g *remote) readForViewer(ctx context.Context, channel string, reach playview.Cursor) (*playview.View, error) {
	if err := g.awaitMark(ctx); err != nil {
		return nil, err
	}
	for {
		// A restarted group may have only wall clocks to say whether a gap is due. It soon hears from that position's gateway, or makes the gap.
		view, err := g.readTo(ctx, channel, reach)
		if err != nil || view.Next() >= view.Undated {
			return view, err
		} else if !pace.Sleep(ctx, gapReportEvery) {
			return nil, ctx.Err()
		}
	}
}

// readTo waits until the playlist has all that is behind reach.
func (g *remote) readTo(ctx context.Context, channel string, reach playview.Cursor) (*playview.View, error) {
	if len(channel) > playlist.MaxNameBytes {
		return nil, playview.ErrUnknownChannel
	}
	r := &reader{reach: reach, done: make(chan error, 1)}
	if err := g.addReader(channel, r); err != nil {
		return nil, err
	}
	select {
	case err := <-r.done:
		return r.view, err
	case <-ctx.Done():
		g.mu.Lock()
		defer g.mu.Unlock()
		if r.watch != nil {
			g.finish(r, ctx.Err())
		}
		return nil, ctx.Err()
	}
}

func (g *remote) addReader(channel string, r *reader) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	w := g.watches[channel]
	switch {
	case g.down:
		return ErrUnavailable
	case max(g.readers, len(g.unproven)) >= maxReaders, w == nil && len(g.watches) >= maxWatches:
		return errBusy
	case w == nil:
		w = &watch{channel: channel}
		g.watches[channel] = w
		watchedChannels.Inc()
		g.subscribe(w)
	}
	r.watch, r.index, r.after, r.began = w, len(w.readers), g.lastID, g.ticks
	w.readers, g.unproven = append(w.readers, r), append(g.unproven, r)
	g.readers++
	g.review(r)
	return nil
}

// review answers a read if it can, or hurries its proof if that is all it lacks.
func (g *remote) review(r *reader) {
	switch {
	case !r.content():
	case !r.proven:
		g.wanted = max(g.wanted, r.after)
		g.requestReadIndex()
	case r.watch.view == nil:
		g.finish(r, playview.ErrUnknownChannel)
	default:
		r.view = r.watch.view
		g.finish(r, nil)
	}
}

func (g *remote) finish(r *reader, err error) {
	w := r.watch
	last := len(w.readers) - 1
	moved := w.readers[last]
	w.readers[r.index], moved.index = moved, r.index
	w.readers[last] = nil
	w.readers, w.used, r.watch = w.readers[:last], g.ticks, nil
	g.readers--
	r.done <- err
}

// prove takes the leader's answer to request id.
func (g *remote) prove(id uint64) {
	if id < g.firstID {
		return
	}
	if id >= g.readIndex {
		g.readIndex = 0
	}
	if id > g.wanted {
		g.wanted = 0
	}
	for len(g.unproven) > 0 && g.unproven[0].after < id {
		r := g.unproven[0]
		g.unproven[0], g.unproven = nil, g.unproven[1:]
		if r.proven = true; r.watch != nil {
			g.review(r)
		}
	}
	g.requestReadIndex()
}

// requestReadIndex sends a read index request if one is wanted, as soon as the last is answered.
func (g *remote) requestReadIndex() {
	if g.wanted == 0 || g.readIndex != 0 || g.leader == nil {
		return
	}
	r := g.nextRef()
	g.readIndex = r.ID
	g.send(kindReadIndex, &r)
	readIndexesSent.Inc()
}

// askForAnswer has a read index request sent, unless one is on its way.
func (g *remote) askForAnswer() {
	g.wanted = max(g.wanted, 1)
	g.requestReadIndex()
}

func (g *remote) changed(id uint64, change *playview.Change) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	w := g.watchByID[id]
	if w == nil {
		return nil
	}
	view, ok := change.Merge(w.view)
	if !ok {
		w.view = nil
		return errors.New("a playlist's change does not follow on from the last; fetching it again")
	}
	w.view = view
	for _, r := range slices.Backward(w.readers) { // Backwards, since finish moves the last one.
		g.review(r)
	}
	return nil
}

func (g *remote) subscribe(w *watch) {
	r := watchRequest{ref: g.nextRef(), Channel: w.channel, Have: endOf(w.view)}
	delete(g.watchByID, w.id)
	w.id, g.watchByID[r.ID] = r.ID, w
	g.send(kindWatch, &r)
}

func (g *remote) rewatch() {
	for _, w := range g.watches {
		g.subscribe(w)
	}
	g.firstID, g.readIndex = g.lastID+1, 0
}

func (g *remote) tickCopies() {
	if len(g.unproven) > 0 && g.ticks-g.unproven[0].began >= lazyTicks {
		g.wanted = max(g.wanted, g.unproven[0].after)
	}
	g.requestReadIndex()
	if g.ticks%sweepTicks != 0 {
		return
	}
	for _, w := range g.watches {
		if len(w.readers) == 0 && g.ticks-w.used >= idleTicks {
			g.send(kindUnwatch, &watchRequest{ref: ref{Group: g.index}, Channel: w.channel})
			g.drop(w)
		}
	}
}

func (g *remote) drop(w *watch) {
	delete(g.watches, w.channel)
	delete(g.watchByID, w.id)
	watchedChannels.Dec()
}

// dropCopies is for an outage, in which they have no readers.
func (g *remote) dropCopies() {
	for _, w := range g.watches {
		g.drop(w)
	}
}

func (g *remote) failReads() {
	for _, w := range g.watches {
		for len(w.readers) > 0 {
			g.finish(w.readers[0], ErrUnavailable)
		}
	}
	g.unproven, g.wanted = nil, 0
	g.wakeMarkWaiters()
}
