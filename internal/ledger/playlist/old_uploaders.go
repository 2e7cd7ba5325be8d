package playlist

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file keeps a channel's uploaders and their roles. An uploader has no connection, and may read no answers, so it is
// known only by each of its files following on from the last.
// It only replays logs of versions 4 and 5, and is frozen.

const (
	maxUploaders = 8
	// An uploader's next file is due within the length of its last, and dueSlack or half as much again.
	dueSlack, maxDue = time.Second, 15 * time.Second
	// For uploaderIdle after a file, a number below an uploader's first is its own, overtaken. Later it is an encoder that has restarted.
	uploaderIdle = 20 * time.Second
	// One file overtakes fewer than so many.
	overtakes = replayUploads / 2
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
	until           playview.Time
}

type uploader struct {
	Trail
	role  role
	first Upload
	// Its first file came at since, and its last request at heard, to the gateway with this clock.
	since, heard playview.Time
	gateway      uint64
	// made is the latest at which its newest file can have been made, or 0 if that is unknown.
	made playview.Time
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
func (u *uploader) due() playview.Time {
	length := u.last.length()
	return u.heard.Add(min(length+max(length/2, dueSlack), maxDue))
}

// makes returns the soonest that it will have made a later file, if it sends in real time.
func (u *uploader) makes(f *File) playview.Time {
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
	came    playview.Time
	gateway uint64
}

// incumbent returns the uploader of the newest broadcast, or nil.
func (s *oldSenders) incumbent() *uploader {
	if i := slices.IndexFunc(s.uploaders, func(u uploader) bool { return u.role == incumbent }); i >= 0 {
		return &s.uploaders[i]
	}
	return nil
}

// meet adds an uploader, in place of the one that has been silent longest if there are too many.
func (s *oldSenders) meet(v *visit) *uploader {
	u := uploader{Trail: newTrail(v.File), role: candidate, first: v.Upload, since: v.came}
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

// putOnAir makes outsiders of all uploaders but one, which may be nil, and which goes on air. One that has finished is forgotten.
func (s *oldSenders) putOnAir(next *uploader, finished bool) {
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
func (s *oldSenders) banish() {
	for i := range s.uploaders {
		s.uploaders[i].role = banished
	}
}
