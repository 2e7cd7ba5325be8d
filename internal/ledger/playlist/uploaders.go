package playlist

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

// This file decides whose an upload is. An uploader has no connection, and may read no answers, so it is known only by each
// of its files following on from the last. Gateways bring every file here, the refused ones too, and judge none themselves.

const (
	maxUploaders = 8
	// An uploader's next file is due within the length of its last, and dueSlack or half as much again.
	dueSlack, maxDue = time.Second, 15 * time.Second
	// For uploaderIdle after a file, a number below an uploader's first is its own, overtaken. Later it is an encoder that has restarted.
	uploaderIdle = 20 * time.Second
	// One file overtakes fewer than so many.
	overtakes = ReplayUploads / 2
)

// A role is how an uploader stands to the channel.
type role uint8

const (
	// A candidate has not been on air, and may take the channel as a new connection may.
	candidate role = iota
	// A rival came to the gateway of the uploader on air. It is a restart if that one sends no more, or else a second variant.
	rival
	incumbent
	// An outsider was there before the sender on air, and stays out while that sends.
	outsider
	// A banished one was there when an order ended the broadcast, and stays out for as long as it goes on.
	banished
)

// A passage is a file that a gateway may take. It has until a time to get its place.
type passage struct {
	number, gateway uint64
	until           Time
}

type uploader struct {
	Trail
	role  role
	first Upload
	// Its first file came at since, and its last request at heard, to the gateway with this clock.
	since, heard Time
	gateway      uint64
	// made is the latest at which its newest file can have been made, or 0 if that is unknown.
	made Time
	// ahead is the lowest file that was let through a moment ago.
	ahead passage
}

func (u *uploader) Fields(c *canon.Codec) {
	u.Trail.Fields(c)
	canon.U8(c, &u.role)
	u.first.Fields(c)
	canon.U64(c, &u.since)
	canon.U64(c, &u.heard)
	canon.U64(c, &u.gateway)
	canon.U64(c, &u.made)
	canon.U64(c, &u.ahead.number)
	canon.U64(c, &u.ahead.gateway)
	canon.U64(c, &u.ahead.until)
	c.Require(u.role <= banished)
}

// due is when its next file is overdue.
func (u *uploader) due() Time {
	length := u.last.length()
	return u.heard.Add(min(length+max(length/2, dueSlack), maxDue))
}

// makes returns the soonest that it will have made a later file, if it sends in real time.
func (u *uploader) makes(f *File) Time {
	takes := max(f.Last.Sub(u.last.Last), 0)
	if f.Number > u.last.Number && u.loose&byNextNumber == 0 && !u.ties(f).has(byNextFrame) {
		takes = max(takes, time.Duration(min(f.Number-u.last.Number, rememberedUploads))*u.last.length()/unevenness)
	}
	return u.made.Add(takes)
}

func (u *uploader) hear(v *visit) {
	if v.Number >= u.last.Number && v.Hash != 0 {
		if made := u.makes(v.File); u.made != 0 && u.ties(v.File).has(byClock) {
			u.made = min(made, v.came)
		} else {
			u.made = v.came
		}
	} else if v.Number > u.last.Number && u.made != 0 {
		u.made = u.made.Add(u.last.length())
	}
	if v.Number < u.first.Number {
		u.first = v.Upload
	}
	if v.Number < u.last.Number && u.role == incumbent {
		return // Only what it has just made shows that it is still there.
	}
	u.Add(v.File)
	u.heard, u.gateway = max(u.heard, v.came), v.gateway
}

// A visit is a file's coming to a gateway.
type visit struct {
	*File
	came    Time
	gateway uint64
}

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

// An Attribution is what a gateway must know to take an upload.
type Attribution struct {
	// Newest is the number of the channel's newest broadcast, which may have Ended.
	Newest uint64
	Ended  bool
	// Joins says that the upload is from that broadcast's sender. Any other needs a Start.
	Joins bool
}

// Fields implements canon.Value.
func (a *Attribution) Fields(c *canon.Codec) {
	canon.U64(c, &a.Newest)
	c.Bool(&a.Ended)
	c.Bool(&a.Joins)
}

// incumbent returns the uploader of the newest broadcast, or nil.
func (s *senders) incumbent() *uploader {
	if i := slices.IndexFunc(s.uploaders, func(u uploader) bool { return u.role == incumbent }); i >= 0 {
		return &s.uploaders[i]
	}
	return nil
}

// inquire runs Attribute.
func (ch *channel) inquire(now Time, cmd *Command) (r Result) {
	v := &visit{cmd.file(), now, cmd.Ingested.Clock}
	if cmd.AgeMs != math.MaxUint32 {
		v.came -= min(now, Time(cmd.AgeMs))
	}
	var u *uploader
	if cmd.Closing {
		r.Refusal = ch.mayClose(now, v)
	} else {
		u, r = ch.attribute(now, v, cmd)
	}
	r.Attribution = Attribution{ch.broadcast.Number, ch.phase == ended, u != nil && u.role == incumbent && ch.phase != ended}
	return r
}

// attribute records a file as its uploader's. The result is zero if it may be listed, now or after a Start.
func (ch *channel) attribute(now Time, v *visit, cmd *Command) (*uploader, Result) {
	s := &ch.senders
	for i := range s.uploaders {
		u := &s.uploaders[i]
		if u.last.Hash == 0 && v.is(&u.last) {
			u.hear(v) // Only its beginning was known.
		}
		if u.role == banished && v.came >= u.heard.Add(u.last.length()+OffAir) {
			u.role = outsider
		}
	}
	on := s.incumbent()
	if on != nil && v.Number > on.last.Number && ch.fits(on, v) {
		// A file that had overtaken a very long one was taken for a new uploader's.
		s.uploaders = slices.DeleteFunc(s.uploaders, func(u uploader) bool { return u.role < incumbent && u.first == v.Upload })
		on = s.incumbent()
	}
	again, replay := ch.repeated(cmd)
	if replay && v.Number > 1 && again.listed == 0 && ch.sending(now) {
		replay = false // One that moved here in mid-stream may well retry a first file that failed.
	}
	// An earlier uploader's bytes are its retry, unless the one on air sends the same pictures.
	borrowed := again != nil && !replay && !slices.Contains(s.run(), *again)
	retry := again != nil && !replay && !borrowed
	if r := ch.recall(cmd); r.Refusal != 0 || r.Listed != nil {
		if retry && on != nil && v.Number > on.last.Number {
			on.hear(v) // Its gateway took it in an outage.
		}
		if !borrowed || on == nil || v.Number != on.last.Number+1 || !ch.fits(on, v) || !ch.sending(now) {
			return nil, r
		}
	}
	if on != nil && s.tie.alike && v.Number == s.tie.number && (v.Hash == s.tie.hash || v.is(&on.last)) {
		return nil, Result{Refusal: ErrAlike}
	}
	if retry && len(s.uploaders) == 0 { // Its broadcast began before an upgrade.
		on = s.meet(v)
		on.role = incumbent
	}
	u, refusal := ch.whose(now, v, retry, borrowed, replay)
	switch {
	case refusal != 0:
		return nil, Result{Refusal: refusal}
	case v.Hash == 0 && (u == nil || u != on):
		return nil, Result{Refusal: ErrUnsure}
	case u == nil:
		u, on = s.meet(v), s.incumbent()
	case u == on && borrowed:
		s.fates, s.earlier = s.run(), 0
	}
	u.hear(v)
	passed := func(f fate) bool { return f.Number > v.Number && f.placed(ch.pending[:ch.freeable(v.Upload)]) }
	switch {
	case u.role == banished, u.role == outsider && ch.sending(now):
		refusal = ErrFenced
	case u.role == outsider && v.Number < u.last.Number, u == on && slices.ContainsFunc(s.run(), passed):
		refusal = ErrTooLate
	case u.role == rival && on != nil && ch.phase == onAir:
		refusal = s.detain(now, v, u, on)
	case u == on && v.Hash != 0:
		refusal = ch.queue(now, u, v)
	}
	return u, Result{Refusal: refusal}
}

// queue keeps an uploader's files in order when they are at several gateways, each of which would fence the others.
func (ch *channel) queue(now Time, u *uploader, v *visit) Refusal {
	a := &u.ahead
	placed := slices.ContainsFunc(ch.senders.run(), func(f fate) bool { return f.Number >= a.number && f.placed(ch.pending) })
	switch {
	case placed, now >= a.until, v.Number < a.number:
		*a = passage{v.Number, v.gateway, now.Add(dueSlack)}
	case v.Number > a.number && v.gateway != a.gateway:
		return ErrOnItsWay
	}
	return 0
}

// detain keeps a rival out until the uploader on air is overdue. Of two that have waited for that, as an encoder's variants do, the first may start first.
func (s *senders) detain(now Time, v *visit, u, on *uploader) Refusal {
	due := on.due()
	if slices.ContainsFunc(s.uploaders, func(first uploader) bool {
		return first.role == rival && first.since < u.since && first.since >= on.heard
	}) {
		due = due.Add(dueSlack)
	}
	switch beside := on.heard > u.since; {
	case beside && now < due:
		return ErrConflict
	case now < due, beside && now < v.came.Add(dueSlack): // Variants stall together, and then come in any order.
		return ErrUnsure
	}
	return 0
}

// meet adds an uploader, in place of the one that has been silent longest if there are too many.
func (s *senders) meet(v *visit) *uploader {
	u := uploader{Trail: NewTrail(v.File), role: candidate, first: v.Upload, since: v.came}
	switch on := s.incumbent(); {
	case on == nil:
	case on.gateway == v.gateway:
		u.role = rival
	case v.Number > max(on.first.Number, 1) && v.Number == on.last.Number && v.First.Sub(on.last.First).Abs() <= near:
		u.role = outsider // What looked like a move was another sender, which has gone on with this one's numbers.
	}
	if len(s.uploaders) == maxUploaders {
		slices.SortStableFunc(s.uploaders, func(a, b uploader) int {
			return cmp.Or(count(a.role == incumbent)-count(b.role == incumbent), cmp.Compare(a.heard, b.heard))
		})
		s.uploaders = slices.Delete(s.uploaders, 0, 1)
	}
	s.uploaders = append(s.uploaders, u)
	return &s.uploaders[len(s.uploaders)-1]
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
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
		return u.role == incumbent || v.came < u.heard.Add(Silence)
	}
	return (kept &^ u.loose).has(byNextNumber) && (u.role == incumbent || u.role != banished && v.came < u.due())
}

// overtaken reports whether a number below an uploader's newest can be its own, and need not be an encoder's that has restarted. Those count from 0 or 1.
func (ch *channel) overtaken(u *uploader, v *visit) bool {
	behind, run := u.last.Number-v.Number, ch.senders.run()
	switch {
	case u.role > incumbent:
		// It may have been in doubt while later ones came, and then it came about when it was made.
		waited := v.came.Add(u.last.length()/2) <= u.heard && v.came.Add(max(u.last.First.Sub(v.Last), 0)) <= u.heard.Add(dueSlack)
		return waited || v.Number > 1 && behind < overtakes && v.came < u.heard.Add(OffAir)
	case v.Number == u.first.Number && v.Upload != u.first:
		return false
	case v.Number < u.first.Number && (v.Number <= 1 && behind >= overtakes && u.role == incumbent || v.came >= u.heard.Add(uploaderIdle)):
		return false
	case u.role < incumbent:
		return behind <= ReplayUploads && v.came < u.heard.Add(OffAir)
	case v.Number < u.first.Number && ch.phase != onAir, len(run) == rememberedUploads && v.Number < run[0].Number:
		return false
	}
	return !slices.ContainsFunc(run, func(f fate) bool { return f.Number == v.Number })
}

// whose returns the uploader of a file, or nil for a new one. retry says that the one on air has sent its bytes, borrowed that
// an earlier one has, and replay that they begin a film again.
func (ch *channel) whose(now Time, v *visit, retry, borrowed, replay bool) (*uploader, Refusal) {
	s := &ch.senders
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
		return nil, ErrUnsure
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
		bits.OnesCount8(uint8((kept | u.loose) & (byAddress | byClock))), count(!u.early(v) || kept.has(byNextFrame)), count(v.came < u.heard.Add(OffAir)),
		bits.OnesCount8(uint8(kept & (byNextNumber | byNextFrame | byCounters))), -int(v.Last.Sub(u.last.Last).Abs().Milliseconds()),
	}
}

// choose is for a file that both the uploader on air and another can have sent, as when ffmpeg has been started twice.
// Where it shows nothing that only one of them has, only time tells: if it is not from the one on air, that will send its own.
func (ch *channel) choose(now Time, v *visit, on, other *uploader) (*uploader, Refusal) {
	ours, theirs, telling := on.tiesTo(v), other.tiesTo(v), ^(on.loose | other.loose)
	if !(ours & theirs).has(byNextNumber) {
		telling &^= byCounters // One film that is sent twice has the same.
	}
	only := func(a, b, ways ties) bool { return a&^b&ways&telling != 0 && b&^a&ways&telling == 0 }
	const own, circumstantial = byAddress | byClock | byCounters, byNextNumber | byNextFrame | byGateway
	early, next := on.early(v), ours.has(byNextFrame)
	tied := next && theirs.has(byNextFrame) && !early
	alive := v.came < other.due() || other.heard > on.since && v.came < other.heard.Add(OffAir)
	until := on.due()
	if early {
		until = min(max(until, on.makes(v.File)), on.heard.Add(OffAir)).Add(dueSlack)
	}
	switch t := &ch.senders.tie; {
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
		return nil, ErrUnsure
	case tied && t.number == v.Number && t.hash != 0 && t.hash != v.Hash:
		on.hear(v)
		other.hear(v)
		other.last.Hash, t.alike = t.hash, true
		return nil, ErrAlike
	case now < until:
		if tied {
			*t = tie{number: v.Number, hash: v.Hash}
		}
		return nil, ErrUnsure
	case other.role < incumbent && other.since >= on.heard:
		return other, 0
	}
	return on, 0
}

// mayClose judges a closing playlist by the name of its last file. If that does not show it to be from the uploader on air, that one has finished if no more comes.
func (ch *channel) mayClose(now Time, v *visit) Refusal {
	ends := func(u uploader) bool { return u.last.Number == v.Number && u.last.Name == v.Name }
	on := ch.senders.incumbent()
	if on == nil || ch.phase != onAir {
		return 0
	}
	others := slices.ContainsFunc(ch.senders.uploaders, func(u uploader) bool { return u.role != incumbent && ends(u) && v.came < u.heard.Add(OffAir) })
	switch {
	case ends(*on) && !others:
		return 0
	case !ends(*on) && (others || on.heard > v.came):
		return ErrFenced
	case now < on.due():
		return ErrUnsure
	}
	return 0
}

// seat makes outsiders of all uploaders but one, which may be nil, and which goes on air. One that has finished is forgotten.
func (s *senders) seat(next *uploader, finished bool) {
	var kept []uploader
	for i := range s.uploaders {
		u := &s.uploaders[i]
		switch {
		case u == next:
			u.role = incumbent
		case u.role == incumbent && finished:
			continue
		default:
			u.role = max(u.role, outsider)
		}
		kept = append(kept, *u)
	}
	s.uploaders, s.tie = kept, tie{}
}

// banish keeps every uploader from going on. They have no connection that an order could close.
func (s *senders) banish() {
	for i := range s.uploaders {
		s.uploaders[i].role = banished
	}
}
