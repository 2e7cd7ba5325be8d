// Package hls serves playlists, segments and proofs to viewers and CDNs.
package hls

import (
	"context"
	"errors"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// blockLimit is the three target durations after which a blocking reload must answer 503.
	blockLimit = 3 * targetSeconds * time.Second
	// briefLimit replaces it once the channel has stopped. It is under the second after which an impatient reader hangs up,
	// because a new connection costs as much as four requests.
	briefLimit = 750 * time.Millisecond
	// readLimit is enough to ride out an election in a playlist group.
	readLimit = 3 * time.Second
	// After a blocking reload in vain, a read that is done in recheckLimit shows that the channel is late, and not the gateway.
	recheckLimit = 100 * time.Millisecond
	// proofBytes is about the size of a proof, which no entry has.
	proofBytes = 2 << 10
)

// Playlists reads a channel's current view. With wait, it blocks until that position is in it, or the broadcast has ended.
type Playlists interface {
	Read(ctx context.Context, channel string, wait *proof.Position) (*playlist.View, error)
}

// Bytes lends what a playlist entry names, until done is called. Before then it may call cut, to have it back.
type Bytes interface {
	Lend(ctx context.Context, channel string, entry *playlist.Entry, hash proof.Hash, cut func()) (data []byte, done func(), err error)
}

// A Handler is the route for /hls/.
type Handler struct {
	Playlists Playlists
	Bytes     Bytes
	// Known keeps requests for made-up channels away from the ledger.
	Known func(ctx context.Context, channel string) bool
	// AwaitGroup waits while no gateway can read the channel's playlist, and reports whether this one should try again.
	AwaitGroup func(ctx context.Context, channel string) bool
	// MaxHeld is how many requests may wait so.
	MaxHeld int
	// SeenElsewhere returns another gateway's LastSeen if that has the position, or else nil.
	SeenElsewhere func(ctx context.Context, channel string, position proof.Position) (*playlist.View, playlist.Time)
	// Clock reads the clock of a channel's playlist group.
	Clock func(channel string) playlist.Time

	pages pages
	held  atomic.Int64
}

// Subject takes a channel's name.
func (h *Handler) Subject(ctx context.Context, name string) (viewers.Subject, error) {
	if !h.Known(ctx, name) {
		return viewers.Subject{}, viewers.ErrNoChannel
	}
	return viewers.Subject{Channel: name}, nil
}

// Serve sends a playlist, a segment or a proof.
func (h *Handler) Serve(r *viewers.Request) error {
	extension := path.Ext(r.File)
	name := strings.TrimSuffix(r.File, extension)
	switch extension {
	case ".m3u8":
		return h.servePlaylist(r, r.Name, name)
	case ".ts":
		return h.serveSegment(r, r.Name, name)
	case ".proof":
		return h.serveProof(r, r.Name, name)
	}
	return viewers.ErrNoFile
}

// read returns the channel's page as of some moment after the call.
func (h *Handler) read(ctx context.Context, channel string, wait *proof.Position) (*page, error) {
	limit := readLimit
	if wait != nil {
		limit = blockLimit
		if p := h.pages.last(channel); p != nil && time.Since(p.since) > blockLimit {
			limit = briefLimit
		}
	}
	view, err := h.readWithin(ctx, limit, channel, wait)
	if wait != nil && errors.Is(err, context.DeadlineExceeded) {
		view, err = h.readWithin(ctx, recheckLimit, channel, nil)
	}
	if errors.Is(err, playlist.ErrUnknownChannel) {
		return nil, errOffAir
	} else if err != nil {
		return nil, viewers.ErrNotCurrent
	}
	p := h.pages.of(channel, view, h.Clock(channel))
	if wait != nil && !p.satisfies(*wait) {
		return nil, errLate
	}
	return p, nil
}

func (h *Handler) readWithin(ctx context.Context, limit time.Duration, channel string, wait *proof.Position) (*playlist.View, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return h.Playlists.Read(ctx, channel, wait)
}

func (h *Handler) servePlaylist(r *viewers.Request, channel, name string) error {
	name, form := cutForm(name)
	if name != "index" {
		return h.serveMedia(r, channel, name, form)
	}
	if form == standard {
		r.ResponseHeader()["Vary"] = formHeader
		form = formFor(r.Request)
	}
	return h.serveMultivariant(r, channel, form)
}

func (h *Handler) serveMultivariant(r *viewers.Request, channel string, form form) error {
	p, err := h.readThroughOutage(r.Context(), channel)
	if err == nil && p.seenBy(r).multivariant[form]() == nil && !p.view.Ended {
		// Nothing can be measured until a broadcast's first segment is listed.
		p, err = h.read(r.Context(), channel, new(p.view.Next()))
	}
	if err != nil {
		return err
	}
	if form == chromium && len(p.view.Entries) == 1 {
		p = h.awaitMore(r.Context(), channel, p) // Its first request for a rendition then brings the third.
	}
	p = p.seenBy(r)
	text := p.multivariant[form]()
	if text == nil {
		return errOffAir
	}
	return r.Send(p.answer(viewers.LivePlaylist, text))
}

func (h *Handler) serveMedia(r *viewers.Request, channel, rendition string, form form) error {
	wait, err := blockingPosition(r.URL.RawQuery)
	if err != nil {
		return err
	}
	// A page seen earlier can show that a wait is not too far ahead, which saves the usual request one read.
	p := h.pages.last(channel)
	current := wait == nil || p == nil || !p.mayWait(*wait) || p.rung(rendition) < 0
	if wait == nil {
		if p, err = h.readThroughOutage(r.Context(), channel); err == nil && form == chromium {
			p = h.awaitMore(r.Context(), channel, p)
		}
	} else if current {
		if p, err = h.read(r.Context(), channel, nil); errors.Is(err, errOffAir) {
			pace.Sleep(r.Context(), briefLimit) // Its reader is ready to wait, and would ask again at once.
		}
	}
	if err != nil {
		return err
	}
	if wait != nil && p.rung(rendition) >= 0 && (!current || !p.satisfies(*wait)) {
		if !p.mayWait(*wait) {
			return errTooFarAhead
		}
		if p, err = h.read(r.Context(), channel, wait); err != nil {
			return err
		}
	}
	rung := p.rung(rendition)
	if rung < 0 {
		return errNoRendition
	}
	kind := viewers.LivePlaylist
	if wait != nil && !p.view.Ended {
		kind = awaitedPlaylist
	} else if form == chromium {
		kind = chromiumPlaylist
	}
	p = p.seenBy(r)
	return r.Send(p.answer(kind, p.media[form][rung]()))
}

func (h *Handler) serveSegment(r *viewers.Request, channel, name string) error {
	rendition, name, _ := strings.Cut(name, "/")
	number, digest, _ := strings.Cut(name, "-")
	var hash proof.Hash
	if hash.UnmarshalText([]byte(digest)) != nil {
		return viewers.ErrNoFile
	}
	entry, err := h.entry(r.Context(), channel, number)
	if err != nil {
		return err
	}
	listed := find(entry, rendition)
	if listed == nil || listed.Hash != hash {
		return errNoSegment
	}
	return h.serveBlob(r, viewers.Segment, channel, entry, hash, int(listed.Bytes))
}

func (h *Handler) serveProof(r *viewers.Request, channel, number string) error {
	entry, err := h.entry(r.Context(), channel, number)
	if err != nil {
		return err
	}
	return h.serveBlob(r, viewers.Proof, channel, entry, entry.Proof, proofBytes)
}

// entry finds a position that is listed or was lately.
func (h *Handler) entry(ctx context.Context, channel, number string) (*playlist.Entry, error) {
	n, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return nil, viewers.ErrNoFile
	}
	position := proof.Position(n)
	p, err := h.pageListing(ctx, channel, position)
	if err != nil {
		return nil, err
	}
	if entry := entryAt(p.view, position); entry != nil {
		return entry, nil
	}
	return nil, errNoSegment
}

// serveBlob borrows the bytes only in its turn. The store would take a viewer who waits for one who does not read.
func (h *Handler) serveBlob(r *viewers.Request, kind *viewers.Kind, channel string, entry *playlist.Entry, hash proof.Hash, size int) error {
	if err := r.AwaitTurn(size); err != nil {
		return err
	}
	data, done, err := h.Bytes.Lend(r.Context(), channel, entry, hash, r.LimitSending())
	if err == nil {
		defer done()
		return r.Send(viewers.Answer{Kind: kind, Public: !entry.Private, Body: data, Hash: &hash})
	}
	// Players give up on a 404, so it is only for bytes that the playlist provably no longer lists.
	if p, err := h.read(r.Context(), channel, nil); err == nil && entry.Position < p.view.First {
		return errNoSegment
	}
	return errNoHolder
}
