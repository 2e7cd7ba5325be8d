package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/adbreaks"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file gets each cue into one listing. The answer to a Lease or an Open says what will probably be due. A Decide stands only if
// it has what is due, and is otherwise told what that is. See journal/decisions/viewers/one-timeline-of-breaks.md.

// mostPartialEntries is for how many segments items of metadata wait for a missing rung. Its viewers have left it by
// then, and those of the other rungs should not go without items for as long as a shortage lasts.
const mostPartialEntries = 15

// DueCues are those that a position is to carry, beside its source's items.
type DueCues struct {
	Cues []proof.Cue
	// ItemIDs names the items of metadata among them.
	ItemIDs []uint64
	// ItemRenditions must all be in a listing that has any items. With none named, every rung must.
	ItemRenditions []string
	// PlansBreaks is false before version 9, whose listings have their sources' starts and ends, and hold no items back.
	PlansBreaks bool
	// LastMark is the id of the last that the group has heard.
	LastMark uint64
}

// withCues runs a Lease or an Open, and adds the position's cues to its answer.
func (m *Machine) withCues(ch *channel, position proof.Position, run func() Result) Result {
	first := !ch.slot(position).taken()
	r := run()
	switch {
	case r.Refusal != 0 || r.Entry != nil:
	case m.version < version.V9:
		r.Cues = ch.cuesAtVersion8(m.now, position, first)
	case ch.slot(position) != nil:
		r.DueCues = ch.dueCues(position, nil)
	}
	return r
}

// dueCues takes a pending position, and the listing that is offered for it. With none, it expects those before it to be listed first.
func (ch *channel) dueCues(position proof.Position, offered *playview.Listing) DueCues {
	due, listing := DueCues{PlansBreaks: true, ItemRenditions: ch.itemRenditions()}, offered
	if listing == nil {
		listing = &ch.slot(position).entry.Listing
	}
	if ch.cues.breaks != nil {
		due.Cues, due.LastMark = ch.dueEdges(position, listing), ch.cues.breaks.LastHeard()
	}
	// Items are left to an undecided position before this one, unless one of this position's own would then overtake them.
	own := ch.undecidedEnd(position)
	isOwn := func(p post) bool { return p.waits() && p.carrier > own && p.carrier <= position+1 }
	if position < ch.cues.itemsEnd || !slices.ContainsFunc(ch.cues.posts, isOwn) {
		return due
	}
	for _, p := range ch.cues.posts {
		if len(due.Cues) < proof.MaxCues-proof.MaxSourceCues && (isOwn(p) || offered != nil && p.waits() && p.carrier <= own) {
			due.Cues, due.ItemIDs = append(due.Cues, p.cue), append(due.ItemIDs, p.id)
		}
	}
	return due
}

// undecidedEnd follows the last undecided position before that one which may still get items, or is 0.
func (ch *channel) undecidedEnd(position proof.Position) proof.Position {
	for p := position; p > max(ch.shown.next(), ch.cues.itemsEnd); p-- {
		if !ch.slot(p - 1).decided {
			return p
		}
	}
	return 0
}

// itemRenditions returns the pictures that are still made in a lasting shortage, and otherwise none.
func (ch *channel) itemRenditions() (names []string) {
	for p := ch.shown.next(); ch.cues.partialEntries == mostPartialEntries && p > ch.shown.First && names == nil; p-- {
		for _, r := range ch.shown.entry(p - 1).Renditions {
			if r.Height > 0 {
				names = append(names, r.Name)
			}
		}
	}
	return names
}

// lacksDueCues reports whether a listing must be sealed again. Only its gateway judges whether it has the renditions for items,
// since the two can differ on the ladder.
func (ch *channel) lacksDueCues(position proof.Position, listing *playview.Listing, cmd *pb.Decide) bool {
	due := ch.dueCues(position, listing)
	return !slices.EqualFunc(cues.BreakMarks(due.Cues), listing.BreakCues, cues.Equal) || !cmd.HoldsBackItems && !slices.Equal(due.ItemIDs, cmd.SealedItems)
}

// hearMarks comes before a Decide is judged.
func (ch *channel) hearMarks(seg *segment, marks []*pb.Mark) {
	if len(marks) == 0 {
		return
	}
	if source, _ := ch.lookUp(seg.Position); ch.checkSource(seg, source) != 0 || ch.cues.endedAt != 0 {
		return
	}
	known := ch.pendingForBreaks()
	for p := seg.Position; p < ch.shown.next(); p++ {
		known = append(known, adbreaks.Segment{Position: p, DurationMs: ch.shown.listed()[p-ch.shown.First].durationMs})
	}
	from := adbreaks.Source{Broadcast: seg.Broadcast, Position: seg.Position}
	if seg.Broadcast == ch.broadcast.Number && ch.arbiter.newest.Reason.fromStandby() {
		from.StandbyFrom = ch.broadcast.Next
	}
	ch.timeline().Hear(pbconv.Slice(marks, playview.MarkOf), from, known)
}

// settleItems follows a Decide that has listed its position, or has found it a gap.
func (q *cueQueue) settleItems(now playview.Time, e *playview.Entry, cmd *pb.Decide) {
	for i := range q.posts {
		if p := &q.posts[i]; !e.Gap() && slices.Contains(cmd.SealedItems, p.id) {
			p.cue, q.itemsEnd = proof.Cue{}, e.Position+1
		}
	}
	q.takeSourceItems(now, e.Position, cmd.UnlistedItems)
}

// showCues takes each slot as it is shown, and gives its entry that date.
func (ch *channel) showCues(now playview.Time, s *slot, date uint64, active uint32) {
	q, e, signed := &ch.cues, &s.entry, s.forBreaks()
	if e.Time = date; active < version.V9 {
		q.showAtVersion8(now, e)
	} else if q.breaks != nil {
		e.BreakCues, e.EndedBreak = q.breaks.Show(signed, date)
	}
	q.posts = slices.DeleteFunc(q.posts, func(p post) bool { return !p.waits() && p.at.Add(postKnownFor) <= now })
	switch {
	case active < version.V9 || !e.HasPicture() || e.Slate:
	case e.Lacks(ch.ladder):
		q.partialEntries = min(q.partialEntries+1, mostPartialEntries)
	default:
		q.partialEntries = 0
	}
}

// followEnd follows each change of the playlist. Its end drops the items that wait.
func (ch *channel) followEnd(now playview.Time, active uint32) {
	switch q := &ch.cues; {
	case !ch.shown.Ended:
		q.endedAt, ch.shown.CutBreak = 0, nil
	case active < version.V9:
		q.closeAtVersion8(len(ch.shown.infos) > 0 && !ch.control.Access.Deleted)
	default:
		q.posts, q.itemsEnd, q.partialEntries = nil, 0, 0
		ch.endBreaks(now)
	}
}

// beginCues follows a Start that has begun a broadcast. That may take a position which its predecessor had begun.
func (ch *channel) beginCues(now playview.Time, goesOn bool) {
	for i := range ch.cues.posts {
		ch.cues.posts[i].carrier = min(ch.cues.posts[i].carrier, ch.broadcast.Next+1)
	}
	ch.beginBreaks(now, goesOn)
}
