package library

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/hls"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// sampledPages is how many pages index.m3u8 is measured on. They cover all of a recording of an hour.
	sampledPages = 8
	// UsualDurationMs is what a playlist gives to a gap whose source never arrived.
	UsualDurationMs = 2000
)

// A pageTextKey names the lines that one page adds to one playlist.
type pageTextKey struct {
	page        proof.Hash
	index       int
	rendition   string
	forChromium bool
}

func (l *Library) playlist(ctx context.Context, head *recording.Head, name string, forChromium, compress bool) ([]byte, error) {
	var pieces [][]byte
	var err error
	if name == "index" {
		pieces, err = l.index(ctx, head, forChromium)
	} else {
		pieces, err = l.mediaPlaylist(ctx, head, name, forChromium)
	}
	if err != nil || !compress {
		return slices.Concat(pieces...), err
	}
	var packed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // The level is valid.
	for _, piece := range pieces {
		_, _ = writer.Write(piece) // Close reports any error.
	}
	err = writer.Close()
	return packed.Bytes(), err
}

func (l *Library) index(ctx context.Context, head *recording.Head, forChromium bool) ([][]byte, error) {
	count := min(len(head.Pages), sampledPages)
	pages, err := readAll(ctx, count, func(ctx context.Context, i int) ([]recording.Entry, error) {
		return l.page(ctx, head, i*(len(head.Pages)-1)/max(count-1, 1))
	})
	if err != nil {
		return nil, err
	}
	sample := &playlist.View{Ladder: head.Ladder}
	for _, e := range slices.Concat(pages...) {
		sample.Entries = append(sample.Entries, playlist.Entry{DurationMs: e.DurationMs, Listing: e.Listing})
	}
	text := hls.RenderIndex(sample, forChromium)
	if text == nil {
		return nil, errNoFile
	}
	return [][]byte{text}, nil
}

func (l *Library) mediaPlaylist(ctx context.Context, head *recording.Head, rendition string, forChromium bool) ([][]byte, error) {
	if !slices.ContainsFunc(head.Ladder, func(p proof.Profile) bool { return p.Name == rendition }) {
		return nil, errNoFile
	}
	texts, err := readAll(ctx, len(head.Pages), func(ctx context.Context, i int) ([]byte, error) {
		key := pageTextKey{head.Manifest.Pages[i], i, rendition, forChromium}
		if text, ok := l.pageTexts.Get(key); ok {
			return text, nil
		}
		entries, err := l.readPage(ctx, head, i)
		if err != nil {
			return nil, err
		}
		text := renderPage(entries, i*proof.PageEntries, rendition, forChromium)
		if final := len(entries) == proof.PageEntries || head.Manifest.Ready; final {
			l.pageTexts.Add(key, text)
		}
		return text, nil
	})
	kind, end := "EVENT", ""
	if head.Manifest.Ready {
		kind, end = "VOD", "#EXT-X-ENDLIST\n"
	}
	start := "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:" + kind + "\n#EXT-X-MEDIA-SEQUENCE:0\n"
	return slices.Concat([][]byte{[]byte(start)}, texts, [][]byte{[]byte(end)}), err
}

// renderPage writes a date only where a player could not work it out from the durations.
func renderPage(entries []recording.Entry, first int, rendition string, forChromium bool) (text []byte) {
	var impliedDate uint64
	for i := range entries {
		e, name := &entries[i], rendition
		if forChromium {
			name = hls.RenditionForChromium(e.Listing, rendition)
		}
		blob, playable := e.Rendition(name)
		if first+i > 0 && (e.Discontinuity || forChromium && !playable) {
			text = append(text, "#EXT-X-DISCONTINUITY\n"...)
		}
		if date := e.Listing.Time; !forChromium && date != 0 && (date != impliedDate || e.Discontinuity) {
			text = time.UnixMilli(int64(date)).UTC().AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z\n")
		}
		file := SegmentFile(name, first+i, blob.Hash)
		if !playable {
			text, file = append(text, "#EXT-X-GAP\n"...), GapFile(name, first+i)
		}
		ms := cmp.Or(e.DurationMs, UsualDurationMs)
		text = fmt.Appendf(text, "#EXTINF:%d.%03d,\n%s\n", ms/1000, ms%1000, file)
		impliedDate = e.Listing.Time + uint64(ms)
	}
	return text
}
