package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

const (
	// rememberedNonces is how many broadcasts back a repeated Start is still recognised.
	rememberedNonces = 8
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

// A channel is all that a group knows of one. Its method lasting says which fields do not go with it to another group.
// Freeze relies on nonces and ladder never being changed in place.
type channel struct {
	name      string
	creation  playview.Creation // of the newest broadcast
	nonces    []nonce           // of the last broadcasts, newest last
	broadcast playview.Broadcast
	ladder    []proof.Profile
	phase     phase
	heard     playview.Time // when the broadcast last opened a position
	lifetime  playview.Time // how long the last listing was given; a gap gets the same
	announced announced
	resumes   uint32 // how often the broadcast has come back after it was announced as lost
	// announcesGaps is never set by a log before version 5, whose gateways reported them.
	announcesGaps  bool
	debuts         []debut // oldest first
	usage          History
	unseen         unseenUsage
	listers        listers
	startedUnixMs  uint64        // when it last came on air, or 0 if that was before version 6
	returnedUnixMs uint64        // when it last came back from a time off air, from version 9
	placeHeldUntil playview.Time // 0 until its first command of version 9 in this group
	// beganUnderControl is false for a broadcast from before there were channel controls, which any old order would otherwise end.
	control           ChannelControl
	beganUnderControl bool

	shown     window
	pending   []slot // the positions from shown.next() on
	arbiter   arbiter
	uploadLog uploadLog
	sessions  sessionLog
	reconnect reconnectState
	cues      cueQueue
	placement placement
	// undelivered has its notices from its Release on. It is never changed in place.
	undelivered []outbox.Notice
	// These three are as in a snapshot.
	checkpoints    uint64
	rescuedUnixMs  uint64
	controlIsStale bool

	// Only logs before version 6 use these.
	old        oldChannel
	oldSenders oldSenders

	// wrongOutputs is oldest first, and is never changed in place.
	wrongOutputs []playview.WrongOutput
	// rightParts are the shown parts of wrong wholes that a referee has made too.
	rightParts []playview.Withdrawal
	// partsEnd follows the last position that has shown a part. It is 0 if none has.
	partsEnd proof.Position

	due   playview.Time
	place int // in the timer heap, from 1; 0 if not on it
}

// A slot is a position that viewers cannot see yet.
type slot struct {
	entry   playview.Entry
	decided bool
	source  proof.Hash // zero until it is opened
	// tracks are its source's, from version 9.
	tracks playview.Tracks
	// deadline is when this position, and every one before it, must be settled.
	deadline playview.Time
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
	// disputer is the clock of the gateway at which an output failed a check, or zero.
	disputer uint64
	binding  binding
	// committed has its parts, of which the window has the first partsShown. No part is changed in place.
	committed  playview.CommittedParts
	partsShown int
	// partsUsage has the hour and the price of the last, and no time.
	partsUsage Usage
	old        oldSlot
}

func (s *slot) opened() bool { return s.source != proof.Hash{} }

// next returns the position after all that are shown or pending.
func (ch *channel) next() proof.Position { return ch.shown.next() + proof.Position(len(ch.pending)) }

func (ch *channel) start(now playview.Time, cmd *start) Result {
	if r, answered := ch.screen(cmd); answered {
		return r
	}
	if cmd.UploadEpoch != 0 && cmd.UploadEpoch != ch.uploadLog.epoch {
		return Result{Refusal: playview.ErrNotOwner}
	}
	air := ch.airState(now)
	if refusal := ch.arbiter.admit(now, cmd, air); refusal != 0 {
		return Result{Refusal: refusal}
	}
	if cmd.Sender.Reason.fromStandby() && !air.isFollowedBy(cmd) {
		ch.abandonHolder(now, cmd.Displaces)
	}
	ch.replace(now, cmd)
	ch.uploadLog.noteStart(ch.broadcast.Number, cmd)
	return Result{Broadcast: ch.broadcast}
}

func (ch *channel) airState(now playview.Time) airState {
	return airState{
		broadcast: ch.broadcast.Number, heard: ch.heard, controlEnds: ch.control.allEnds(),
		sending: ch.sending(now), ended: ch.phase == ended, uploaded: ch.uploadLog.broadcast == ch.broadcast.Number,
	}
}

// replace puts a Start that is admitted on air.
func (ch *channel) replace(now playview.Time, cmd *start) {
	// The segment that is still arriving will never end. Its position goes to the new broadcast, so a takeover leaves no gap.
	// One that should have ended by now was lost with its gateway, unless a standby has that video too.
	if !ch.lastShouldHaveEnded(now) || cmd.Sender.Reason.fromStandby() {
		ch.dropArriving(now)
	}
	ch.begin(now, cmd)
}

// screen answers a Start that is a repeat, or that is refused whoever is on air.
func (ch *channel) screen(cmd *start) (r Result, answered bool) {
	switch i := slices.Index(ch.nonces, cmd.Nonce); {
	case i >= 0 && (i < len(ch.nonces)-1 || ch.phase == ended):
		return Result{Refusal: playview.ErrFenced}, true
	case i >= 0:
		return Result{Broadcast: ch.broadcast}, true
	case ch.control.IsSuspended():
		return Result{Refusal: playview.ErrSuspended}, true
	case ch.sessions.isReplay(session(cmd.Session), cmd.Sender.Connection):
		return Result{Refusal: playview.ErrReplayed}, true
	}
	return Result{}, false
}

// begin fences the newest broadcast, and puts the next on air.
func (ch *channel) begin(now playview.Time, cmd *start) {
	ch.sessions.add(session(cmd.Session), cmd.Sender.Connection)
	if len(ch.nonces) == rememberedNonces {
		ch.nonces = ch.nonces[1:]
	}
	ch.nonces = append(ch.nonces, cmd.Nonce)
	for i := range ch.pending {
		if s := &ch.pending[i]; s.leased() {
			s.lease.expires = min(s.lease.expires, now.Add(fenceGrace))
		} else if !s.opened() {
			ch.gap(now, i) // Nobody can open it any more, so the new broadcast need not wait.
		}
	}
	ch.broadcast = playview.Broadcast{Number: max(ch.broadcast.Number+1, cmd.LeastNumber, ch.rescuedUnixMs), Next: ch.next()}
	ch.ladder, ch.phase, ch.heard, ch.beganUnderControl = cmd.Ladder, onAir, now, true
	ch.reconnect.finished, ch.reconnect.heldUntil, ch.reconnect.slates = 0, 0, slateRun{}
}

// lastShouldHaveEnded reports whether the last position is leased, and its segment is past its nominal end.
func (ch *channel) lastShouldHaveEnded(now playview.Time) bool {
	s := ch.slot(ch.next() - 1)
	return s != nil && s.expires() < now.Add(deadlines.Gap)
}

// dropArriving frees the position of the newest broadcast's segment that has yet to end, unless viewers have seen parts of it.
func (ch *channel) dropArriving(now playview.Time) {
	switch s := ch.slot(ch.next() - 1); {
	case s == nil || s.decided || !s.leased() || s.lease.broadcast != ch.broadcast.Number || ch.phase == ended:
	case s.partsShown > 0:
		ch.cutShort(now, s)
	default:
		s.binding, s.old.file = binding{}, Upload{}
		ch.release(s)
	}
}

func (ch *channel) end(now playview.Time, cmd *pb.End) Result {
	next := proof.Position(cmd.Next)
	if cmd.Broadcast != ch.broadcast.Number {
		return Result{Refusal: playview.ErrFenced}
	}
	if cmd.Stopped {
		ch.dropArriving(now)
	}
	if ch.phase != ended && next > ch.next() {
		// The last segments may still be on their way, through other gateways.
		had := len(ch.pending)
		ch.reach(min(next, ch.shown.next()+playview.MaxAhead) - 1)
		if len(ch.pending) > had {
			ch.pending[len(ch.pending)-1].deadline = now.Add(deadlines.Gap)
		}
	}
	for i := range ch.pending {
		if s := &ch.pending[i]; s.leased() && s.entry.Position >= max(next, ch.broadcast.Next) {
			ch.gap(now, i)
		}
	}
	ch.phase = ended
	if !cmd.Stopped {
		ch.uploadLog.owner = "" // The next broadcast need not pass through this one's gateway.
	}
	return Result{}
}

// skip takes a sender's word for deadlines that passed while it could not open their positions.
// Otherwise they would be settled only by the deadline of a later one.
func (ch *channel) skip(now playview.Time, cmd *pb.Skip) Result {
	next := proof.Position(cmd.Next)
	if cmd.Broadcast != ch.broadcast.Number {
		return Result{Refusal: playview.ErrFenced}
	}
	for i := range ch.pending {
		s := &ch.pending[i]
		if p := s.entry.Position; p >= ch.broadcast.Next && p < next && !s.decided {
			ch.gap(now, i)
			// The next position may be opened later, and gap cannot see that.
			s.entry.Discontinuity = s.entry.Discontinuity || !s.opened() && p+1 == next
		}
	}
	return Result{}
}

// open runs Open. If the command waits, it binds the source but takes the position from nobody.
func (ch *channel) open(now playview.Time, seg *segment, waits, sole bool) Result {
	source, decided := ch.lookUp(seg.Position)
	if decided != nil && seg.Broadcast != ch.broadcast.Number {
		return Result{Refusal: playview.ErrFenced}
	}
	if refusal := ch.checkSource(seg, source); refusal != 0 {
		return Result{Refusal: refusal}
	}
	if decided != nil {
		return Result{Entry: decided}
	}
	s := ch.bind(now, seg)
	if s.hold(seg.Ingested.Clock, !waits) && !sole {
		s.exposed = true
	}
	if s.overdue(now) {
		return ch.giveUp(now, s)
	}
	return Result{Reopened: source == seg.Source || s.contested, Committed: s.committed}
}

// decide runs Decide.
func (ch *channel) decide(now playview.Time, hour uint32, seg *segment, cmd *pb.Decide, active uint32) Result {
	source, decided := ch.lookUp(seg.Position)
	if refusal := ch.checkSource(seg, source); refusal != 0 {
		return Result{Refusal: refusal}
	}
	if decided != nil {
		return Result{Entry: decided}
	}
	s, gateway, listing := ch.bind(now, seg), seg.Ingested.Clock, playview.ListingOf(cmd.Listing)
	if s.hold(gateway, false); active >= version.V9 {
		s.tracks = playview.TracksOf(cmd.Tracks)
	}
	until := playview.Time(cmd.Until)
	switch {
	case s.overdue(now):
		return ch.giveUp(now, s)
	case !s.accepts(gateway, cmd):
		return Result{Refusal: playview.ErrTakenOver}
	case listing.Gap():
		return ch.giveUp(now, s)
	case !cmd.Refereed && (s.disputedElsewhere(gateway) || ch.doubted(seg, true)):
		return Result{Refusal: playview.ErrDisputed}
	case !cmd.Checked && ch.doubted(seg, false):
		return Result{Refusal: playview.ErrTakenOver}
	case int(cmd.PartsSeen) != len(s.committed.Parts):
		return Result{Refusal: playview.ErrOtherParts, Committed: s.committed}
	case cmd.Stale:
		return Result{Refusal: playview.ErrStale}
	case until <= now:
		return Result{Refusal: playview.ErrExpired}
	case active >= version.V9 && ch.lacksDueCues(seg.Position, &listing, cmd):
		return Result{Refusal: playview.ErrOtherCues, DueCues: ch.dueCues(seg.Position, &listing)}
	}
	s.addLastParts(cmd.Parts, listing.Holders)
	ch.lifetime = min(until-now, maxLifetime)
	s.entry.Listing, s.entry.Until, s.decided = listing, now+ch.lifetime, true
	ch.usage.add(Usage{hour, uint64(s.entry.DurationMs), cmd.Price})
	return Result{Entry: new(s.entry)}
}

func (s *slot) overdue(now playview.Time) bool { return s.deadline <= now || s.ageUnknown }

// giveUp makes a gap of a pending position, and answers with it.
func (ch *channel) giveUp(now playview.Time, s *slot) Result {
	ch.gap(now, int(s.entry.Position-ch.shown.next()))
	return Result{Entry: new(s.entry)}
}

// checkSource says why a segment may not be at a position that has this source, or returns zero.
func (ch *channel) checkSource(seg *segment, source proof.Hash) playview.Refusal {
	known := source == seg.Source
	if seg.Broadcast != ch.broadcast.Number {
		// A fenced broadcast may only finish what it began.
		s := ch.slot(seg.Position)
		if leased := s != nil && s.leased() && !s.decided && s.lease.broadcast == seg.Broadcast; !known && !leased {
			return playview.ErrFenced
		}
		return 0
	}
	if refusal := ch.checkPosition(seg.Position); refusal != 0 {
		return refusal
	}
	if !known && source != (proof.Hash{}) {
		return playview.ErrConflict
	}
	return 0
}

// checkPosition says why the newest broadcast may not use a position, or returns zero.
func (ch *channel) checkPosition(p proof.Position) playview.Refusal {
	switch {
	case ch.phase == ended && p >= ch.next():
		return playview.ErrFenced
	case p < ch.shown.First:
		return playview.ErrTooLate
	case p < ch.broadcast.Next:
		return playview.ErrConflict
	case p >= ch.shown.next()+playview.MaxAhead:
		return playview.ErrTooFarAhead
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
func (ch *channel) lookUp(p proof.Position) (proof.Hash, *playview.Entry) {
	switch {
	case p < ch.shown.First || p >= ch.next():
		return proof.Hash{}, nil
	case p < ch.shown.next():
		return ch.shown.listed()[p-ch.shown.First].source, ch.shown.entry(p)
	}
	s := &ch.pending[p-ch.shown.next()]
	if !s.decided {
		return s.source, nil
	}
	entry := s.entry
	return s.source, &entry
}

// bind records an undecided position's source, and returns its slot.
// A resend can bring the deadline forward, but never put it back.
func (ch *channel) bind(now playview.Time, seg *segment) *slot {
	i := ch.reach(seg.Position)
	s := &ch.pending[i]
	if !s.opened() {
		s.source, s.ingested, s.entry.DurationMs = seg.Source, seg.Ingested, seg.DurationMs
		s.lease = lease{}
		s.entry.Discontinuity = s.entry.Discontinuity || seg.Discontinuity
		if ch.heard = now; ch.phase == silent {
			ch.phase = onAir
		}
	}
	s.deadline = min(s.deadline, deadlineAt(now, 0, int64(seg.AgeMs)))
	return s
}

// reach makes slots up to and including p, and returns its index in pending.
func (ch *channel) reach(p proof.Position) int {
	for next := ch.next(); next <= p; next++ {
		entry := playview.Entry{Position: next, DurationMs: skippedDurationMs, Discontinuity: next == ch.broadcast.Next && next > 0}
		ch.pending = append(ch.pending, slot{entry: entry, deadline: never})
	}
	return int(p - ch.shown.next())
}
