package cues

import (
	"fmt"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// A Break names an ad break by the position and the date of its first segment.
type Break struct {
	Position proof.Position
	UnixMs   uint64
}

func (b Break) appendTag(text []byte) []byte {
	date := time.UnixMilli(int64(b.UnixMs)).UTC().Format("2006-01-02T15:04:05.000Z")
	return fmt.Appendf(text, `#EXT-X-DATERANGE:ID="break-%d",START-DATE="%s"`, b.Position, date)
}

func seconds(ms uint64) string { return fmt.Sprintf("%d.%03d", ms/1000, ms%1000) }

// AppendDateRanges writes the tags of a segment with that position, date and cues. ended is the break that ends where it begins, or nil.
// Live playlists, recorded ones and `verify` all use it.
func AppendDateRanges(text []byte, segment Break, marks []proof.Cue, ended *Break) []byte {
	if segment.UnixMs == 0 {
		return text
	}
	if ended != nil {
		text = fmt.Appendf(ended.appendTag(text), ",DURATION=%s", seconds(segment.UnixMs-min(segment.UnixMs, ended.UnixMs)))
		if end := Find(marks, proof.BreakEnd); end != nil {
			text = fmt.Appendf(text, ",SCTE35-IN=0x%X", end.Data)
		}
		text = append(text, '\n')
	}
	if start := Find(marks, proof.BreakStart); start != nil {
		if text = segment.appendTag(text); start.PlannedMs > 0 {
			text = fmt.Appendf(text, ",PLANNED-DURATION=%s", seconds(uint64(start.PlannedMs)))
		}
		text = fmt.Appendf(text, ",SCTE35-OUT=0x%X\n", start.Data)
	}
	return text
}

// AppendCutEnd follows the last segment of a playlist that has ended, which has that date and length. It ends the break that is open, if one is.
func AppendCutEnd(text []byte, open *Break, lastUnixMs uint64, lastMs uint32) []byte {
	if lastUnixMs == 0 {
		return text
	}
	return AppendDateRanges(text, Break{UnixMs: lastUnixMs + uint64(lastMs)}, nil, open)
}

// Find returns the first cue of a kind, or nil.
func Find(all []proof.Cue, kind proof.CueKind) *proof.Cue {
	for i := range all {
		if all[i].Kind == kind {
			return &all[i]
		}
	}
	return nil
}

// BreakMarks returns all but the metadata.
func BreakMarks(all []proof.Cue) (marks []proof.Cue) {
	for _, c := range all {
		if c.Kind != proof.Metadata {
			marks = append(marks, c)
		}
	}
	return marks
}
