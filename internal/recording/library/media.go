package library

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// A gap leaves a live playlist within seconds, but would stop a recording's viewers for good. So a media playlist here
// neither begins nor ends with one, and where only its own rendition is missing it lists another.

type mediaForm struct {
	rendition   string
	forChromium bool
}

// A pageTextKey names the lines that the entries from first to last, all of one page, add to one playlist.
type pageTextKey struct {
	mediaForm
	page        proof.Hash
	first, last int
	// withdrawn is the manifest's list, as text.
	withdrawn string
}

func (l *Library) mediaPlaylist(ctx context.Context, head *recording.Head, form mediaForm) ([]piece, error) {
	choices := recording.ChoicesFor(head.Ladder, form.rendition)
	if len(choices) == 0 {
		return nil, errNoFile
	}
	first, last, err := l.playableRange(ctx, head)
	if isOnlyGaps(head, err) {
		first, last = 0, int(head.Manifest.Entries)-1
	} else if err != nil {
		return nil, err
	}
	firstPage, withdrawn := first/proof.PageEntries, fmt.Sprint(head.Manifest.Withdrawn)
	texts, err := readAll(ctx, last/proof.PageEntries-firstPage+1, func(ctx context.Context, i int) (piece, error) {
		start := (firstPage + i) * proof.PageEntries
		key := pageTextKey{form, head.Manifest.Pages[firstPage+i], max(first, start), min(last, start+proof.PageEntries-1), withdrawn}
		return l.pageText(ctx, head, key, choices)
	})
	kind, end := "EVENT", ""
	if head.Manifest.Ready {
		kind, end = "VOD", string(cutEnd(texts))+"#EXT-X-ENDLIST\n"
	}
	start := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:%s\n#EXT-X-MEDIA-SEQUENCE:%d\n", kind, first)
	return slices.Concat([]piece{newPiece(start)}, texts, []piece{newPiece([]byte(end))}), err
}

// playableRange returns the numbers of the first and the last entry that are not gaps.
func (l *Library) playableRange(ctx context.Context, head *recording.Head) (first, last int, err error) {
	if first, err = l.findPlayable(ctx, head, 0, 1); err == nil {
		last, err = l.findPlayable(ctx, head, int(head.Manifest.Entries)-1, -1)
	}
	return first, last, err
}

// isOnlyGaps takes playableRange's error. Such a recording lists its gaps once it is ready. Until then, its playlist may yet begin later.
func isOnlyGaps(head *recording.Head, err error) bool {
	return errors.Is(err, errNoFile) && head.Manifest.Ready && head.Manifest.Entries > 0
}

// playableMs returns where in a recording its playlists begin and end. A viewer's seconds count from there.
func (l *Library) playableMs(ctx context.Context, head *recording.Head) (start, end uint64, err error) {
	first, last, err := l.playableRange(ctx, head)
	if errors.Is(err, errNoFile) {
		return 0, 0, invalid("the recording has only gaps")
	} else if err != nil {
		return 0, 0, err
	}
	if !head.Closed() {
		last = int(head.Manifest.Entries) - 1 // Its newest seconds are its end, though they be gaps.
	}
	if start, err = l.startMs(ctx, head, first); err == nil {
		end, err = l.startMs(ctx, head, last+1)
	}
	return start, end, err
}

// startMs sums up the entries before a number.
func (l *Library) startMs(ctx context.Context, head *recording.Head, number int) (uint64, error) {
	if number == int(head.Manifest.Entries) {
		return head.DurationMs, nil
	}
	index := number / proof.PageEntries
	entries, err := l.page(ctx, head, index)
	if err != nil {
		return 0, err
	}
	ms := head.Pages[index].StartMs
	for _, e := range entries[:number%proof.PageEntries] {
		ms += uint64(e.DurationMs)
	}
	return ms, nil
}

func (l *Library) findPlayable(ctx context.Context, head *recording.Head, from, step int) (_ int, err error) {
	var entries []recording.Entry
	for n, page := from, -1; n >= 0 && n < int(head.Manifest.Entries); n += step {
		if n/proof.PageEntries != page {
			page = n / proof.PageEntries
			if entries, err = l.page(ctx, head, page); err != nil {
				return 0, err
			}
		}
		if entries[n%proof.PageEntries].Gap == 0 {
			return n, nil
		}
	}
	return 0, errNoFile
}

func (l *Library) pageText(ctx context.Context, head *recording.Head, key pageTextKey, choices []string) (piece, error) {
	if text, ok := l.texts.get(key); ok {
		return text, nil
	}
	entries, err := l.readPage(ctx, head, key.first/proof.PageEntries)
	if err != nil {
		return piece{}, err
	}
	entries = head.WithoutWithdrawn(key.first/proof.PageEntries, entries)
	listed := entries[key.first%proof.PageEntries : key.last%proof.PageEntries+1]
	text := newPiece(renderEntries(listed, key.first, choices, key.forChromium))
	if !key.forChromium {
		text.end = endOf(listed)
	}
	if final := len(entries) == proof.PageEntries || head.Manifest.Ready; final {
		l.texts.add(key, text)
	}
	return text, nil
}

// renderEntries writes a date only where a player could not work it out from the durations.
func renderEntries(entries []recording.Entry, first int, choices []string, forChromium bool) (text []byte) {
	var impliedDate uint64
	var sourceStoodIn bool
	for i := range entries {
		e := &entries[i]
		listed := recording.Choose(e.Listing, choices)
		// The source may have B-frames, to which Chromium cannot change in mid-stream.
		sourceStandsIn := listed != nil && listed.Name == proof.SourceRendition && listed.Name != choices[0]
		if e.Discontinuity || forChromium && (listed == nil || sourceStandsIn && !sourceStoodIn) {
			text = append(text, "#EXT-X-DISCONTINUITY\n"...)
		}
		if date := e.Listing.Time; !forChromium && date != 0 && (date != impliedDate || e.Discontinuity) {
			text = time.UnixMilli(int64(date)).UTC().AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z\n")
		}
		if !forChromium {
			text = e.Listing.AppendDateRanges(text, e.Position)
		}
		file := GapFile(choices[0], first+i)
		if listed == nil {
			text = append(text, "#EXT-X-GAP\n"...)
		} else {
			file = SegmentFile(listed.Name, first+i, listed.Hash)
		}
		text = fmt.Appendf(text, "#EXTINF:%d.%03d,\n%s\n", e.DurationMs/1000, e.DurationMs%1000, file)
		impliedDate, sourceStoodIn = e.Listing.Time+uint64(e.DurationMs), sourceStandsIn
	}
	return text
}
