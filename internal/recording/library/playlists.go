package library

import (
	"context"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/hls"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// sampledPages is how many pages index.m3u8 is measured on. They cover all of a recording of an hour.
const sampledPages = 8

func (l *Library) playlist(ctx context.Context, head *recording.Head, name string, forChromium, compress bool) ([]byte, error) {
	var pieces []piece
	var err error
	if name == "index" {
		pieces, err = l.index(ctx, head, forChromium)
	} else {
		pieces, err = l.mediaPlaylist(ctx, head, mediaForm{name, forChromium})
	}
	switch {
	case err != nil:
		return nil, err
	case compress:
		return joinPieces(pieces), nil
	}
	return gunzip(joinPieces(pieces))
}

func (l *Library) index(ctx context.Context, head *recording.Head, forChromium bool) ([]piece, error) {
	first, last, err := l.playableRange(ctx, head)
	if isOnlyGaps(head, err) && len(head.Ladder) > 0 {
		return []piece{newPiece(indexOfGaps(head.Ladder, forChromium))}, nil
	} else if err != nil {
		return nil, err
	}
	firstPage, lastPage := first/proof.PageEntries, last/proof.PageEntries
	count := min(lastPage-firstPage+1, sampledPages)
	pages, err := readAll(ctx, count, func(ctx context.Context, i int) ([]recording.Entry, error) {
		return l.page(ctx, head, firstPage+i*(lastPage-firstPage)/max(count-1, 1))
	})
	if err != nil {
		return nil, err
	}
	sample := &playview.View{Ladder: head.Ladder}
	for _, e := range slices.Concat(pages...) {
		sample.Entries = append(sample.Entries, playview.Entry{DurationMs: e.DurationMs, Listing: withOriginals(e.Listing)})
	}
	text := hls.RenderIndex(sample, forChromium)
	if text == nil {
		return nil, errNoFile
	}
	return []piece{newPiece(text)}, nil
}

// indexOfGaps has no segments to measure, so it gives each rung the bit rate that was asked for.
func indexOfGaps(ladder []proof.Profile, forChromium bool) []byte {
	text, suffix := []byte("#EXTM3U\n#EXT-X-VERSION:3\n"), ""
	if forChromium {
		suffix = ".chromium"
	}
	for _, rung := range ladder {
		text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d\n%s%s.m3u8\n", 1000*max(int(rung.Kbps), 1), rung.Name, suffix)
	}
	return text
}

// withOriginals counts a substitute as its rung's own segment if the rendition that it came from was not recorded. Otherwise no rung would offer it.
func withOriginals(listing playview.Listing) playview.Listing {
	all := slices.Clone(listing.Renditions)
	for i, r := range slices.Backward(all) {
		if !slices.ContainsFunc(all, func(other playview.Rendition) bool {
			return other.Hash == r.Hash && other.Flags&playview.Substitute == 0
		}) {
			all[i].Flags &^= playview.Substitute
		}
	}
	listing.Renditions = all
	return listing
}
