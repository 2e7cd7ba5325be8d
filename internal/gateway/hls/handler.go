// Package hls serves playlists, segments and proofs to viewers and CDNs.
package hls

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

const (
	// blockLimit is the three target durations after which a blocking reload must answer 503.
	blockLimit = 3 * targetSeconds * time.Second
	// readLimit is enough to ride out an election in a playlist group.
	readLimit = 3 * time.Second
	// After a blocking reload in vain, a read that is done in recheckLimit shows that the channel is late, and not the gateway.
	recheckLimit = 100 * time.Millisecond
)

// Playlists reads a channel's current view. With wait, it blocks until that position is in it, or the broadcast has ended.
type Playlists interface {
	Read(ctx context.Context, channel string, wait *proof.Position) (*playlist.View, error)
}

// Bytes fetches what a playlist entry names.
type Bytes interface {
	Get(ctx context.Context, channel string, hash proof.Hash, holders [2]string, until playlist.Time) ([]byte, error)
}

type handler struct {
	playlists Playlists
	bytes     Bytes
	known     func(ctx context.Context, channel string) bool
	pages     pages
	transfers *transfers
}

// NewHandler serves all paths under /hls/. known keeps requests for made-up channels away from the ledger.
// Segments on their way to viewers count against memory.
func NewHandler(playlists Playlists, bytes Bytes, known func(ctx context.Context, channel string) bool, memory *budget.Budget) http.Handler {
	return &handler{playlists: playlists, bytes: bytes, known: known, transfers: newTransfers(memory)}
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !admit(w, r) {
		return
	}
	channel, file, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/hls/"), "/")
	var err error
	if !h.known(r.Context(), channel) {
		err = errNoChannel
	} else if name, ok := strings.CutSuffix(file, ".m3u8"); ok && name == "index" {
		err = h.serveMultivariant(w, r, channel)
	} else if ok {
		err = h.serveMedia(w, r, channel, name)
	} else if name, ok := strings.CutSuffix(file, ".ts"); ok {
		err = h.serveSegment(w, r, channel, name)
	} else if name, ok := strings.CutSuffix(file, ".proof"); ok {
		err = h.serveProof(w, r, channel, name)
	} else {
		err = errNoFile
	}
	if err != nil {
		refuse(w, r, err)
	}
}

// read returns the channel's page as of some moment after the call.
func (h *handler) read(ctx context.Context, channel string, wait *proof.Position) (*page, error) {
	limit := readLimit
	if wait != nil {
		limit = blockLimit
	}
	view, err := h.readWithin(ctx, limit, channel, wait)
	if wait != nil && errors.Is(err, context.DeadlineExceeded) {
		if view, err = h.readWithin(ctx, recheckLimit, channel, nil); err == nil && !view.Ended && view.Next() <= *wait {
			return nil, errLate
		}
	}
	switch {
	case err == nil:
		return h.pages.of(channel, view), nil
	case errors.Is(err, playlist.ErrUnknownChannel):
		return nil, errOffAir
	}
	return nil, errNotCurrent
}

func (h *handler) readWithin(ctx context.Context, limit time.Duration, channel string, wait *proof.Position) (*playlist.View, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return h.playlists.Read(ctx, channel, wait)
}

func (h *handler) serveMultivariant(w http.ResponseWriter, r *http.Request, channel string) error {
	p, err := h.read(r.Context(), channel, nil)
	if err == nil && p.multivariant() == nil && !p.view.Ended {
		// Nothing can be measured until a broadcast's first segment is listed.
		p, err = h.read(r.Context(), channel, new(p.view.Next()))
	}
	if err != nil {
		return err
	}
	text := p.multivariant()
	if text == nil {
		return errOffAir
	}
	send(w, r, livePlaylist, text)
	return nil
}

func (h *handler) serveMedia(w http.ResponseWriter, r *http.Request, channel, rendition string) error {
	wait, err := blockingPosition(r.URL.RawQuery)
	if err != nil {
		return err
	}
	// A page seen earlier can show that a wait is not too far ahead, which saves the usual request one read.
	p := h.pages.last(channel)
	current := wait == nil || p == nil || !p.mayWait(*wait) || p.rung(rendition) < 0
	if current {
		if p, err = h.read(r.Context(), channel, nil); err != nil {
			return err
		}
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
	kind := livePlaylist
	if wait != nil && !p.view.Ended {
		kind = awaitedPlaylist
	}
	send(w, r, kind, p.media(rung))
	return nil
}

// blockingPosition returns the media sequence number that a query asks to wait for, if any.
func blockingPosition(rawQuery string) (*proof.Position, error) {
	if rawQuery == "" {
		return nil, nil
	}
	query, _ := url.ParseQuery(rawQuery) // A CDN's own parameters are no concern of ours, even if malformed.
	if !query.Has("_HLS_msn") && !query.Has("_HLS_part") {
		return nil, nil
	}
	n, err := strconv.ParseUint(query.Get("_HLS_msn"), 10, 64)
	if err != nil {
		return nil, errBadDirective
	}
	return new(proof.Position(n)), nil
}

func (h *handler) serveSegment(w http.ResponseWriter, r *http.Request, channel, name string) error {
	rendition, name, _ := strings.Cut(name, "/")
	number, digest, _ := strings.Cut(name, "-")
	var hash proof.Hash
	if hash.UnmarshalText([]byte(digest)) != nil {
		return errNoFile
	}
	entry, err := h.entry(r.Context(), channel, number)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(entry.Renditions, func(r playlist.Rendition) bool { return r.Name == rendition && r.Hash == hash })
	if i < 0 {
		return errNoSegment
	}
	return h.serveBlob(w, r, segment, channel, entry, hash, int(entry.Renditions[i].Bytes))
}

func (h *handler) serveProof(w http.ResponseWriter, r *http.Request, channel, number string) error {
	entry, err := h.entry(r.Context(), channel, number)
	if err != nil {
		return err
	}
	return h.serveBlob(w, r, proofFile, channel, entry, entry.Proof, smallBytes)
}

// entry finds a position that is listed or was lately. A decision is final, so an old page serves as well as a current one.
func (h *handler) entry(ctx context.Context, channel, number string) (*playlist.Entry, error) {
	n, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return nil, errNoFile
	}
	position := proof.Position(n)
	p := h.pages.last(channel)
	if p == nil || position >= p.view.Next() {
		if p, err = h.read(ctx, channel, nil); err != nil {
			return nil, err
		}
	}
	if entry := p.entry(position); entry != nil && !entry.Gap() {
		return entry, nil
	}
	return nil, errNoSegment
}

func (h *handler) serveBlob(w http.ResponseWriter, r *http.Request, kind *resource, channel string, entry *playlist.Entry, hash proof.Hash, size int) error {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(sendLimit))
	end, err := h.transfers.begin(hash, size, func() { _ = control.SetWriteDeadline(time.Now()) })
	if err != nil {
		return err
	}
	defer end()
	data, err := h.bytes.Get(r.Context(), channel, hash, entry.Holders, entry.Until)
	if err == nil {
		sendBlob(w, r, kind, hash, data)
		return nil
	}
	// Players give up on a 404, so it is only for bytes that the playlist provably no longer lists.
	if p, err := h.read(r.Context(), channel, nil); err == nil && entry.Position < p.view.First {
		return errNoSegment
	}
	return errNoHolder
}
