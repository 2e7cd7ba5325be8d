package upload

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file remembers the uploaders that are off the air. An uploader has no connection to close, and ffmpeg reads no answers,
// so it goes on sending. Its later files are known by its id, or by timestamps that run on from its last.

const (
	maxOutsiders = 2 * playlist.RememberedEnds
	// An outsider's files are judged out of order by at most longestReorder.
	longestReorder = patience + longestFile
	// A number over largestCount is a date, which runs on while its sender rests.
	largestCount = 100_000_000
)

// A standing says why an uploader is off the air, and so for how long. Each keeps it off for longer than the one before.
type standing uint8

const (
	// refused lasts until the sender on air is overdue.
	refused standing = iota
	// replaced lasts until the sender on air has stopped.
	replaced
	// orderedOff is for any that was about at `channel end`. It lasts for as long as its files go on.
	orderedOff
	// ended is for the one that was on air then. It holds against its id too, even after a restart.
	ended
)

// An outsider is an uploader that has lost the channel, or was refused it.
type outsider struct {
	standing standing
	// from is its last file from before that, and last its newest, which came at heard.
	from, last playlist.UploadFile
	heard      time.Time
	// sentSince is how much video lies between those, up to longestReorder.
	sentSince time.Duration
	// followed says that another broadcast has begun under its key and id, which may be its own restart.
	followed bool
	standby  ingest.UploadStandby
}

func (o *outsider) raise(to standing) { o.standing = max(o.standing, to) }

func (o *outsider) isUnderOrder() bool { return o.standing >= orderedOff }

// mayHaveMade reports whether a file goes on from the outsider's. Its id is not looked at.
func (o *outsider) mayHaveMade(f *playlist.UploadFile, arrived, now time.Time) bool {
	silence, wentOn := now.Sub(o.heard), o.last != o.from
	switch {
	case o.standing != ended && !sameSeries(&o.last, f), !o.isUnderOrder() && silence >= playview.Silence:
		return false
	case sameFile(&o.last, f):
		return wentOn || o.last.Hash == 0
	case resetsClock(&o.last, f) && (f.Number != o.last.Number || !wentOn):
		return sameSeries(&o.last, f) && o.numbersGoOn(f, arrived)
	case o.mayHaveOvertaken(f, silence), adjoins(&o.last, f):
		return true
	case o.isUnderOrder() && o.followed && (!wentOn || silence >= playview.Silence):
		return o.keptTime(f, arrived) // Its successor's timestamps pass through the same range, but later.
	}
	return mayFollow(&o.last, f, silence) || o.isUnderOrder() && o.keptTime(f, arrived)
}

// mayHaveOvertaken reports whether a file may be an earlier one of the outsider's, held up or retried. Long after its last, such timestamps are another encoder's.
func (o *outsider) mayHaveOvertaken(f *playlist.UploadFile, silence time.Duration) bool {
	isEarlier := hole(&o.last, f) < 0 && hole(&o.last, f) >= -o.sentSince-tolerance(&o.last)
	if o.isUnderOrder() && !o.followed && hole(&o.last, f) < 0 && f.Number > o.from.Number && hole(&o.from, f) >= -tolerance(&o.from) {
		return true // It is one that the order has met, however late its retry comes.
	}
	return isEarlier && (!o.followed || silence < playview.Silence)
}

// keptTime reports whether a file has just the timestamps that the outsider would have reached by now. They wrap each day.
func (o *outsider) keptTime(f *playlist.UploadFile, arrived time.Time) bool {
	const worstDrift = 1000 // One part in so many.
	silence := arrived.Sub(o.heard)
	slack := min(clockSlack+silence/worstDrift, longestHole)
	made := f.End.Sub(o.last.End.Add(silence))
	return made.Abs() <= slack && made+silence > 0
}

// numbersGoOn is for an outsider whose timestamps are reset. It has started again if it paused, or if it numbers afresh after any break.
func (o *outsider) numbersGoOn(f *playlist.UploadFile, arrived time.Time) bool {
	unsent := arrived.Sub(o.heard) - length(f)
	if o.last.Hash == 0 {
		unsent -= max(length(f), deadlines.SegmentLength) // The order met that file while it was arriving.
	}
	between, rose := numbersBetween(&o.last, f)
	switch {
	case f.Number == o.last.Number:
		return false
	case !rose && f.Number <= 1:
		onItsBeat := unsent.Abs() <= near/2 || o.last.Hash == 0
		return unsent < dueSlack && (onItsBeat || f.Host == o.last.Host) // Off its beat and from elsewhere, it is another encoder's.
	case unsent < playview.OffAir:
		return true
	}
	// Its numbers may count just the files that did not come here.
	unheard := time.Duration(between) * length(&o.last)
	return rose && f.Number < largestCount && (unsent-unheard).Abs() < max(playview.OffAir, unheard/10)
}

// isNewest reports whether one of its files is no retry, and was not overtaken.
func (o *outsider) isNewest(f *playlist.UploadFile, arrived time.Time) bool {
	if resetsClock(&o.last, f) {
		return f.Number != o.last.Number && !arrived.Before(o.heard)
	}
	return hole(&o.last, f) >= -tolerance(&o.last) || hole(&o.last, f) < -longestReorder
}

// advanceTo returns how much later than its last file another ends. That is the file's length if their timestamps do not say.
func (o *outsider) advanceTo(f *playlist.UploadFile) time.Duration {
	if resetsClock(&o.last, f) || hole(&o.last, f) < 0 {
		return length(f)
	}
	return f.End.Sub(o.last.End)
}

// hear follows the outsider to one of its files.
func (o *outsider) hear(f *playlist.UploadFile, arrived time.Time) {
	if !sameSeries(&o.last, f) && !sameFile(&o.last, f) {
		return // A file with another kind of name does not show that this sender goes on.
	}
	if o.isNewest(f, arrived) || sameFile(&o.last, f) {
		o.sentSince = min(o.sentSince+max(f.End.Sub(o.last.End), 0), longestReorder)
		o.last = *f
	}
	if arrived.After(o.heard) {
		o.heard = arrived
	}
}

// stillSends reports whether it has lately been refused, or has only just lost the channel.
func (o *outsider) stillSends(now time.Time) bool {
	if o.last != o.from {
		return now.Sub(o.heard) < length(&o.last)+playview.OffAir
	}
	return now.Sub(o.heard) < length(&o.last)+dueSlack
}

// outsiderOf returns the outsider that a file may be from, or nil. Of several, it is one whose clock the file keeps,
// then one under an order, and then the nearest.
func (h *history) outsiderOf(f *playlist.UploadFile, arrived, now time.Time) *outsider {
	cursor := h.cursor()
	idTells := hasID(f) && (cursor == nil || cursor.File.Sender != f.Sender)
	var found []*outsider
	for _, o := range h.outsiders {
		if o.last.Sender == f.Sender && (idTells && (f.Number > 0 || o.standing == ended) || o.mayHaveMade(f, arrived, now)) {
			found = append(found, o)
		}
	}
	if len(found) == 0 {
		return nil
	}
	return slices.MinFunc(found, func(a, b *outsider) int {
		return cmp.Or(trueFirst(a.keptTime(f, arrived), b.keptTime(f, arrived)), trueFirst(a.isUnderOrder(), b.isUnderOrder()), cmp.Compare(a.distance(f), b.distance(f)))
	})
}

func trueFirst(a, b bool) int {
	rank := map[bool]int{true: 0, false: 1}
	return cmp.Compare(rank[a], rank[b])
}

func (o *outsider) distance(f *playlist.UploadFile) time.Duration {
	if sameFile(&o.last, f) {
		return 0
	}
	return distance(&o.last, f)
}

// keepsOut reports whether an outsider's standing still holds for one of its files.
// A retry comes at any moment, with no file of the sender on air beside it, so it does not show that sender to be late.
func (h *history) keepsOut(o *outsider, f *playlist.UploadFile, arrived, now time.Time) bool {
	untilStopped := o.standing == replaced || sameFile(&o.last, f)
	return o.isUnderOrder() || untilStopped && h.sending(now) || !h.overdue(arrived)
}

// oust returns the outsider whose last file on air this is, which it adds if need be.
func (h *history) oust(f *playlist.UploadFile, arrived time.Time) *outsider {
	if i := slices.IndexFunc(h.outsiders, func(o *outsider) bool { return sameFile(&o.from, f) }); i >= 0 {
		return h.outsiders[i]
	}
	if len(h.outsiders) == maxOutsiders {
		slices.SortStableFunc(h.outsiders, func(a, b *outsider) int {
			return cmp.Or(trueFirst(a.standing != ended, b.standing != ended), a.heard.Compare(b.heard))
		})
		h.outsiders = h.outsiders[1:]
	}
	h.outsiders = append(h.outsiders, &outsider{from: *f, last: *f, heard: arrived})
	return h.outsiders[len(h.outsiders)-1]
}

// refuse notes a file that is turned away because another sender has the channel, or by an order.
func (h *history) refuse(f playlist.UploadFile, arrived, now time.Time) *outsider {
	o := h.outsiderOf(&f, arrived, now)
	if o == nil {
		o = h.oust(&f, arrived)
	}
	o.hear(&f, arrived)
	h.contested, h.refused = now, &f
	return o
}

// hearEnded follows a sender that is under an order through an outage, in which its files cannot be refused. It must not seem to have paused.
// Low numbers may wrap while their files wait, and one that is judged again would then be taken for a restart.
func (h *history) hearEnded(f *playlist.UploadFile, arrived, now time.Time) {
	if o := h.outsiderOf(f, arrived, now); o != nil && o.isUnderOrder() && f.Number > playlist.RememberedUploads {
		o.hear(f, arrived)
	}
}

// obeyOrders takes the playlist group's word on `channel end`.
func (h *history) obeyOrders(uploads *playlist.Uploads, now time.Time) {
	if uploads.Ordered && h.obeyed != h.broadcast {
		h.obeyed = h.broadcast
		for _, o := range h.outsiders {
			if now.Sub(o.heard) < playview.Silence+uploads.Idle {
				o.raise(orderedOff)
			}
		}
		if run := h.run(); len(run) > 0 { // The group's list lacks one that had already ended, and is empty before version 8.
			h.oust(&run.last().File, run.last().arrived).raise(orderedOff)
		}
	}
	for _, e := range uploads.EndedUploaders {
		o := h.oust(&e.File, now.Add(-e.Age))
		o.standing, o.followed = ended, o.followed || e.Followed
	}
}

func (h *history) endedByOrder() bool { return !h.onAir && h.obeyed == h.broadcast }

// refusal tells an outsider why it is refused, and what it can do.
func (o *outsider) refusal() error {
	switch o.standing {
	case refused:
		return ingest.Reword(playview.ErrConflict, "this sender is refused, because the channel is taking its stream from another; send one stream for each key, with no variants")
	case replaced:
		return ingest.Reword(playview.ErrFenced, "this sender was replaced by another; to take the channel, number from 0 or send under a new id, as /live/KEY/@ID/0.ts")
	}
	return ingest.Reword(playview.ErrFenced, "this sender was ended by the channel's owner or the network's staff; to go on air again, send under a new id, as /live/KEY/@ID/0.ts")
}
