package upload

import (
	"net"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file tells two senders apart whose files have the same names, by how each file follows on from the one before.

// A file is what an upload shows of its sender.
type file struct {
	uploadID
	sender, host string
	length       time.Duration
	first, last  mpegts.Time
	counters     mpegts.Counters
	came         time.Time
	// skips says that those before it have been waited for and have not come, and that a sender which was replaced may have sent it.
	skips bool
}

func (in *incoming) file() *file {
	first, last := in.upload.Bounds()
	return &file{in.uploadID, shortened(in.sender), in.host, in.upload.Span(), first, last, in.counters, time.Now(), false}
}

// ties are the ways in which one file can follow on from another.
type ties uint8

const (
	byNumber ties = 1 << iota
	byHost
	byTimestamps
	byCounters
	allTies = byNumber | byHost | byTimestamps | byCounters
)

const near = 500 * mpegts.TicksPerMs

// continues reports whether f is an earlier file again, or surely its sender's next.
func (f *file) continues(earlier *file) bool {
	const ways = byNumber | byTimestamps
	return f.sender == earlier.sender && (f.uploadID == earlier.uploadID || f.after(earlier)&ways == ways)
}

// after returns the ways in which f follows on from an earlier file.
func (f *file) after(earlier *file) (t ties) {
	step := f.first.Sub(earlier.last)
	for way, holds := range []bool{f.seq == earlier.seq+1, f.host == earlier.host, max(step, -step) <= near, f.counters.First == earlier.counters.Next} {
		if holds {
			t |= 1 << way
		}
	}
	return t
}

// hostOf names where a request comes from, even behind a proxy. Only a holder of the key can lie about it.
func hostOf(r *http.Request) string {
	if forwarded := r.Header.Get("X-Forwarded-For"); forwarded != "" {
		return shortened(forwarded)
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return host
}

// A twin is a second sender of the current one's names.
type twin struct {
	// last is its newest file, and its next is due by due.
	last file
	due  time.Time
	// doubtful says that this file may as well be the current sender's. If both then send that number, they are alike:
	// nothing shows whose a file is, so none is taken until only one of them sends.
	doubtful, alike bool
}

// mayBeFormer reports whether a file has the former sender's next name. Two that have sent the same bytes so far are as good as one.
func (s *senders) mayBeFormer(sender string, seq int64) bool {
	old := s.former
	return old != nil && old.sender == sender && old.hash != s.last.hash && seq == old.seq+1
}

// pastFormer reports whether a file may be that of a sender which was replaced a moment ago, and has dropped some since.
func (s *senders) pastFormer(f *file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.former
	return old != nil && old.sender == f.sender && f.seq > old.seq && time.Since(old.came) < playlist.Silence
}

func (s *senders) skips(sender string, seq int64) bool {
	return sender == s.last.sender && seq > s.last.seq+1
}

// owns reports whether a file that has the current sender's name is that sender's. Otherwise it becomes the twin's newest.
func (s *senders) owns(f *file, how arrival) bool {
	t, ours := s.twin, f.after(&s.last)&^s.broken
	if t != nil && !time.Now().Before(t.due) && !t.alike {
		t = nil
	}
	if t == nil && s.mayBeFormer(f.sender, f.seq) {
		t = &twin{last: *s.former, due: s.due}
		s.twin = t
	}
	if t == nil {
		// A sender may move, or its clock may jump. Both at once is another sender, and so are files that it skips before they are due.
		if how == inOrder && !f.skips && (ours|s.broken)&(byHost|byTimestamps) != 0 {
			return true
		}
		s.twin = &twin{last: *f, due: nextDue(f)}
		return false
	}
	theirs := f.after(&t.last) &^ s.broken
	forUs, forThem := ours&^theirs != 0, theirs&^ours != 0
	switch {
	case (t.doubtful || t.alike) && f.seq == t.last.seq && f.hash != t.last.hash:
		t.alike, s.due = true, nextDue(f)
	case t.alike, t.doubtful && f.seq == t.last.seq:
	case forUs && !forThem && how == inOrder:
		return true
	default:
		// If the twin is only a restart, no second file of this number comes.
		if t.doubtful = forUs == forThem && how == inOrder; t.doubtful && t.due.After(s.due) {
			s.due = t.due
		}
	}
	t.last, t.due = *f, nextDue(f)
	return false
}
