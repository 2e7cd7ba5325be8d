package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file is what uploads mean in logs of version 4 and earlier, which must replay as they ran. It is frozen.

// A listedUpload says how much of an upload is listed, and its last position.
type listedUpload struct {
	Upload
	Ms       uint32
	Position proof.Position
}

func (u *listedUpload) Fields(c *canon.Codec) {
	u.Upload.Fields(c)
	canon.U32(c, &u.Ms)
	canon.U64(c, &u.Position)
}

// adoptListed gives those uploads fates. Nothing says that one is whole, so its retry is too late.
func (ch *channel) adoptListed() {
	for _, l := range ch.old.uploads {
		if f := ch.fateOf(l.Upload, ch.broadcast.Number); f != nil {
			f.listed = 1
		}
	}
	ch.old.uploads = nil
}

// resumesWith reports whether no upload is missing between those that are listed and this one.
func (ch *channel) resumesWith(u Upload) bool {
	return u.Sum != 0 && (len(ch.old.uploads) == 0 || u.Number <= ch.old.uploads[len(ch.old.uploads)-1].Number+1)
}

// noteListed remembers the upload that a listed segment ended in.
func (ch *channel) noteListed(u Upload, e *playview.Entry) {
	if u.Sum == 0 {
		return
	}
	recent := ch.old.uploads[max(0, len(ch.old.uploads)-replayUploads/2):]
	if i := slices.IndexFunc(recent, func(l listedUpload) bool { return l.Upload == u }); i >= 0 {
		recent[i].Ms, recent[i].Position = recent[i].Ms+e.DurationMs, max(recent[i].Position, e.Position)
		return
	}
	ch.old.uploads = append(slices.Delete(ch.old.uploads, 0, max(0, len(ch.old.uploads)+1-rememberedUploads)), listedUpload{u, e.DurationMs, e.Position})
}

// takeUpload refuses to begin a broadcast with an upload that is listed, or that later ones have passed.
// Otherwise no earlier broadcast may list that upload any more, or any after it.
func (ch *channel) takeUpload(now playview.Time, u Upload) bool {
	if u.Sum == 0 {
		return true
	}
	if n := len(ch.old.uploads); n > 0 {
		oldest, newest := ch.old.uploads[0].Number, ch.old.uploads[n-1].Number
		for i, l := range slices.Backward(ch.old.uploads) {
			first := i == 0 || u.Number <= 1 || ch.old.uploads[i-1].Number >= u.Number+replayUploads
			if replay := first && (ch.phase != onAir || newest >= u.Number+replayUploads); l.Upload == u && !replay {
				return false
			}
		}
		if u.Number <= newest {
			used := slices.ContainsFunc(ch.old.uploads, func(l listedUpload) bool { return l.Number == u.Number })
			if !used && u.Number+replayUploads/2 > oldest && ch.phase == onAir && now < ch.heard.Add(uploaderIdle) {
				return false
			}
			ch.old.uploads = nil // The encoder numbers afresh.
		}
	}
	for i := range ch.pending {
		if s := &ch.pending[i]; s.old.retried.Sum == 0 || u.Number < s.old.retried.Number {
			s.old.retried = u
		}
	}
	return true
}

// superseded reports whether a later broadcast may have been sent this upload again.
func (s *slot) superseded(u Upload) bool {
	return u.Sum != 0 && s.old.retried.Sum != 0 && u.Number >= s.old.retried.Number
}

// dropRetried settles the positions of uploads that are being sent again, since nobody may list them now and they would hide the retry.
// Those at the end go to the new broadcast, so that a gateway's death leaves no gap.
func (ch *channel) dropRetried(now playview.Time, u Upload) {
	for i := len(ch.pending) - 1; i >= 0; i-- {
		switch s := &ch.pending[i]; {
		case s.decided || !s.superseded(s.old.upload):
		case i == len(ch.pending)-1 && ch.resumesWith(u):
			ch.pending = ch.pending[:i]
		default:
			ch.gap(now, i)
		}
	}
}
