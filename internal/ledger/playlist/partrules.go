package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// This file commits parts to their slots, and shows those of the first undecided position.

const (
	longestPartMs = 334
	// shortestGapMs is less than a frame. No gap is shown for so little at a segment's end.
	shortestGapMs = 8
)

// partStartMs returns how far into its segment a part nominally begins.
func partStartMs(index int) uint32 { return uint32(index * 1000 / 3) }

func validPart(m *pb.Part) bool {
	long := func(r *pb.PartRendition) bool { return !short(r.Name) }
	return m != nil && m.Index < proof.MaxParts && short(m.FirstHolder) && short(m.SecondHolder) &&
		len(m.Renditions) > 0 && len(m.Renditions) <= proof.MaxRenditions && !slices.ContainsFunc(m.Renditions, long)
}

func validAddPart(m *pb.AddPart) bool {
	engines := m.Input.GetEngines()
	return validDigest(m.Segment.GetDigest()) && validPart(m.Part) && !m.Part.Last && m.Part.Index < proof.MaxParts-1 &&
		len(engines) == len(m.Part.Renditions) && !slices.ContainsFunc(engines, func(name string) bool { return !short(name) })
}

// validLastParts reports whether the parts that a Decide brings, if any, run from those that it has seen to the last.
func validLastParts(m *pb.Decide) bool {
	for i, part := range m.Parts {
		if !validPart(part) || part.Index != m.PartsSeen+uint32(i) || part.Last != (i == len(m.Parts)-1) {
			return false
		}
	}
	return true
}

// addPart runs AddPart.
func (ch *channel) addPart(hour uint32, seg *segment, cmd *pb.AddPart, version uint32) Result {
	s, gateway, part := ch.slot(seg.Position), seg.Ingested.Clock, playview.PartOf(cmd.Part)
	switch {
	case s == nil || s.decided:
		return Result{Refusal: playview.ErrTooLate}
	case !s.opened() && s.lease.header != seg.Source, seg.Position >= ch.broadcast.Next && seg.Broadcast != ch.broadcast.Number:
		return Result{Refusal: playview.ErrConflict}
	case part.Index < len(s.committed.Parts) && s.committed.Parts[part.Index].Seal == part.Seal:
		return Result{} // It is a repeat.
	case s.holder != gateway, s.contested && !cmd.Checked:
		return Result{Refusal: playview.ErrTakenOver}
	case s.disputedElsewhere(gateway):
		return Result{Refusal: playview.ErrDisputed}
	case part.Index != len(s.committed.Parts):
		return Result{Refusal: playview.ErrOtherParts, Committed: s.committed}
	case cmd.Stale:
		return Result{Refusal: playview.ErrStale}
	}
	s.committed = playview.CommittedParts{Parts: append(s.committed.Parts, part), Input: playview.PartInputOf(cmd.Input)}
	s.entry.Discontinuity = s.entry.Discontinuity || seg.Discontinuity
	if version >= version7 {
		s.partsUsage = Usage{Hour: hour, Price: cmd.Price}
	}
	return Result{}
}

// addLastParts takes those that a listing brings, which its own holders have.
func (s *slot) addLastParts(parts []*pb.Part, holders [2]string) {
	for _, m := range parts {
		part := playview.PartOf(m)
		part.Holders = holders
		s.committed.Parts = append(s.committed.Parts, part)
	}
}

// showOpenParts shows the new parts of the first undecided position, and reports whether there were any.
func (ch *channel) showOpenParts(version uint32) bool {
	if len(ch.pending) == 0 || ch.shown.Ended {
		return false
	}
	s := &ch.pending[0]
	before := s.partsShown
	ch.showParts(s, version)
	return s.partsShown > before
}

// showParts moves a slot's new parts to the window, which must have every position before it.
// The first fixes the segment's date and discontinuity, since playlists print those before it.
func (ch *channel) showParts(s *slot, version uint32) {
	if s.partsShown == len(s.committed.Parts) {
		return
	}
	parts := slices.Clone(s.committed.Parts) // A snapshot or a result may be reading them.
	for i := s.partsShown; i < len(parts); i++ {
		p := &parts[i]
		if i == 0 {
			p.Discontinuity, p.Private = s.entry.Discontinuity, false
			p.Time = ch.shown.date(&playview.Entry{Discontinuity: p.Discontinuity, Listing: playview.Listing{Time: p.Time}}, version)
		} else {
			p.Discontinuity, p.Private, p.Time = parts[i-1].Discontinuity, parts[i-1].Private, parts[i-1].Time
		}
		p.Position, p.DurationMs, p.Private = s.entry.Position, s.partMs(p), p.Private || ch.control.Access.Private
		ch.shown.addPart(p)
	}
	s.committed.Parts, s.partsShown = parts, len(parts)
	ch.partsEnd = s.entry.Position + 1
}

func (s *slot) partMs(p *playview.Part) uint32 {
	start, end := partStartMs(p.Index), partStartMs(p.Index+1)
	if p.Last {
		end = max(s.entry.DurationMs, start+1)
	}
	return min(end-start, longestPartMs)
}

// showLastParts is for a slot whose entry is about to be shown. It makes gaps of the parts that never came, and has the entry agree with the rest.
func (ch *channel) showLastParts(s *slot, version uint32) {
	if len(s.committed.Parts) == 0 || s.entry.Gap() && s.partsShown == 0 {
		return
	}
	if s.entry.Gap() { // Viewers have had those parts.
		ch.usage.add(Usage{s.partsUsage.Hour, uint64(partStartMs(len(s.committed.Parts))), s.partsUsage.Price})
	}
	lacks := func(index int) bool { return partStartMs(index)+shortestGapMs < s.entry.DurationMs }
	parts := slices.Clip(s.committed.Parts)
	for !parts[len(parts)-1].Last && lacks(len(parts)) {
		parts = append(parts, playview.Part{Index: len(parts), Last: !lacks(len(parts) + 1)})
	}
	s.committed.Parts = parts
	ch.showParts(s, version)
	last := &s.committed.Parts[len(parts)-1]
	s.entry.Time, s.entry.Discontinuity, s.entry.Private = last.Time, last.Discontinuity, s.entry.Private || last.Private
	s.entry.Renditions = playview.NamingTheirParts(s.entry.Renditions, parts)
}

// cutShort makes a gap of a segment that will never end, and whose position cannot be used again because viewers have seen some of it.
// The gap lasts only as long as those parts, so that such viewers go straight on to the next broadcast.
func (ch *channel) cutShort(now playview.Time, s *slot) {
	s.entry.DurationMs = partStartMs(len(s.committed.Parts))
	ch.giveUp(now, s)
}

// An encodedPart is a shown part, as a field of a pb.Change.
type encodedPart struct {
	start playview.Cursor
	data  []byte
}

func (s *window) addPart(p *playview.Part) {
	s.parts = append(s.parts, encodedPart{p.Start(), pbconv.Append(nil, &pb.Change{Parts: []*pb.Part{p.Proto()}})})
}

func (s *window) partsFrom(from playview.Cursor) []encodedPart {
	i, _ := slices.BinarySearchFunc(s.parts, from, func(p encodedPart, c playview.Cursor) int { return p.start.Compare(c) })
	return s.parts[i:]
}

func (s *window) end() playview.Cursor {
	return playview.Cursor{Position: s.next(), Parts: uint8(len(s.partsFrom(playview.Cursor{Position: s.next()})))}
}

func (s *window) sweepParts() {
	if s.parts = s.partsFrom(playview.FirstWithParts(s.oldest(), s.next())); len(s.parts) == 0 {
		s.parts = nil
	}
}
