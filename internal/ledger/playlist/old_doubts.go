package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/proof/canon"
)

// An upload that is retried at another gateway begins a new broadcast, so what is known of its checks must follow the upload.
// It only replays logs of versions 4 and 5, and is frozen.

const maxDoubts = 16

// An oldSegment is the part of a segment that only those logs have.
type oldSegment struct {
	Upload Upload
	// EarlierUploads is how many before that one have a part of it.
	EarlierUploads uint8
}

// A doubt covers uploads whose outputs may have failed a check in one broadcast. In any other they must be checked.
type doubt struct {
	first, last uint64
	broadcast   uint64
	// failed says that one did. Colluders can pass a check, so only referees may then make them.
	failed bool
}

func (d *doubt) Fields(c *canon.Codec) {
	canon.U64(c, &d.first)
	canon.U64(c, &d.last)
	canon.U64(c, &d.broadcast)
	c.Bool(&d.failed)
}

func (seg *segment) firstUpload() uint64 {
	return seg.Upload.Number - min(uint64(seg.EarlierUploads), seg.Upload.Number)
}

func (ch *channel) addDoubt(d doubt) {
	if !slices.Contains(ch.old.doubts, d) {
		ch.old.doubts = append(slices.Delete(ch.old.doubts, 0, max(0, len(ch.old.doubts)+1-maxDoubts)), d)
	}
}

// doubted reports whether a listing has a part of an upload that failed a check in another broadcast, or else that may have.
func (ch *channel) doubted(cmd *segment, failed bool) bool {
	return cmd.Upload.Sum != 0 && slices.ContainsFunc(ch.old.doubts, func(d doubt) bool {
		return d.failed == failed && d.broadcast != cmd.Broadcast && d.first <= cmd.Upload.Number && cmd.firstUpload() <= d.last
	})
}

// doubtRetries is for a broadcast that begins with an upload. The last one's gateway may have been cut off, or have died, before it
// could tell of a failed check. So there is a doubt for each position that it took and did not list.
func (ch *channel) doubtRetries(u Upload) {
	// After an end the next encoder numbers afresh. The last failed checks still count, in case it sends the same files.
	ch.old.doubts = slices.DeleteFunc(ch.old.doubts, func(d doubt) bool {
		return !d.failed && (ch.phase == ended || u.Number < d.first || u.Number > d.last) || ch.phase == ended && d.broadcast != ch.broadcast.Number
	})
	if ch.phase == ended {
		return
	}
	unlisted := uint64(0)
	for i := range ch.pending {
		if s := &ch.pending[i]; !s.decided || s.entry.Gap() {
			unlisted++
		}
	}
	for i := len(ch.shown.infos) - 1; i >= 0 && ch.shown.infos[i].Gap; i-- {
		unlisted++
	}
	if u.Sum != 0 && unlisted > 0 {
		ch.addDoubt(doubt{u.Number, u.Number + min(unlisted, replayUploads) - 1, ch.broadcast.Number, false})
	}
}
