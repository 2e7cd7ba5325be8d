package library

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mp4"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// An MP4 is made in memory, and read in pieces.
	maxMP4Bytes, mp4PieceBytes = 128 << 20, 1 << 20
	mp4SegmentsAtOnce          = 16
	// At a bitrate that can reach the limit, MPEG-TS adds less than an eighth.
	maxMP4SegmentBytes = maxMP4Bytes + maxMP4Bytes/8
)

var errMP4TooLarge = invalid("the clip's MP4 would be over %d MiB in every rendition; make it shorter", maxMP4Bytes>>20)

// mp4Renditions returns those to make an MP4 of, best first. The source leads if it is all there in H.264, which every player has.
func mp4Renditions(ladder []proof.Profile, entries []recording.Entry) (names []string) {
	for _, rung := range ladder {
		if rung.Name != proof.AudioRendition || len(ladder) == 1 {
			names = append(names, rung.Name)
		}
	}
	if i := slices.Index(names, proof.SourceRendition); i >= 0 && slices.ContainsFunc(entries, lacksPlainSource) {
		names = append(slices.Delete(names, i, i+1), proof.SourceRendition)
	}
	return names
}

func mayFitMP4(entries []recording.Entry, choices []string) bool {
	size := 0
	for _, e := range entries {
		if r := recording.Choose(e.Listing, choices); r != nil {
			size += int(r.Bytes)
		}
	}
	return size <= maxMP4SegmentBytes
}

// lacksPlainSource reports whether an entry has video, but not the broadcaster's own in H.264.
func lacksPlainSource(e recording.Entry) bool {
	r := recording.Choose(e.Listing, []string{proof.SourceRendition})
	return e.Gap == 0 && (r == nil || r.Flags&playview.Substitute != 0 || strings.Contains(r.Codecs, "hvc1"))
}

// storeMP4 makes a clip's from some entries of a source, and returns its size.
func (l *Library) storeMP4(ctx context.Context, source *recording.Head, entries []recording.Entry, clip *recording.Head) (uint64, error) {
	parts, err := l.makeMP4(ctx, source, entries)
	if err != nil {
		return 0, err
	}
	return l.store.WriteMP4(ctx, clip, parts)
}

// makeMP4 takes the best rendition that one MP4 can hold.
func (l *Library) makeMP4(ctx context.Context, source *recording.Head, entries []recording.Entry) (parts [][]byte, err error) {
	err = errMP4TooLarge
	for _, name := range mp4Renditions(source.Ladder, entries) {
		if choices := recording.ChoicesFor(source.Ladder, name); mayFitMP4(entries, choices) {
			if parts, err = l.joinMP4(ctx, source, entries, choices); !errors.As(err, new(InvalidError)) {
				break
			}
		}
	}
	return parts, err
}

func (l *Library) joinMP4(ctx context.Context, source *recording.Head, entries []recording.Entry, choices []string) ([][]byte, error) {
	var file mp4.File
	var afterGap bool
	var ms uint32
	for batch := range slices.Chunk(entries, mp4SegmentsAtOnce) {
		segments, err := readAll(ctx, len(batch), func(ctx context.Context, i int) ([]byte, error) {
			listed := recording.Choose(batch[i].Listing, choices)
			if listed == nil {
				return nil, nil
			}
			blob, _ := batch[i].Rendition(listed.Name)
			return l.readBlob(ctx, source, blob)
		})
		if err != nil {
			return nil, err
		}
		for i, segment := range segments {
			if segment != nil {
				err = file.Add(segment, afterGap || batch[i].Discontinuity)
			}
			if err != nil {
				return nil, invalid("the clip cannot go on past its second %d: %v", ms/1000, err)
			}
			afterGap, ms = segment == nil, ms+batch[i].DurationMs
		}
	}
	parts, err := file.Finish()
	if err != nil {
		return nil, invalid("no MP4 can be made of the clip: %v", err)
	}
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size > maxMP4Bytes {
		return nil, errMP4TooLarge
	}
	return parts, nil
}
