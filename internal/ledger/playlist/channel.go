package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
)

const (
	// rememberedNonces is how many broadcasts back a repeated Start is still recognised.
	rememberedNonces = 8
	// rememberedSessions is how many connections back a recording of one is refused.
	rememberedSessions = 1024
	// skippedDurationMs stands in for the length of a segment that never arrived.
	skippedDurationMs = 2000
)

type phase uint8

const (
	onAir phase = iota
	// silent shows as ended, but the same broadcast may resume.
	silent
	ended
)

type nonce [16]byte

type session uint64

// Freeze relies on nonces, sessions and ladder never being changed in place.
type channel struct {
	name      string
	nonces    []nonce   // of the last broadcasts, newest last
	sessions  []session // likewise, of those that had one
	broadcast Broadcast
	ladder    []proof.Profile
	phase     phase
	heard     Time // when the broadcast last opened a position
	lifetime  Time // how long the last listing was given; a gap gets the same
	announced announced
	resumes   uint32 // how often the broadcast has come back after it was announced as lost
	// announcesGaps is never set by a log before version 5, whose gateways reported them.
	announcesGaps bool
	debuts        []debut // oldest first
	usage         History
	// beganUnderBar is false for a broadcast from before there were bars, which any old order would otherwise end.
	bar           Bar
	beganUnderBar bool

	shown   window
	pending []slot // the positions from shown.next() on
	senders senders
	doubts  []doubt        // the last few, oldest first
	uploads []listedUpload // likewise, of logs before version 5

	due   Time
	place int // in the timer heap, from 1; 0 if not on it
}

// A slot is a position that viewers cannot see yet.
type slot struct {
	entry   Entry
	decided bool
	source  proof.Hash // zero until it is opened
	// deadline is when this position, and every one before it, must be settled.
	deadline Time
	// ingested is the first opener's word, or the nominal beginning of a lease. It lets a later epoch tell the age.
	ingested Reading
	// ageUnknown says that the current leader cannot read that gateway's clock.
	ageUnknown bool

	lease lease
	// holder is the clock of the gateway that works on the position, or zero. contested says that it is not the first.
	holder    uint64
	contested bool
	// exposed says that two gateways may have had the trailer.
	exposed bool
	// sentMs is the latest of a holder.
	sentMs uint32
	// disputer is the clock of the gateway at which an output failed a check, or zero.
	disputer uint64
	// file is the upload that its segment is a part of, if any.
	file Upload
	// In logs before version 5, upload is the one that its segment ends in, and retried the lowest that a later broadcast began with.
	upload, retried Upload
}

func (s *slot) opened() bool { return s.source != proof.Hash{} }

// next returns the position after all that are shown or pending.
func (ch *channel) next() proof.Position { return ch.shown.next() + proof.Position(len(ch.pending)) }

func (ch *channel) start(now Time, cmd *Command) Result {
	if i := slices.Index(ch.nonces, cmd.Nonce); i >= 0 {
		if i < len(ch.nonces)-1 || ch.phase == ended {
			return Result{Refusal: ErrFenced}
		}
		return Result{Broadcast: ch.broadcast}
	}
	if ch.bar.Suspended {
		return Result{Refusal: ErrSuspended}
	}
	if slices.Contains(ch.sessions, session(cmd.Session)) {
		return Result{Refusal: ErrReplayed}
	}
	if cmd.beforeV5 {
		if refusal, taken := ch.takeUpload(now, cmd.Upload); !taken {
			return refusal
		}
	} else if r := ch.admit(now, cmd); r.Refusal != 0 || r.Listed != nil || r.Behind != 0 {
		return r
	}
	if cmd.Session != 0 {
		ch.sessions = append(ch.sessions[max(0, len(ch.sessions)+1-rememberedSessions):], session(cmd.Session))
	}
	if len(ch.nonces) == rememberedNonces {
		ch.nonces = ch.nonces[1:]
	}
	ch.nonces = append(ch.nonces, cmd.Nonce)
	// The segment that is still arriving will never end. Its position goes to the new broadcast, so a takeover leaves no gap.
	// One that should have ended by now was lost with its gateway.
	if cmd.beforeV5 {
		ch.makeWayV4(now, cmd)
	} else if !ch.lastShouldHaveEnded(now) {
		ch.dropArriving()
	}
	for i := range ch.pending {
		if s := &ch.pending[i]; s.leased() {
			s.lease.expires = min(s.lease.expires, now.Add(fenceGrace))
		} else if !s.opened() {
			ch.gap(now, i) // Nobody can open it any more, so the new broadcast need not wait.
		}
	}
	ch.broadcast = Broadcast{Number: max(ch.broadcast.Number+1, cmd.LeastNumber), Next: ch.next()}
	ch.ladder, ch.phase, ch.heard, ch.beganUnderBar = cmd.Ladder, onAir, now, !cmd.released
	if ch.shown.firstUpload = cmd.Upload; cmd.Upload.Sum != 0 && !cmd.beforeV5 {
		ch.fateOf(cmd.Upload, ch.broadcast.Number).hash = cmd.UploadHash
	}
	return Result{Broadcast: ch.broadcast}
}

// lastShouldHaveEnded reports whether the last position is leased, and its segment is past its nominal end.
func (ch *channel) lastShouldHaveEnded(now Time) bool {
	s := ch.slot(ch.next() - 1)
	return s != nil && s.expires() < now.Add(Deadline)
}

// dropArriving frees the position of the newest broadcast's segment that has yet to end.
func (ch *channel) dropArriving() {
	if s := ch.slot(ch.next() - 1); s != nil && !s.decided && s.leased() && s.lease.broadcast == ch.broadcast.Number && ch.phase != ended {
		s.file = Upload{}
		ch.release(s)
	}
}

func (ch *channel) end(now Time, cmd *Command) Result {
	if cmd.Broadcast != ch.broadcast.Number {
		return Result{Refusal: ErrFenced}
	}
	if cmd.Stopped {
		ch.dropArriving()
	}
	if ch.phase != ended && cmd.Position > ch.next() {
		// The last segments may still be on their way, through other gateways.
		had := len(ch.pending)
		ch.reach(min(cmd.Position, ch.shown.next()+MaxAhead) - 1)
		if len(ch.pending) > had {
			ch.pending[len(ch.pending)-1].deadline = now.Add(Deadline)
		}
	}
	for i := range ch.pending {
		if s := &ch.pending[i]; s.leased() && s.entry.Position >= max(cmd.Position, ch.broadcast.Next) {
			ch.gap(now, i)
		}
	}
	ch.phase = ended
	return Result{}
}

// skip takes a sender's word for deadlines that passed while it could not open their positions.
// Otherwise they would be settled only by the deadline of a later one.
func (ch *channel) skip(now Time, cmd *Command) Result {
	if cmd.Broadcast != ch.broadcast.Number {
		return Result{Refusal: ErrFenced}
	}
	for i := range ch.pending {
		s := &ch.pending[i]
		if p := s.entry.Position; p >= ch.broadcast.Next && p < cmd.Position && !s.decided {
			ch.gap(now, i)
			// The next position may be opened later, and gap cannot see that.
			s.entry.Discontinuity = s.entry.Discontinuity || !s.opened() && p+1 == cmd.Position
		}
	}
	return Result{}
}

// segment runs Open and Decide.
func (ch *channel) segment(now Time, hour uint32, cmd *Command) Result {
	source, decided := ch.lookUp(cmd.Position)
	known := source == cmd.Source
	if cmd.Broadcast != ch.broadcast.Number {
		// A fenced broadcast may only finish what it began.
		s := ch.slot(cmd.Position)
		leased := s != nil && s.leased() && !s.decided && s.lease.broadcast == cmd.Broadcast
		if !known && !leased || decided != nil && cmd.Op == OpOpen {
			return Result{Refusal: ErrFenced}
		}
	} else if refusal := ch.checkPosition(cmd.Position); refusal != 0 {
		return Result{Refusal: refusal}
	} else if !known && source != (proof.Hash{}) {
		return Result{Refusal: ErrConflict}
	}
	if decided != nil {
		return Result{Entry: decided}
	}

	i := ch.open(now, cmd)
	s := &ch.pending[i]
	switch {
	case s.deadline <= now, s.ageUnknown, cmd.Broadcast != ch.broadcast.Number && s.superseded(cmd.Upload):
		ch.gap(now, i)
	case s.outdates(cmd):
		return Result{Refusal: ErrTakenOver}
	case cmd.Op == OpOpen:
		return Result{Reopened: known || s.contested}
	case !s.accepts(cmd):
		return Result{Refusal: ErrTakenOver}
	case cmd.Listing.Gap():
		ch.gap(now, i)
	case s.needsReferees(cmd), ch.doubted(cmd, true) && !cmd.Refereed:
		return Result{Refusal: ErrDisputed}
	case ch.doubted(cmd, false) && !cmd.Checked:
		return Result{Refusal: ErrTakenOver}
	case cmd.Stale:
		return Result{Refusal: ErrStale}
	case cmd.Until <= now:
		return Result{Refusal: ErrExpired}
	default:
		ch.lifetime = min(cmd.Until-now, maxLifetime)
		s.entry.Listing, s.entry.Until, s.decided = cmd.Listing, now+ch.lifetime, true
		ch.noteListed(cmd, &s.entry)
		ch.usage.add(Usage{hour, uint64(s.entry.DurationMs), cmd.Price})
	}
	entry := s.entry
	return Result{Entry: &entry}
}

// checkPosition says why the newest broadcast may not use a position, or returns zero.
func (ch *channel) checkPosition(p proof.Position) Refusal {
	switch {
	case ch.phase == ended && p >= ch.next():
		return ErrFenced
	case p < ch.shown.first:
		return ErrTooLate
	case p < ch.broadcast.Next:
		return ErrConflict
	case p >= ch.shown.next()+MaxAhead:
		return ErrTooFarAhead
	}
	return 0
}

// slot returns a pending position's slot, or nil.
func (ch *channel) slot(p proof.Position) *slot {
	if p < ch.shown.next() || p >= ch.next() {
		return nil
	}
	return &ch.pending[p-ch.shown.next()]
}

// lookUp returns a position's source if it was opened, and its entry if it was decided.
func (ch *channel) lookUp(p proof.Position) (proof.Hash, *Entry) {
	switch {
	case p < ch.shown.first || p >= ch.next():
		return proof.Hash{}, nil
	case p < ch.shown.next():
		return ch.shown.listed()[p-ch.shown.first].source, ch.shown.entry(p)
	}
	s := &ch.pending[p-ch.shown.next()]
	if !s.decided {
		return s.source, nil
	}
	entry := s.entry
	return s.source, &entry
}

// open records an undecided position's source, and returns its index in pending.
// A resend can bring the deadline forward, but never put it back.
func (ch *channel) open(now Time, cmd *Command) int {
	i := ch.reach(cmd.Position)
	s := &ch.pending[i]
	if s.hold(cmd); cmd.beforeV5 && !cmd.released && !s.opened() {
		s.upload = cmd.Upload
	}
	if !s.opened() {
		s.source, s.ingested, s.entry.DurationMs = cmd.Source, cmd.Ingested, cmd.DurationMs
		s.lease = lease{}
		s.entry.Discontinuity = s.entry.Discontinuity || cmd.Discontinuity
		if ch.heard = now; ch.phase == silent {
			ch.phase = onAir
		}
	}
	s.deadline = min(s.deadline, deadlineAt(now, 0, int64(cmd.AgeMs)))
	return i
}

// reach makes slots up to and including p, and returns its index in pending.
func (ch *channel) reach(p proof.Position) int {
	for next := ch.next(); next <= p; next++ {
		entry := Entry{Position: next, DurationMs: skippedDurationMs, Discontinuity: next == ch.broadcast.Next && next > 0}
		ch.pending = append(ch.pending, slot{entry: entry, deadline: never})
	}
	return int(p - ch.shown.next())
}
