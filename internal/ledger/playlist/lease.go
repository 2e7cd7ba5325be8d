package playlist

import (
	"math"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// fenceGrace is how long a fenced broadcast has to bind a source to a position that it leased. That is enough for a gateway
// that has the whole segment, and is over before the next broadcast's first segment is.
const fenceGrace = time.Second

// A lease is a position's record of a segment that has begun to arrive. It ends when a source is bound.
type lease struct {
	header    proof.Hash // zero without a lease
	broadcast uint64
	// expires is deadlines.Gap after the segment's nominal end, or never once that has passed.
	expires playview.Time
}

func (s *slot) leased() bool { return s.lease.header != proof.Hash{} }

func (s *slot) expires() playview.Time {
	if !s.leased() {
		return never
	}
	return s.lease.expires
}

// dueIn is the time left until it becomes a gap, or 0 if none is set.
func (s *slot) dueIn(now playview.Time) time.Duration {
	if due := min(s.deadline, s.expires()); due > now && due != never {
		return time.Duration(due-now) * time.Millisecond
	}
	return 0
}

// nominal is how long after its ingested a leased slot's segment should end.
func (s *slot) nominal() time.Duration { return time.Duration(s.entry.DurationMs) * time.Millisecond }

// behind returns the holder that a Lease or an Open must wait for, or 0.
func (ch *channel) behind(seg *segment) uint64 {
	s := ch.slot(seg.Position)
	if s == nil || s.holder == seg.Ingested.Clock || s.holder == seg.Displaces {
		return 0
	}
	return s.holder
}

// keepWaiting adds that holder to a result that has not settled the command.
func (ch *channel) keepWaiting(now playview.Time, seg *segment, holder uint64, r Result) Result {
	if holder != 0 && r.Refusal == 0 && r.Entry == nil {
		r.Behind, r.At, r.DueIn = holder, seg.Position, ch.slot(seg.Position).dueIn(now)
	}
	return r
}

// hold makes a gateway the holder, if there is none or it may take over. It reports whether it took over.
func (s *slot) hold(gateway uint64, mayTakeOver bool) bool {
	switch {
	case s.holder == 0:
		s.holder = gateway
	case s.holder != gateway && mayTakeOver:
		s.holder, s.contested = gateway, true
		return true
	}
	return false
}

// accepts reports whether a Decide may stand. Once two gateways have worked on a position,
// the check of one may have rejected the very bytes that the other did not sample. And while one has nothing, the other may have outputs.
func (s *slot) accepts(gateway uint64, cmd *pb.Decide) bool {
	if s.contested {
		sole := cmd.Sole && !s.exposed && s.holder == gateway
		return (cmd.Checked || sole) && len(cmd.Listing.GetRenditions()) > 0
	}
	return cmd.Checked || s.holder == gateway
}

// severalGateways stands in for the clock of a disputer, once there are two.
const severalGateways = math.MaxUint64

func (ch *channel) dispute(seg *segment) Result {
	switch s, gateway := ch.slot(seg.Position), seg.Ingested.Clock; {
	case s == nil, s.disputer == gateway:
	case s.disputer == 0:
		s.disputer = gateway
	default:
		s.disputer = severalGateways
	}
	return Result{}
}

// disputedElsewhere reports whether a listing may have bytes that failed a check elsewhere. Two colluders could have passed them here.
func (s *slot) disputedElsewhere(gateway uint64) bool {
	return s.disputer != 0 && s.disputer != gateway
}

// meetsAnothersGap reports whether a segment was given a refused one's position, which has become a gap without its sender's knowing.
// Such a segment follows a discontinuity, and is too young to have made the gap. An upload never takes another's position.
func (ch *channel) meetsAnothersGap(seg *segment) bool {
	overdue := int64(seg.AgeMs) >= deadlines.Gap.Milliseconds()
	if !seg.Discontinuity || overdue || seg.Part != nil || seg.Broadcast != ch.broadcast.Number {
		return false
	}
	source, decided := ch.lookUp(seg.Position)
	return decided != nil && source == proof.Hash{}
}

func (ch *channel) lease(now playview.Time, seg *segment, waits bool) Result {
	if seg.Broadcast != ch.broadcast.Number {
		return Result{Refusal: playview.ErrFenced}
	}
	if refusal := ch.checkPosition(seg.Position); refusal != 0 {
		return Result{Refusal: refusal}
	}
	if _, decided := ch.lookUp(seg.Position); decided != nil || waits {
		return Result{Entry: decided}
	}
	i := ch.reach(seg.Position)
	s := &ch.pending[i]
	s.hold(seg.Ingested.Clock, true)
	if !s.opened() {
		// A resend can bring the expiry forward, but never put it back. Another segment starts afresh.
		if s.lease.header != seg.Source {
			s.lease = lease{seg.Source, seg.Broadcast, never}
			s.ingested, s.entry.DurationMs = seg.Ingested, seg.DurationMs
		}
		s.lease.expires = min(s.lease.expires, deadlineAt(now, s.nominal(), int64(seg.AgeMs)))
	}
	if s.expires() > now {
		return Result{Reopened: s.opened() || s.contested, DueIn: s.dueIn(now), Committed: s.committed}
	}
	return ch.giveUp(now, s)
}

// reportGap starts the deadline of a position that a gateway has refused, so that it becomes a gap on time if no other takes it.
func (ch *channel) reportGap(now playview.Time, seg *segment) Result {
	if seg.Broadcast != ch.broadcast.Number {
		return Result{Refusal: playview.ErrFenced}
	}
	if refusal := ch.checkPosition(seg.Position); refusal != 0 || seg.Position < ch.shown.next() {
		return Result{Refusal: refusal}
	}
	s := &ch.pending[ch.reach(seg.Position)]
	if !s.decided && !s.opened() && !s.leased() {
		s.lease = lease{seg.Source, seg.Broadcast, never}
	}
	expires := deadlineAt(now, time.Duration(seg.DurationMs)*time.Millisecond, int64(seg.AgeMs))
	if !s.decided && s.lease.header == seg.Source && expires < s.lease.expires {
		s.lease.expires, s.ingested, s.entry.DurationMs = expires, seg.Ingested, seg.DurationMs
	}
	if ch.phase == onAir {
		ch.heard = now
	}
	return Result{}
}

// expireLeases makes gaps of the leases that have run out, and of the positions before them of which nothing has come.
// One that was opened or leased keeps its own deadline, which may be later if the broadcast was fenced.
func (ch *channel) expireLeases(now playview.Time) {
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

// abort runs Abort. It leaves alone a position that another gateway has worked on.
func (ch *channel) abort(now playview.Time, seg *segment) Result {
	s := ch.slot(seg.Position)
	if s != nil && s.lease.header == seg.Source && s.holder == seg.Ingested.Clock && !s.contested {
		ch.giveUp(now, s)
	}
	return Result{}
}

// release leaves a position as if it had never been leased.
func (ch *channel) release(s *slot) {
	s.lease, s.ingested, s.entry.DurationMs = lease{}, Reading{}, skippedDurationMs
	s.holder, s.disputer, s.old.sentMs, s.committed = 0, 0, 0, playview.CommittedParts{}
	for n := len(ch.pending); n > 0 && ch.pending[n-1].idle(); n-- {
		ch.pending = ch.pending[:n-1]
	}
}

// idle reports whether the slot is there only because a later one is.
func (s *slot) idle() bool { return !s.decided && !s.opened() && !s.leased() && s.deadline == never }
