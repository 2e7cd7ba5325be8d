// Package adbreaks decides where a channel's ad breaks start and end. It is part of a playlist group's replicated state.
//
// It keeps two things apart: the break that should be under way, by all that encoders and calls have said, and the one that
// playlists have open. A listing is sealed with whatever makes the second the first. So a gap, a refused segment or a
// switch of encoders needs no rule of its own. See journal/decisions/viewers/one-timeline-of-breaks.md.
package adbreaks

import (
	"math"
	"slices"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

const (
	nominalMs = int64(deadlines.SegmentLength / 1e6)
	// Two times that are less than momentMs apart are one moment, since a break can start only with a segment.
	momentMs = nominalMs / 2
	never    = math.MaxInt64
)

// A Timeline has followed a channel up to its next position to be shown. Its times are in ms of the channel's video.
// Nothing that it points to is changed in place, so a copy can look ahead.
type Timeline struct {
	// next is that position, and nowMs its start. signedMs is the date that its source should be signed with, or 0.
	next     proof.Position
	nowMs    int64
	signedMs uint64
	// interrupted says that a discontinuity has come since the last date.
	interrupted bool

	// waiting has the marks that are not due, and heard the ids of the last that came.
	waiting []mark
	heard   []uint64
	// events has the last that were started, newest last.
	events []event

	// current is the newest break. replaced is an earlier one that playlists still have open.
	current, replaced adBreak

	// posted is a call's start that waits for a listing, from that position on.
	posted     proof.Cue
	postedFrom proof.Position

	// programme is the first broadcast whose marks still count once programmeFrom is reached. restarting says that it is not yet.
	programme     uint64
	programmeFrom proof.Position
	restarting    bool
}

type phase uint8

const (
	// closed is for a break that needs no more tags, and for none at all.
	closed phase = iota
	unlisted
	open
)

type adBreak struct {
	phase phase
	// end is the encoder's own, if one has come.
	start, end    proof.Cue
	depth         uint8
	atMs, untilMs int64
	posted        bool
	// name is set once its start is listed.
	name cues.Break
}

// A Segment is a position, as far as it is known.
type Segment struct {
	Position      proof.Position
	DurationMs    uint32
	Discontinuity bool
	// SignedMs is its source's date, or 0.
	SignedMs uint64
	// Decided says that it is listed, or is a gap.
	Decided bool
	// Slate says that it can end a break, but start none.
	Slate bool
	// Sealed has the start and the end that its proof has.
	Sealed []proof.Cue
}

// New returns the timeline of a channel that has had no break, and whose next position to be shown is that one.
func New(next proof.Position) *Timeline { return &Timeline{next: next} }

// Post has a break start with the first listing from a position on, and last its whole length from there.
func (t *Timeline) Post(start proof.Cue, from proof.Position) { t.posted, t.postedFrom = start, from }

// Begin takes a new broadcast from that position on. Unless it goes on with the last one's programme, that one's breaks that are not
// listed are dropped, and one with no length ends.
func (t *Timeline) Begin(broadcast uint64, from proof.Position, goesOn bool) {
	if t.postedFrom = min(t.postedFrom, from); goesOn {
		return
	}
	if !t.restarting { // Otherwise the last broadcast has shown nothing yet, and its marks are dropped too.
		t.programmeFrom = from
	}
	t.programme, t.restarting = broadcast, from > t.next || t.current.phase != closed || len(t.events)+len(t.waiting) > 0
}

// End takes the end of the playlist, and returns the break that this cuts short, or nil. The next listing will end that.
func (t *Timeline) End() *cues.Break {
	t.waiting, t.posted = nil, proof.Cue{}
	if t.endCurrent(t.nowMs); t.current.phase == unlisted {
		t.current.phase = closed
	}
	if b := t.openBreak(); b != nil {
		return new(b.name)
	}
	return nil
}

// Busy reports whether a break is under way, or will start with the next segment that begins. pending has the positions that are not shown.
func (t Timeline) Busy(pending []Segment) bool {
	underWay := func() bool { return t.current.phase != closed && t.current.untilMs >= t.nowMs+momentMs }
	if t.posted.Kind != 0 || underWay() {
		return true
	}
	for i := range pending {
		if t.pass(pending[i:]); underWay() {
			return true
		}
	}
	return slices.ContainsFunc(t.waiting, func(m mark) bool { return m.Kind == proof.BreakStart && m.AtMs < t.nowMs+momentMs })
}

// Due returns the end and the start, if any, that a pending position must be sealed with. It takes it that the undecided ones before it
// will be listed, so no segment waits for another. If one is not, a later listing makes up for it.
func (t Timeline) Due(pending []Segment, index int) []proof.Cue {
	for i := range index {
		t.pass(pending[i:])
	}
	t.reach(&pending[index])
	return t.due(pending[index:])
}

// Show takes the next position, with its date. It returns the cues that playlists show there, and the break that ends there.
func (t *Timeline) Show(s Segment, unixMs uint64) (shown []proof.Cue, ended *cues.Break) {
	t.reach(&s)
	shown, ended = t.list(&s, s.Sealed, unixMs)
	t.leave(&s)
	return shown, ended
}

// pass looks past the first of some pending positions.
func (t *Timeline) pass(pending []Segment) {
	s := &pending[0]
	if t.reach(s); !s.Decided {
		t.list(s, t.due(pending), 0)
	} else {
		t.list(s, s.Sealed, 0)
	}
	t.leave(s)
}

// startOf returns a position's time. Those between it and the next to be shown have the nominal length, unless they are among the known.
func (t *Timeline) startOf(p proof.Position, known []Segment) int64 {
	ms := t.nowMs + int64(p-t.next)*nominalMs
	for _, s := range known {
		if longer := int64(s.DurationMs) - nominalMs; s.Position >= t.next && s.Position < p {
			ms += longer
		} else if s.Position >= p && s.Position < t.next {
			ms -= longer
		}
	}
	return ms
}

// reach brings the current break up to date with a segment's start.
func (t *Timeline) reach(s *Segment) {
	if leapt := t.startOf(s.Position, nil) - t.nowMs; t.signedMs != 0 {
		t.signedMs += uint64(leapt)
	}
	t.next, t.nowMs = s.Position, t.startOf(s.Position, nil)
	// Video that runs on is timed by its length, however late it comes. Only dates can tell how long a sender was away.
	if t.interrupted = t.interrupted || s.Discontinuity; t.interrupted && t.signedMs != 0 && s.SignedMs > t.signedMs+uint64(momentMs) {
		t.skip(int64(min(s.SignedMs-t.signedMs, proof.MaxMarkMs)))
	}
	if t.restarting && s.Position >= t.programmeFrom {
		t.restart()
	}
	for len(t.waiting) > 0 && t.waiting[0].AtMs < t.horizon(s) {
		t.apply(t.waiting[0])
		t.waiting = t.waiting[1:]
	}
}

// horizon is the time before which a segment's start is the nearest.
func (t *Timeline) horizon(s *Segment) int64 { return t.nowMs + int64(s.DurationMs+1)/2 }

func (t *Timeline) leave(s *Segment) {
	if s.SignedMs != 0 {
		t.signedMs, t.interrupted = s.SignedMs, false
	}
	if t.next, t.nowMs = s.Position+1, t.nowMs+int64(s.DurationMs); t.signedMs != 0 {
		t.signedMs += uint64(s.DurationMs)
	}
}

// skip counts time for which the channel has no video.
func (t *Timeline) skip(ms int64) {
	earlier := func(times ...*int64) {
		for _, at := range times {
			if *at != never {
				*at -= ms
			}
		}
	}
	earlier(&t.current.atMs, &t.current.untilMs)
	t.events = slices.Clone(t.events)
	for i := range t.events {
		earlier(&t.events[i].atMs, &t.events[i].untilMs, &t.events[i].heardMs)
	}
}

func (t *Timeline) restart() {
	t.restarting = false
	t.waiting = slices.DeleteFunc(slices.Clone(t.waiting), func(m mark) bool { return m.broadcast < t.programme })
	if t.current.phase == unlisted {
		t.current.phase = closed
	}
	// The new encoder may use the same events for other breaks.
	goesOn := t.current.phase == open && t.current.untilMs != never && t.current.untilMs >= t.nowMs+momentMs
	if t.events = slices.DeleteFunc(slices.Clone(t.events), func(e event) bool { return !goesOn || !e.current }); !goesOn {
		t.endCurrent(t.nowMs)
		t.current.atMs = min(t.current.atMs, t.nowMs-2*momentMs)
	}
}

func (t *Timeline) openBreak() *adBreak {
	switch open {
	case t.replaced.phase:
		return &t.replaced
	case t.current.phase:
		return &t.current
	}
	return nil
}

// due is for the first of some pending positions, which has been reached.
func (t *Timeline) due(pending []Segment) (edges []proof.Cue) {
	s, later, b := &pending[0], pending[1:], &t.current
	over := b.untilMs < t.horizon(s)
	var start *proof.Cue
	switch {
	case s.Slate:
	case b.phase == unlisted && (!over || b.atMs >= t.nowMs-momentMs): // One that is shorter than a segment gets a whole one.
		// The next may have been sealed with it, while this one's length was not known.
		if len(later) == 0 || !isSealedWith(later[0], b.start) {
			start = &b.start
		}
	case t.posted.Kind != 0 && s.Position >= t.postedFrom && !standInTheWay(later, t.posted):
		start = &t.posted
	}
	if last := t.openBreak(); last != nil && (last != b || over || start != nil) {
		if edges = []proof.Cue{last.end}; last.end.Kind == 0 {
			edges[0] = cues.PlannedEnd(last.start)
		}
	}
	if start != nil {
		edges = append(edges, *start)
	}
	return edges
}

func isSealedWith(s Segment, edge proof.Cue) bool {
	return slices.ContainsFunc(s.Sealed, func(c proof.Cue) bool { return cues.Equal(c, edge) })
}

// standInTheWay reports whether later segments have been sealed with a posted start, or with an encoder's end that would close it.
func standInTheWay(later []Segment, posted proof.Cue) bool {
	replaced := false
	for _, s := range later {
		if end := cues.Find(s.Sealed, proof.BreakEnd); isSealedWith(s, posted) || !replaced && end != nil && end.PlannedMs == 0 {
			return true
		}
		replaced = replaced || cues.Find(s.Sealed, proof.BreakStart) != nil
	}
	return false
}

// list takes what a segment is sealed with for fact, even if that is no longer what is due.
func (t *Timeline) list(s *Segment, sealed []proof.Cue, unixMs uint64) (shown []proof.Cue, ended *cues.Break) {
	start, end, last := cues.Find(sealed, proof.BreakStart), cues.Find(sealed, proof.BreakEnd), t.openBreak()
	if last != nil && end != nil && cues.Closes(*end, last.start) {
		shown = append(shown, *end)
	}
	if last != nil && (shown != nil || start != nil) {
		if last == &t.current {
			t.endCurrent(t.horizon(s) - 1)
		}
		ended, last.phase, t.replaced = new(last.name), closed, adBreak{}
	}
	if start == nil {
		return shown, ended
	}
	// One that was sealed before the group had heard all stands for the break that is due.
	isDue := t.current.phase == unlisted && (t.current.untilMs >= t.horizon(s) || cues.Equal(*start, t.current.start))
	if posted := cues.Equal(*start, t.posted); posted || !isDue {
		t.begin(newMark(proof.BreakMark{Cue: *start, AtMs: t.nowMs, SentMs: t.nowMs}, t.programme))
		if t.current.posted = posted; posted {
			t.posted = proof.Cue{}
		}
	}
	t.current.phase, t.current.start, t.current.name = open, *start, cues.Break{Position: s.Position, UnixMs: unixMs}
	return append(shown, *start), ended
}
