package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// This file asks workers for a low-latency segment's parts, and hands over those that have passed. partchecks.go says which have.

// A Part is one part of all of a segment's renditions.
type Part struct {
	validate.Part
	ID proof.Hash
}

// SetParts takes all of a segment's parts so far. Call it before the Input or End that brings the newest one's source.
func (seg *Segment) SetParts(parts []*Part) { seg.parts = parts }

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
	if t.parts = append(t.parts, out); len(t.parts) == 1 {
		t.job.partMakers = append(t.job.partMakers, t)
	}
	s.checker.comparePart(t.job, out)
	s.handOverParts(t.seg)
}

// handOverParts gives OnPart each next part that has passed its checks in every rendition that is still being made.
func (s *Scheduler) handOverParts(seg *Segment) {
	for seg.partsPassed < len(seg.parts) && !seg.unwanted && seg.stage < done {
		jobs := slices.DeleteFunc(slices.Clone(seg.jobs), func(j *job) bool { return j.hopeless })
		outputs := make([]*Output, len(jobs))
		for i, j := range jobs {
			outputs[i] = s.checker.passedPart(j, seg.partsPassed)
		}
		if len(outputs) == 0 || slices.Contains(outputs, nil) {
			return
		}
		for i, j := range jobs {
			j.passedParts = append(j.passedParts, outputs[i])
		}
		seg.partsPassed++
		seg.OnPart(outputs)
	}
}
