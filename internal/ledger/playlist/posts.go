package playlist

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// This file takes posted cues, and pairs the starts and ends of ad breaks. carriers.go gets them into segments.
// See journal/decisions/viewers/metadata-and-ad-breaks.md.

const (
	// A channel takes postsPerSecond in any postSpan. That is less than a second, so that a caller at just that rate is not refused for jitter.
	postsPerSecond, postSpan = 5, 800 * time.Millisecond
	maxWaitingPosts          = 64
	// postKnownFor outlasts any retry of a call.
	postKnownFor = time.Minute
	// unplannedMs stands in for the length of a break that has none. Only the end of its playlist makes that elapse.
	unplannedMs = math.MaxUint32
)

// A post is a cue that waits for a segment, or whose id is still known.
type post struct {
	// id is 0 for the end of the open break, which is due when its planned time is up.
	id uint64
	at playview.Time
	// cue is zero once it has been listed.
	cue proof.Cue
	// carrier is one more than the position that is to carry it, or 0.
	carrier proof.Position
}

func (p post) waits() bool { return p.cue.Kind != 0 }

func (p post) isPlannedEnd() bool { return p.id == 0 }

// A cueQueue is zero before version 8.
type cueQueue struct {
	posts []post
	// open is the break that has started and not ended, or nil. elapsedMs adds up its entries.
	open      *cues.Break
	elapsedMs uint64
	// partialEntries is how many of the last entries with a picture have each lacked a rung, up to mostPartialEntries.
	partialEntries uint32
}

func validPost(m *pb.Post) bool {
	cue := playview.CueOf(m.Cue)
	return m.Id != 0 && cue.Valid() && cue.Kind != proof.BreakEnd
}

func validBreakCues(m *pb.Listing) bool {
	invalid := func(m *pb.Cue) bool { c := playview.CueOf(m); return !c.Valid() || c.Kind == proof.Metadata }
	return len(m.GetBreakCues()) <= 2 && !slices.ContainsFunc(m.GetBreakCues(), invalid) && m.GetEndedBreak() == nil
}

// HasPost reports whether a channel has lately taken a post.
func (m *Machine) HasPost(channel string, id uint64) bool {
	ch := m.channels[channel]
	return ch != nil && slices.ContainsFunc(ch.cues.posts, func(p post) bool { return p.id == id })
}

// PostRefusal returns what a new post would be refused with now, or 0.
func (m *Machine) PostRefusal(channel string, cmd *pb.Post) playview.Refusal {
	ch := m.channels[channel]
	if !ch.hasBroadcast() || !ch.sending(m.now) || ch.control.Access.IsOfNamesake(cmd.CreationId, false) {
		return playview.ErrOffAir
	}
	recent, waiting, inBreak := 0, 0, ch.cues.open != nil && ch.cues.elapsedMs < unplannedMs
	for _, p := range ch.cues.posts {
		if !p.isPlannedEnd() && m.now < p.at.Add(postSpan) {
			recent++
		}
		if p.waits() {
			waiting++
		}
		inBreak = inBreak || p.cue.Kind == proof.BreakStart
	}
	switch {
	case inBreak && proof.CueKind(cmd.Cue.GetKind()) == proof.BreakStart:
		return playview.ErrInBreak
	case recent >= postsPerSecond || waiting >= maxWaitingPosts:
		return playview.ErrTooManyPosts
	}
	return 0
}

// postCue runs Post.
func (m *Machine) postCue(ch *channel, cmd *pb.Post) Result {
	if m.HasPost(ch.name, cmd.Id) {
		return Result{}
	}
	refusal := m.PostRefusal(ch.name, cmd)
	if refusal == 0 {
		ch.cues.posts = append(ch.cues.posts, post{id: cmd.Id, at: m.now, cue: playview.CueOf(cmd.Cue)})
	}
	return Result{Refusal: refusal}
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

// close is for a playlist that has ended. Posts are dropped. A break ends with the next broadcast's first segment, while viewers may know of it.
func (q *cueQueue) close(known bool) {
	if q.open == nil || !known {
		*q = cueQueue{}
		return
	}
	q.posts, q.elapsedMs = slices.DeleteFunc(q.posts, func(p post) bool { return !p.isPlannedEnd() }), unplannedMs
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
		planned := cues.PlannedEnd(*start)
		planned.PlannedMs = cmp.Or(planned.PlannedMs, unplannedMs)
		q.posts = append(q.posts, post{at: now, cue: planned})
	}
	if q.open != nil {
		q.elapsedMs += uint64(e.DurationMs)
	}
}

func (q *cueQueue) proto() *pb.CueQueue {
	if len(q.posts) == 0 && q.open == nil && q.partialEntries == 0 {
		return nil
	}
	return &pb.CueQueue{OpenBreak: playview.BreakProto(q.open), ElapsedMs: q.elapsedMs, PartialEntries: q.partialEntries, Posts: pbconv.Slice(q.posts, func(p post) *pb.CueQueue_Posted {
		return &pb.CueQueue_Posted{Id: p.id, At: uint64(p.at), Cue: playview.CueProto(p.cue), Carrier: uint64(p.carrier)}
	})}
}

func cueQueueOf(m *pb.CueQueue) cueQueue {
	return cueQueue{open: playview.BreakOf(m.GetOpenBreak()), elapsedMs: m.GetElapsedMs(), partialEntries: m.GetPartialEntries(), posts: pbconv.Slice(m.GetPosts(), func(p *pb.CueQueue_Posted) post {
		return post{p.Id, playview.Time(p.At), playview.CueOf(p.Cue), proof.Position(p.Carrier)}
	})}
}
