package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist/adbreaks"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

// This file is frozen, so that a log of version 8 replays to the state that it gave. There a position got its posts when it was
// first taken, a break's planned end was a post, and an encoder's marks came only in listings.

type v8Cues struct {
	// open is the break that has started and not ended, or nil. elapsedMs adds up its entries.
	open      *cues.Break
	elapsedMs uint64
}

func (p post) isPlannedEnd() bool { return p.id == 0 }

// upgradeCues puts a channel's breaks on a timeline, and takes the posts of its decided positions for listed.
func (ch *channel) upgradeCues() {
	q := &ch.cues
	if i := slices.IndexFunc(q.posts, post.isPlannedEnd); i >= 0 && q.open != nil {
		end := q.posts[i].cue
		posted := slices.ContainsFunc(q.posts, func(p post) bool { return !p.isPlannedEnd() && uint32(p.id) == cues.SpliceOf(end).Event })
		q.breaks = adbreaks.FromVersion8(ch.shown.next(), ch.shown.nextDate, *q.open, end, q.elapsedMs, posted)
	}
	q.v8Cues, q.posts = v8Cues{}, slices.DeleteFunc(q.posts, post.isPlannedEnd)
	for i := range q.posts {
		p := &q.posts[i]
		s := ch.slot(p.carrier - 1)
		listed := s != nil && s.decided && !s.entry.Gap() && !s.entry.Slate
		if p.carrier == 0 {
			p.carrier = ch.firstUntaken() + 1
		}
		if p.cue.Kind == proof.BreakStart {
			ch.timeline().Post(p.cue, p.carrier-1)
		}
		if listed || p.cue.Kind == proof.BreakStart {
			p.cue = proof.Cue{}
		}
	}
	if slices.ContainsFunc(ch.pending, func(s slot) bool { return len(s.entry.BreakCues) > 0 }) {
		ch.timeline()
	}
}

func (q *cueQueue) inBreakAtVersion8() bool {
	return q.open != nil && q.elapsedMs < cues.UnplannedMs || slices.ContainsFunc(q.posts, func(p post) bool { return p.cue.Kind == proof.BreakStart })
}

// cuesAtVersion8 answers a Lease or an Open. first says that nobody had taken the position.
func (ch *channel) cuesAtVersion8(now playview.Time, position proof.Position, first bool) (given []proof.Cue) {
	for i := range ch.cues.posts {
		p, hasRoom := &ch.cues.posts[i], len(given) < proof.MaxCues-proof.MaxSourceCues
		if first && p.waits() && p.carrier == 0 && hasRoom && (!p.isPlannedEnd() || ch.breakIsUpAt(now, position, p)) {
			p.carrier = position + 1
		}
		if p.carrier == position+1 && hasRoom {
			given = append(given, p.cue)
		} else if p.carrier == position+1 {
			p.carrier = 0
		}
	}
	return given
}

// slateLacksAtVersion8 returns the end that a slate must be sealed again with, if any.
func (ch *channel) slateLacksAtVersion8(now playview.Time, position proof.Position, sealed []proof.Cue) []proof.Cue {
	if end := ch.plannedEndAt(now, position); end != nil && len(sealed) == 0 {
		return []proof.Cue{end.cue}
	} else if end != nil {
		end.carrier = position + 1
	}
	return nil
}

func (q *cueQueue) showAtVersion8(now playview.Time, e *playview.Entry) {
	q.markBreaks(now, e)
	for i := range q.posts {
		switch p := &q.posts[i]; {
		case p.carrier == e.Position+1 && !e.Gap() && !e.Slate:
			p.cue, p.carrier = proof.Cue{}, 0
		case p.carrier <= e.Position+1:
			p.carrier = 0
		}
	}
}

// breakIsUpAt reports whether a position's start is the nearest to the open break's planned end, or a later one.
// The time for which a sender was away counts too.
func (ch *channel) breakIsUpAt(now playview.Time, position proof.Position, end *post) bool {
	elapsedMs := ch.cues.elapsedMs
	for i := 0; i < len(ch.pending) && ch.pending[i].entry.Position < position; i++ {
		elapsedMs += uint64(ch.pending[i].entry.DurationMs)
	}
	return elapsedMs+uint64(deadlines.SegmentLength.Milliseconds())/2 >= uint64(end.cue.PlannedMs) || now >= end.at.Add(deadlines.Gap)+playview.Time(end.cue.PlannedMs)
}

// plannedEndAt returns the open break's end, if a slate at that position must carry it.
func (ch *channel) plannedEndAt(now playview.Time, position proof.Position) *post {
	i := slices.IndexFunc(ch.cues.posts, post.isPlannedEnd)
	if i < 0 || !ch.breakIsUpAt(now, position, &ch.cues.posts[i]) {
		return nil
	}
	end := &ch.cues.posts[i]
	if s := ch.slot(end.carrier - 1); s != nil && s.opened() && (!s.decided || !s.entry.Gap()) {
		return nil // The sender's last segment may yet be listed with it.
	}
	return end
}

// closeAtVersion8 is for a playlist that has ended. Posts are dropped. A break ends with the next broadcast's first segment, while viewers may know of it.
func (q *cueQueue) closeAtVersion8(known bool) {
	if q.open == nil || !known {
		*q = cueQueue{}
		return
	}
	q.posts, q.elapsedMs = slices.DeleteFunc(q.posts, func(p post) bool { return !p.isPlannedEnd() }), cues.UnplannedMs
}

// markBreaks ends the open break at an end, or at another's start.
func (q *cueQueue) markBreaks(now playview.Time, e *playview.Entry) {
	start, end := cues.Find(e.BreakCues, proof.BreakStart), cues.Find(e.BreakCues, proof.BreakEnd)
	// A planned end may have been meant for a break that has ended since.
	if q.open == nil || end != nil && end.PlannedMs != 0 && !slices.ContainsFunc(q.posts, func(p post) bool { return p.isPlannedEnd() && p.carrier == e.Position+1 }) {
		end = nil
	}
	if e.BreakCues = nil; end != nil {
		e.BreakCues = []proof.Cue{*end}
	}
	if end != nil || start != nil {
		e.EndedBreak, q.open, q.elapsedMs = q.open, nil, 0
		q.posts = slices.DeleteFunc(q.posts, post.isPlannedEnd)
	}
	if start != nil {
		e.BreakCues, q.open = append(e.BreakCues, *start), &cues.Break{Position: e.Position, UnixMs: e.Time}
		q.posts = append(q.posts, post{at: now, cue: cues.PlannedEnd(*start)})
	}
	if q.open != nil {
		q.elapsedMs += uint64(e.DurationMs)
	}
}
