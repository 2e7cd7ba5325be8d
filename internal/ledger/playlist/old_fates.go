package playlist

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file records what became of each upload, so that any gateway can answer its retry. No segment has a part of two uploads.
// It only replays logs of versions 4 and 5, and is frozen.

const (
	rememberedUploads = 64
	// uploadMemory is how long after a channel's last segment its uploads are known.
	uploadMemory = 10 * time.Minute
	// replayUploads is how many uploads after an encoder's first it is no longer retried. It is then the same file from its start.
	replayUploads = 8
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

// A fate is what viewers have been shown of one upload.
type fate struct {
	Upload
	// Its segments are that broadcast's, at positions from this one on.
	broadcast uint64
	from      proof.Position
	// hash and segments are 0 until its last frame has been cut.
	hash             uint64
	segments, listed uint32
	partial, gap     bool
	// first says that its sender began with it, and over that this sender had stopped when the next came.
	first, over bool
}

func (f *fate) Fields(c *canon.Codec) {
	f.Upload.Fields(c)
	canon.U64(c, &f.broadcast)
	canon.U64(c, &f.from)
	canon.U64(c, &f.hash)
	canon.U32(c, &f.segments)
	canon.U32(c, &f.listed)
	c.Bool(&f.partial)
	c.Bool(&f.gap)
	c.Bool(&f.first)
	c.Bool(&f.over)
}

func (f *fate) has(s *slot) bool { return s.old.file == f.Upload && s.entry.Position >= f.from }

// run returns the fates of the newest sender, by number. It is empty unless that is an uploader.
func (s *oldSenders) run() []fate { return s.fates[s.earlier:] }

// latest returns the newest fate that matches, or nil.
func (s *oldSenders) latest(matches func(*fate) bool) *fate {
	for i := len(s.fates) - 1; i >= 0; i-- {
		if matches(&s.fates[i]) {
			return &s.fates[i]
		}
	}
	return nil
}

// fateOf returns the fate of an upload that a broadcast has taken. Only the newest broadcast can add one, so it may be nil.
func (ch *channel) fateOf(u Upload, broadcast uint64) *fate {
	s := &ch.oldSenders
	if f := s.latest(func(f *fate) bool { return f.Upload == u && f.broadcast == broadcast }); f != nil || broadcast != ch.broadcast.Number {
		return f
	}
	if len(s.fates) == rememberedUploads {
		s.fates, s.earlier = slices.Delete(s.fates, 0, 1), s.earlier-min(s.earlier, 1)
	}
	i, _ := slices.BinarySearchFunc(s.run(), u.Number, func(f fate, number uint64) int { return cmp.Compare(f.Number, number) })
	i += int(s.earlier)
	s.fates = slices.Insert(s.fates, i, fate{Upload: u, broadcast: broadcast, from: ch.broadcast.Next, first: len(s.run()) == 0})
	return &s.fates[i]
}

// notePosition binds a position to the upload of the segment that a command has put there.
func (ch *channel) notePosition(cmd *segment) {
	s := ch.slot(cmd.Position)
	if cmd.Upload.Sum == 0 || s == nil || s.source != cmd.Source && s.lease.header != cmd.Source {
		return
	}
	s.old.file = cmd.Upload
	ch.fateOf(cmd.Upload, cmd.Broadcast)
}

// noteWhole runs Uploaded.
func (ch *channel) noteWhole(broadcast uint64, u Upload, hash uint64, segments uint32) {
	if f := ch.fateOf(u, broadcast); f != nil {
		f.hash, f.segments = hash, segments
	}
}

// noteFate counts a position that viewers can now see.
func (ch *channel) noteFate(s *slot) {
	switch f := ch.oldSenders.latest(func(f *fate) bool { return f.has(s) }); {
	case f == nil:
	case s.entry.Gap():
		f.gap = true
	default:
		f.listed, f.partial = f.listed+1, f.partial || s.entry.Lacks(ch.ladder)
	}
}

// repeated returns the fate of the upload that a command has again, if any. replay says that its file is being sent once more from the start.
func (ch *channel) repeated(file *File) (f *fate, replay bool) {
	f = ch.oldSenders.latest(func(f *fate) bool { return f.Upload == file.Upload && (f.hash == 0 || f.hash == file.Hash) })
	if f == nil || !f.first {
		return f, false
	}
	passed := ch.oldSenders.latest(func(later *fate) bool {
		return later.broadcast >= f.broadcast && later.Number >= f.Number+replayUploads
	})
	return f, f.over || ch.phase != onAir || passed != nil
}

// freeable returns the index in pending from which the positions can go to a broadcast that begins with this upload.
// They are undecided and at the end, and have that upload or later ones.
func (ch *channel) freeable(u Upload) int {
	from := len(ch.pending)
	for i := from - 1; i >= 0; i-- {
		if s := &ch.pending[i]; !s.decided && s.old.file.Sum != 0 && s.old.file.Number >= u.Number {
			from = i
		} else if !s.idle() {
			break
		}
	}
	return from
}

// awaitHolder has the Start of a retry wait, as a Lease does, for another gateway that works on the positions which it would free.
func (ch *channel) awaitHolder(cmd *oldStart) oldResult {
	freed := ch.pending[ch.freeable(cmd.File.Upload):]
	i := slices.IndexFunc(freed, func(s slot) bool { return s.holder != 0 && s.holder != cmd.Ingested.Clock })
	if cmd.File.Sum == 0 || i < 0 || freed[i].holder == cmd.Displaces {
		return oldResult{}
	}
	return oldResult{Behind: freed[i].holder}
}

// placed reports whether some of an upload is shown, or has a position among these.
func (f *fate) placed(pending []slot) bool {
	return f.listed > 0 || f.gap || f.waitsIn(pending)
}

func (f *fate) waitsIn(pending []slot) bool {
	return slices.ContainsFunc(pending, func(s slot) bool { return f.has(&s) })
}

// recall answers the retry of an upload. The result is zero if the upload may yet be taken: it has no place, or one that can be freed.
func (ch *channel) recall(file *File) oldResult {
	f, replay := ch.repeated(file)
	switch {
	case f == nil, replay, !f.placed(ch.pending[:ch.freeable(file.Upload)]):
		return oldResult{}
	case f.gap && f == &ch.oldSenders.fates[len(ch.oldSenders.fates)-1]:
		return oldResult{Refusal: playview.ErrOldGap}
	case !f.gap && f.waitsIn(ch.pending):
		return oldResult{Refusal: playview.ErrOnItsWay}
	case f.gap, f.listed != f.segments:
		return oldResult{Refusal: playview.ErrTooLate}
	}
	return oldResult{Listed: true}
}

// finish runs Finish. Only the uploader on air can end its broadcast, and only once its last upload has all of its positions.
func (m *Machine) finish(ch *channel, last Upload) oldResult {
	run := ch.oldSenders.run()
	if ch.phase == ended {
		return oldResult{}
	} else if len(run) == 0 {
		return oldResult{Refusal: playview.ErrFenced}
	}
	newest := run[len(run)-1]
	if last.Sum == 0 {
		last = newest.Upload
	}
	switch {
	case last.Number < newest.Number, last.Number > newest.Number+replayUploads:
		return oldResult{Refusal: playview.ErrFenced}
	case ch.sending(m.now) && (last.Number > newest.Number || newest.segments == 0):
		return oldResult{Refusal: playview.ErrOnItsWay}
	}
	m.end(ch, &pb.End{Broadcast: ch.broadcast.Number, Next: uint64(ch.next())})
	return oldResult{}
}

func (ch *channel) fatesExpire() playview.Time {
	if len(ch.oldSenders.fates) == 0 {
		return never
	}
	return ch.heard.Add(uploadMemory)
}

func (ch *channel) expireFates(now playview.Time) {
	if ch.fatesExpire() <= now {
		recent := slices.DeleteFunc(ch.oldSenders.uploaders, func(u uploader) bool { return u.role == incumbent || u.heard.Add(playview.Silence) <= now })
		ch.arbiter, ch.oldSenders = arbiter{}, oldSenders{uploaders: recent}
	}
}

// adoptFates gives the newest uploader's fates records, so that its retries are known after an upgrade. Their names are not known.
func (ch *channel) adoptFates() {
	u := &ch.uploadLog
	for _, f := range ch.oldSenders.run() {
		r := UploadRecord{
			Serial: uint64(len(u.records) + 1), Broadcast: f.broadcast, File: UploadFile{Number: f.Number, Opening: f.Sum, Hash: f.hash},
			First: f.first, Parts: f.segments, Listed: f.listed, Gap: f.gap, Partial: f.partial,
		}
		index := f.listed
		for i := range ch.pending {
			if s := &ch.pending[i]; f.has(s) {
				s.binding = binding{serial: r.Serial, index: index}
				index++
			}
		}
		if f.placed(ch.pending) {
			u.records, u.heard, u.broadcast = append(u.records, storedUpload{r, ch.heard}), ch.heard, ch.broadcast.Number
		}
	}
	ch.oldSenders = oldSenders{}
}
