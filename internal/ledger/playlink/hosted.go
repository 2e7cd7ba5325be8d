package playlink

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/transport"
)

// A caller is where an answer goes. The zero value is the node itself, which wants none.
type caller struct {
	writeBatcher *writeBatcher
	conn         *transport.Conn
	ref          ref
	// own is for a command of the node itself. It is called once, with nil if the result is not known, and must not block.
	own func(*playlist.Result)
	// refusal, if set, is the result of a command that is not proposed.
	refusal []byte
}

// tell leaves a frame for the write batcher's next round.
func (c *caller) tell(kind transport.Kind, payload ...[]byte) {
	if kind == kindCurrent && c.refusal != nil {
		kind, payload = kindResult, [][]byte{c.refusal}
	}
	if c.conn != nil {
		c.writeBatcher.hold(c.conn, kind, &c.ref, payload...)
	} else if c.own != nil && kind == kindRetry {
		c.own(nil)
	}
}

// A subscription is the gateways that watch one channel.
type subscription struct {
	watchers []caller
	// pushed is how far they have been sent it.
	pushed playview.Cursor
}

// hosted is one playlist group on a ledger node. It pushes changes while it applies them,
// so on each link they come before the answer to any later command or read index request.
type hosted struct {
	server   *Server
	id       raft.GroupID
	proposer *proposer
	// These are the machine's.
	clock, restoreEpoch atomic.Uint64
	// tries has a channel for each encoded command of commitIf that is on its way.
	tries sync.Map
	// priorities has, by channel, each that is not 0, as of its last lease at this node.
	priorities sync.Map

	mu            sync.Mutex
	machine       *playlist.Machine
	roster        playlist.Roster
	subscriptions map[string]*subscription
	watching      map[*transport.Conn]map[string]struct{}
	// chronicle, if set, is told of the machine's broadcasts.
	chronicle     func(*v1.BroadcastRecord)
	keepChronicle func()
}

func newHosted(s *Server, index int) *hosted {
	id := raft.GroupID(index + 1)
	return &hosted{
		server: s, id: id, proposer: newProposer(s, id), machine: playlist.NewMachine(),
		subscriptions: map[string]*subscription{}, watching: map[*transport.Conn]map[string]struct{}{},
	}
}

// publish shows what the machine's clock says to those who do not hold its lock.
func (g *hosted) publish() {
	g.clock.Store(uint64(g.machine.Now()))
	g.restoreEpoch.Store(g.machine.RestoreEpoch())
	epoch, elapsed := g.machine.Due()
	g.proposer.timer.Store(&timer{epoch, elapsed})
}

// Apply implements raft.Machine.
func (g *hosted) Apply(entry []byte) any {
	g.mu.Lock()
	defer g.mu.Unlock()
	outcome, err := g.machine.ApplyEntry(entry)
	if err != nil {
		return err
	}
	for _, channel := range outcome.Changed {
		g.push(channel)
	}
	if outcome.ShowedGap {
		g.noteGap()
	}
	for _, delivered := range outcome.Delivered {
		g.server.OnDelivered(delivered)
	}
	for _, channel := range outcome.Started {
		g.server.Started(channel)
	}
	for _, session := range outcome.Sessions {
		g.server.SessionShown(session)
	}
	for _, news := range outcome.EndedUploaders {
		g.server.UploaderEnded(news)
	}
	for _, adoption := range outcome.Adopted {
		g.server.Adopted(adoption)
	}
	g.publish()
	return &outcome
}

// Freeze implements raft.Machine.
func (g *hosted) Freeze() func(io.Writer) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	write, keep := g.machine.Freeze(), g.keepChronicle
	return func(w io.Writer) error {
		if keep != nil {
			keep()
		}
		return write(w)
	}
}

// Restore implements raft.Machine.
func (g *hosted) Restore(snapshot []byte) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.machine.Restore(snapshot); err != nil {
		return err
	}
	g.watchBroadcasts()
	for channel := range g.subscriptions {
		g.push(channel)
	}
	g.publish()
	return nil
}

func (g *hosted) push(channel string) {
	a := g.subscriptions[channel]
	if a == nil {
		return
	}
	var change []byte
	if change, a.pushed = g.machine.Since(channel, a.pushed); change == nil {
		return
	}
	changesPushed.Add(float64(len(a.watchers)))
	for i := range a.watchers {
		a.watchers[i].tell(kindChange, change)
	}
}

// watch sends what the gateway lacks of a channel, if that exists, and then each change.
func (g *hosted) watch(conn *transport.Conn, r *watchRequest) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forget(conn, r.Channel)
	if len(g.watching[conn]) >= maxWatches {
		return fmt.Errorf("the gateway watches more than %d channels of playlist group %d", maxWatches, g.id)
	}
	if g.watching[conn] == nil {
		g.watching[conn] = map[string]struct{}{}
	}
	g.watching[conn][r.Channel] = struct{}{}
	a := g.subscriptions[r.Channel]
	if a == nil {
		a = new(subscription)
		g.subscriptions[r.Channel] = a
	}
	watcher := caller{writeBatcher: g.server.writeBatcher, conn: conn, ref: r.ref}
	a.watchers = append(a.watchers, watcher)
	if change, end := g.machine.Since(r.Channel, r.Have); change != nil {
		a.pushed = end
		changesPushed.Inc()
		watcher.tell(kindChange, change)
	}
	return nil
}

func (g *hosted) unwatch(conn *transport.Conn, channel string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forget(conn, channel)
}

func (g *hosted) leave(conn *transport.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for channel := range g.watching[conn] {
		g.forget(conn, channel)
	}
	delete(g.watching, conn)
}

func (g *hosted) forget(conn *transport.Conn, channel string) {
	delete(g.watching[conn], channel)
	if a := g.subscriptions[channel]; a != nil {
		a.watchers = slices.DeleteFunc(a.watchers, func(w caller) bool { return w.conn == conn })
		if len(a.watchers) == 0 {
			delete(g.subscriptions, channel)
		}
	}
}

func (g *hosted) summaries() []playlist.Summary {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.Summaries()
}
