package hls

import (
	"context"
	"net/http"
	"strings"
	"time"
)

// Chromium's own player, in a bare video element, fails for good on two things that HLS allows:
//
//   - It finds its place by the dates, to the nearest second. So it fetches a shorter segment again while that is the newest.
//   - It cannot start on fewer than three segments.
//
// Other players need the dates, and should not wait. So it gets playlists of its own, which list the same history.

// A form is one of the ways to write a channel's playlists.
type form int

const (
	standard form = iota
	chromium
	forms
)

const (
	chromiumSuffix = ".chromium"
	chromiumNeeds  = 3
	// lateAfter is how long a channel may list nothing before Chromium is given what there is.
	lateAfter = 3 * time.Second
)

var formHeader = []string{"Accept-Encoding"}

// formFor knows Chromium's media loader by the codings that it accepts, which it names in a way that no script can.
func formFor(r *http.Request) form {
	if strings.HasSuffix(r.Header.Get("Accept-Encoding"), "identity;q=1, *;q=0") {
		return chromium
	}
	return standard
}

// cutForm takes a playlist's name without its extension.
func cutForm(name string) (string, form) {
	if name, ok := strings.CutSuffix(name, chromiumSuffix); ok {
		return name, chromium
	}
	return name, standard
}

func (f form) suffix() string {
	if f == chromium {
		return chromiumSuffix
	}
	return ""
}

// awaitEnough returns the first page on which Chromium can start, or the last before the channel stops.
func (h *Handler) awaitEnough(ctx context.Context, channel string, p *page) *page {
	ctx, cancel := context.WithTimeout(ctx, blockLimit)
	defer cancel()
	for len(p.view.Entries) < chromiumNeeds && !p.view.Ended {
		view, err := h.readWithin(ctx, time.Until(p.since.Add(lateAfter)), channel, new(p.view.Next()))
		if err != nil {
			break
		}
		p = h.pages.of(channel, view)
	}
	return p
}
