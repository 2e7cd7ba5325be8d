package playlist

import (
	"math"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// fenceGrace is how long a fenced broadcast has to bind a source to a position that it leased. That is enough for a gateway
// that has the whole segment, and is over before the next broadcast's first segment is.
const fenceGrace = time.Second

// A lease is a position's record of a segment that has begun to arrive. It ends when a source is bound.
type lease struct {
	header    proof.Hash // zero without a lease
	broadcast uint64
	// expires is Deadline after the segment's nominal end, or never once that has passed.
	expires Time
}

func (s *slot) leased() bool { return s.lease.header != proof.Hash{} }

func (s *slot) expires() Time {
	if !s.leased() {
		return never
	}
	return s.lease.expires
}

// dueIn is the time left until it becomes a gap, or 0 if none is set.
func (s *slot) dueIn(now Time) time.Duration {
	if due := min(s.deadline, s.expires()); due > now && due != never {
		return time.Duration(due-now) * time.Millisecond
	}
	return 0
}

// nominal is how long after its ingested a leased slot's segment should end.
func (s *slot) nominal() time.Duration { return time.Duration(s.entry.DurationMs) * time.Millisecond }

// behind returns the holder that a Lease or an Open must wait for, or 0.
func (ch *channel) behind(cmd *Command) uint64 {
	s := ch.slot(cmd.Position)
	if s == nil || s.holder == cmd.Ingested.Clock || s.holder == cmd.Displaces || cmd.Op == OpDecide {
		return 0
	}
	return s.holder
}

// take runs a Lease, an Open or a Decide.
func (ch *channel) take(now Time, hour uint32, cmd Command) (r Result) {
	holder := ch.behind(&cmd)
	if !cmd.released {
		cmd.waits = holder != 0
	}
	if cmd.Op == OpLease {
		r = ch.lease(now, &cmd)
	} else {
		r = ch.segment(now, hour, &cmd)
	}
	if cmd.waits && r.Refusal == 0 && r.Entry == nil {
		r.Behind = holder
		if s := ch.slot(cmd.Position); s != nil {
			r.DueIn = s.dueIn(now)
		}
	}
	return r
}

// hold makes a command's gateway the holder, if there is none or the command takes over.
func (s *slot) hold(cmd *Command) {
	switch gateway := cmd.Ingested.Clock; {
	case s.outdates(cmd):
	case s.holder == 0:
		s.holder = gateway
	case s.holder != gateway && cmd.Op != OpDecide && !cmd.waits:
		s.holder, s.contested = gateway, true
		s.exposed = s.exposed || cmd.released || cmd.Op == OpOpen && !cmd.Sole
	}
	if s.holder == cmd.Ingested.Clock {
		s.sentMs = max(s.sentMs, cmd.sentMs)
	}
}

// outdates reports whether a released command would take over for a request that its publisher made before the holder's.
// It lay in a slow gateway while the publisher went elsewhere, and would buy the segment again.
func (s *slot) outdates(cmd *Command) bool {
	return s.holder != cmd.Ingested.Clock && !cmd.waits && cmd.sentMs != 0 && cmd.sentMs < s.sentMs
}

// accepts reports whether a Decide may stand. Once two gateways have worked on a position,
// the check of one may have rejected the very bytes that the other did not sample. And while one has nothing, the other may have outputs.
func (s *slot) accepts(cmd *Command) bool {
	if s.contested {
		sole := cmd.Sole && !s.exposed && s.holder == cmd.Ingested.Clock
		return (cmd.Checked || sole) && !cmd.Listing.Gap()
	}
	return cmd.Checked || s.holder == cmd.Ingested.Clock
}

// severalGateways stands in for the clock of a disputer, once there are two.
const severalGateways = math.MaxUint64

func (ch *channel) dispute(cmd *Command) Result {
	if cmd.Upload.Sum != 0 {
		ch.addDoubt(doubt{cmd.firstUpload(), cmd.Upload.Number, cmd.Broadcast, true})
	}
	switch s, gateway := ch.slot(cmd.Position), cmd.Ingested.Clock; {
	case s == nil, s.disputer == gateway:
	case s.disputer == 0:
		s.disputer = gateway
	default:
		s.disputer = severalGateways
	}
	return Result{}
}

// needsReferees reports whether a listing may have bytes that failed a check elsewhere. Two colluders could have passed them here.
func (s *slot) needsReferees(cmd *Command) bool {
	return s.disputer != 0 && s.disputer != cmd.Ingested.Clock && !cmd.Refereed
}

func (ch *channel) lease(now Time, cmd *Command) Result {
	if cmd.Broadcast != ch.broadcast.Number {
		return Result{Refusal: ErrFenced}
	}
	if refusal := ch.checkPosition(cmd.Position); refusal != 0 {
		return Result{Refusal: refusal}
	}
	if _, decided := ch.lookUp(cmd.Position); decided != nil || cmd.waits {
		return Result{Entry: decided}
	}
	i := ch.reach(cmd.Position)
	s := &ch.pending[i]
	if s.outdates(cmd) {
		return Result{Refusal: ErrTakenOver}
	}
	s.hold(cmd)
	if !s.opened() {
		// A resend can bring the expiry forward, but never put it back. Another segment starts afresh.
		if s.lease.header != cmd.Source {
			s.lease = lease{cmd.Source, cmd.Broadcast, never}
			s.ingested, s.entry.DurationMs = cmd.Ingested, cmd.DurationMs
		}
		s.lease.expires = min(s.lease.expires, deadlineAt(now, s.nominal(), int64(cmd.AgeMs)))
	}
	if s.expires() > now {
		return Result{Reopened: s.opened() || s.contested, DueIn: s.dueIn(now)}
	}
	ch.gap(now, i)
	return Result{Entry: new(s.entry)}
}

// note starts the deadline of a position that a gateway has refused, so that it becomes a gap on time if no other takes it.
func (ch *channel) note(now Time, cmd *Command) Result {
	if cmd.Broadcast != ch.broadcast.Number {
		return Result{Refusal: ErrFenced}
	}
	if refusal := ch.checkPosition(cmd.Position); refusal != 0 || cmd.Position < ch.shown.next() {
		return Result{Refusal: refusal}
	}
	s := &ch.pending[ch.reach(cmd.Position)]
	if !s.decided && !s.opened() && !s.leased() {
		s.lease = lease{cmd.Source, cmd.Broadcast, never}
	}
	expires := deadlineAt(now, time.Duration(cmd.DurationMs)*time.Millisecond, int64(cmd.AgeMs))
	if !s.decided && s.lease.header == cmd.Source && expires < s.lease.expires {
		s.lease.expires, s.ingested, s.entry.DurationMs = expires, cmd.Ingested, cmd.DurationMs
	}
	if ch.phase == onAir {
		ch.heard = now
	}
	return Result{}
}

// expireLeases makes gaps of the leases that have run out, and of the positions before them of which nothing has come.
// One that was opened or leased keeps its own deadline, which may be later if the broadcast was fenced.
func (ch *channel) expireLeases(now Time) {
	expired := false
	for i := len(ch.pending) - 1; i >= 0; i-- {
		switch s := &ch.pending[i]; {
		case s.expires() <= now:
			expired, s.lease.expires = true, never
			ch.gap(now, i)
		case expired && !s.opened() && !s.leased():
			ch.gap(now, i)
		}
	}
}

// endLease runs Yield and Abort. They leave alone a position that another gateway has worked on.
func (ch *channel) endLease(now Time, cmd *Command) Result {
	s := ch.slot(cmd.Position)
	switch {
	case s == nil, s.decided, s.lease.header != cmd.Source, s.holder != cmd.Ingested.Clock, s.contested:
	case cmd.Op == OpAbort, s.lease.broadcast != ch.broadcast.Number:
		ch.gap(now, int(cmd.Position-ch.shown.next()))
	}
	return Result{}
}

// release leaves a position as if it had never been leased.
func (ch *channel) release(s *slot) {
	s.lease, s.ingested, s.entry.DurationMs = lease{}, Reading{}, skippedDurationMs
	s.holder, s.sentMs, s.disputer = 0, 0, 0
	for n := len(ch.pending); n > 0 && ch.pending[n-1].idle(); n-- {
		ch.pending = ch.pending[:n-1]
	}
}

// idle reports whether the slot is there only because a later one is.
func (s *slot) idle() bool { return !s.decided && !s.opened() && !s.leased() && s.deadline == never }
