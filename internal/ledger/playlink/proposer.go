package playlink

import (
	"context"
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
	// entrySpacing is the least time between a group's log entries. Commands that come meanwhile share one.
	entrySpacing = 4 * time.Millisecond
	// tickInterval is the most. It is how late a gap can be declared.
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
	wake   chan struct{}
	claims *claims

	mu       sync.Mutex
	commands []playlist.Command
	callers  []caller

	inFlight atomic.Int32
	// broken is the last epoch of which a batch may have been lost.
	broken atomic.Uint64
	epoch  epoch // run's alone
}

type epoch struct {
	id, term    uint64
	clocks      uint64 // how many the node had learned
	began, last time.Duration
}

func newProposer(s *Server, id replica.GroupID) *proposer {
	return &proposer{server: s, id: id, wake: make(chan struct{}, 1), claims: newClaims()}
}

func (p *proposer) submit(c caller, cmd *playlist.Command) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.commands) >= maxQueued {
		c.tell(kindRetry)
		return
	}
	p.commands, p.callers = append(p.commands, *cmd), append(p.callers, c)
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *proposer) run(ctx context.Context) {
	tick := time.NewTimer(tickInterval)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.wake:
		case <-tick.C:
		}
		p.flush()
		tick.Reset(tickInterval)
		time.Sleep(entrySpacing)
	}
}

// flush proposes all that is queued, or a tick if nothing is.
func (p *proposer) flush() {
	p.mu.Lock()
	commands, callers := p.commands, p.callers
	p.commands, p.callers = make([]playlist.Command, 0, len(commands)), make([]caller, 0, len(callers))
	select {
	case <-p.wake:
	default:
	}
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
