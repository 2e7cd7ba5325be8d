package verify

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// This file checks where a low-latency playlist sends a player next.

// hintWait is how long a hinted part is waited for. A gateway holds the request until the part is listed, which may be never.
const hintWait = time.Second

// checkHint fetches the hinted part, since a player may decode that answer and never ask for the part again.
func (f *follower) checkHint(ctx context.Context, media *livePlaylist) error {
	if media.PreloadHint == nil {
		return nil
	}
	hinted := listedPart{media.next(), len(media.open.Parts), media.PreloadHint.URI}
	u, err := resolve(f.base, hinted.uri)
	if err != nil {
		return err
	}
	if next := fmt.Sprintf("/%s/%d.%d.ts", f.result.Name, hinted.position, hinted.index); !strings.HasSuffix(u.Path, next) {
		return fmt.Errorf("%s hints at %q, and its next part is %s", f.playlist, hinted.uri, next[1:])
	}
	waiting, cancel := context.WithTimeout(ctx, hintWait)
	defer cancel()
	if served, _ := askOnce(waiting, u, maxPartBytes); served.status == http.StatusOK {
		if _, err := f.provePart(hinted, served.body); err != nil {
			return fmt.Errorf("%s %s, segment %d, hinted part %d: %w", f.channel, f.result.Name, hinted.position, hinted.index, err)
		}
	}
	return ctx.Err()
}

// checkReports holds each report to a rendition of the same channel. All renditions have the same positions and parts.
func (f *follower) checkReports(media *livePlaylist) error {
	newest, parts := media.next(), len(media.open.Parts)
	if parts == 0 && len(media.Segments) > 0 {
		newest, parts = newest-1, len(media.Segments[len(media.Segments)-1].Parts)
	}
	for _, report := range media.RenditionReport {
		u, err := resolve(f.base, report.URI)
		switch {
		case err != nil:
			return err
		case path.Dir(u.Path) != path.Dir(f.base.Path) || !strings.HasSuffix(u.Path, lowLatencySuffix):
			return fmt.Errorf("%s reports on %q, which is not a rendition of its channel", f.playlist, report.URI)
		case proof.Position(report.LastMSN) != newest || report.LastPart != nil && *report.LastPart != parts-1:
			return fmt.Errorf("%s reports that %q ends elsewhere than it does itself", f.playlist, report.URI)
		}
	}
	return nil
}
