package library

import (
	"context"
	"math"

	"github.com/tombola-live/tombola/internal/recording"
)

const longestClipSeconds = 300

// A ClipRequest has seconds from a recording's start. Negative ones count back from its end, and no End means that end.
type ClipRequest struct {
	Recording
	Start float64  `json:"start"`
	End   *float64 `json:"end"`
	// Reference is the caller's own, if any. A repeat with the same one gets the same clip, even if the recording is gone.
	Reference string `json:"reference"`
	// OfChannel says that the caller meant whichever recording was live.
	OfChannel bool `json:"of_channel"`
}

// rangeMs places the request in a recording of this length. It may end as late as the length with all gaps, which is the one that callers are told.
func (r ClipRequest) rangeMs(durationMs, withGapsMs uint64) (startMs, endMs uint64, _ error) {
	length := float64(durationMs) / 1000
	place := func(seconds float64) float64 {
		if seconds < 0 {
			seconds += length
		}
		return math.Round(1000*seconds) / 1000
	}
	start, end := place(r.Start), length
	if r.End != nil {
		end = place(*r.End)
	}
	if end <= float64(withGapsMs)/1000 {
		end = min(end, length)
	}
	switch {
	case start < 0 || start >= length || end > length:
		return 0, 0, invalid("the clip, from %g to %g s, is outside its recording, which lasts %g s", start, end, length)
	case end <= start:
		return 0, 0, invalid("the clip must end after it starts, but is from %g to %g s", start, end)
	case end-start > longestClipSeconds+0.0005:
		return 0, 0, invalid("the clip is from %g to %g s; it can last %d s at most", start, end, longestClipSeconds)
	}
	return uint64(math.Round(1000 * start)), uint64(math.Round(1000 * end)), nil
}

// clipEntries returns the numbers of the first and the last segment that the request touches.
func (l *Library) clipEntries(ctx context.Context, head *recording.Head, r ClipRequest) (first, last int, _ error) {
	zeroMs, lastMs, err := l.playableMs(ctx, head)
	if err != nil {
		return 0, 0, err
	}
	startMs, endMs, err := r.rangeMs(lastMs-zeroMs, head.DurationMs)
	if err != nil {
		return 0, 0, err
	}
	if first, err = l.entryAt(ctx, head, zeroMs+startMs); err != nil {
		return 0, 0, err
	}
	if last, err = l.entryAt(ctx, head, zeroMs+endMs-1); err != nil {
		return 0, 0, err
	}
	entries, err := l.entries(ctx, head, first, last)
	if err != nil {
		return 0, 0, err
	}
	var playable []int
	for i := range entries {
		if entries[i].Gap == 0 {
			playable = append(playable, first+i)
		}
	}
	if len(playable) == 0 {
		return 0, 0, invalid("the recording has only gaps there")
	}
	return playable[0], playable[len(playable)-1], nil
}
