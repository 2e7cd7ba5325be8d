package playlink

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/cutoff"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/internal/version"
)

// This file has a leader that cannot keep up refuse the last channels in their order. All of a node's groups share its CPU, and so one cut-off.

const (
	// A node that gets to make under leastPolls of its polls has no CPU to spare, though its cores may be idle, as under a quota.
	leastPolls            = 0.8
	forgetPrioritiesEvery = time.Minute
)

// A shedder measures a node's waits, and holds its cut-off.
type shedder struct {
	// current is the node's own, and heard the one that a gateway last said that it has.
	current, heard atomic.Pointer[rank.CutOff]

	// polls counts Run's since the last step, and late says that it missed many before that.
	polls atomic.Int64
	late  atomic.Bool

	mu      sync.Mutex
	reading cutoff.Reading
	// leadsSince is zero while the node leads no group.
	leadsSince time.Time

	// These are for stepCutOff alone. resumed is the leadsSince that the setter knows.
	setter           cutoff.Setter
	stepped, resumed time.Time
}

func orNone(p *atomic.Pointer[rank.CutOff]) rank.CutOff {
	if cutOff := p.Load(); cutOff != nil {
		return *cutOff
	}
	return rank.CutOff{}
}

func (sh *shedder) cutOff() rank.CutOff { return orNone(&sh.current) }

// noteEntry takes one that has been applied.
func (sh *shedder) noteEntry(wait time.Duration, commands []*pb.Command, results []playlist.Result) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.reading.Waits = append(sh.reading.Waits, wait)
	for i, cmd := range commands {
		if entry := results[i].Entry; entry != nil && !entry.Gap() && cmd.GetDecide() != nil {
			sh.reading.Listed += time.Duration(entry.DurationMs) * time.Millisecond
		}
	}
}

func (sh *shedder) takeReading() (r cutoff.Reading, leadsSince time.Time) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	r, sh.reading = sh.reading, cutoff.Reading{}
	return r, sh.leadsSince
}

// poll is called at each of Run's, and returns the cut-off for a heartbeat.
func (sh *shedder) poll(leading bool) rank.CutOff {
	sh.polls.Add(1)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	switch led := !sh.leadsSince.IsZero(); {
	case leading && !led:
		// A new leader is likely as short as the last, and has all that was open to work through.
		sh.leadsSince, sh.reading = time.Now(), cutoff.Reading{}
		sh.publish(orNone(&sh.heard))
	case led && !leading:
		sh.leadsSince = time.Time{}
		sh.publish(rank.CutOff{})
	}
	return sh.cutOff()
}

// stepCutOff has a goroutine of its own. On a starved node it waits seconds for its locks, and gateways would take so late a heartbeat for an outage.
func (s *Server) stepCutOff() {
	sh, now := &s.shedder, time.Now()
	sh.late.Store(float64(sh.polls.Swap(0)) < leastPolls*float64(now.Sub(sh.stepped)/pollInterval))
	sh.stepped = now
	r, since := sh.takeReading()
	if since.IsZero() {
		return
	}
	if !since.Equal(sh.resumed) { // Its first reading is of less than a step.
		sh.resumed = since
		sh.setter.Resume(now, sh.cutOff())
		return
	}
	if r.Busy = s.node.Busy(); sh.late.Load() {
		r.Busy = 1
	}
	cutOff := sh.setter.Step(now, r, s.ranksOnAir)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.leadsSince.Equal(since) {
		sh.publish(cutOff)
	}
}

// publish needs sh.mu.
func (sh *shedder) publish(cutOff rank.CutOff) {
	switch was := sh.cutOff(); {
	case cutOff.IsSet() && !was.IsSet():
		slog.Warn("the ledger has too little CPU for all channels, so the newest are refused; give its nodes more, or add a cell")
		refusing.Set(1)
	case !cutOff.IsSet() && was.IsSet():
		slog.Info("this ledger node no longer refuses channels")
		refusing.Set(0)
	}
	sh.current.Store(&cutOff)
}

// ranksOnAir returns those of the channels in the groups that the node leads.
func (s *Server) ranksOnAir() (ranks []rank.Rank) {
	for _, g := range s.groups {
		if s.proposingTerm(g.id) == 0 {
			continue
		}
		g.mu.Lock()
		for channel, sinceMs := range g.machine.OnAir() {
			priority, _ := g.priorities.Load(channel)
			known, _ := priority.(int32)
			ranks = append(ranks, rank.Of(channel, known, sinceMs))
		}
		g.mu.Unlock()
	}
	return ranks
}

// takePriority keeps a Lease's or an Open's out of the log.
func (g *hosted) takePriority(cmd *pb.Command) (priority int32) {
	if priority, cmd.Priority = cmd.Priority, 0; priority != 0 {
		g.priorities.Store(cmd.Channel, priority)
	} else {
		g.priorities.Delete(cmd.Channel)
	}
	return priority
}

func (s *Server) forgetPriorities() {
	for _, g := range s.groups {
		g.forgetPriorities()
	}
}

func (g *hosted) forgetPriorities() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for channel := range g.priorities.Range {
		if g.machine.SinceMs(channel.(string)) == 0 {
			g.priorities.Delete(channel)
		}
	}
}

// refusesAsFull answers a command that would begin the work on a segment past the cut-off. A segment that has begun is finished.
func (g *hosted) refusesAsFull(from caller, cmd *pb.Command) bool {
	if cmd.GetLease() == nil && cmd.GetOpen() == nil {
		return false
	}
	priority, cutOff := g.takePriority(cmd), g.server.shedder.cutOff()
	if !cutOff.IsSet() || from.conn.Version() < version.V9 {
		return false
	}
	g.mu.Lock()
	sinceMs, untaken := g.machine.SinceMs(cmd.Channel), g.machine.IsUntaken(cmd.Channel, playlist.SegmentOf(cmd))
	g.mu.Unlock()
	if !untaken || !cutOff.Refuses(rank.Of(cmd.Channel, priority, sinceMs)) {
		return false
	}
	leasesRefused.Inc()
	// Every answer proves to its gateway that the leader still leads, so this one goes with those of read index requests.
	from.refusal = new(playlist.Result{Refusal: playview.ErrLedgerFull, SinceMs: sinceMs}).Encode()
	g.proposer.readIndex(from)
	return true
}
