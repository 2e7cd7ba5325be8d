package playlist

import (
	"math/bits"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file decides which uploader has sent a file.
// It only replays logs of versions 4 and 5, and is frozen.

// A tie is the last file that two uploaders might have sent. If both then send its number they are alike: nothing shows whose a file is.
type tie struct {
	number, hash uint64
	alike        bool
}

func (t *tie) Fields(c *canon.Codec) {
	canon.U64(c, &t.number)
	canon.U64(c, &t.hash)
	c.Bool(&t.alike)
}

// fits reports whether an uploader can have sent a file.
func (ch *channel) fits(u *uploader, v *visit) bool {
	kept := u.ties(v.File)
	allowed := kept | u.loose
	switch {
	case v.Key != u.last.Key:
		return false
	case v.Number == u.last.Number:
		return v.is(&u.last)
	case v.Number < u.last.Number:
		return allowed.has(byAddress|byClock) && ch.overtaken(u, v)
	case kept.has(byNextFrame | byNextNumber), kept.has(byNextFrame | byShape | byHost):
		return true // It may move, or its clock may jump. Both at once is another sender.
	case !allowed.has(byAddress):
		return false
	case allowed.has(byClock):
		return u.role == incumbent || v.came < u.heard.Add(playview.Silence)
	}
	return (kept &^ u.loose).has(byNextNumber) && (u.role == incumbent || u.role != banished && v.came < u.due())
}

// overtaken reports whether a number below an uploader's newest can be its own, and need not be an encoder's that has restarted. Those count from 0 or 1.
func (ch *channel) overtaken(u *uploader, v *visit) bool {
	behind, run := u.last.Number-v.Number, ch.oldSenders.run()
	switch {
	case u.role > incumbent:
		// It may have been in doubt while later ones came, and then it came about when it was made.
		waited := v.came.Add(u.last.length()/2) <= u.heard && v.came.Add(max(u.last.First.Sub(v.Last), 0)) <= u.heard.Add(dueSlack)
		return waited || v.Number > 1 && behind < overtakes && v.came < u.heard.Add(playview.OffAir)
	case v.Number == u.first.Number && v.Upload != u.first:
		return false
	case v.Number < u.first.Number && (v.Number <= 1 && behind >= overtakes && u.role == incumbent || v.came >= u.heard.Add(uploaderIdle)):
		return false
	case u.role < incumbent:
		return behind <= replayUploads && v.came < u.heard.Add(playview.OffAir)
	case v.Number < u.first.Number && ch.phase != onAir, len(run) == rememberedUploads && v.Number < run[0].Number:
		return false
	}
	return !slices.ContainsFunc(run, func(f fate) bool { return f.Number == v.Number })
}

// whose returns the uploader of a file, or nil for a new one. retry says that the one on air has sent its bytes, borrowed that
// an earlier one has, and replay that they begin a film again.
func (ch *channel) whose(now playview.Time, v *visit, retry, borrowed, replay bool) (*uploader, playview.Refusal) {
	s := &ch.oldSenders
	on := s.incumbent()
	if on != nil && retry {
		return on, 0
	}
	if on != nil && (replay || !ch.fits(on, v) || borrowed && v.Number != on.last.Number+1) {
		on = nil
	}
	var other *uploader
	for i := range s.uploaders {
		u := &s.uploaders[i]
		// Two that have sent the same bytes so far are as good as one.
		if u.role == incumbent || replay && u.role > incumbent || !ch.fits(u, v) || on != nil && u.last.is(&on.last) {
			continue
		}
		if other == nil || slices.Compare(u.likeness(v), other.likeness(v)) > 0 {
			other = u
		}
	}
	switch {
	case on == nil:
		return other, 0
	case borrowed && now < on.due():
		return nil, playview.ErrOldUnsure
	case other == nil, borrowed:
		return on, 0
	}
	return ch.choose(now, v, on, other)
}

func (u *uploader) tiesTo(v *visit) ties {
	kept := u.ties(v.File)
	if !kept.has(byNextNumber) {
		kept &^= byCounters
	}
	return kept | ties(count(u.gateway == v.gateway))*byGateway
}

// early reports whether a file has come before an uploader that sends in real time can have made it.
func (u *uploader) early(v *visit) bool {
	return u.made != 0 && v.Number > u.last.Number && v.came.Add(dueSlack) < u.makes(v.File)
}

// likeness ranks the uploaders that a file fits and that are not on air.
func (u *uploader) likeness(v *visit) []int {
	kept := u.tiesTo(v)
	return []int{
		bits.OnesCount8(uint8((kept | u.loose) & (byAddress | byClock))), count(!u.early(v) || kept.has(byNextFrame)), count(v.came < u.heard.Add(playview.OffAir)),
		bits.OnesCount8(uint8(kept & (byNextNumber | byNextFrame | byCounters))), -int(v.Last.Sub(u.last.Last).Abs().Milliseconds()),
	}
}

// choose is for a file that both the uploader on air and another can have sent, as when ffmpeg has been started twice.
// Where it shows nothing that only one of them has, only time tells: if it is not from the one on air, that will send its own.
func (ch *channel) choose(now playview.Time, v *visit, on, other *uploader) (*uploader, playview.Refusal) {
	ours, theirs, telling := on.tiesTo(v), other.tiesTo(v), ^(on.loose | other.loose)
	if !(ours & theirs).has(byNextNumber) {
		telling &^= byCounters // One film that is sent twice has the same.
	}
	only := func(a, b, ways ties) bool { return a&^b&ways&telling != 0 && b&^a&ways&telling == 0 }
	const own, circumstantial = byAddress | byClock | byCounters, byNextNumber | byNextFrame | byGateway
	early, next := on.early(v), ours.has(byNextFrame)
	tied := next && theirs.has(byNextFrame) && !early
	alive := v.came < other.due() || other.heard > on.since && v.came < other.heard.Add(playview.OffAir)
	until := on.due()
	if early {
		until = min(max(until, on.makes(v.File)), on.heard.Add(playview.OffAir)).Add(dueSlack)
	}
	switch t := &ch.oldSenders.tie; {
	case only(ours, theirs, own):
		return on, 0
	case only(theirs, ours, own):
		return other, 0
	case only(ours, theirs, circumstantial) && (next || !early), v.is(&on.last):
		return on, 0
	case alive && (only(theirs, ours, circumstantial) || early && !other.early(v)):
		return other, 0
	case ch.phase != onAir, early && !next && on.heard >= v.came.Add(min(on.last.length(), 2*dueSlack)):
		return other, 0
	case v.Number < on.last.Number:
		return on, 0
	case v.Hash == 0:
		return nil, playview.ErrOldUnsure
	case tied && t.number == v.Number && t.hash != 0 && t.hash != v.Hash:
		on.hear(v)
		other.hear(v)
		other.last.Hash, t.alike = t.hash, true
		return nil, playview.ErrOldAlike
	case now < until:
		if tied {
			*t = tie{number: v.Number, hash: v.Hash}
		}
		return nil, playview.ErrOldUnsure
	case other.role < incumbent && other.since >= on.heard:
		return other, 0
	}
	return on, 0
}
