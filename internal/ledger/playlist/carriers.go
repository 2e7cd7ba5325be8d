package playlist

import (
	"bytes"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file gets each post into one listed segment. A post waits, is given to a position when that is first taken, and
// is listed once that position is shown with it. Whatever else becomes of the position, the post waits again.
// See journal/decisions/viewers/which-segment-carries-a-post.md.

// mostPartialEntries is for how many segments items of metadata wait for a missing rung. Its viewers have left it by
// then, and those of the other rungs should not go without items for as long as a shortage lasts.
const mostPartialEntries = 15

// PostedCues are those that a position is to carry. Every gateway that takes the position gets the same.
type PostedCues struct {
	Cues []proof.Cue
	// ItemIDs names the items of metadata among them.
	ItemIDs []uint64
	// ItemRenditions must all be in a listing that has those items. The marks of breaks need none, since playlists carry those.
	ItemRenditions []string
}

// For returns the cues that a listing must seal, and the ids that its Decide must name.
func (p *PostedCues) For(lacks func(rendition string) bool) (sealed []proof.Cue, itemIDs []uint64) {
	if slices.ContainsFunc(p.ItemRenditions, lacks) {
		return cues.BreakMarks(p.Cues), nil
	}
	return slices.Clone(p.Cues), p.ItemIDs
}

// withCues runs a Lease or an Open, and adds the position's cues to its answer.
func (m *Machine) withCues(ch *channel, position proof.Position, run func() Result) Result {
	s := ch.slot(position)
	first := s == nil || !s.opened() && s.holder == 0
	r := run()
	if r.Refusal != 0 || r.Entry != nil {
		return r
	}
	for i := range ch.cues.posts {
		p, hasRoom := &ch.cues.posts[i], len(r.Cues) < proof.MaxCues-proof.MaxSourceCues
		if first && p.waits() && p.carrier == 0 && hasRoom && (!p.isPlannedEnd() || ch.breakIsUpAt(m.now, position, p)) {
			p.carrier = position + 1
		}
		switch {
		case p.carrier != position+1:
		case !hasRoom:
			p.carrier = 0
		case p.cue.Kind == proof.Metadata:
			r.Cues, r.ItemIDs = append(r.Cues, p.cue), append(r.ItemIDs, p.id)
		default:
			r.Cues = append(r.Cues, p.cue)
		}
	}
	if len(r.ItemIDs) > 0 && m.version >= version.V9 {
		r.ItemRenditions = ch.itemRenditions()
	}
	return r
}

// itemRenditions returns every rung or, in a lasting shortage, the pictures that are still made.
func (ch *channel) itemRenditions() (names []string) {
	if ch.cues.partialEntries == mostPartialEntries {
		for p := ch.shown.next(); p > ch.shown.First && names == nil; p-- {
			for _, r := range ch.shown.entry(p - 1).Renditions {
				if r.Height > 0 {
					names = append(names, r.Name)
				}
			}
		}
	}
	if names != nil {
		return names
	}
	for _, rung := range ch.ladder {
		if rung.Transcoded() {
			names = append(names, rung.Name)
		}
	}
	return names
}

// takeBackItems follows the Decide that lists a position. The items that it has not sealed wait again.
func (q *cueQueue) takeBackItems(position proof.Position, sealed []uint64) {
	for i := range q.posts {
		if p := &q.posts[i]; p.carrier == position+1 && p.cue.Kind == proof.Metadata && !slices.Contains(sealed, p.id) {
			p.carrier = 0
		}
	}
}

// showCues takes each entry as it is shown, with its date.
func (ch *channel) showCues(now playview.Time, e *playview.Entry, active uint32) {
	q := &ch.cues
	q.markBreaks(now, e)
	for i := range q.posts {
		p := &q.posts[i]
		if p.carrier == e.Position+1 && !e.Gap() && !e.Slate && (active < version.V9 || !lacksMark(e, p.cue)) {
			p.cue = proof.Cue{}
		}
		if p.carrier <= e.Position+1 {
			p.carrier = 0
		}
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

// lacksMark reports whether a cue is a mark of a break that an entry does not have. An entry has room for one start, and its encoder's comes first.
func lacksMark(e *playview.Entry, cue proof.Cue) bool {
	listed := cues.Find(e.BreakCues, cue.Kind)
	return cue.Kind != proof.Metadata && (listed == nil || !bytes.Equal(listed.Data, cue.Data))
}
