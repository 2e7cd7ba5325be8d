package playlink

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	maxCalls = 1 << 14
	// hintAfter is how long without a leader makes a gateway look beyond its network file.
	hintAfter = 500 * time.Millisecond
)

// remote is one playlist group as a gateway sees it.
type remote struct {
	index        uint16
	writeBatcher *writeBatcher
	clock        atomic.Uint64
	ready        atomic.Bool
	// following is nil while there is no leader.
	following atomic.Pointer[following]
	// slateless says that the leader has no slates to order.
	slateless atomic.Bool
	// cutOff is its last leader's, or nil.
	cutOff atomic.Pointer[rank.CutOff]

	mu         sync.Mutex
	leader     *transport.Conn // nil while there is none
	term       uint64
	hint       groupStatus   // the last word on who leads
	silent     time.Duration // since the leader last said that it leads
	unanswered time.Duration // for which requests have waited, with no answer to any
	down       bool          // either went on too long: everything fails at once, until a leader answers
	returned   chan struct{} // closed when down ends, and nil while it is false
	// answerTook is how long the leader took over the last command.
	answerTook time.Duration
	// copiesTerm is that of the last leader to be followed, which outlasts an outage.
	copiesTerm uint64
	ticks      int
	lastID     uint64
	calls      map[uint64]*call
	copies
	marks

	claimsMu sync.Mutex
	claims   map[place][]*Claim
}

// A call is a command that waits for its result.
type call struct {
	ref
	command []byte
	bounced bool
	// mayWait says that the leader may hold it for another gateway.
	mayWait bool
	// patient says that it outlasts an outage, for as long as its leader is followed. Its caller would only send it there again.
	patient bool
	// sent is when its last try was.
	sent   time.Time
	result playlist.Result
	done   chan error
}

func newRemote(index int, writeBatcher *writeBatcher) *remote {
	return &remote{
		index: uint16(index), writeBatcher: writeBatcher, calls: map[uint64]*call{}, claims: map[place][]*Claim{},
		copies: copies{watches: map[string]*watch{}, watchByID: map[uint64]*watch{}},
		marks:  marks{owed: map[*time.Time]struct{}{}},
	}
}

func (g *remote) nextRef() ref {
	g.lastID++
	return ref{g.index, g.lastID}
}

// send does nothing without a leader: all that matters is sent again to the next one.
func (g *remote) send(kind transport.Kind, head canon.Value, payload ...[]byte) {
	if g.leader != nil {
		g.writeBatcher.send(g.leader, kind, head, payload...)
	}
}

func (g *remote) call(ctx context.Context, cmd *pb.Command) (playlist.Result, error) {
	result, _, err := g.timedCall(ctx, cmd)
	return result, err
}

// timedCall also returns when the try that was answered had been sent.
func (g *remote) timedCall(ctx context.Context, cmd *pb.Command) (playlist.Result, time.Time, error) {
	command, err := proto.Marshal(cmd)
	if err != nil {
		return playlist.Result{}, time.Time{}, err
	}
	c := &call{command: command, mayWait: cmd.GetLease() != nil || cmd.GetOpen() != nil, patient: cmd.GetGapReport() != nil, done: make(chan error, 1)}
	if err := g.begin(c); err != nil {
		return playlist.Result{}, time.Time{}, err
	}
	select {
	case err := <-c.done:
		return c.result, c.sent, err
	case <-ctx.Done():
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.calls, c.ID)
		return playlist.Result{}, time.Time{}, ctx.Err()
	}
}

func (g *remote) begin(c *call) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.down:
		return ErrUnavailable
	case len(g.calls) >= maxCalls:
		return errBusy
	}
	g.issue(c)
	return nil
}

// issue sends a call under a new id, so that an answer to an earlier try is ignored.
func (g *remote) issue(c *call) {
	delete(g.calls, c.ID)
	c.ref, c.bounced, c.sent = g.nextRef(), false, time.Now()
	g.calls[c.ID] = c
	g.send(kindCommand, &c.ref, c.command)
}

// reissue sends calls again in their first order: all of them, or those that bounced.
func (g *remote) reissue(all bool) {
	for _, id := range slices.Sorted(maps.Keys(g.calls)) {
		if c := g.calls[id]; all || c.bounced {
			g.issue(c)
		}
	}
}

// answered takes the answer to a command or a read index request. Either one shows that the leader
// has pushed all that was committed before the request was sent.
func (g *remote) answered(conn *transport.Conn, id uint64, result playlist.Result) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if conn != g.leader {
		return
	}
	if g.unanswered = 0; g.down {
		g.endOutage()
	}
	if c := g.calls[id]; c != nil {
		delete(g.calls, id)
		if took := time.Since(c.sent); !c.mayWait || took < g.answerTook {
			g.answerTook = took
		}
		if c.result = result; result.Refusal != 0 {
			c.done <- result.Refusal
		} else {
			c.done <- nil
		}
	}
	g.prove(id)
}

// bounced notes a request that the next tick must send again.
func (g *remote) bounced(conn *transport.Conn, id uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if c := g.calls[id]; c != nil && conn == g.leader {
		c.bounced = true
	}
	if id == g.readIndex {
		g.readIndex = 0
	}
}

// observe takes a node's status. The leader with the highest term wins, so a dead
// or paused leader is left as soon as its successor speaks.
func (g *remote) observe(from *keepaliveSender, s *groupStatus) {
	conn := from.conn
	g.mu.Lock()
	defer g.mu.Unlock()
	g.clock.Store(max(g.clock.Load(), uint64(s.Clock)))
	if s.Leader != "" {
		g.hint = *s
	}
	switch {
	case s.Term == 0 || s.Term < g.term:
		if conn == g.leader {
			g.follow(nil)
		}
		return
	case conn == g.leader && s.Term == g.copiesTerm:
		g.term = s.Term // A leader that was only paused or slow still has all that it was sent.
	case s.Term > g.term || g.leader == nil:
		if g.down && (!from.knowsEpoch || s.Term < g.copiesTerm) {
			g.dropCopies() // It may have come back from a backup.
		}
		g.term, g.copiesTerm = s.Term, s.Term
		g.follow(from)
	}
	if conn != g.leader {
		return
	}
	if g.silent = 0; g.down {
		g.askForAnswer()
	} else {
		g.ready.Store(true)
	}
}

// A following is this gateway's time with one leader.
type following struct {
	*keepaliveSender
	since time.Time
}

func (g *remote) follows(p *keepaliveSender) bool {
	f := g.following.Load()
	return f != nil && f.keepaliveSender == p
}

// heardSince reports whether the leader that answered a request which was sent then still leads, and has had no cause to take this gateway for gone.
func (g *remote) heardSince(sent, now time.Time) bool {
	f := g.following.Load()
	return f != nil && !f.since.After(sent) && f.heardSince(sent, now)
}

func (g *remote) lost(conn *transport.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if conn == g.leader {
		g.follow(nil)
	}
}

// follow moves everything to a new leader, or to none. Watches go first, so that
// every answer from the new leader covers them.
func (g *remote) follow(leader *keepaliveSender) {
	if g.send(kindLeave, &ref{Group: g.index}); g.down {
		g.failCalls(false)
	}
	if g.leader = nil; leader == nil {
		g.following.Store(nil)
		return
	}
	g.leader = leader.conn
	g.following.Store(&following{leader, time.Now()})
	leaderChanges.Inc()
	g.unanswered = 0
	g.rewatch()
	g.reissue(true)
	g.requestReadIndex()
}

// tick does the group's timed work. While no leader is heard, it returns who others say leads.
func (g *remote) tick(elapsed time.Duration) (name, address string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ticks++
	g.silent += elapsed
	if g.unanswered += elapsed; len(g.calls) == 0 && g.wanted == 0 {
		g.unanswered = 0
	}
	if max(g.silent, g.unanswered) > timeout && !g.down {
		slog.Warn("no leader of a playlist group is within reach", "group", g.index+1)
		outages.Inc()
		g.beginOutage()
	}
	if g.silent > timeout {
		g.term = 0 // Terms start lower after a restore from a backup.
	}
	if g.leader != nil {
		g.reissue(false)
	}
	g.tickCopies()
	if g.silent > hintAfter {
		return g.hint.Leader, g.hint.LeaderAddress
	}
	return "", ""
}

// beginOutage keeps the watches. A leader that is only slow would be slower still if it were sent them all again.
func (g *remote) beginOutage() {
	g.down, g.returned = true, make(chan struct{})
	g.ready.Store(false)
	g.failCalls(g.leader != nil)
	g.failReads()
}

func (g *remote) failCalls(sparePatient bool) {
	maps.DeleteFunc(g.calls, func(_ uint64, c *call) bool {
		if c.patient && sparePatient {
			return false
		}
		c.done <- ErrUnavailable
		return true
	})
}

func (g *remote) endOutage() {
	close(g.returned)
	g.down, g.returned = false, nil
	g.ready.Store(true)
}

// awaitReturn sleeps for longest, or until the group is back if it is down.
func (g *remote) awaitReturn(longest time.Duration) {
	g.mu.Lock()
	returned := g.returned
	g.mu.Unlock()
	select {
	case <-returned:
	case <-time.After(longest):
	}
}

func (g *remote) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.beginOutage()
	g.dropCopies()
	g.follow(nil)
}
