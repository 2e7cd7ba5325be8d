package hls

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// Chromium's own player, in a bare video element, fails for good on four things that HLS allows:
//
//   - It finds its place by the dates, to the nearest second. So it fetches a shorter segment again while that is the newest.
//   - When it starts or resumes with no segment left to fetch, it reloads the playlist once, and needs that to list another.
//   - It cannot cross a gap that has no discontinuity, and does not turn to another rendition at one.
//   - It cannot change to a rendition with B-frames, whose decoding times are earlier, but at a discontinuity or a change of size.
//
// Other players need the dates, and should not wait. So it gets playlists of its own, with the same positions.

// A form is one of the ways to write a channel's playlists.
type form int

const (
	standard form = iota
	chromium
	lowLatency
	forms
)

const (
	chromiumSuffix = ".chromium"
	// lateAfter is how long a channel may list nothing before Chromium is given what there is.
	lateAfter = 5 * time.Second
	// A broadcast ends within longestAbsence of its encoder's drop.
	longestAbsence = 70 * time.Second
	// burstLasts covers each viewer's first reload after a burst of segments.
	burstLasts = 3 * time.Second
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
	if name, ok := strings.CutSuffix(name, lowLatencySuffix); ok {
		return name, lowLatency
	}
	return name, standard
}

func (f form) suffix() string {
	return [forms]string{chromium: chromiumSuffix, lowLatency: lowLatencySuffix}[f]
}

// withoutSourceOfARungsSize is for the last of those. Of a transcoded channel's renditions, only the source can have B-frames.
func withoutSourceOfARungsSize(variants []*variant) []*variant {
	return slices.DeleteFunc(slices.Clone(variants), func(v *variant) bool {
		sameSize := func(other *variant) bool { return other != v && other.width == v.width && other.height == v.height }
		return isSource(v.rung) && v.hasVideo() && slices.ContainsFunc(variants, sameSize)
	})
}

// appendForChromium writes an entry without its date. Where only this rendition is missing, it lists the smallest picture.
func appendForChromium(b []byte, entry playview.Entry, rendition string, turnsToSource bool) []byte {
	if find(&entry, rendition) == nil && rendition != proof.AudioRendition {
		pictures := slices.DeleteFunc(slices.Clone(entry.Renditions), func(r playview.Rendition) bool { return r.Height == 0 })
		if len(pictures) > 0 {
			rendition = slices.MinFunc(pictures, func(x, y playview.Rendition) int { return cmp.Compare(x.Height, y.Height) }).Name
		}
	}
	hole := entry.Gap() || rendition != proof.AudioRendition && (turnsToSource || !entry.HasPicture())
	return appendSegment(appendStart(b, entry.Discontinuity || hole, 0), &entry, rendition, url.PathEscape(rendition))
}

// discontinuitySequence also counts those that appendForChromium added.
func (f form) discontinuitySequence(view *playview.View, rendition string) uint64 {
	switch {
	case f != chromium:
		return view.Discontinuities
	case rendition == proof.AudioRendition:
		return view.Discontinuities + view.Holes.Sound
	}
	return view.Discontinuities + view.Holes.Picture
}

// awaitMore returns a page that lists more than p, or p once the channel has ended or is late.
func (h *Handler) awaitMore(ctx context.Context, channel string, p *page) *page {
	if endsInBurst(p.view.Entries) && len(p.view.Entries) >= playview.MinEntries {
		return p // It has enough to fetch, and fails if a reload brings more than three segments.
	}
	view, err := h.readWithin(ctx, time.Until(p.since.Add(lateAfter)), channel, segmentAt(p.view.Next()))
	if err != nil {
		return p
	}
	return h.pages.of(channel, view, h.Clock(channel))
}

// awaitEnoughToStart is for a broadcast whose encoder has dropped within its first segments. It returns once that is back, or the broadcast has ended.
func (h *Handler) awaitEnoughToStart(r *viewers.Request, channel string, p *page) (_ *page, err error) {
	if p.isEnoughToStart() {
		return p, nil
	}
	if strings.HasPrefix(r.Header.Get("Prefer"), "wait=") {
		return nil, errTooShortToStart // That cache would take a long wait for the gateway's failure, and asks again without the header.
	}
	defer h.held.Add(-1)
	if h.held.Add(1) > int64(h.MaxHeld) {
		return p, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), longestAbsence)
	defer cancel()
	for err == nil && !p.isEnoughToStart() && pace.Sleep(ctx, time.Second) {
		p, err = h.readThroughOutage(r.Context(), channel)
	}
	return p, err
}

func (p *page) isEnoughToStart() bool {
	return p.view.Ended || len(p.view.Entries) >= playview.MinEntries
}

// endsInBurst reports whether three entries were lately listed together, as they are behind one that was over 3 s late.
// Two are no reason to fail a viewer who starts: a reload that waits then still brings at most three.
// An entry's Until is a fixed time after it was decided, and it is listed once all before it are.
func endsInBurst(entries []playview.Entry) bool {
	const together = targetSeconds * time.Second / 2
	var listed, burstEnds playview.Time
	inARow := 0
	for _, entry := range entries {
		previous := listed
		if listed = max(previous, entry.Until); listed >= previous.Add(together) {
			inARow = 0
		}
		if inARow++; inARow >= 3 {
			burstEnds = listed.Add(burstLasts)
		}
	}
	return listed < burstEnds
}
