package playlist

import (
	"math"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file decides whether an upload may be listed, by its uploader's role. Gateways bring every file here, the refused ones
// too, and judge none themselves.
// It only replays logs of versions 4 and 5, and is frozen.

// inquire runs Attribute.
func (ch *channel) inquire(now playview.Time, cmd origin, file *File, closing bool) (r oldResult) {
	v := &visit{file, now, cmd.Ingested.Clock}
	if cmd.AgeMs != math.MaxUint32 {
		v.came -= min(now, playview.Time(cmd.AgeMs))
	}
	if closing {
		r.Refusal = ch.mayClose(now, v)
	} else {
		_, r = ch.attribute(now, v)
	}
	return r
}

// attribute records a file as its uploader's. The result is zero if it may be listed, now or after a Start.
func (ch *channel) attribute(now playview.Time, v *visit) (*uploader, oldResult) {
	s := &ch.oldSenders
	for i := range s.uploaders {
		u := &s.uploaders[i]
		if u.last.Hash == 0 && v.is(&u.last) {
			u.hear(v) // Only its beginning was known.
		}
		if u.role == banished && v.came >= u.heard.Add(u.last.length()+playview.OffAir) {
			u.role = outsider
		}
	}
	on := s.incumbent()
	if on != nil && v.Number > on.last.Number && ch.fits(on, v) {
		// A file that had overtaken a very long one was taken for a new uploader's.
		s.uploaders = slices.DeleteFunc(s.uploaders, func(u uploader) bool { return u.role < incumbent && u.first == v.Upload })
		on = s.incumbent()
	}
	again, replay := ch.repeated(v.File)
	if replay && v.Number > 1 && again.listed == 0 && ch.sending(now) {
		replay = false // One that moved here in mid-stream may well retry a first file that failed.
	}
	// An earlier uploader's bytes are its retry, unless the one on air sends the same pictures.
	borrowed := again != nil && !replay && !slices.Contains(s.run(), *again)
	retry := again != nil && !replay && !borrowed
	if r := ch.recall(v.File); r.Refusal != 0 || r.Listed {
		if retry && on != nil && v.Number > on.last.Number {
			on.hear(v) // Its gateway took it in an outage.
		}
		if !borrowed || on == nil || v.Number != on.last.Number+1 || !ch.fits(on, v) || !on.keepsClock(v.File) || !ch.sending(now) {
			return nil, r
		}
	}
	if on != nil && s.tie.alike && v.Number == s.tie.number && (v.Hash == s.tie.hash || v.is(&on.last)) {
		return nil, oldResult{Refusal: playview.ErrOldAlike}
	}
	if retry && len(s.uploaders) == 0 { // Its broadcast began before an upgrade.
		on = s.meet(v)
		on.role = incumbent
	}
	u, refusal := ch.whose(now, v, retry, borrowed, replay)
	switch {
	case refusal != 0:
		return nil, oldResult{Refusal: refusal}
	case v.Hash == 0 && (u == nil || u != on):
		return nil, oldResult{Refusal: playview.ErrOldUnsure}
	case u == nil:
		u, on = s.meet(v), s.incumbent()
	case u == on && borrowed:
		s.fates, s.earlier = s.run(), 0
	}
	u.hear(v)
	passed := func(f fate) bool { return f.Number > v.Number && f.placed(ch.pending[:ch.freeable(v.Upload)]) }
	switch w := ch.wrapOf(u, v); {
	case u.role == banished, u.role == outsider && ch.sending(now):
		refusal = playview.ErrFenced
	case u.role == outsider && v.Number < u.last.Number, u == on && slices.ContainsFunc(s.run(), passed):
		refusal = playview.ErrTooLate
	case u.role == rival && w != noWrap && ch.phase == onAir:
		refusal = ch.detainRound(now, on, w)
	case u.role == rival && on != nil && ch.phase == onAir:
		refusal = s.detain(now, v, u, on)
	case u == on && v.Hash != 0:
		refusal = ch.queue(now, u, v)
	}
	return u, oldResult{Refusal: refusal}
}

// queue keeps an uploader's files in order when they are at several gateways, each of which would fence the others.
func (ch *channel) queue(now playview.Time, u *uploader, v *visit) playview.Refusal {
	a := &u.ahead
	placed := slices.ContainsFunc(ch.oldSenders.run(), func(f fate) bool { return f.Number >= a.number && f.placed(ch.pending) })
	switch {
	case placed, now >= a.until, v.Number < a.number:
		*a = passage{v.Number, v.gateway, now.Add(dueSlack)}
	case v.Number > a.number && v.gateway != a.gateway:
		return playview.ErrOnItsWay
	}
	return 0
}

// detain keeps a rival out until the uploader on air is overdue. Of two that have waited for that, as an encoder's variants do, the first may start first.
func (s *oldSenders) detain(now playview.Time, v *visit, u, on *uploader) playview.Refusal {
	due := on.due()
	if slices.ContainsFunc(s.uploaders, func(first uploader) bool {
		return first.role == rival && first.since < u.since && first.since >= on.heard
	}) {
		due = due.Add(dueSlack)
	}
	switch beside := on.heard > u.since; {
	case beside && now < due:
		return playview.ErrConflict
	case now < due, beside && now < v.came.Add(dueSlack): // Variants stall together, and then come in any order.
		return playview.ErrOldUnsure
	}
	return 0
}

// mayClose judges a closing playlist by the name of its last file. If that does not show it to be from the uploader on air, that one has finished if no more comes.
func (ch *channel) mayClose(now playview.Time, v *visit) playview.Refusal {
	ends := func(u uploader) bool { return u.last.Number == v.Number && u.last.Name == v.Name }
	on := ch.oldSenders.incumbent()
	if on == nil || ch.phase != onAir {
		return 0
	}
	others := slices.ContainsFunc(ch.oldSenders.uploaders, func(u uploader) bool { return u.role != incumbent && ends(u) && v.came < u.heard.Add(playview.OffAir) })
	switch {
	case ends(*on) && !others:
		return 0
	case !ends(*on) && (others || on.heard > v.came):
		return playview.ErrFenced
	case now < on.due():
		return playview.ErrOldUnsure
	}
	return 0
}

// keepsClock reports whether a file's timestamps follow the last one's, or begin anew where those did.
func (u *uploader) keepsClock(f *File) bool {
	anew := f.First.Sub(u.last.First)
	return u.ties(f).has(byClock) || -near <= anew && anew <= near
}
