package sim

import (
	"slices"
	"time"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file checks P1, P2 and P3, and that video goes on.

type playlistFacts struct {
	// segments is by their digests, and by both of their outputs.
	segments map[proof.Hash]*segmentFacts
	shown    map[place]shownEntry
	// ends has the position after each channel's newest entry.
	ends       map[string]proof.Position
	lastListed map[string]time.Time
}

type segmentFacts struct {
	*segment
	// disputers are the clocks of the gateways that have told its playlist group of a failed check. Each bars those bytes for itself.
	disputers []uint64
	listed    bool
}

type place struct {
	channel  string
	position proof.Position
}

// A shownEntry has no output for a gap.
type shownEntry struct{ output proof.Hash }

func (o *oracle) noteSegment(s *segment) {
	o.facts.Lock()
	defer o.facts.Unlock()
	facts := &segmentFacts{segment: s}
	o.segments[proof.Hash(s.record.Digest)], o.segments[s.output(false)], o.segments[s.output(true)] = facts, facts, facts
}

// noteSent follows a sender's last try.
func (w *world) noteSent(s *segment, err error) {
	w.facts.Lock()
	defer w.facts.Unlock()
	if w.plan.plain && s.channel == steady && !w.segments[s.output(false)].listed && !w.isOver() {
		w.broken("video goes on", "position %d was not listed: %v", s.record.Position, err)
	}
}

func (o *oracle) seeCommand(cmd *playlistv1.Command, result playlist.Result) {
	o.facts.Lock()
	defer o.facts.Unlock()
	about := playlist.SegmentOf(cmd)
	if about == nil {
		return
	}
	s := o.segments[proof.Hash(about.Digest)]
	if cmd.GetDispute() != nil {
		s.disputers = append(s.disputers, cmd.Clock)
	}
	if cmd.GetDecide() == nil || result.Entry == nil || result.Entry.Gap() || s.listed {
		return
	}
	s.listed, o.lastListed[cmd.Channel] = true, time.Now()
	o.counts.listed++
	switch age := time.Since(s.ingested); {
	case age > deadlines.Gap+time.Millisecond:
		o.broken("P2", "%s position %d is listed %v after its ingest", cmd.Channel, about.Position, age)
	case result.Entry.Proof == s.output(true) && slices.ContainsFunc(s.disputers, func(clock uint64) bool { return clock != cmd.Clock }):
		o.broken("P3", "%s position %d lists an output that failed a check", cmd.Channel, about.Position)
	case s.channel == moderated:
		o.checkListing(s.segment)
	}
}

func (o *oracle) seePlaylist(channel string, v *playview.View) {
	o.facts.Lock()
	defer o.facts.Unlock()
	if v.Next() < o.ends[channel] {
		o.broken("P1", "%s showed %d positions, and now shows %d", channel, o.ends[channel], v.Next())
	}
	o.ends[channel] = v.Next()
	for _, e := range v.Entries {
		at, now := place{channel, e.Position}, shownEntry{e.Proof}
		switch before, seen := o.shown[at]; {
		case seen && before == shownEntry{} && now != before:
			o.broken("P2", "the gap at %v is filled", at)
		case seen && now != before:
			o.broken("P1", "the entry at %v has changed", at)
		case !e.Gap() && o.segments[e.Proof].record.Position != uint64(e.Position):
			o.broken("P1", "%v has another position's segment", at)
		}
		o.shown[at] = now
	}
}

// checkOnAir follows the end of all faults.
func (o *oracle) checkOnAir(c channel) {
	o.facts.Lock()
	defer o.facts.Unlock()
	if silence := time.Since(o.lastListed[c.name]); silence > 5*segmentTime && !o.cellLost && (c != moderated || !o.mayBeSuspended) {
		o.broken("video comes back", "nothing of %s is listed, long after the last fault", c.name)
	}
}
