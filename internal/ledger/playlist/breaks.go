package playlist

import (
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist/adbreaks"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file tells a channel's timeline of ad breaks what happens to the channel.

// breakOutlasts is how long after a playlist's end the next broadcast still ends its break. A recording waits 65 s for that broadcast.
const breakOutlasts = 90 * time.Second

// timeline makes one if need be.
func (ch *channel) timeline() *adbreaks.Timeline {
	if ch.cues.breaks == nil {
		ch.cues.breaks = adbreaks.New(ch.shown.next())
		ch.cues.breaks.Begin(ch.broadcast.Number, ch.broadcast.Next, ch.arbiter.newest.Reason.fromStandby())
	}
	return ch.cues.breaks
}

func (s *slot) forBreaks() adbreaks.Segment {
	e := &s.entry
	seg := adbreaks.Segment{Position: e.Position, DurationMs: e.DurationMs, Discontinuity: e.Discontinuity}
	return withListing(seg, &e.Listing, s.decided)
}

func withListing(seg adbreaks.Segment, l *playview.Listing, decided bool) adbreaks.Segment {
	if seg.SignedMs, seg.Slate, seg.Decided = l.Time, l.Slate, decided; decided {
		seg.Sealed = l.BreakCues
	}
	return seg
}

func (ch *channel) pendingForBreaks() []adbreaks.Segment {
	all := make([]adbreaks.Segment, len(ch.pending), len(ch.pending)+1)
	for i := range ch.pending {
		all[i] = ch.pending[i].forBreaks()
	}
	return all
}

func (ch *channel) inBreak() bool {
	return ch.cues.breaks != nil && ch.cues.breaks.Busy(ch.pendingForBreaks())
}

// dueEdges returns the end and the start that a pending position must have, if it gets that listing.
func (ch *channel) dueEdges(p proof.Position, l *playview.Listing) []proof.Cue {
	if ch.cues.breaks == nil {
		return nil
	}
	pending, i := ch.pendingForBreaks(), int(p-ch.shown.next())
	pending[i] = withListing(pending[i], l, false)
	return ch.cues.breaks.Due(pending, i)
}

// slateEdges is dueEdges for a slate, which makes gaps of the positions that have no source.
func (ch *channel) slateEdges(seg *segment, l *playview.Listing) []proof.Cue {
	if ch.cues.breaks == nil {
		return nil
	}
	pending := ch.pendingForBreaks()
	for i := range pending {
		pending[i].Decided = pending[i].Decided || !ch.pending[i].opened()
	}
	slate := adbreaks.Segment{Position: seg.Position, DurationMs: seg.DurationMs, Discontinuity: seg.Discontinuity}
	return ch.cues.breaks.Due(append(pending, withListing(slate, l, false)), len(pending))
}

// beginBreaks follows a Start that has begun a broadcast. A standby, or a sender that starts again after an outage, goes on with the programme.
func (ch *channel) beginBreaks(now playview.Time, goesOn bool) {
	q := &ch.cues
	if q.endedAt != 0 && q.endedAt.Add(breakOutlasts) < now && len(ch.shown.infos) == 0 {
		q.breaks, q.endedAt = nil, 0
	}
	if q.breaks != nil {
		q.breaks.Begin(ch.broadcast.Number, ch.broadcast.Next, goesOn)
	}
}

// endBreaks follows each change of a playlist that has ended.
func (ch *channel) endBreaks(now playview.Time) {
	q := &ch.cues
	if ch.control.Access.Deleted {
		q.breaks, q.endedAt = nil, 0
	}
	if q.breaks != nil && q.endedAt == 0 {
		q.endedAt, ch.shown.CutBreak = max(now, 1), q.breaks.End()
	}
}
