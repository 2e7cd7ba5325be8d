package scheduler

import (
	"bytes"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file tells a segment's owner of its parts: when they are made, when they may be shown, and if they then prove wrong.

func (s *Scheduler) handOverParts(seg *Segment) {
	for seg.partsMade < len(seg.parts) {
		outputs := seg.partOfEachJob(seg.partsMade, (*job).madePart)
		if outputs == nil {
			break
		}
		seg.partsMade++
		seg.request.PartWatcher.OnPart(outputs)
	}
	s.releaseParts(seg)
}

// releaseParts gives OnRelease each next part that has passed its checks, and whose hold is over.
func (s *Scheduler) releaseParts(seg *Segment) {
	for seg.partsReleased < min(seg.holdsEnded, seg.partsMade) && !seg.parts[seg.partsReleased].Last {
		index := seg.partsReleased
		outputs := seg.partOfEachJob(index, s.checker.passedPart)
		if outputs == nil {
			return
		}
		for i, j := range seg.jobsWithParts() {
			j.releasedParts = append(j.releasedParts, outputs[i])
			j.releasedUnchecked = j.releasedUnchecked || !j.checked()
		}
		seg.partsReleased++
		seg.request.PartWatcher.OnRelease(outputs)
	}
}

// partOfEachJob returns what find gives for each job whose parts go on. It returns nil if one has none yet, or the segment shows no more.
func (seg *Segment) partOfEachJob(index int, find func(*job, int) *Output) (outputs []*Output) {
	if seg.isUnwanted() || seg.stage >= rechecking {
		return nil
	}
	for _, j := range seg.jobsWithParts() {
		out := find(j, index)
		if out == nil {
			return nil
		}
		outputs = append(outputs, out)
	}
	return outputs
}

func (seg *Segment) jobsWithParts() []*job {
	return slices.DeleteFunc(slices.Clone(seg.jobs), (*job).partsEnded)
}

// partsEnded reports whether nothing that is listed can go on from the job's released parts. The other jobs' then do not wait for it.
func (j *job) partsEnded() bool {
	return j.hopeless || j.refuted || len(j.releasedParts) < j.seg.partsReleased || j.changedEngine()
}

func (j *job) changedEngine() bool {
	return len(j.releasedParts) > 0 && j.releasedParts[0].Receipt.Job.Engine != j.engine
}

// partsOf returns all the parts of a whole output, from any task that made it, or nil.
func (j *job) partsOf(whole *task) []*Output {
	for _, t := range slices.Concat([]*task{whole}, j.partMakers) {
		complete := len(t.parts) == len(j.seg.parts) && !slices.ContainsFunc(t.parts, (*Output).flawed)
		if complete && t.output != nil && !t.output.flawed() && t.agrees(whole) && !t.worker.Banned {
			return t.parts
		}
	}
	return nil
}

// refutePart reports a released part that a referee made otherwise.
func (j *job) refutePart(index int) {
	if !j.refuted {
		j.refuted = true
		j.seg.reportWrong(j.releasedParts[index])
	}
}

// refuteByWhole reports what the job has handed over that a referee's whole output contradicts: its whole, and its first wrong part.
func (j *job) refuteByWhole(verdict *task) {
	if right := partsWithin(verdict.output, j.releasedParts); right < len(j.releasedParts) && !j.changedEngine() {
		j.refutePart(right)
	}
	if t := j.accepted; t != nil && j.handedOver && !t.agrees(verdict) {
		wrong, parts := []*Output{t.output}, j.partsOf(t)
		if right := partsWithin(verdict.output, parts); right < len(parts) {
			wrong = append(wrong, parts[right])
		}
		j.seg.reportWrong(wrong...)
	}
}

// partsWithin counts how many of a rendition's first parts are also those of a whole output.
func partsWithin(whole *Output, parts []*Output) int {
	end := 0
	for i, part := range parts {
		slice := part.Data
		if i > 0 {
			slice = slice[min(mpegts.TablesBytes, len(slice)):]
		}
		if !bytes.HasPrefix(whole.Data[end:], slice) {
			return i
		}
		end += len(slice)
		if last := part.Part != nil && part.Part.Last; last && end < len(whole.Data) || mpegts.SplitsFrame(whole.Data, end) {
			return i // It ends early.
		}
	}
	return len(parts)
}

// reportWrong takes only outputs that differ from a referee's. A part after a wrong one may have the right bytes, and a
// withdrawal names bytes, whoever made them. The playlist group withdraws such a part if it was shown behind the wrong one.
// See journal/bugs/checks/right-segment-is-withdrawn.md.
func (seg *Segment) reportWrong(outputs ...*Output) {
	if seg.inParts() {
		seg.request.PartWatcher.OnWrong(outputs)
	}
}
