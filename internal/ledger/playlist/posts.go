package playlist

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/adbreaks"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file takes the cues that must wait for a listing: those of calls, and an encoder's items whose own segment lacks them.
// carriers.go gets them into segments. See journal/decisions/viewers/metadata-and-ad-breaks.md.

const (
	// A channel takes postsPerSecond in any postSpan. That is less than a second, so that a caller at just that rate is not refused for jitter.
	postsPerSecond, postSpan = 5, 800 * time.Millisecond
	maxWaitingPosts          = 64
	// maxSourceItems outlast the wait for a rung at an encoder's highest rate, unless they are large.
	maxSourceItems, maxSourceItemBytes = (mostPartialEntries + 1) * proof.MaxSourceCues, 128 << 10
	// postKnownFor outlasts any retry of a call.
	postKnownFor = time.Minute
)

// A post is an item that waits for a segment, or any cue whose id is still known.
type post struct {
	id uint64
	at playview.Time
	// cue is zero once it has been listed.
	cue proof.Cue
	// carrier is one more than the first position that may carry it.
	carrier proof.Position
	// fromSource says that it is an encoder's, and so counts against no limit of calls.
	fromSource bool
}

func (p post) waits() bool { return p.cue.Kind != 0 }

// A cueQueue is zero before version 8.
type cueQueue struct {
	// posts are in the order in which they came, and are listed in that order. itemsEnd follows the last position that has any.
	posts    []post
	itemsEnd proof.Position
	// partialEntries is how many of the last entries with a picture have each lacked a rung, up to mostPartialEntries.
	partialEntries uint32
	// breaks is nil until the channel has one. endedAt is when its playlist ended since, or 0.
	breaks  *adbreaks.Timeline
	endedAt playview.Time
	v8Cues
}

func validPost(m *pb.Post) bool {
	cue := playview.CueOf(m.Cue)
	return m.Id != 0 && cue.Valid() && cue.Kind != proof.BreakEnd
}

func validBreakCues(m *pb.Listing) bool {
	invalid := func(m *pb.Cue) bool { c := playview.CueOf(m); return !c.Valid() || c.Kind == proof.Metadata }
	return len(m.GetBreakCues()) <= 2 && !slices.ContainsFunc(m.GetBreakCues(), invalid) && m.GetEndedBreak() == nil
}

func validSourceCues(m *pb.Decide) bool {
	invalidItem := func(p *pb.Post) bool { return !validPost(p) || proof.CueKind(p.Cue.Kind) != proof.Metadata }
	invalidMark := func(m *pb.Mark) bool { return !new(playview.MarkOf(m)).Valid() }
	return len(m.UnlistedItems) <= proof.MaxSourceCues && !slices.ContainsFunc(m.UnlistedItems, invalidItem) &&
		len(m.Marks) <= proof.MaxBreakMarks && !slices.ContainsFunc(m.Marks, invalidMark)
}

func (q *cueQueue) has(id uint64) bool {
	return slices.ContainsFunc(q.posts, func(p post) bool { return p.id == id })
}

// HasPost reports whether a channel has lately taken a post.
func (m *Machine) HasPost(channel string, id uint64) bool {
	ch := m.channels[channel]
	return ch != nil && ch.cues.has(id)
}

// PostRefusal returns what a new post would be refused with now, or 0.
func (m *Machine) PostRefusal(channel string, cmd *pb.Post) playview.Refusal {
	ch := m.channels[channel]
	if !ch.hasBroadcast() || !ch.sending(m.now) || ch.control.Access.IsOfNamesake(cmd.CreationId, false) {
		return playview.ErrOffAir
	}
	recent, waiting := 0, 0
	for _, p := range ch.cues.posts {
		if !p.fromSource && !p.isPlannedEnd() && m.now < p.at.Add(postSpan) {
			recent++
		}
		if !p.fromSource && p.waits() {
			waiting++
		}
	}
	switch {
	case proof.CueKind(cmd.Cue.GetKind()) == proof.BreakStart && (ch.inBreak() || ch.cues.inBreakAtVersion8()):
		return playview.ErrInBreak
	case recent >= postsPerSecond || waiting >= maxWaitingPosts:
		return playview.ErrTooManyPosts
	}
	return 0
}

// postCue runs Post.
func (m *Machine) postCue(ch *channel, cmd *pb.Post) Result {
	if ch.cues.has(cmd.Id) {
		return Result{}
	} else if refusal := m.PostRefusal(ch.name, cmd); refusal != 0 {
		return Result{Refusal: refusal}
	}
	p := post{id: cmd.Id, at: m.now, cue: playview.CueOf(cmd.Cue)}
	if m.version >= version.V9 {
		if p.carrier = ch.firstUntaken() + 1; p.cue.Kind == proof.BreakStart {
			ch.timeline().Post(p.cue, p.carrier-1)
			p.cue = proof.Cue{}
		}
	}
	ch.cues.posts = append(ch.cues.posts, p)
	return Result{}
}

// firstUntaken returns the position of the next segment that begins.
func (ch *channel) firstUntaken() proof.Position {
	p := ch.next()
	for s := ch.slot(p - 1); s != nil && !s.decided && !s.taken(); s = ch.slot(p - 1) {
		p--
	}
	return p
}

func (s *slot) taken() bool { return s != nil && (s.opened() || s.holder != 0) }

// takeSourceItems has those that a position was decided without wait for a later one. After an outage, gaps bring theirs in any order.
func (q *cueQueue) takeSourceItems(now playview.Time, position proof.Position, items []*pb.Post) {
	count, bytes := 0, 0
	for _, p := range q.posts {
		if p.fromSource && p.waits() {
			count, bytes = count+1, bytes+len(p.cue.Data)
		}
	}
	at := slices.IndexFunc(q.posts, func(p post) bool { return p.fromSource && p.waits() && p.carrier > position+2 })
	if at < 0 {
		at = len(q.posts)
	}
	for _, item := range items {
		if !q.has(item.Id) && count < maxSourceItems && bytes < maxSourceItemBytes {
			q.posts = slices.Insert(q.posts, at, post{item.Id, now, playview.CueOf(item.Cue), position + 2, true})
			at, count, bytes = at+1, count+1, bytes+len(item.Cue.Data)
		}
	}
}

// clone returns one that shares nothing that commands change in place.
func (q cueQueue) clone() cueQueue {
	if q.posts = slices.Clone(q.posts); q.breaks != nil {
		q.breaks = new(*q.breaks)
	}
	return q
}

func (q *cueQueue) proto() *pb.CueQueue {
	if len(q.posts) == 0 && q.open == nil && q.partialEntries == 0 && q.itemsEnd == 0 && q.breaks == nil {
		return nil
	}
	return &pb.CueQueue{
		Posts: pbconv.Slice(q.posts, func(p post) *pb.CueQueue_Posted {
			return &pb.CueQueue_Posted{Id: p.id, At: uint64(p.at), Cue: playview.CueProto(p.cue), Carrier: uint64(p.carrier), FromSource: p.fromSource}
		}),
		ItemsEnd: uint64(q.itemsEnd), PartialEntries: q.partialEntries, Breaks: q.breaks.Proto(), EndedAt: uint64(q.endedAt),
		OpenBreak: playview.BreakProto(q.open), ElapsedMs: q.elapsedMs,
	}
}

func cueQueueOf(m *pb.CueQueue) cueQueue {
	return cueQueue{
		posts: pbconv.Slice(m.GetPosts(), func(p *pb.CueQueue_Posted) post {
			return post{p.Id, playview.Time(p.At), playview.CueOf(p.Cue), proof.Position(p.Carrier), p.FromSource}
		}),
		itemsEnd: proof.Position(m.GetItemsEnd()), partialEntries: m.GetPartialEntries(), breaks: adbreaks.TimelineOf(m.GetBreaks()), endedAt: playview.Time(m.GetEndedAt()),
		v8Cues: v8Cues{playview.BreakOf(m.GetOpenBreak()), m.GetElapsedMs()},
	}
}
