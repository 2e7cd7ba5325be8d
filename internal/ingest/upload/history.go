package upload

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

const (
	// An upload is known again, if it is retried, until rememberedUploads more have come.
	rememberedUploads = 256
	// The last repliedUploads keep their renditions for the reply.
	repliedUploads = 3
	replayUploads  = playlist.ReplayUploads
)

// An uploadID tells a retry from another upload under the same number.
type uploadID struct {
	seq  int64
	hash proof.Hash
}

type pastUpload struct {
	uploadID
	*answer
}

// A history has the uploads that were taken, and so tells a retry from an encoder that numbers afresh.
type history struct {
	// taken ascends by number. before is what it had when the numbering last restarted.
	taken, before []pastUpload
	// first is the number with which this numbering reached us.
	first int64
	// ended says that the encoder has closed its playlist.
	ended bool
}

// An arrival is how an upload stands to those before it.
type arrival int

const (
	inOrder arrival = iota
	repeated
	late
	renumbered
)

// classify returns how an upload arrives, and for a repeated one its earlier answer. idle says that the encoder had gone quiet.
func (h *history) classify(id uploadID, idle bool) (arrival, *answer) {
	if len(h.taken) == 0 {
		return renumbered, nil
	}
	last := h.taken[len(h.taken)-1].seq
	if i := slices.IndexFunc(h.before, func(p pastUpload) bool { return p.uploadID == id }); i >= 0 && id.seq > last+1 {
		return repeated, h.before[i].answer
	}
	if id.seq > last {
		return inOrder, nil
	}
	if i := slices.IndexFunc(h.taken, func(p pastUpload) bool { return p.seq == id.seq }); i >= 0 {
		p := h.taken[i]
		// An encoder that moved here in mid-stream may well retry the first upload that we saw, if that failed.
		replay := id.seq == h.first && (h.ended || last-id.seq >= replayUploads && (id.seq <= 1 || !p.failed()))
		if p.hash != id.hash || replay {
			return renumbered, nil
		}
		return repeated, p.answer
	}
	// Encoders count from 0 or 1, and their first few uploads may overtake each other.
	fromStart := id.seq <= 1 && (h.first-id.seq >= replayUploads/2 || id.seq < h.first && len(h.taken) > replayUploads)
	if idle || fromStart || h.ended && id.seq < h.first || id.seq <= last-rememberedUploads {
		return renumbered, nil
	}
	return late, nil
}

// expects reports whether an upload with this number is the next in order, whatever its bytes.
func (h *history) expects(seq int64) bool {
	return len(h.taken) > 0 && !h.ended && seq == h.taken[len(h.taken)-1].seq+1
}

// newest reports whether no upload was taken after the one with this answer.
func (h *history) newest(a *answer) bool { return h.taken[len(h.taken)-1].answer == a }

// add records an upload that was taken. One that is repeated replaces the newest.
func (h *history) add(how arrival, p pastUpload) {
	h.dropRenditions(repliedUploads - 1)
	switch how {
	case renumbered:
		h.dropRenditions(0)
		if h.before = h.taken; slices.ContainsFunc(h.before, func(old pastUpload) bool { return old.uploadID == p.uploadID }) {
			h.before = nil // The same bytes will all come again, and are no retries.
		}
		h.taken, h.first = nil, p.seq
	case repeated:
		h.taken[len(h.taken)-1].dropRenditions()
		h.taken = h.taken[:len(h.taken)-1]
	case inOrder, late:
	}
	h.taken = append(slices.Delete(h.taken, 0, max(0, len(h.taken)+1-rememberedUploads)), p)
	if h.ended = false; len(h.taken) > replayUploads {
		h.before = nil
	}
}

// dropRenditions leaves only the newest uploads theirs.
func (h *history) dropRenditions(keep int) {
	for _, p := range h.taken[max(0, len(h.taken)-repliedUploads):max(0, len(h.taken)-keep)] {
		p.dropRenditions()
	}
}
