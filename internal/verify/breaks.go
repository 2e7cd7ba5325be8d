package verify

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

// This file holds a playlist's tags of ad breaks against the proofs of their segments.

const dateRangeLine = `|#EXT-X-DATERANGE:ID="break-\d+",START-DATE="[\dTZ:.-]+"(,(PLANNED-)?DURATION=[\d.]+)?(,SCTE35-(OUT|IN)=0x[\dA-F]+)?`

// endTag matches what an end says of its break, which the proof of its own segment does not have.
var endTag = regexp.MustCompile(`^#EXT-X-DATERANGE:ID="break-(\d+)",START-DATE="([^"]+)",DURATION=`)

// errNoDate matters since a segment with no date has no date ranges.
var errNoDate = errors.New("the playlist has lost its date, and would hide any ad break with that")

// segmentTags is what the parser does not give of a segment: its date ranges, and its date though that is only implied.
type segmentTags struct {
	dateRanges []byte
	unixMs     uint64
	// afterAbsence says that it follows a discontinuity at which the dates leap by over forgottenAfter.
	afterAbsence bool
}

// forgottenAfter is less than any absence in which a playlist group can forget a break, as it does in a restore.
const forgottenAfter = 10 * time.Second

// tagsOf returns those of each segment of a parsed playlist. Under nil are the date ranges that follow the last.
func tagsOf(text []byte, segments []*m3u8.MediaSegment) map[*m3u8.MediaSegment]segmentTags {
	all := make(map[*m3u8.MediaSegment]segmentTags, len(segments))
	var next segmentTags
	for line := range bytes.FieldsSeq(text) {
		if bytes.HasPrefix(line, []byte("#EXT-X-DATERANGE")) {
			next.dateRanges = append(append(next.dateRanges, line...), '\n')
		}
		if line[0] == '#' || len(all) == len(segments) {
			continue
		}
		s := segments[len(all)]
		implied := dateOf(next.unixMs)
		if s.DateTime != nil {
			next.unixMs = uint64(s.DateTime.UnixMilli())
		}
		next.afterAbsence = s.Discontinuity && dateOf(next.unixMs).Sub(implied).Abs() > forgottenAfter
		if all[s], next.dateRanges = next, nil; next.unixMs != 0 {
			next.unixMs += uint64(s.Duration.Round(time.Millisecond).Milliseconds())
		}
	}
	all[nil] = next
	return all
}

// A breakCheck follows the breaks of one playlist. Its zero value is for the first segment.
type breakCheck struct {
	// open is the break whose start has been seen, and known says that some start or end has.
	open  *cues.Break
	start proof.Cue
	known bool
	// mayBeForgotten says that the sender has been absent since. Only the break's planned end then shows that its group still knew of it.
	mayBeForgotten bool
}

// check takes each segment in turn, with the cues of its proof.
func (b *breakCheck) check(tags segmentTags, position proof.Position, sealed []proof.Cue) error {
	b.mayBeForgotten = b.mayBeForgotten || tags.afterAbsence
	start, end := cues.Find(sealed, proof.BreakStart), cues.Find(sealed, proof.BreakEnd)
	ended, segment := endedBreak(tags.dateRanges), cues.Break{Position: position, UnixMs: tags.unixMs}
	closes := b.open != nil && end != nil && cues.Closes(*end, b.start)
	switch {
	case ended != nil && start == nil && (end == nil || b.open != nil && !closes):
		return errors.New("the playlist ends an ad break there, and its proof does not")
	case ended != nil && !b.mayEnd(*ended, position):
		return errors.New("the playlist ends an ad break there that it has not started")
	case ended == nil && b.open != nil && (closes && end.PlannedMs != 0 || !b.mayBeForgotten && (closes || start != nil)):
		return errors.New("its proof ends an ad break, and the playlist does not")
	}
	want := cues.AppendDateRanges(nil, segment, sealed, ended)
	if start != nil && end != nil && end.PlannedMs != 0 && !closes && (b.open != nil || !bytes.Equal(want, tags.dateRanges)) {
		want = cues.AppendDateRanges(nil, segment, []proof.Cue{*start}, ended) // That planned end was an earlier break's.
	}
	if !bytes.Equal(want, tags.dateRanges) {
		return fmt.Errorf("the playlist's ad breaks are not those in its proof: it has %q in place of %q", tags.dateRanges, want)
	}
	if ended != nil {
		*b = breakCheck{known: true}
	}
	if start != nil && tags.unixMs != 0 {
		*b = breakCheck{open: &segment, start: *start, known: true}
	}
	return nil
}

func (b *breakCheck) mayEnd(ended cues.Break, at proof.Position) bool {
	return ended.Position < at && (!b.known || b.open != nil && *b.open == ended)
}

// checkCut takes the tags that follow a playlist's last segment, and the position after that. Only the end of a playlist can end a break there.
// Playlists of version 8 leave that out, so it is not required.
func (b *breakCheck) checkCut(tags segmentTags, next proof.Position, playlistEnds bool) error {
	if tags.dateRanges == nil {
		return nil
	}
	ended := endedBreak(tags.dateRanges)
	if !playlistEnds || ended == nil || !b.mayEnd(*ended, next) || !bytes.Equal(tags.dateRanges, cues.AppendCutEnd(nil, ended, tags.unixMs, 0)) {
		return fmt.Errorf("an EXT-X-DATERANGE belongs to no segment, %s", unwritten)
	}
	return nil
}

// skip takes a segment with no proof at hand, such as one that is withdrawn.
func (b *breakCheck) skip() { *b = breakCheck{} }

func endedBreak(dateRanges []byte) *cues.Break {
	match := endTag.FindSubmatch(dateRanges)
	if match == nil {
		return nil
	}
	// What does not parse is written otherwise, and so fails the comparison.
	position, _ := strconv.ParseUint(string(match[1]), 10, 64)
	date, _ := time.Parse(time.RFC3339Nano, string(match[2]))
	return &cues.Break{Position: proof.Position(position), UnixMs: uint64(date.UnixMilli())}
}

// A Cue is one in a segment's proof.
type Cue struct {
	// Kind is metadata, break-start or break-end.
	Kind string `json:"kind"`
	// Data is an ID3 tag, or a section of SCTE-35.
	Data []byte `json:"data"`
}

func describeCues(sealed []proof.Cue) (all []Cue) {
	for _, c := range sealed {
		all = append(all, Cue{[...]string{proof.Metadata: "metadata", proof.BreakStart: "break-start", proof.BreakEnd: "break-end"}[c.Kind], c.Data})
	}
	return all
}
