package adbreaks

import (
	"math"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// Proto returns nil for nil.
func (t *Timeline) Proto() *pb.BreakTimeline {
	if t == nil {
		return nil
	}
	return &pb.BreakTimeline{
		Next: uint64(t.next), NowMs: t.nowMs, SignedMs: t.signedMs, Interrupted: t.interrupted, Waiting: pbconv.Slice(t.waiting, mark.proto), Heard: t.heard,
		Events: pbconv.Slice(t.events, event.proto), Current: t.current.proto(), Replaced: t.replaced.proto(),
		Posted: playview.CueProto(t.posted), PostedFrom: uint64(t.postedFrom), Programme: t.programme, ProgrammeFrom: uint64(t.programmeFrom), Restarting: t.restarting,
	}
}

// TimelineOf reads what Proto returned.
func TimelineOf(m *pb.BreakTimeline) *Timeline {
	if m == nil {
		return nil
	}
	return &Timeline{
		next: proof.Position(m.GetNext()), nowMs: m.GetNowMs(), signedMs: m.GetSignedMs(), interrupted: m.GetInterrupted(), heard: m.GetHeard(),
		waiting: pbconv.Slice(m.GetWaiting(), func(w *pb.Mark) mark { return newMark(playview.MarkOf(w), w.Broadcast) }),
		events:  pbconv.Slice(m.GetEvents(), eventOf), current: breakOf(m.GetCurrent()), replaced: breakOf(m.GetReplaced()),
		posted: playview.CueOf(m.GetPosted()), postedFrom: proof.Position(m.GetPostedFrom()),
		programme: m.GetProgramme(), programmeFrom: proof.Position(m.GetProgrammeFrom()), restarting: m.GetRestarting(),
	}
}

// unknownDepth is that of a break of version 8, until its encoder's start comes again. Any end closes it meanwhile.
const unknownDepth = math.MaxUint8

// FromVersion8 returns a timeline at that position and date, within a break of which only the planned end was kept.
func FromVersion8(next proof.Position, unixMs uint64, name cues.Break, plannedEnd proof.Cue, elapsedMs uint64, posted bool) *Timeline {
	start := cues.BreakStart(cues.SpliceOf(plannedEnd).Event, plannedEnd.PlannedMs%cues.UnplannedMs)
	t := New(next)
	t.begin(newMark(proof.BreakMark{Cue: start, AtMs: -int64(elapsedMs), SentMs: -proof.MaxMarkMs}, 0))
	t.signedMs, t.current.depth, t.current.posted = unixMs, unknownDepth, posted
	if t.current.phase, t.current.name = open, name; elapsedMs >= cues.UnplannedMs {
		t.endCurrent(0)
	}
	return t
}

func (m mark) proto() *pb.Mark {
	stored := playview.MarkProto(m.BreakMark)
	stored.Broadcast = m.broadcast
	return stored
}

func (e event) proto() *pb.BreakTimeline_Event {
	return &pb.BreakTimeline_Event{Id: e.id, Sum: e.sum, PlannedMs: e.plannedMs, AtMs: e.atMs, UntilMs: e.untilMs, HeardMs: e.heardMs, Current: e.current, Ended: e.ended}
}

func eventOf(m *pb.BreakTimeline_Event) event {
	return event{m.Id, m.Sum, m.PlannedMs, m.AtMs, m.UntilMs, m.HeardMs, m.Current, m.Ended}
}

func (b *adBreak) proto() *pb.BreakTimeline_Break {
	return &pb.BreakTimeline_Break{
		Phase: uint32(b.phase), Start: playview.CueProto(b.start), End: playview.CueProto(b.end), Depth: uint32(b.depth),
		AtMs: b.atMs, UntilMs: b.untilMs, Posted: b.posted, Name: playview.BreakProto(&b.name),
	}
}

func breakOf(m *pb.BreakTimeline_Break) adBreak {
	name := cues.Break{Position: proof.Position(m.GetName().GetPosition()), UnixMs: m.GetName().GetUnixMs()}
	return adBreak{phase(m.GetPhase()), playview.CueOf(m.GetStart()), playview.CueOf(m.GetEnd()), uint8(m.GetDepth()), m.GetAtMs(), m.GetUntilMs(), m.GetPosted(), name}
}
