package adbreaks

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

// This file follows an encoder's marks by their events: first until they are due, and then into the current break.

const (
	// These outlast all that a source repeats.
	mostHeard, mostWaiting, mostEvents = 2 * proof.MaxBreakMarks, 2 * proof.MaxBreakMarks, proof.MaxBreakMarks
	// An immediate start that comes again within repeatsWithinMs is a repeat, even after its break's time is up.
	repeatsWithinMs = 2 * nominalMs
	// Sources differ on a mark's time by up to roundedByMs. To follow that could move it from an undecided segment to one that is sealed without it.
	roundedByMs = 100
	// A standby that begins at a keyframe shows less than mostOverlapMs of video again.
	mostOverlapMs = 2 * nominalMs
)

// A mark has its times on the timeline.
type mark struct {
	proof.BreakMark
	cues.Splice
	broadcast uint64
}

func newMark(m proof.BreakMark, broadcast uint64) mark {
	return mark{m, cues.SpliceOf(m.Cue), broadcast}
}

// untilMs is when a start says that its break ends.
func (m *mark) untilMs() int64 {
	if m.PlannedMs == 0 {
		return never
	}
	return m.AtMs + int64(m.PlannedMs)
}

// replaces reports whether a mark corrects or cancels one that came before it. Once that is due, its event may name another break.
func (m *mark) replaces(earlier mark) bool {
	return m.Event == earlier.Event && (m.Kind == 0 || m.Kind == earlier.Kind) && m.SentMs >= earlier.SentMs && m.SentMs < earlier.AtMs
}

// inOrder puts an end that was announced before a start of the same time.
func inOrder(a, b mark) int {
	rank := func(m mark) int {
		if m.Kind == proof.BreakEnd && !m.Immediate {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(a.AtMs, b.AtMs), cmp.Compare(rank(a), rank(b)))
}

// An event is a start that has been applied.
type event struct {
	id uint32
	// sum and plannedMs are those of its last section, which was sent at heardMs.
	sum, plannedMs         uint32
	atMs, untilMs, heardMs int64
	// current says that it names the current break, and not one within it or before it. ended says that its encoder has ended it.
	current, ended bool
}

// isRepeatedBy reports whether a start is about this break, and not a later one. Some encoders give every break the same event.
func (e *event) isRepeatedBy(m *mark) bool {
	switch {
	case m.Event != e.id || m.AtMs <= e.atMs-repeatsWithinMs:
		return false
	case m.AtMs < e.atMs+momentMs:
		return true
	case !m.Immediate:
		return m.AtMs+momentMs/2 < e.untilMs
	}
	return m.AtMs < e.untilMs || !e.ended && e.sum == crc32.ChecksumIEEE(m.Data) && m.AtMs < e.heardMs+repeatsWithinMs
}

// isOnlyAnEnd reports whether it stands for an end that had an event of its own, and so has had no start's section.
func (e *event) isOnlyAnEnd() bool { return e.sum == 0 }

// wasEndedBy reports whether an end has come before. The next break may have begun with the same event since.
func (e *event) wasEndedBy(m *mark) bool {
	return e.ended && e.id == m.Event && max(m.AtMs-e.untilMs, e.untilMs-m.AtMs) < momentMs/2
}

// LastHeard returns the id of the last mark that came, or 0.
func (t *Timeline) LastHeard() uint64 {
	if len(t.heard) == 0 {
		return 0
	}
	return t.heard[len(t.heard)-1]
}

// A Source says whose marks they are.
type Source struct {
	Broadcast uint64
	Position  proof.Position
	// StandbyFrom is where that broadcast began, if it is a standby's, and otherwise 0.
	StandbyFrom proof.Position
}

// Hear takes a source's marks. known has the positions from there to the next to be shown.
// One that it has had is only timed anew, since the length of the video before it may have been a guess.
func (t *Timeline) Hear(marks []proof.BreakMark, from Source, known []Segment) {
	if from.Broadcast < t.programme && !t.restarting {
		return
	}
	startMs := t.startOf(from.Position, known)
	switchMs := int64(-never)
	if from.StandbyFrom > 0 {
		switchMs = t.startOf(from.StandbyFrom, known)
	}
	t.waiting = slices.Clone(t.waiting)
	for _, heard := range marks {
		heard.AtMs, heard.SentMs = heard.AtMs+startMs, heard.SentMs+startMs
		if i := slices.IndexFunc(t.waiting, func(w mark) bool { return w.ID == heard.ID }); i >= 0 {
			if w := &t.waiting[i]; max(w.AtMs-heard.AtMs, heard.AtMs-w.AtMs) > roundedByMs && w.AtMs >= switchMs+momentMs {
				w.AtMs, w.SentMs = heard.AtMs, heard.SentMs
			}
		} else if !slices.Contains(t.heard, heard.ID) {
			t.heard = withLast(t.heard, heard.ID, mostHeard)
			m := newMark(heard, from.Broadcast)
			t.alignCopy(&m, switchMs)
			t.add(m)
		}
	}
	slices.SortStableFunc(t.waiting, inOrder)
}

// add takes a new mark. Two senders' segments may be heard in any order, so a cancellation waits too.
func (t *Timeline) add(m mark) {
	if slices.ContainsFunc(t.waiting, func(w mark) bool { return w.SentMs > m.SentMs && w.replaces(m) }) {
		return
	}
	t.retract(&m)
	t.waiting = withLast(slices.DeleteFunc(t.waiting, m.replaces), m, mostWaiting)
}

// retract takes back a break that is not listed yet, if a mark that moves or cancels it was sent in time, and was held up with its segment.
func (t *Timeline) retract(m *mark) {
	i := slices.IndexFunc(t.events, func(e event) bool {
		elsewhen := m.Kind == 0 || m.Kind == proof.BreakStart && max(m.AtMs-e.atMs, e.atMs-m.AtMs) >= momentMs
		return e.current && e.id == m.Event && elsewhen && m.SentMs < e.atMs && m.SentMs > e.heardMs
	})
	if i >= 0 && t.current.phase == unlisted {
		t.events = slices.Concat(t.events[:i], t.events[i+1:])
		t.endCurrent(t.current.atMs)
		t.current.phase, t.current.atMs = closed, min(t.current.atMs, m.SentMs)
	}
}

// alignCopy gives a standby's mark the time of the last encoder's copy, if that was due by the switch. Their videos overlap, so its own is later.
func (t *Timeline) alignCopy(m *mark, switchMs int64) {
	later := mostOverlapMs
	consider := func(id uint32, kind proof.CueKind, plannedMs uint32, atMs int64) {
		sameLength := m.Kind == proof.BreakEnd || m.PlannedMs == plannedMs
		// An immediate start of another length gives the time that is left. A standby may number its events itself.
		isCopy := id == m.Event && (sameLength || !m.Immediate) || sameLength && m.AtMs < switchMs+momentMs
		if by := m.AtMs - atMs; isCopy && kind == m.Kind && atMs < switchMs+momentMs && by > -momentMs && max(by, -by) < max(later, -later) {
			later = by
		}
	}
	for _, e := range t.events {
		if consider(e.id, proof.BreakStart, e.plannedMs, e.atMs); e.ended {
			consider(e.id, proof.BreakEnd, 0, e.untilMs)
		}
	}
	for _, w := range t.waiting {
		if w.broadcast < m.broadcast {
			consider(w.Event, w.Kind, w.PlannedMs, w.AtMs)
		}
	}
	if later < mostOverlapMs && m.SentMs < switchMs+mostOverlapMs {
		m.AtMs, m.SentMs = m.AtMs-later, m.SentMs-later
	}
}

// withLast returns a copy that ends with one more, and has lost its first if it was full.
func withLast[T any](all []T, last T, most int) []T {
	return append(slices.Clip(all[max(len(all)+1-most, 0):]), last)
}

// apply takes a mark that is due.
func (t *Timeline) apply(m mark) {
	if m.Kind == proof.BreakEnd && slices.ContainsFunc(t.events, func(e event) bool { return e.wasEndedBy(&m) }) {
		return
	}
	if m.Kind == proof.BreakEnd && t.current.depth == unknownDepth && m.AtMs < -momentMs {
		return // Version 8 has had it.
	}
	t.events = slices.Clone(t.events)
	for i := len(t.events) - 1; i >= 0; i-- {
		switch e := &t.events[i]; {
		case e.isOnlyAnEnd():
			// Every end may have that event. An immediate one may be a repeat, but a break with no length would never end if it was not.
			if m.Kind == proof.BreakEnd && m.Event == e.id && m.Immediate && m.AtMs < e.untilMs+repeatsWithinMs && t.current.untilMs != never {
				return
			}
		case m.Kind == proof.BreakStart && e.isRepeatedBy(&m):
			t.repeat(e, &m)
			return
		case m.Kind == proof.BreakEnd && e.id == m.Event && m.AtMs > e.atMs-momentMs:
			t.end(e, &m)
			return
		}
	}
	b := &t.current
	underWay := b.phase != closed && !b.posted && m.AtMs < b.untilMs
	together := underWay && m.AtMs < b.atMs+momentMs
	switch {
	case m.Kind == 0:
	case b.start.Kind != 0 && m.AtMs <= b.atMs-momentMs: // A standby that goes on air repeats all that it has had.
	case m.Kind == proof.BreakEnd:
		// Many encoders give a break's end an event of its own.
		if b.phase != closed && !b.posted && m.Depth <= b.depth && m.AtMs > b.atMs {
			t.addEvent(&mark{BreakMark: proof.BreakMark{AtMs: b.atMs}, Splice: m.Splice}, true)
			t.end(&t.events[len(t.events)-1], &m)
		}
	case together && (m.Depth == b.depth || m.PlannedMs == b.start.PlannedMs && m.PlannedMs != 0): // It is signalled in two ways.
		if b.depth = min(b.depth, m.Depth); m.PlannedMs != 0 && (b.untilMs == never || b.untilMs < m.untilMs()) {
			b.untilMs = m.untilMs()
		}
		t.addEvent(&m, true)
	case together && m.Depth < b.depth && b.phase == open: // The one that is listed lies within it.
		t.disownEvents(never)
		b.depth, b.untilMs = m.Depth, m.untilMs()
		t.addEvent(&m, true)
	case underWay && m.Depth > b.depth && m.AtMs+momentMs/2 < b.untilMs && (m.PlannedMs == 0 || m.untilMs()-momentMs < b.untilMs): // It lies within.
		t.addEvent(&m, false)
	default:
		t.begin(m)
	}
}

// repeat takes another start of an event. One with another section can correct its length, or give the time that is left.
func (t *Timeline) repeat(e *event, m *mark) {
	if e.current && t.current.depth == unknownDepth {
		t.current.depth = m.Depth
	}
	if m.SentMs < e.heardMs {
		return // Two for one time may be applied in either order.
	}
	sum := crc32.ChecksumIEEE(m.Data)
	if corrects := sum != e.sum && m.PlannedMs != 0 && (!m.Immediate || m.PlannedMs != e.plannedMs); corrects && !e.ended {
		if e.untilMs = m.untilMs(); e.current {
			t.current.untilMs = e.untilMs
		}
		if e.current && t.current.phase == unlisted && m.AtMs < e.atMs+momentMs {
			t.current.start = m.Cue
		}
	}
	e.sum, e.plannedMs, e.heardMs = sum, m.PlannedMs, m.SentMs
}

// end takes an event's own end. That of a break within the current one, or before it, ends nothing more.
func (t *Timeline) end(e *event, m *mark) {
	if e.ended {
		return
	}
	own := proof.Cue{Kind: proof.BreakEnd, Data: m.Data}
	if e.ended, e.untilMs = true, min(e.untilMs, m.AtMs); e.current {
		if t.endCurrent(m.AtMs); t.current.end.Kind == 0 {
			t.current.end = own
		}
	} else if r := &t.replaced; r.phase == open && !r.posted && cues.SpliceOf(r.start).Event == e.id {
		r.end = own
	}
}

// begin makes a start the current break.
func (t *Timeline) begin(m mark) {
	if t.disownEvents(m.AtMs); t.current.phase == open {
		t.replaced = t.current
	}
	if t.interrupted {
		t.interrupted, t.signedMs = false, 0 // The absence came before it.
	}
	t.current = adBreak{phase: unlisted, start: m.Cue, depth: m.Depth, atMs: m.AtMs, untilMs: m.untilMs()}
	t.addEvent(&m, true)
}

func (t *Timeline) addEvent(m *mark, current bool) {
	if i := slices.IndexFunc(t.events, func(e event) bool { return !e.current }); i >= 0 && len(t.events) == mostEvents {
		t.events = slices.Concat(t.events[:i], t.events[i+1:]) // A long break may have many within it.
	}
	e := event{id: m.Event, sum: crc32.ChecksumIEEE(m.Data), plannedMs: m.PlannedMs, atMs: m.AtMs, untilMs: m.untilMs(), heardMs: m.SentMs, current: current}
	t.events = withLast(t.events, e, mostEvents)
}

// endCurrent has the current break, and all within it, be over by a time.
func (t *Timeline) endCurrent(ms int64) {
	t.current.untilMs, t.events = min(t.current.untilMs, ms), slices.Clone(t.events)
	for i := range t.events {
		t.events[i].untilMs = min(t.events[i].untilMs, ms)
	}
}

// disownEvents has all that are known be over by a time, and no longer name the current break.
func (t *Timeline) disownEvents(ms int64) {
	t.events = slices.Clone(t.events)
	for i := range t.events {
		t.events[i].untilMs, t.events[i].current = min(t.events[i].untilMs, ms), false
	}
}
