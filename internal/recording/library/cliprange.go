package library

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const longestClipSeconds = 300

// An InvalidClipError says why no recorder can make a clip.
type InvalidClipError string

func (e InvalidClipError) Error() string { return string(e) }

func invalidClip(format string, args ...any) error {
	return InvalidClipError(fmt.Sprintf(format, args...))
}

// A ClipRequest has seconds from a recording's start. Negative ones count back from its end, and no End means that end.
type ClipRequest struct {
	Recording
	Start float64  `json:"start"`
	End   *float64 `json:"end"`
}

// rangeMs places the request in a recording of this length.
func (r ClipRequest) rangeMs(durationMs uint64) (startMs, endMs uint64, _ error) {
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
	switch {
	case start < 0 || start >= length || end > length:
		return 0, 0, invalidClip("the clip, from %g to %g s, is outside its recording, which lasts %g s", start, end, length)
	case end <= start:
		return 0, 0, invalidClip("the clip must end after it starts, but is from %g to %g s", start, end)
	case end-start > longestClipSeconds+0.0005:
		return 0, 0, invalidClip("the clip is from %g to %g s; it can last %d s at most", start, end, longestClipSeconds)
	}
	return uint64(math.Round(1000 * start)), uint64(math.Round(1000 * end)), nil
}

// clipEntries returns the numbers of the first and the last segment that the request touches.
func (l *Library) clipEntries(ctx context.Context, head *recording.Head, r ClipRequest) (first, last int, _ error) {
	startMs, endMs, err := r.rangeMs(head.DurationMs)
	if err != nil {
		return 0, 0, err
	}
	var touched []int
	var at uint64
	page, _ := slices.BinarySearch(head.Manifest.EndsMs, startMs+1)
	if page > 0 {
		at = head.Manifest.EndsMs[page-1]
	}
	for ; at < endMs; page++ {
		entries, err := l.page(ctx, head, page)
		if err != nil {
			return 0, 0, err
		}
		for i, e := range entries {
			if at < endMs && at+uint64(e.DurationMs) > startMs && e.Gap == 0 {
				touched = append(touched, page*proof.PageEntries+i)
			}
			at += uint64(e.DurationMs)
		}
	}
	if len(touched) == 0 {
		return 0, 0, invalidClip("the recording has only gaps there")
	}
	return touched[0], touched[len(touched)-1], nil
}
