package segmenter

import (
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file puts several frames of audio into each PES packet. Alone, a frame leaves much of its last TS packet empty,
// and every rendition copies its source's packets. See journal/decisions/transcoding/fewer-bytes.md.

const (
	// longestGroup is eight frames at 48 kHz. A group is sent once it is complete.
	longestGroup = 172 * ms
	// largestGroup is far within the length that a PES header can state.
	largestGroup = 16 << 10
	// Below leastGroupedRate, in frames for 1,000 s, it is the audio that shows a segment to be arriving.
	leastGroupedRate = 10_000
)

// groups is source with several frames in a unit, and returns how far it got. Unless the segment ends at to, frames that a later
// one may join wait. A segment's first frame is alone, so that its workers need not wait. So is its last, whose time shows how long the audio lasts.
func (a *audioTrack) groups(from, to int, ends bool, offset ticks) (units []mpegts.Frame, sent int) {
	for from < to {
		end := a.groupEnd(from, to)
		if end == to && from > 0 && !ends {
			break
		}
		if end == to && end-from > 1 {
			end--
		}
		unit := a.source(from, from+1, offset)[0]
		if end-from > 1 {
			unit.Data = make([]byte, 0, (end-from+1)*len(unit.Data))
			for _, f := range a.frames[from:end] {
				unit.Data = append(unit.Data, f.data...)
			}
		}
		units, from = append(units, unit), end
	}
	return units, from
}

// groupEnd returns the first frame before limit that cannot join those from first on, or else limit. Only a group's first frame
// has a timestamp, so each other must begin where those before it end, but for RTMP's rounding to a millisecond.
func (a *audioTrack) groupEnd(first, limit int) int {
	if first == 0 {
		return 1
	}
	start, length, bytes := a.frames[first].pts, ticks(0), 0
	for i, f := range a.frames[first:limit] {
		runsOn := apart(f.pts, start+length) <= ms
		if length, bytes = length+f.duration, bytes+len(f.data); i > 0 && (!runsOn || length > longestGroup || bytes > largestGroup) {
			return first + i
		}
	}
	return limit
}
