package playlist

import (
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

// This file says in which ways one uploaded file follows on from another.
// It only replays logs of versions 4 and 5, and is frozen.

const (
	// near is how far one file's timestamps may be from adjoining the last one's, beside the time between two frames.
	near = 500 * time.Millisecond
	// Files that are missing between two may have been this many times longer or shorter, or as long as keyframes may be apart.
	unevenness, longestGOP = 3, 10 * time.Second
)

// Marks are what an upload shows of its sender.
type Marks struct {
	// These are hashes of its stream key, of its name without its number, of that without any digit, and of its sender's address.
	Key, Name, Shape, Host uint32
	// Its frames are from First to Last, and StepMs apart.
	First, Last Stamp
	StepMs      uint16
	// Counters are the continuity counters with which its tracks begin, and NextCounters those that would come next.
	Counters, NextCounters uint16
}

// Fields implements canon.Value.
func (m *Marks) Fields(c *canon.Codec) {
	for _, hash := range []*uint32{&m.Key, &m.Name, &m.Shape, &m.Host} {
		canon.U32(c, hash)
	}
	canon.U32(c, &m.First)
	canon.U32(c, &m.Last)
	canon.U16(c, &m.StepMs)
	canon.U16(c, &m.Counters)
	canon.U16(c, &m.NextCounters)
}

func (m *Marks) step() time.Duration { return time.Duration(m.StepMs) * time.Millisecond }

func (m *Marks) length() time.Duration { return max(m.Last.Sub(m.First), 0) + m.step() }

// A File is an upload with its marks. Hash covers all of its bytes, and is 0 while it is arriving.
type File struct {
	Upload
	Hash uint64
	Marks
}

func (f *File) is(other *File) bool {
	return f.Upload == other.Upload && (f.Hash == other.Hash || f.Hash == 0 || other.Hash == 0)
}

// ties are the ways in which a file can belong with another.
type ties uint8

const (
	byName ties = 1 << iota
	byShape
	byHost
	// byClock says that their timestamps are as far apart as their numbers allow.
	byClock
	byCounters
	byNextNumber
	byNextFrame
	byGateway

	byAddress = byName | byShape | byHost
)

// A Trail is one sender's newest file, and what its files have shown of its ways.
type Trail struct {
	last File
	// loose has the ties that its own files do not keep, such as names with a date in them.
	loose ties
}

// newTrail begins one.
func newTrail(f *File) Trail { return Trail{last: *f} }

// Fields implements canon.Value.
func (t *Trail) Fields(c *canon.Codec) {
	t.last.Upload.Fields(c)
	canon.U64(c, &t.last.Hash)
	t.last.Marks.Fields(c)
	canon.U8(c, &t.loose)
}

func (t *Trail) ties(f *File) (kept ties) {
	earlier, later := &t.last, f
	if f.Number < t.last.Number {
		earlier, later = later, earlier
	}
	missing := time.Duration(min(later.Number-earlier.Number-1, rememberedUploads))
	gap, slack := later.First.Sub(earlier.Last), near+2*max(earlier.step(), later.step())
	least, most := missing*min(earlier.length()/unevenness, near), missing*max(max(earlier.length(), later.length())*unevenness, longestGOP)
	if t.loose&byNextNumber != 0 {
		least = 0 // Its numbers may be the time of day.
	}
	if earlier.Hash == 0 && earlier == &t.last { // Its end is only a guess.
		gap = later.First.Sub(earlier.First)
		gap -= min(max(gap-least, 0), max(earlier.length()*unevenness, longestGOP))
	}
	again, adjoins := f.is(&t.last), f.Number > t.last.Number && gap >= -near && (gap <= near+earlier.step() || missing == 0 && gap <= slack)
	for way, holds := range []bool{
		f.Name == t.last.Name, f.Shape == t.last.Shape, f.Host == t.last.Host,
		again || adjoins || f.Number != t.last.Number && gap >= least-near && gap <= most+slack,
		again || f.Counters == t.last.NextCounters, again || f.Number == t.last.Number+1, again || adjoins,
	} {
		if holds {
			kept |= 1 << way
		}
	}
	return kept
}

func (t ties) has(all ties) bool { return t&all == all }

// Add makes a file the newest, unless it is older than that.
func (t *Trail) Add(f *File) {
	if f.Number < t.last.Number || f.Hash == 0 && f.is(&t.last) {
		return
	}
	if kept := t.ties(f); f.Number > t.last.Number && kept&(byNextNumber|byNextFrame) != 0 {
		// A clock that has jumped once is trusted again after a file.
		t.loose = t.loose&^byClock | ^kept&^(byNextFrame|byGateway)
	}
	last := t.last
	if t.last = *f; f.Hash == 0 { // Until its end has come, it is taken to be as long as the last.
		t.last.Last, t.last.StepMs = f.First+last.Last-last.First, last.StepMs
	}
}
