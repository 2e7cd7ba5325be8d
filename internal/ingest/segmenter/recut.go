package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file cuts whole segments anew, so that a stream can go on air in the middle of one.

// ShortestFirstMs is the least that Recut leaves of the first segment. It skips less if need be.
const ShortestFirstMs = 200

// Recut returns consecutive whole segments without their first skipMs, which must lie in the first of them.
// With longFirst, the first ends as late as it can, and the next few are moved to make room. Otherwise it ends where it did.
// What cannot be cut there, as in a pause of the video, begins earlier.
func Recut(whole []Chunk, skipMs uint32, longFirst bool) []Chunk {
	var r run
	for _, c := range whole {
		if !r.add(c) || !longFirst {
			break
		}
	}
	next := r.nextCuts()
	for from := len(r.cuts) - 2; from > 0; from-- {
		if r.cuts[from].at > r.cuts[0].at+ticks(skipMs)*ms {
			continue
		}
		if to := r.latestCut(from, ShortestFirstMs*ms, next); to != 0 {
			next[from] = to
			return append(r.segments(from, next), whole[len(r.chunks):]...)
		}
	}
	if len(r.chunks) > 1 {
		next[0] = max(next[0], r.latestCut(0, minLocked, next))
		return append(r.segments(0, next), whole[len(r.chunks):]...)
	}
	return whole
}

// A run has the frames of segments that follow each other with no break.
type run struct {
	chunks []Chunk
	video  videoTrack
	audio  audioTrack
	// cuts are the places where a segment could begin, and then the run's end.
	cuts []runCut
}

type runCut struct {
	at ticks
	// chunk indexes the segment that it lies in, and sound the first frame of audio after it.
	chunk, sound int
	// original says that it is that segment's start.
	original bool
}

// add reports whether a segment goes on from the run's last. If not, the run is as it was.
func (r *run) add(c Chunk) bool {
	info, err := mpegts.Scan(c.Data)
	if err != nil {
		return false
	}
	var start ticks
	if len(r.cuts) > 0 {
		start = r.cuts[len(r.cuts)-1].at
	}
	pictures, sounds := picturesOf(&info.Video, start), soundsOf(&info.Audio, start)
	times := cutTimes(c, pictures, sounds)
	if len(times) == 0 {
		return false
	}
	if len(r.chunks) == 0 {
		start, r.video.codec = times[0], info.Video.Codec
		r.cuts = []runCut{{at: start, original: true}}
	} else if !r.goesOnWith(c, times[0], pictures, sounds) {
		return false
	}
	frames := slices.Concat(r.video.frames, slices.DeleteFunc(pictures, r.hasPassed))
	joined, end := videoTrack{frames: frames, shown: times[0] - 1}, start+ticks(c.Ms)*ms
	if joined.plan(end-roundedBy).kept != c.Frames {
		return false
	}
	r.cuts[len(r.cuts)-1].at = times[0]
	r.video.frames, r.audio.frames = frames, append(r.audio.frames, sounds...)
	for _, at := range times[1:] {
		// Either side of a cut must have sound.
		if before := (&audioTrack{frames: sounds}).before(at); len(sounds) == 0 || before > 0 && before < len(sounds) {
			r.cuts = append(r.cuts, runCut{at: at, chunk: len(r.chunks), sound: len(r.audio.frames) - len(sounds) + before})
		}
	}
	r.chunks = append(r.chunks, c)
	r.cuts = append(r.cuts, runCut{at: end, chunk: len(r.chunks), sound: len(r.audio.frames), original: true})
	return true
}

// roundedBy is how far a run's end may be from the next picture's time, since its segments' lengths are whole milliseconds.
const roundedBy = 2 * ms

func picturesOf(track *mpegts.Track, near ticks) (frames []videoFrame) {
	for _, f := range track.Frames() {
		near = near.Near(f.DTS)
		frames = append(frames, videoFrame{pts: near.Near(f.PTS), dts: near, key: f.Key, data: f.Data})
	}
	return frames
}

func soundsOf(track *mpegts.Track, near ticks) (frames []audioFrame) {
	for _, f := range track.Sounds() {
		near = near.Near(f.PTS)
		frames = append(frames, audioFrame{pts: near, data: f.Data})
	}
	return frames
}

// cutTimes returns when a segment begins, and each later time at which it could: where decoding and display agree, and the video flows.
func cutTimes(c Chunk, pictures []videoFrame, sounds []audioFrame) (times []ticks) {
	if c.Frames == 0 {
		for _, f := range sounds {
			if f.pts < sounds[0].pts+ticks(c.Ms)*ms-jitter {
				times = append(times, f.pts)
			}
		}
		return times
	}
	shown, top := (&videoTrack{frames: pictures, shown: -forever}).unshownTimes(nil), -forever
	for i, at := range shown[:c.Header.LeadIn+c.Frames] {
		if first := int(c.Header.LeadIn); i == first || i > first && top < at && at-top <= validate.LongestStill {
			times = append(times, at)
		}
		top = max(top, pictures[i].pts)
	}
	return times
}

// hasPassed reports whether a frame is decoded no later than the run's last.
func (r *run) hasPassed(f videoFrame) bool {
	return r.video.begun() && f.dts <= r.video.frames[len(r.video.frames)-1].dts
}

// goesOnWith reports whether a segment begins at the run's end, with the same tracks, and with a pre-roll that is the run's own frames.
func (r *run) goesOnWith(c Chunk, first ticks, pictures []videoFrame, sounds []audioFrame) bool {
	within := roundedBy
	if c.Frames == 0 {
		within = jitter
	}
	foreign := func(f videoFrame) bool {
		return (r.hasPassed(f) || f.pts < first) && !slices.ContainsFunc(r.video.frames, func(own videoFrame) bool { return own.pts == f.pts && own.dts == f.dts })
	}
	return !c.Discontinuity && c.Header.FrameRate == r.chunks[0].Header.FrameRate && (len(sounds) > 0) == (len(r.audio.frames) > 0) &&
		apart(first, r.cuts[len(r.cuts)-1].at) <= within && !slices.ContainsFunc(pictures, foreign)
}

// nextCuts returns, for each cut, where a segment that begins there should end. That is 0 unless the rest can be cut into segments of a usual length.
// An original cut is best, since it is likely to be at a keyframe.
func (r *run) nextCuts() []int {
	next, original := make([]int, len(r.cuts)), len(r.cuts)-1
	for from := original - 1; from >= 0; from-- {
		if next[from] = original; r.cuts[from].original {
			original = from
		} else if r.cuts[original].at-r.cuts[from].at < minLocked {
			next[from] = r.latestCut(from, minLocked, next)
		}
	}
	return next
}

// latestCut returns where the longest segment from a cut can end, or 0 if none can that is long enough.
func (r *run) latestCut(from int, shortest ticks, next []int) (latest int) {
	for to := from + 1; to < len(r.cuts) && r.cuts[to].at-r.cuts[from].at <= maxLocked; to++ {
		hasSound := len(r.audio.frames) == 0 || r.cuts[to].sound > r.cuts[from].sound
		if hasSound && r.cuts[to].at-r.cuts[from].at >= shortest && (r.cuts[to].original || next[to] != 0) {
			latest = to
		}
	}
	return latest
}

// segments makes those from a cut to the run's end.
func (r *run) segments(from int, next []int) (cut []Chunk) {
	for ; from < len(r.cuts)-1; from = next[from] {
		c := r.segment(r.cuts[from], r.cuts[next[from]])
		if len(cut) == 0 {
			c.Header.Discontinuity, c.Discontinuity = r.chunks[0].Header.Discontinuity, r.chunks[0].Discontinuity
		}
		cut = append(cut, c)
	}
	return cut
}

func (r *run) segment(from, to runCut) Chunk {
	r.video.shown = from.at - 1
	end, origin := to.at, r.cuts[0].at
	if to.chunk == len(r.chunks) {
		end -= roundedBy
	}
	p, header := r.video.plan(end), *r.chunks[from.chunk].Header
	header.LeadIn, header.NominalMs, header.Discontinuity = p.preRoll, uint32(rounded(to.at-origin)-rounded(from.at-origin)), false
	data := mpegts.Write(r.video.codec, r.video.source(p, 0, 0), r.audio.source(from.sound, to.sound, 0))
	return Chunk{Header: &header, Data: r.appendCues(data, from, to), Frames: p.kept, Ms: header.NominalMs, Last: true}
}

// appendCues gives a new segment the cues of its time, and the marks of the last segment that it has frames of.
func (r *run) appendCues(source []byte, from, to runCut) []byte {
	var marks []proof.BreakMark
	var taken []proof.Cue
	for _, start := range r.cuts {
		if !start.original || start.at >= to.at {
			continue
		}
		data := r.chunks[start.chunk].Data
		marks = proof.MarksOfSource(data)
		for i := range marks {
			earlier := int64((from.at - start.at) / ms)
			marks[i].AtMs, marks[i].SentMs = marks[i].AtMs-earlier, marks[i].SentMs-earlier
		}
		for _, c := range proof.CuesOfSource(data) {
			if at := start.at + ticks(c.Offset); at >= from.at && (at < to.at || to.original) && len(taken) < proof.MaxSourceCues {
				if c.Kind == proof.Metadata {
					c.Offset = uint32(at - from.at)
				}
				taken = append(taken, c)
			}
		}
	}
	return proof.AppendCues(source, slices.DeleteFunc(marks, func(m proof.BreakMark) bool { return !m.Valid() }), taken)
}
