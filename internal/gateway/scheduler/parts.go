package scheduler

import (
	"time"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// This file asks workers for a low-latency segment's parts. partchecks.go compares them, hold.go times them, and partrelease.go hands them over.

// A Part is one part of all of a segment's renditions.
type Part struct {
	validate.Part
	ID proof.Hash
}

// segmentParts is what a segment knows of its parts.
type segmentParts struct {
	// parts holds those that its source finishes so far. OnPart has had partsMade of them, and OnRelease partsReleased.
	parts                    []*Part
	partsMade, partsReleased int
	segmentHolds
}

func (seg *Segment) inParts() bool { return seg.request.PartWatcher != nil }

// askForParts comes before the attempt is fed, and asks it for the parts that are new to it. For their deadlines,
// all belong to the chunk that is about to be fed. The trailer asks for those that have no mark.
func (a *attempt) askForParts() {
	if !a.inParts {
		return
	}
	parts := a.seg.parts
	for i := len(a.partChunks); i < len(parts); i++ {
		a.partChunks = append(a.partChunks, len(a.chunks))
		mark := parts[i].Mark
		lastOfItsMark := i+1 == len(parts) || parts[i+1].Mark != mark
		if mark != nil && lastOfItsMark {
			a.sendToMark(mark, i+1)
		}
	}
}

// sendToMark sends the source up to a mark, which finishes that many parts. A worker knows a mark by the chunk that ends there.
func (a *attempt) sendToMark(mark *proof.Mark, parts int) {
	chunk := &work.Chunk{Attempt: a.id, Frames: mark.Frames, Ms: mark.DurationMs, Parts: uint8(parts)}
	a.send(work.KindChunk, chunk, a.seg.input.Data[a.sentBytes:mark.Bytes])
	a.sentBytes = int(mark.Bytes)
}

// partsInAll is what the attempt's trailer says of its parts.
func (a *attempt) partsInAll() uint8 {
	if n := len(a.partChunks); n > 0 && a.seg.parts[n-1].Last {
		return uint8(n)
	}
	return 0
}

// partDue returns when the oldest part that the attempt owes is overdue. It reports false if it owes none.
// Only a receipt delivers a part, whatever the worker says of its progress.
func (a *attempt) partDue() (due time.Time, owes bool) {
	if !a.inParts {
		return due, false
	}
	index := len(a.partChunks)
	for _, t := range a.tasks {
		index = min(index, len(t.parts))
	}
	if index == len(a.partChunks) {
		return due, false
	}
	chunk := a.partChunks[index]
	return a.withGrace(a.expectedThrough(chunk), chunk), true
}

// expectedThrough returns the latest that a healthy worker would finish all chunks up to this one.
func (a *attempt) expectedThrough(chunk int) time.Time {
	if chunk < a.finished {
		return a.expectedAfter(time.Time{}, chunk) // Progress on later chunks does not put it off.
	}
	at := a.finishedAt
	for i := a.finished; i <= chunk; i++ {
		at = a.expectedAfter(at, i)
	}
	return at
}

// PartDelivered takes a task's next part, which has its receipt. Even a cancelled task's is evidence.
func (s *Scheduler) PartDelivered(w *Worker, id work.TaskID, out *Output) {
	t := w.tasks[id]
	if t == nil || int(out.Part.Index) != len(t.parts) { // A task whose output overran has been replaced.
		return
	}
	out.Price = t.seg.dispatched().Lasting(validate.PartEndMs(int(out.Part.Index))).Price(t.usageRate(), t.job.profile)
	if t.parts = append(t.parts, out); len(t.parts) == 1 {
		t.job.addPartMaker(t)
	}
	t.timePart(s.now, int(out.Part.Index))
	s.checker.comparePart(t.job, out)
	s.handOverParts(t.seg)
}
