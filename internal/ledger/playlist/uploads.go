package playlist

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// An uploader numbers its files itself, and may retry one at a gateway that has never heard of it.
// That gateway has to start a broadcast, so a Start that names an upload is where a retry is found out.

const (
	rememberedUploads = 64
	// ReplayUploads is how many uploads after an encoder's first it is no longer retried. It is then the same file from its start.
	ReplayUploads = 8
	// After this long without a segment, a lower number is an encoder that has restarted.
	uploaderIdle = 20 * time.Second
)

// An Upload names one file of an HTTP broadcast, by its number and a checksum of its first frames. Sum is 0 for none.
type Upload struct {
	Number uint64
	Sum    uint32
}

// Fields implements canon.Value.
func (u *Upload) Fields(c *canon.Codec) {
	if canon.U32(c, &u.Sum); u.Sum != 0 {
		canon.U64(c, &u.Number)
	}
}

// A ListedUpload says how much of an upload is listed, and its last position. It is the error of a Start that repeats it.
type ListedUpload struct {
	Upload
	Ms       uint32
	Position proof.Position
}

func (*ListedUpload) Error() string { return "the upload is listed already" }

// Fields implements canon.Value.
func (u *ListedUpload) Fields(c *canon.Codec) {
	u.Upload.Fields(c)
	canon.U32(c, &u.Ms)
	canon.U64(c, &u.Position)
}

// noteListed remembers the upload that a listed segment ended in.
func (ch *channel) noteListed(u Upload, e *Entry) {
	if u.Sum == 0 {
		return
	}
	recent := ch.uploads[max(0, len(ch.uploads)-ReplayUploads/2):]
	if i := slices.IndexFunc(recent, func(l ListedUpload) bool { return l.Upload == u }); i >= 0 {
		recent[i].Ms, recent[i].Position = recent[i].Ms+e.DurationMs, max(recent[i].Position, e.Position)
		return
	}
	ch.uploads = append(slices.Delete(ch.uploads, 0, max(0, len(ch.uploads)+1-rememberedUploads)), ListedUpload{u, e.DurationMs, e.Position})
}

// takeUpload refuses to begin a broadcast with an upload that is listed, or that later ones have passed.
// Otherwise no earlier broadcast may list that upload any more, or any after it.
func (ch *channel) takeUpload(now Time, u Upload) (refusal Result, taken bool) {
	if u.Sum == 0 {
		return Result{}, true
	}
	if n := len(ch.uploads); n > 0 {
		oldest, newest := ch.uploads[0].Number, ch.uploads[n-1].Number
		for i, l := range slices.Backward(ch.uploads) {
			first := i == 0 || u.Number <= 1 || ch.uploads[i-1].Number >= u.Number+ReplayUploads
			if replay := first && (ch.phase != onAir || newest >= u.Number+ReplayUploads); l.Upload == u && !replay {
				return Result{Listed: &l}, false
			}
		}
		if u.Number <= newest {
			used := slices.ContainsFunc(ch.uploads, func(l ListedUpload) bool { return l.Number == u.Number })
			if !used && u.Number+ReplayUploads/2 > oldest && ch.phase == onAir && now < ch.heard.Add(uploaderIdle) {
				return Result{Refusal: ErrTooLate}, false
			}
			ch.uploads = nil // The encoder numbers afresh.
		}
	}
	for i := range ch.pending {
		if s := &ch.pending[i]; s.retried.Sum == 0 || u.Number < s.retried.Number {
			s.retried = u
		}
	}
	return Result{}, true
}

// superseded reports whether a later broadcast may have been sent this upload again.
func (s *slot) superseded(u Upload) bool {
	return u.Sum != 0 && s.retried.Sum != 0 && u.Number >= s.retried.Number
}

// dropRetried settles the positions of uploads that are being sent again, since nobody may list them now and they would hide the retry.
// Those at the end go to the new broadcast, so that a gateway's death leaves no gap.
func (ch *channel) dropRetried(now Time, u Upload) {
	for i := len(ch.pending) - 1; i >= 0; i-- {
		switch s := &ch.pending[i]; {
		case s.decided || !s.superseded(s.upload):
		case i == len(ch.pending)-1 && ch.resumesWith(u):
			ch.pending = ch.pending[:i]
		default:
			ch.gap(now, i)
		}
	}
}
