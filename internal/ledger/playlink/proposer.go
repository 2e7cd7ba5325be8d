package playlink

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/transport"
)

const (
	// tickInterval is the most time between a group's log entries.
	tickInterval = 100 * time.Millisecond
	// stallLimit is the longest step of a group's clock. A leader that was stopped for longer begins a new epoch.
	stallLimit = time.Second

	maxQueued   = 1 << 14
	maxInFlight = 64
)

// A proposer turns one group's commands, and the passing of time, into log entries.
type proposer struct {
	server *Server
	id     raft.GroupID
	leases *leases
	demand demandTable

	mu          sync.Mutex
	commands    []*pb.Command
	callers     []caller
	readIndexes []caller
	// due says that the next round will call flush. flushed is when that last had an entry to propose.
	due     bool
	flushed time.Duration
	// proposed is epoch, as of the last entry.
	proposed epoch

	inFlight atomic.Int32
	// broken is the last epoch of which a batch may have been lost.
	broken atomic.Uint64
	epoch  epoch // flush's alone
	timer  atomic.Pointer[timer]
}

// A timer is when the machine, as it has been applied here, next has something to do.
type timer struct {
	epoch   uint64
	elapsed playview.Time
}

type epoch struct {
	id, term    uint64
	clocks      uint64 // how many the node had learned
	began, last time.Duration
}

func newProposer(s *Server, id raft.GroupID) *proposer {
	p := &proposer{server: s, id: id}
	p.timer.Store(new(timer))
	p.leases = &leases{holders: s, submit: p.submit, waiting: map[place][]*waiter{}}
	return p
}

func (p *proposer) submit(c caller, cmd *pb.Command) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.commands) >= maxQueued {
		c.tell(kindRetry)
		return
	}
	p.commands, p.callers = append(p.commands, cmd), append(p.callers, c)
	p.schedule()
}

func (p *proposer) readIndex(c caller) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.readIndexes) >= maxQueued {
		c.tell(kindRetry)
		return
	}
	readIndexesTaken.Inc()
	p.readIndexes = append(p.readIndexes, c)
	p.schedule()
}

// poll keeps the clock of an idle group going, and tends to those who wait for a position.
func (p *proposer) poll(leading bool) {
	p.retry(p.leases.poll(time.Now()))
	p.mu.Lock()
	defer p.mu.Unlock()
	if leading && p.tickDue() {
		p.schedule()
	}
}

// tickDue reports whether time alone calls for an entry.
func (p *proposer) tickDue() bool {
	now := p.server.now()
	return now-p.flushed > tickInterval-pollInterval/2 || p.behind(now) && !p.behind(p.proposed.last)
}

// behind reports whether the machine may lack something, such as a gap, that was due by then.
func (p *proposer) behind(then time.Duration) bool {
	t, e := p.timer.Load(), &p.proposed
	return t.epoch != e.id || playview.Time(0).Add(then-e.began) >= t.elapsed
}

func (p *proposer) schedule() {
	if !p.due {
		p.due = true
		p.server.scheduleRound()
	}
}

// flush proposes all that is queued, or a tick. An entry that commits proves as much as a read index request
// does, so read index requests need a round of their own only when there is no entry. No read is answered ahead of a gap that is due.
func (p *proposer) flush(r *round) {
	term := p.server.proposingTerm(p.id)
	p.mu.Lock()
	if !p.due {
		p.mu.Unlock()
		return
	}
	commands, callers, readIndexes := p.commands, p.callers, p.readIndexes
	entry := len(commands) > 0 || p.tickDue() || len(readIndexes) > 0 && (term != p.epoch.term || p.behind(p.server.now()))
	p.commands, p.callers = make([]*pb.Command, 0, len(commands)), make([]caller, 0, len(callers))
	if p.due, p.readIndexes = false, nil; entry {
		p.flushed = p.server.now()
	}
	p.mu.Unlock()

	p.server.rounds.count(callers, readIndexes)
	if !entry {
		p.confirm(r, readIndexes)
		return
	}
	for term != 0 && p.inFlight.Load() < maxInFlight {
		n := min(len(commands), playlist.MaxCommands)
		p.propose(r, term, commands[:n], slices.Clip(callers[:n]), readIndexes)
		if commands, callers, readIndexes = commands[n:], callers[n:], nil; len(commands) == 0 {
			break
		}
	}
	p.mu.Lock()
	p.proposed = p.epoch
	p.mu.Unlock()
	p.retry(append(callers, readIndexes...))
}

func (p *proposer) confirm(r *round, readIndexes []caller) {
	r.add()
	p.server.node.ReadIndex(p.id, func(err error) {
		defer r.done()
		if err != nil {
			p.retry(readIndexes)
			return
		}
		tellAll(readIndexes, kindCurrent)
	})
}

func (p *proposer) retry(callers []caller) {
	if len(callers) > 0 {
		tellAll(callers, kindRetry)
		p.server.writeBatcher.deliver()
	}
}

func tellAll(callers []caller, kind transport.Kind) {
	for i := range callers {
		callers[i].tell(kind)
	}
}

func (p *proposer) propose(r *round, term uint64, commands []*pb.Command, callers, readIndexes []caller) {
	learned, now := p.server.clocks.count(), p.server.now()
	e := &p.epoch
	begins := e.term != term || e.clocks != learned || now-e.last > stallLimit || p.broken.Load() == e.id
	if begins {
		*e = epoch{id: rand.Uint64() | 1, term: term, clocks: learned, began: now}
	}
	e.last = now
	batch := &pb.Batch{Version: p.server.ActiveVersion(), Epoch: e.id, Begins: begins, Elapsed: uint64((now - e.began).Milliseconds()), Commands: commands}
	batch.Restored = p.server.groups[p.id-1].owedLeap().Proto()
	date := p.server.calendar.agreed()
	batch.Hour, batch.UnixMs = uint32(date/time.Hour.Milliseconds()), uint64(date)
	p.server.clocks.stamp(now, batch)

	id := e.id
	p.inFlight.Add(1)
	r.add()
	p.server.node.Propose(p.id, playlist.Encode(batch), func(result any, err error) {
		defer r.done()
		p.inFlight.Add(-1)
		outcome, _ := result.(*playlist.Outcome)
		if err != nil || outcome.Void {
			p.broken.Store(id)
			p.retry(append(callers, readIndexes...))
			return
		}
		commitSeconds.Observe((p.server.now() - now).Seconds())
		p.server.shedder.noteEntry(p.server.now()-r.dueAt, commands, outcome.Results)
		commandsApplied.Add(float64(len(callers)))
		p.demand.answer(time.Now(), term, batch.Version, commands, outcome.Results)
		p.answer(commands, callers, outcome.Results)
		tellAll(readIndexes, kindCurrent)
	})
}

func (p *proposer) answer(commands []*pb.Command, callers []caller, results []playlist.Result) {
	now := time.Now()
	for i, c := range callers {
		if c.own != nil {
			c.own(&results[i])
		}
		if c.conn == nil {
			continue
		}
		wait, freed := p.leases.note(now, c, commands[i], &results[i])
		tellAll(freed, kindRetry)
		if wait {
			opensHeld.Inc()
			c.writeBatcher.hold(c.conn, kindCurrent, &ref{Group: c.ref.Group}) // Or an idle gateway would take the wait for an outage.
		} else {
			c.tell(kindResult, results[i].Encode())
		}
	}
}
