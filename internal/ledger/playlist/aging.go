package playlist

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	// firstLifetime is for gaps in a channel that has listed nothing yet.
	firstLifetime playview.Time = 30_000
	maxLifetime   playview.Time = 24 * 3_600_000
	// clockGrace is how long a position of unknown age waits for its gateway to reach the leader.
	clockGrace = 2 * time.Second
	// minListedMs is the three target durations that players need. Entries do not leave early past it.
	minListedMs = 6000
)

// deadlineAt returns the deadline of a segment that ends left after a moment that was ageMs ago.
func deadlineAt(now playview.Time, left time.Duration, ageMs int64) playview.Time {
	limit := (left + deadlines.Gap).Milliseconds()
	return now + playview.Time(limit-min(max(ageMs, 0), limit))
}

// recomputeDeadlines charges pending positions for the time that the group's clock did not count. By the leaders' wall clocks, that was outage.
// It returns the position after the last that only those clocks can date, or 0.
func (ch *channel) recomputeDeadlines(now, outage playview.Time, clocks map[uint64]int64) (undated proof.Position) {
	for i := range ch.pending {
		s := &ch.pending[i]
		var deadline *playview.Time
		var left time.Duration
		ms, known := clocks[s.ingested.Clock]
		switch {
		case s.opened():
			deadline, s.ageUnknown = &s.deadline, !known
		case s.expires() != never:
			deadline, left = &s.lease.expires, s.nominal()
		default:
			continue
		}
		if known {
			*deadline = min(*deadline, deadlineAt(now, left, ms-s.ingested.Ms))
		} else {
			*deadline = min(*deadline-min(*deadline, outage), now.Add(left+clockGrace))
		}
		if !known && !s.decided {
			undated = s.entry.Position + 1
		}
	}
	return undated
}

// gap decides pending[i] as a gap, unless it is decided.
func (ch *channel) gap(now playview.Time, i int) {
	s := &ch.pending[i]
	if s.decided {
		return
	}
	s.decided, s.entry.Until = true, now+ch.lifetime
	if shown := ch.shown.listed(); len(shown) > 0 {
		s.entry.Until = max(s.entry.Until, shown[len(shown)-1].until) // Or it would take them with it.
	}
	// Nobody knows what became of the timestamps in segments that never arrived.
	if next := ch.slot(s.entry.Position + 1); s.leased() || !s.opened() && next != nil && (next.opened() || next.leased()) {
		s.entry.Discontinuity = true
	}
	if ch.phase == silent && ch.shown.Ended {
		ch.phase, ch.heard = onAir, now // A playlist that shows as ended must not grow.
	}
}

// due returns when the slot forces every position up to it to be settled.
func (s *slot) due() playview.Time {
	if s.decided {
		return min(s.deadline, s.entry.Until)
	}
	return s.deadline
}

// nextDue returns when advance next has work to do. It follows from the state alone, so a snapshot needs no timers.
func (ch *channel) nextDue(version uint32) playview.Time {
	due := never
	if !ch.hasBroadcast() {
		return due
	}
	if ch.phase == onAir {
		due = ch.silentSince().Add(playview.Silence)
	}
	due = min(due, ch.uploadLog.expires(), ch.fatesExpire(), ch.reconnectDue())
	if ch.announced == announcedOnAir && !ch.waitsForSender() {
		due = min(due, ch.heard.Add(playview.OffAir))
	}
	for i := range ch.pending {
		due = min(due, ch.pending[i].due(), ch.pending[i].expires())
	}
	listed := ch.shown.listed()
	for i := range listed {
		due = min(due, ch.shown.leavesAt(i, version))
	}
	// While the playlist has entries, its next change sweeps the removed ones.
	if len(listed) == 0 {
		for i := range ch.shown.infos {
			due = min(due, ch.shown.infos[i].until.Add(playview.Afterlife))
		}
	}
	return due
}

// advance does all that is due, shows the decided prefix, and reports whether the View changed.
func (ch *channel) advance(now playview.Time, version uint32, shown func(*playview.Entry)) bool {
	if ch.phase == onAir && ch.silentSince().Add(playview.Silence) <= now {
		ch.phase = silent
	}
	ch.uploadLog.expire(now)
	ch.expireFates(now)
	ch.expireLeases(now)
	ch.giveUpOverdue(now)

	s := &ch.shown
	old, oldest, next := s.Header, s.oldest(), s.next()
	ch.show(now, version, shown)
	ch.advanceReconnect(now)
	s.Reconnecting = ch.reconnect.paused
	// A lease alone does not bring a silent broadcast back, since its segment may yet be refused.
	s.Ended = ch.phase != onAir && !ch.waitsForSender() && (len(ch.pending) == 0 || old.Ended && ch.phase == silent)
	if s.Ended {
		s.Tracks = playview.Tracks{}
	}
	newParts := ch.showOpenParts(version)
	if newParts || s.next() > next {
		ch.withdrawSpoiled(next, s.next())
	}
	s.retire(now, version, s.next() > next)
	moved := s.First != old.First || s.next() != next
	if moved || len(s.listed()) == 0 {
		s.sweep(now, version)
	}
	ch.followEnd(now, version)
	s.Ladder, s.Broadcast, s.Access, s.SinceMs = ch.ladder, ch.broadcast.Number, ch.control.Access, ch.shownSinceMs()
	s.Undated = min(s.Undated, ch.next()) // An order may have freed that position.
	sameEntries := !moved && !newParts && s.oldest() == oldest && s.Undated == old.Undated
	sameHeader := s.Ended == old.Ended && s.Reconnecting == old.Reconnecting && s.Broadcast == old.Broadcast && s.Access == old.Access &&
		s.SinceMs == old.SinceMs && s.CutBreak == old.CutBreak && slices.Equal(s.Ladder, old.Ladder)
	if sameEntries && sameHeader {
		return false
	}
	if len(s.listed()) == 0 && len(ch.pending) == 0 {
		ch.pending = nil
	}
	if len(s.infos) == 0 && len(ch.pending) == 0 {
		ch.old.uploads = nil
	}
	s.Revision++
	return true
}

// giveUpOverdue makes gaps of the newest pending position that is overdue, and of all before it, unless they are decided.
func (ch *channel) giveUpOverdue(now playview.Time) {
	overdue := false
	for i := len(ch.pending) - 1; i >= 0; i-- {
		overdue = overdue || ch.pending[i].due() <= now
		if overdue {
			ch.gap(now, i)
		}
	}
}

// show moves the decided prefix of pending to the window.
func (ch *channel) show(now playview.Time, version uint32, shown func(*playview.Entry)) {
	n := 0
	for ; n < len(ch.pending) && ch.pending[n].decided; n++ {
		s := &ch.pending[n]
		s.entry.Private = ch.control.Access.Private
		ch.markReconnected(&s.entry)
		ch.showCues(now, s, ch.shown.date(&s.entry, version), version)
		ch.showLastParts(s, version)
		ch.shown.add(&s.entry, s.source)
		ch.shown.Tracks = ch.shown.Tracks.Then(s.tracks, s.entry.Discontinuity)
		ch.recordShown(s, version)
		ch.noteFate(s)
		shown(&s.entry)
	}
	ch.pending = slices.Delete(ch.pending, 0, n)
}

// retire removes every entry up to the last one whose time has come. When s has just grown,
// it also removes those that would not last until it grows again: one change a segment, not two.
func (s *window) retire(now playview.Time, version uint32, grew bool) {
	listed, soon := s.listed(), now
	if grew {
		soon += playview.Time(listed[len(listed)-1].durationMs) * 3 / 2
	}
	n := max(len(listed)-MaxEntries, 0)
	for i, laterMs := len(listed)-1, uint32(0); i >= n; i-- {
		if until := s.leavesAt(i, version); until <= now || (until <= soon && laterMs >= minListedMs) {
			n = i + 1
		}
		laterMs += listed[i].durationMs
	}
	for i := range n {
		s.First++
		if listed[i].Discontinuity {
			s.Discontinuities++
		}
		if version >= version7 {
			var next playview.Shape
			if i+1 < len(listed) {
				next = listed[i+1].Shape
			}
			s.Holes.Count(listed[i].Shape, next)
		}
	}
	s.removed += n
}

// sweep forgets every removed entry up to the last one whose afterlife is over.
func (s *window) sweep(now playview.Time, version uint32) {
	n := max(s.removed-MaxEntries, 0)
	for i := n; i < s.removed; i++ {
		if s.infos[i].until.Add(playview.Afterlife) <= now && !s.lingers(i, now, version) {
			n = i + 1
		}
	}
	s.forget(n)
}
