package library

import (
	"context"
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/hls"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/recording"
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
	return []piece{newPiece(text)}, nil
}
