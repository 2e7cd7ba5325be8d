package library

import (
	"context"
	"errors"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/mp4"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// An MP4 is made in memory, and read in pieces.
	maxMP4Bytes, mp4PieceBytes = 128 << 20, 1 << 20
	mp4SegmentsAtOnce          = 16
)

// mp4Choices picks the highest transcoded rendition that fits. The source and the sound come last.
func mp4Choices(ladder []proof.Profile, entries []recording.Entry) ([]string, error) {
	for _, rung := range slices.Concat(proof.Transcoded(ladder), ladder) {
		choices := recording.ChoicesFor(ladder, rung.Name)
		if fitsMP4(entries, choices) && (rung.Name != proof.AudioRendition || len(ladder) == 1) {
			return choices, nil
		}
	}
	return nil, invalid("the clip's MP4 would be over %d MiB in every rendition; make it shorter", maxMP4Bytes>>20)
}

func fitsMP4(entries []recording.Entry, choices []string) bool {
	size := 0
	for _, e := range entries {
		if r := recording.Choose(e.Listing, choices); r != nil {
			size += int(r.Bytes)
		}
	}
	return size <= maxMP4Bytes
}

var onlySource = []string{proof.SourceRendition}

// lacksSource reports whether an entry has video, but not the broadcaster's own.
func lacksSource(e recording.Entry) bool {
	r := recording.Choose(e.Listing, onlySource)
	return e.Gap == 0 && (r == nil || r.Flags&playlist.Substitute != 0)
}

// storeMP4 makes a clip's from some entries of a source, and returns its size.
func (l *Library) storeMP4(ctx context.Context, source *recording.Head, entries []recording.Entry, clip *recording.Head) (uint64, error) {
	parts, err := l.makeMP4(ctx, source, entries)
	if err != nil {
		return 0, err
	}
	return l.store.WriteMP4(ctx, clip, parts)
}

func (l *Library) makeMP4(ctx context.Context, source *recording.Head, entries []recording.Entry) ([][]byte, error) {
	if !slices.ContainsFunc(entries, lacksSource) && fitsMP4(entries, onlySource) {
		// Unlike a worker's output, it may be in a form that the MP4 cannot take, such as HEVC.
		if parts, err := l.joinMP4(ctx, source, entries, onlySource); !errors.As(err, new(InvalidError)) {
			return parts, err
		}
	}
	choices, err := mp4Choices(source.Ladder, entries)
	if err != nil {
		return nil, err
	}
	return l.joinMP4(ctx, source, entries, choices)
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
	return parts, nil
}
