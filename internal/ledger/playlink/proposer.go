package playlink

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/playlist"
	"github.com/tombola-live/tombola/internal/replica"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// tickInterval is the most time between a group's log entries. It is how late a gap can be declared.
	tickInterval = 100 * time.Millisecond
	// stallLimit is the longest step of a group's clock. A leader that was stopped for longer begins a new epoch.
	stallLimit = time.Second

	maxQueued   = 1 << 14
	maxInFlight = 64
)

// A proposer turns one group's commands, and the passing of time, into log entries.
type proposer struct {
	server *Server
	id     replica.GroupID
	claims *claims

	mu       sync.Mutex
	commands []playlist.Command
	callers  []caller
	// due says that the node will call flush. flushed is when it last did.
	due     bool
	flushed time.Duration

	inFlight atomic.Int32
	// broken is the last epoch of which a batch may have been lost.
	broken atomic.Uint64
	epoch  epoch // flush's alone
}

type epoch struct {
	id, term    uint64
	clocks      uint64 // how many the node had learned
	began, last time.Duration
}

func newProposer(s *Server, id replica.GroupID) *proposer {
	return &proposer{server: s, id: id, claims: newClaims()}
}

func (p *proposer) submit(c caller, cmd *playlist.Command) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.commands) >= maxQueued {
		c.tell(kindRetry)
		return
	}
	p.commands, p.callers = append(p.commands, *cmd), append(p.callers, c)
	p.schedule()
}

// poll keeps the clock of an idle group going, and ends claims.
func (p *proposer) poll(leading bool) {
	retry(p.claims.lapse(time.Now()))
	p.mu.Lock()
	defer p.mu.Unlock()
	if leading && p.server.now()-p.flushed > tickInterval-pollInterval/2 {
		p.schedule()
	}
}

func (p *proposer) schedule() {
	if !p.due {
		p.due = true
		p.server.node.BeforeBatch(p.flush)
	}
}

// flush proposes all that is queued, or a tick if nothing is.
func (p *proposer) flush() {
	p.mu.Lock()
	commands, callers := p.commands, p.callers
	p.commands, p.callers = make([]playlist.Command, 0, len(commands)), make([]caller, 0, len(callers))
	p.due, p.flushed = false, p.server.now()
	p.mu.Unlock()

	term := leadingTerm(p.server.node.Status(p.id))
	for term != 0 && p.inFlight.Load() < maxInFlight {
		n := min(len(commands), playlist.MaxCommands)
		p.propose(term, commands[:n], slices.Clip(callers[:n]))
		if commands, callers = commands[n:], callers[n:]; len(commands) == 0 {
			break
		}
	}
	retry(callers)
}

func retry(callers []caller) {
	for i := range callers {
		callers[i].tell(kindRetry)
	}
}

func (p *proposer) propose(term uint64, commands []playlist.Command, callers []caller) {
	learned, now := p.server.clocks.count(), p.server.now()
	e := &p.epoch
	begins := e.term != term || e.clocks != learned || now-e.last > stallLimit || p.broken.Load() == e.id
	if begins {
		*e = epoch{id: rand.Uint64() | 1, term: term, clocks: learned, began: now}
	}
	e.last = now
	batch := playlist.Batch{Epoch: e.id, Begins: begins, Elapsed: playlist.Time(0).Add(now - e.began), Commands: commands}
	p.server.clocks.stamp(now, &batch)

	id := e.id
	p.inFlight.Add(1)
	p.server.node.Propose(p.id, canon.Append(make([]byte, 0, 32+300*len(commands)), &batch), func(result any, err error) {
		p.inFlight.Add(-1)
		outcome, _ := result.(*playlist.Outcome)
		if err != nil || outcome.Void {
			p.broken.Store(id)
			retry(callers)
			return
		}
		commitSeconds.Observe((p.server.now() - now).Seconds())
		commandsApplied.Add(float64(len(callers)))
		p.answer(commands, callers, outcome.Results)
	})
}

func (p *proposer) answer(commands []playlist.Command, callers []caller, results []playlist.Result) {
	now := time.Now()
	for i, c := range callers {
		wait, freed := p.claims.note(now, c.conn, c, &commands[i], &results[i])
		retry(freed)
		if wait {
			opensHeld.Inc()
			_ = c.conn.Send(kindCurrent, &ref{Group: c.ref.Group}) // Or an idle gateway would take the wait for an outage.
		} else {
			_ = c.conn.Send(kindResult, &reply{c.ref, results[i]})
		}
	}
}
