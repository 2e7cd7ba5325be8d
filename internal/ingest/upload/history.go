package upload

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// The last repliedUploads keep their renditions for a retry's answer.
const repliedUploads = 3

// A history is what an owner knows of a channel's uploads: the playlist group's record when it became the owner, and all that it has taken since.
type history struct {
	entries []*entry // by serial
	// waived is the last file that an earlier epoch took after those, and refused with no position. It is nil once the cursor has moved.
	waived *entry
	// unsent counts the files after those that a closing playlist named. They are gaps.
	unsent uint64
	// broadcast is the channel's newest. If an upload began it, the cursor is its last entry.
	broadcast uint64
	onAir     bool
	// heard is when the sender on air last brought media, be it an uploader or a stream.
	heard time.Time
	// moved is when the cursor last did here.
	moved time.Time
	// contested is when a second sender last showed itself. refused is the last file that was turned away, or nil.
	contested time.Time
	refused   *playlist.UploadFile
	outsiders []*outsider
	// obeyed is the last broadcast whose end by order has been applied to the outsiders.
	obeyed uint64
}

// An entry is an upload that was taken.
type entry struct {
	playlist.UploadRecord
	arrived time.Time
	// inherited says that it is from the group's record. answer is nil unless it was cut here.
	inherited bool
	answer    *answer
	// resumesCount says that it begins a broadcast, and that the one before counted its files up to it.
	resumesCount bool
}

// run returns the entries of the newest broadcast.
func (h *history) run() run { return h.lastOf(h.broadcast) }

// lastOf returns the last entries, as far back as they are of a broadcast.
func (h *history) lastOf(broadcast uint64) run {
	first := len(h.entries)
	for first > 0 && h.entries[first-1].Broadcast == broadcast {
		first--
	}
	return h.entries[first:]
}

// push adds the newest entry.
func (h *history) push(e *entry) {
	if n := len(h.entries); e.First && n > 0 {
		before := h.lastOf(h.entries[n-1].Broadcast)
		last := &before.last().File
		e.resumesCount = sameStem(last, &e.File) && e.File.Number > last.Number && before.countsFiles()
	}
	h.entries = append(slices.Delete(h.entries, 0, max(len(h.entries)+1-playlist.RememberedUploads, 0)), e)
}

// cursor returns nil unless an uploader is on air.
func (h *history) cursor() *entry {
	if run := h.run(); h.onAir && len(run) > 0 {
		return run.last()
	}
	return nil
}

// pace is how long the sender on air takes for a file or a segment.
func (h *history) pace() time.Duration {
	if cursor := h.cursor(); cursor != nil {
		return length(&cursor.File)
	}
	return streamPace
}

func (h *history) sending(now time.Time) bool {
	return h.onAir && now.Sub(h.heard) < max(playview.OffAir, 2*h.pace())
}

func (h *history) nextSerial() uint64 {
	if len(h.entries) == 0 {
		return 1
	}
	return h.entries[len(h.entries)-1].Serial + 1
}

// find returns the newest entry with a file's name and bytes, or nil. While a film is sent again, its earlier showing does not count.
func (h *history) find(f *playlist.UploadFile) *entry {
	run := h.run()
	earlier := h.entries[:len(h.entries)-len(run)]
	if found := newest(run, f); found != nil || len(run) > 0 && h.onAir && newest(earlier, &run.last().File) != nil {
		return found
	}
	return newest(earlier, f)
}

func newest(entries []*entry, f *playlist.UploadFile) *entry {
	for _, e := range slices.Backward(entries) {
		if sameFile(&e.File, f) {
			return e
		}
	}
	return nil
}

// knows reports whether a stream key and id have been seen.
func (h *history) knows(sender uint32) bool {
	return slices.ContainsFunc(h.entries, func(e *entry) bool { return e.File.Sender == sender }) ||
		slices.ContainsFunc(h.outsiders, func(o *outsider) bool { return o.last.Sender == sender })
}

// add moves the cursor.
func (h *history) add(e *entry, now time.Time) {
	h.push(e)
	h.heard, h.moved, h.refused, h.waived = e.arrived, now, nil, nil
	if old := len(h.entries) - 1 - repliedUploads; old >= 0 {
		h.entries[old].dropRenditions()
	}
}

// isUnfinished reports whether an earlier epoch took positions for only the start of the file.
func (e *entry) isUnfinished() bool { return e.inherited && e.answer == nil && e.Parts == 0 }

// wasListed is true too of a file that is on its way.
func (e *entry) wasListed() bool { return e.Listed > 0 || e.answer != nil && !e.answer.failed() }

func (e *entry) dropRenditions() {
	if e.answer != nil {
		e.answer.dropRenditions()
	}
}

// begin notes a new broadcast, which replaces the uploader on air, one that has only just been stopped, and any that was waiting.
func (h *history) begin(broadcast uint64, first *playlist.UploadFile, now time.Time) {
	if cursor := h.cursor(); cursor != nil && h.sending(now) {
		h.oust(&cursor.File, cursor.arrived)
		h.contested = now
	} else if run := h.run(); len(run) > 0 && now.Sub(run.last().arrived) < playview.OffAir {
		h.oust(&run.last().File, run.last().arrived)
	}
	for _, o := range h.outsiders {
		o.raise(replaced)
		o.followed = o.followed || o.last.Sender == first.Sender
	}
	h.broadcast, h.onAir, h.unsent = broadcast, true, 0
}

// adopt replaces the entries with the playlist group's record. Answers that are known here stay, unless they have failed.
func (h *history) adopt(uploads *playlist.Uploads, now time.Time) {
	old := h.entries
	h.entries, h.broadcast, h.onAir, h.heard = nil, uploads.Broadcast.Number, uploads.OnAir, now.Add(-uploads.Quiet)
	for _, record := range uploads.Records {
		e := &entry{UploadRecord: record, arrived: now.Add(-record.Age), inherited: true}
		if own := newest(old, &record.File); own != nil && own.Serial == record.Serial && own.answer != nil && !own.answer.failed() {
			e.answer, own.answer = own.answer, nil
		}
		h.push(e)
	}
	if h.waived = nil; uploads.Waived != nil && uploads.Waived.Broadcast == h.broadcast {
		h.waived = &entry{UploadRecord: *uploads.Waived, arrived: now.Add(-uploads.Waived.Age), inherited: true}
	}
	h.unsent = 0
	if run := h.run(); uploads.Ended && len(run) > 0 && run.last().Next > 0 {
		h.unsent = uint64(uploads.Broadcast.Next - min(uploads.Broadcast.Next, run.last().Next))
	}
	for _, e := range old {
		e.dropRenditions()
	}
	if cursor := h.cursor(); cursor != nil {
		h.heard = cursor.arrived
	}
	// The last file of each earlier broadcast is that of a sender which was replaced, or which has stopped.
	for i, e := range h.entries[:len(h.entries)-len(h.run())] {
		if i+1 == len(h.entries) || h.entries[i+1].Broadcast != e.Broadcast {
			h.oust(&e.File, e.arrived).raise(replaced)
		}
	}
	h.obeyOrders(uploads, now)
}

// update takes what the playlist group says of the entries now.
func (h *history) update(uploads *playlist.Uploads) {
	for _, record := range uploads.Records {
		if i := slices.IndexFunc(h.entries, func(e *entry) bool { return e.Serial == record.Serial }); i >= 0 {
			e := h.entries[i]
			e.Resumable, e.At, e.Placed, e.Parts = record.Resumable, record.At, record.Placed, record.Parts
		}
	}
}
