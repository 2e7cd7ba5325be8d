package recorder

import (
	"cmp"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// This file decides what a channel's next pack holds. It does no I/O.
//
// One rule keeps a segment from being given up too soon: a recorder writes nothing past a segment that it lacks,
// and ends no recording there, while another recorder may yet store that segment.

const (
	// grace is the minute within which a broadcast may resume, and the time until its first segment is listed.
	grace = time.Minute + 5*time.Second
	// lostCellPatience is how long a lost cell's recorders have to start again in its heir, before its recordings end without what they hold.
	// The channel's next recording waits meanwhile.
	lostCellPatience = 30 * time.Second
	// longestRecording ends that of a channel that never goes off air. The next begins with the next segment.
	longestRecording = 24 * time.Hour
	// mostGapsInAHole bounds a plan's memory, however far positions jump.
	mostGapsInAHole = proof.Position(longestRecording / (nominalMs * time.Millisecond))
	// A pack takes no more segments once it has maxPackBytes.
	maxPackBytes = 64 << 20
)

// A plan is a pack, before its bytes are gathered.
type plan struct {
	// begins says that it is the first of a recording, and ends that it is the last.
	begins, ends bool
	private      bool
	steps        []step
	// bytes is about the size of the steps' blobs, and spooledBytes of those that are on the disk.
	bytes, spooledBytes int64
	// segments counts the steps that have blobs, and full says that another had to be left for the next pack.
	segments int
	full     bool

	// The rest is the recording's state after the steps.
	next       recording.Cursor
	lastListed playview.Time
	durationMs uint64
	tracks     recording.Tracks
}

// A step is one entry of a plan.
type step struct {
	entry  recording.Entry
	listed playview.Time
	// segment is nil for a position that the recorder never heard of.
	segment *segment
	// blobs is nil for a gap, and until a spooled segment has been read back.
	blobs map[proof.Hash][]byte
}

func (p *plan) empty() bool { return len(p.steps) == 0 && !p.ends }

// planPack plans the pack that follows a head, which is nil if the channel has no recording. No segment is before the head's end.
func planPack(head *recording.Head, queue []*segment, v *view, maxSegments int) *plan {
	p := new(plan)
	switch {
	case head != nil && !head.Closed():
		p, queue = planAfter(head), v.ofSameCell(head.Next, queue)
	case len(queue) == 0, v.othersMayFill(nextOf(head), queue[0].cursor()):
		return p
	default:
		p.begin(head, queue[0], v)
		queue = v.ofSameCell(queue[0].cursor().Next(), queue)
	}
	if len(queue) == 0 && v.graceIsOver(head) {
		if v.isOfEarlierCell(head.Next) {
			return planCutOff(head, v)
		}
		p.end(v.next, v.recordedSince, v)
	}
	for _, seg := range queue {
		p.full = p.bytes >= maxPackBytes || p.segments >= maxSegments
		if p.full || p.mustWaitAt(seg, v) || !p.take(seg, v) {
			break
		}
	}
	return p
}

// planAfter returns one with no steps yet, for an open recording.
func planAfter(head *recording.Head) *plan {
	return &plan{private: head.Private, next: head.Next, lastListed: head.LastListed, durationMs: head.DurationMs, tracks: head.Tracks}
}

// isOfEarlierCell reports whether a recording that has come as far as a cursor was begun before its channel came to this cell.
func (v *view) isOfEarlierCell(next recording.Cursor) bool {
	return next.RestoreEpoch == v.next.RestoreEpoch && next.Position <= v.arrived && v.arrived > 0
}

func (v *view) arrival() recording.Cursor {
	return recording.Cursor{RestoreEpoch: v.next.RestoreEpoch, Position: v.arrived}
}

// ofSameCell returns the segments of a queue with which such a recording may go on. None spans two cells, since each has its own clock.
func (v *view) ofSameCell(next recording.Cursor, queue []*segment) []*segment {
	if !v.isOfEarlierCell(next) {
		return queue
	}
	n, _ := findIn(queue, v.arrival())
	return queue[:n]
}

// planCutOff ends a recording that its channel's earlier cell left open. One lost entry stands for whatever else that cell listed.
func planCutOff(head *recording.Head, v *view) *plan {
	p := planAfter(head)
	p.loseUntil(recording.Cursor{RestoreEpoch: p.next.RestoreEpoch, Position: min(v.arrived, p.next.Position+1)})
	p.ends = true
	return p
}

// take adds a segment, or else ends the recording before it.
func (p *plan) take(seg *segment, v *view) (added bool) {
	if !p.goesOnWith(seg) {
		stretch, _ := v.stretchAt(seg.cursor())
		p.end(recording.Cursor{RestoreEpoch: seg.epoch, Position: max(seg.firstExpected, stretch.From)}, seg.recordedSince, v)
		return false
	}
	p.add(seg)
	return true
}

func nextOf(head *recording.Head) (next recording.Cursor) {
	if head != nil {
		next = head.Next
	}
	return next
}

// othersMayFill reports whether there is a hole between two cursors, for which another recorder may have segments.
func (v *view) othersMayFill(from, until recording.Cursor) bool {
	return from.Before(until) && v.othersHoldBefore(until)
}

// graceIsOver reports whether a recording can end, if this recorder has no more segments for it.
func (v *view) graceIsOver(head *recording.Head) bool {
	if v.isOfEarlierCell(head.Next) {
		return v.clock > v.arrivedAt.Add(lostCellPatience) && !v.othersMayFill(head.Next, v.arrival())
	}
	last := head.LastListed
	if head.Next.RestoreEpoch != v.next.RestoreEpoch {
		last = v.epochSeen // The clock has gone back, and the ledger's outage is not the broadcaster's.
	}
	return v.clock > last.Add(grace) && !v.reconnecting && !v.othersMayFill(head.Next, v.next)
}

func (v *view) stretchAt(c recording.Cursor) (_ playlist.Stretch, found bool) {
	if c.RestoreEpoch != v.next.RestoreEpoch {
		return playlist.Stretch{}, false
	}
	return playlist.StretchAt(v.stretches, c.Position)
}

// begin starts a recording for a segment, after the channel's last one.
func (p *plan) begin(last *recording.Head, first *segment, v *view) {
	p.begins, p.private, p.lastListed = true, first.entry.Private, first.at
	p.next = recording.Cursor{RestoreEpoch: first.epoch, Position: first.firstExpected}
	if last != nil && last.EndUnknown() {
		return // What was listed before this broadcast may well be in the last recording.
	}
	stretch, exact := v.stretchAt(first.cursor())
	if exact {
		p.next.Position = stretch.From
	}
	if last == nil || last.Next.RestoreEpoch != first.epoch {
		return
	}
	if stayedOn := !exact && first.recordedSince <= last.LastListed; stayedOn || p.next.Before(last.Next) {
		p.next = last.Next
	}
}

// mustWaitAt reports whether the plan cannot yet say what becomes of the queue's next segment, or of a hole before it.
func (p *plan) mustWaitAt(seg *segment, v *view) bool {
	switch {
	case seg.place == atGateways:
		return true
	case seg.epoch != p.next.RestoreEpoch && len(p.steps) > 0:
		return true // The next pack begins with it, unless it is left from a backup.
	case seg.place == nowhere:
		return v.othersHoldBefore(seg.cursor().Next())
	}
	return v.othersMayFill(p.next, seg.cursor())
}

func (p *plan) add(seg *segment) {
	p.loseUntil(seg.cursor())
	entry := recording.Entry{
		Cursor: seg.cursor(), DurationMs: cmp.Or(seg.entry.DurationMs, nominalMs), Discontinuity: seg.entry.Discontinuity, Listing: seg.entry.Listing,
	}
	switch {
	case seg.place == nowhere:
		entry.Gap = proof.GapLost
	case seg.entry.Gap():
		entry.Gap = proof.GapListed
	case seg.place == onDisk:
		p.spooledBytes += seg.bytes()
		fallthrough
	default:
		p.bytes, p.segments = p.bytes+seg.bytes(), p.segments+1
	}
	p.append(step{entry, seg.at, seg, seg.blobs})
}

func (p *plan) append(s step) {
	p.steps = append(p.steps, s)
	p.tracks, _ = p.tracks.Then(s.segment.tracks(), s.entry.Discontinuity)
	p.next, p.lastListed, p.durationMs = s.entry.Next(), s.listed, p.durationMs+uint64(s.entry.DurationMs)
}

// goesOnWith reports whether a segment belongs to the plan's recording.
func (p *plan) goesOnWith(seg *segment) bool {
	_, sameTracks := p.tracks.Then(seg.tracks(), seg.entry.Discontinuity || p.next != seg.cursor())
	switch {
	case !sameTracks, !seg.entry.Gap() && seg.entry.Private != p.private:
		return false
	case p.durationMs >= uint64(longestRecording.Milliseconds()):
		return false
	case seg.epoch != p.next.RestoreEpoch:
		return true
	}
	missed := playview.Time(seg.entry.Position - p.next.Position)
	if wasTurnedOff := missed > 0 && seg.recordedSince > p.lastListed; wasTurnedOff {
		return false
	}
	return seg.entry.Reconnected || seg.at <= p.lastListed.Add(grace)+missed*nominalMs
}

// end makes the pack its recording's last. The positions up to a cursor were its too, but for those that were listed while recording was off.
func (p *plan) end(until recording.Cursor, recordedSince playview.Time, v *view) {
	last := recording.Cursor{RestoreEpoch: p.next.RestoreEpoch, Position: p.next.Position - 1}
	if stretch, exact := v.stretchAt(last); exact {
		until.Position = min(until.Position, stretch.Until)
	} else if until.RestoreEpoch == p.next.RestoreEpoch && recordedSince > p.lastListed {
		stillOnMs := v.turnedOff - min(v.turnedOff, p.lastListed)
		until.Position = min(until.Position, v.seenFrom, p.next.Position+proof.Position(stillOnMs/nominalMs))
	}
	p.loseUntil(until)
	p.ends = true
}

// loseUntil adds a lost entry for each position before a cursor. One stands for whatever was listed just before a restore.
func (p *plan) loseUntil(until recording.Cursor) {
	if p.next.RestoreEpoch < until.RestoreEpoch {
		until = p.next.Next()
	}
	until.Position = min(until.Position, p.next.Position+mostGapsInAHole)
	for p.next.Before(until) {
		// Nobody knows what became of the timestamps meanwhile.
		lost := recording.Entry{Cursor: p.next, DurationMs: nominalMs, Gap: proof.GapLost, Discontinuity: p.next.Next() == until}
		p.append(step{entry: lost, listed: p.lastListed})
	}
}

// leftFromBackup counts the segments at the front of a queue that only came back with a backup of the ledger. No gateway has their bytes.
func leftFromBackup(head *recording.Head, queue []*segment) (n int) {
	for _, seg := range queue {
		epochIsRecorded := head != nil && head.Next.RestoreEpoch == seg.epoch
		if epochIsRecorded || !seg.mayPredateRestore || seg.place != nowhere && !seg.entry.Gap() {
			break
		}
		n++
	}
	return n
}

// mayBeStored counts the segments at the front of a queue whose bytes are nowhere, and that a recording which cannot be read may have.
func mayBeStored(head *recording.Head, queue []*segment) (n int) {
	for head != nil && head.EndUnknown() && n < len(queue) && queue[n].place == nowhere {
		n++
	}
	return n
}
