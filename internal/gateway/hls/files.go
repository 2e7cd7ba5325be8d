package hls

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file serves what playlists name: segments, parts and proofs.

// proofBytes is about the size of a proof, which no entry has.
const proofBytes = 2 << 10

// Bytes lends what a playlist names, until done is called. Before then it may call cut, to have it back.
type Bytes interface {
	LendEntry(ctx context.Context, channel string, entry *playview.Entry, hash proof.Hash, cut func()) (pieces [][]byte, done func(), err error)
	LendPart(ctx context.Context, channel string, part *playview.Part, r *playview.PartRendition, cut func()) (pieces [][]byte, done func(), err error)
	// Refuted returns the outputs of a channel that this gateway has heard are wrong. The ledger may not know yet.
	Refuted(channel string) []playview.Withdrawal
}

// A file is an answer whose bytes have yet to be borrowed.
type file struct {
	answer   viewers.Answer
	position proof.Position
	size     int
	lend     func(cut func()) (pieces [][]byte, done func(), err error)
}

// serveVideo takes RENDITION/POSITION-HASH for a segment, and RENDITION/POSITION.INDEX for a part.
func (h *Handler) serveVideo(r *viewers.Request, name string) error {
	rendition, name, _ := strings.Cut(name, "/")
	if number, index, isPart := strings.Cut(name, "."); isPart {
		part, ok := parsePart(number, index)
		if !ok || part.part >= proof.MaxParts {
			return viewers.ErrNoFile
		}
		return h.servePart(r, rendition, part)
	}
	number, digest, _ := strings.Cut(name, "-")
	var hash proof.Hash
	if hash.UnmarshalText([]byte(digest)) != nil {
		return viewers.ErrNoFile
	}
	return h.serveSegment(r, rendition, number, hash)
}

func (h *Handler) serveSegment(r *viewers.Request, rendition, number string, hash proof.Hash) error {
	view, entry, err := h.entry(r, number)
	if err != nil {
		return err
	}
	listed := find(entry, rendition)
	if listed == nil || listed.Hash != hash {
		return errNoSegment
	}
	if view.Withdrawing(h.Bytes.Refuted(r.Name)).Withdrawn(entry.Position, listed.ResultID) {
		return errWithdrawn
	}
	kind := viewers.Segment
	if listed.PartResultIDs != "" {
		kind = segmentOfParts
	}
	return h.send(r, h.fileOf(r, kind, entry, hash, int(listed.Bytes)))
}

func (h *Handler) serveProof(r *viewers.Request, number string) error {
	_, entry, err := h.entry(r, number)
	if err != nil {
		return err
	}
	return h.send(r, h.fileOf(r, viewers.Proof, entry, entry.Proof, proofBytes))
}

// entry finds a position that is listed or was lately.
func (h *Handler) entry(r *viewers.Request, number string) (*playview.View, *playview.Entry, error) {
	n, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return nil, nil, viewers.ErrNoFile
	}
	position := proof.Position(n)
	p, err := h.pageListing(r.Context(), r.Name, *segmentAt(position))
	if err != nil {
		return nil, nil, err
	}
	if entry := p.view.EntryAt(position); entry != nil && !entry.Gap() {
		return p.view, entry, nil
	}
	return nil, nil, errNoSegment
}

func (h *Handler) fileOf(r *viewers.Request, kind *viewers.Kind, entry *playview.Entry, hash proof.Hash, size int) file {
	lend := func(cut func()) ([][]byte, func(), error) {
		return h.Bytes.LendEntry(r.Context(), r.Name, entry, hash, cut)
	}
	return file{viewers.Answer{Kind: kind, Public: !entry.Private, Hash: &hash}, entry.Position, size, lend}
}

// servePart holds a request that follows a preload hint until the part is committed. The store has its bytes before then.
func (h *Handler) servePart(r *viewers.Request, rendition string, wanted target) error {
	p, err := h.pageListing(r.Context(), r.Name, wanted)
	if err == nil && !wanted.settledIn(p.read) && p.mayWait(wanted.position) && p.rung(rendition) >= 0 {
		p, err = h.read(r.Context(), r.Name, &wanted)
	}
	if errors.Is(err, errLate) {
		return errLatePart
	} else if err != nil {
		return err
	}
	if !p.view.HasPart(wanted.position, wanted.part) {
		return errNoPart
	}
	part := &p.view.PartsAt(wanted.position)[wanted.part]
	listed := part.Find(rendition)
	if listed == nil {
		return errNoPart
	}
	if p.view.Withdrawing(h.Bytes.Refuted(r.Name)).Withdrawn(part.Position, listed.ResultID) {
		return errWithdrawn
	}
	lend := func(cut func()) ([][]byte, func(), error) {
		return h.Bytes.LendPart(r.Context(), r.Name, part, listed, cut)
	}
	answer := viewers.Answer{Kind: partKind, Public: !part.Private, Hash: new(part.Key(listed))}
	return h.send(r, file{answer, part.Position, int(listed.Bytes), lend})
}

// send borrows the bytes only in its turn. The store would take a viewer who waits for one who does not read.
func (h *Handler) send(r *viewers.Request, f file) error {
	if err := r.AwaitTurn(f.size); err != nil {
		return err
	}
	pieces, done, err := f.lend(r.LimitSending())
	if err == nil {
		defer done()
		f.answer.Pieces = pieces
		return r.Send(f.answer)
	}
	// Players give up on a 404, so it is only for bytes that their holders have dropped, and that the playlist provably no longer lists.
	if !errors.Is(err, segmentstore.ErrNotFound) {
		return errNoHolder
	}
	if p, err := h.read(r.Context(), r.Name, nil); err == nil && f.position < p.view.First {
		return errNoSegment
	}
	return errNoHolder
}
