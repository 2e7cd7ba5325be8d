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

// A history has the answers to one sender's uploads. It holds only while this gateway has the channel's newest broadcast.
type history struct {
	// taken ascends by number, and began with first.
	taken []pastUpload
	first uploadID
	// trail and name, which lacks the number, are the newest's.
	trail playlist.Trail
	name  string
	// unheard has those that the playlist group may not know of, oldest first.
	unheard []*unheard
}

// find returns the answer to an upload that was taken, or nil.
func (h *history) find(id uploadID) *answer {
	if i := slices.IndexFunc(h.taken, func(p pastUpload) bool { return p.uploadID == id }); i >= 0 {
		return h.taken[i].answer
	}
	return nil
}

// newest returns the last that was taken, or else one with a number below all.
func (h *history) newest() pastUpload {
	if len(h.taken) == 0 {
		return pastUpload{uploadID: uploadID{seq: -2}}
	}
	return h.taken[len(h.taken)-1]
}

// add records an upload that was taken. One that is taken again replaces the newest.
func (h *history) add(in *incoming, a *answer, heard bool) {
	h.unheard = slices.DeleteFunc(h.unheard, func(u *unheard) bool { return u.heard.Load() })
	if !heard {
		h.unheard = append(h.unheard[max(0, len(h.unheard)+1-rememberedUploads):], &unheard{file: in.file(), came: in.came()})
	}
	h.dropRenditions(repliedUploads - 1)
	if len(h.taken) == 0 {
		h.first, h.trail = in.uploadID, playlist.NewTrail(in.file())
	} else if last := h.newest(); last.uploadID == in.uploadID {
		last.dropRenditions()
		h.taken = h.taken[:len(h.taken)-1]
	}
	h.trail.Add(in.file())
	h.name = in.sender[max(0, len(in.sender)-maxNameBytes):]
	h.taken = append(slices.Delete(h.taken, 0, max(0, len(h.taken)+1-rememberedUploads)), pastUpload{in.uploadID, a})
}

func (h *history) clear() {
	h.dropRenditions(0)
	*h = history{}
}

// dropRenditions leaves only the newest uploads theirs.
func (h *history) dropRenditions(keep int) {
	for _, p := range h.taken[max(0, len(h.taken)-repliedUploads):max(0, len(h.taken)-keep)] {
		p.dropRenditions()
	}
}
