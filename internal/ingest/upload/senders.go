package upload

import (
	"fmt"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

const (
	// maxRivals bounds the names that are remembered, and maxSenderBytes each of them.
	maxRivals, maxSenderBytes = 16, 200
	// The next upload is due within the length of the last, and dueSlack or half as much again.
	dueSlack, maxDue = time.Second, 15 * time.Second
)

// senders keeps a channel to one sender, such as one variant of an encoder that uploads several. A sender is known by its files'
// names, and by their numbers going on. Another is a restart if the first sends no more, so its upload waits until that shows.
type senders struct {
	mu sync.Mutex
	// last is the current sender's newest file, and its next is due by due. heard is closed when that comes.
	last  file
	due   time.Time
	heard chan struct{}
	// broken has the ways in which its own files have failed to follow on, and which so say nothing of it.
	broken ties
	twin   *twin
	// former is the newest file of a sender that it has replaced, or that was refused beside it.
	former *file
	// terms counts the senders.
	terms int
	// rivals have uploaded beside it. For those that are true, it has gone on all the same.
	rivals map[string]bool
}

func shortened(sender string) string { return sender[max(0, len(sender)-maxSenderBytes):] }

// isRival reports whether a file of this name may be another sender's.
func (s *senders) isRival(sender string, seq int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, rival := s.rivals[shortened(sender)]
	twinned := s.twin != nil && time.Now().Before(s.twin.due)
	return (rival || twinned || s.mayBeFormer(shortened(sender), seq) || s.skips(shortened(sender), seq)) && time.Now().Before(s.due)
}

// follows reports whether a file has the next name of the current sender.
func (s *senders) follows(f *file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return f.sender == s.last.sender && f.seq == s.last.seq+1
}

// contest takes a file. If another sender may be on air, it returns a function that waits to know, and refuses if one is.
func (s *senders) contest(f *file, how arrival) (wait func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	refused, rival := s.rivals[f.sender]
	same := f.sender == s.last.sender
	switch {
	case same && (how == repeated || how == late):
		return nil
	// Some encoders put the time or a random word in each name, so the next number is proof enough.
	case !time.Now().Before(s.due), same && s.owns(f, how), !same && f.seq == s.last.seq+1 && !rival && how == inOrder:
		s.take(f)
		return nil
	case refused, same && s.twin.alike:
		refusal := s.refusal(f.sender)
		return func() error { return refusal }
	}
	if len(s.rivals) < maxRivals && !same {
		s.rivals[f.sender] = false
	}
	heard, term, due := s.heard, s.terms, s.due
	return func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		for s.heard == heard && time.Now().Before(s.due) && !s.alike() {
			s.awaitFile(s.due)
		}
		// It may only have overtaken its own sender's files, which are coming now.
		for f.skips && s.skips(f.sender, f.seq) && time.Now().Before(due) {
			s.awaitFile(due)
		}
		if f.skips && f.sender == s.last.sender && (f.after(&s.last)|s.broken)&allTies == allTies {
			s.twin = nil
			s.take(f)
			return nil
		}
		if f.sender == s.last.sender && s.terms != term || !time.Now().Before(s.due) && !s.alike() {
			s.take(f)
			return nil
		}
		if _, known := s.rivals[f.sender]; known {
			s.rivals[f.sender] = true
		}
		s.former = f
		return s.refusal(f.sender)
	}
}

// awaitFile lets the lock go until the next is taken, or the time has come.
func (s *senders) awaitFile(until time.Time) {
	heard := s.heard
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case <-heard:
	case <-time.After(time.Until(until)):
	}
}

func (s *senders) alike() bool { return s.twin != nil && s.twin.alike }

func (s *senders) take(f *file) {
	if s.heard != nil {
		close(s.heard)
	}
	if !time.Now().Before(s.due) {
		s.beginTerm(f)
	} else if kept := f.after(&s.last); kept&byNumber != 0 {
		s.broken |= ^kept
	}
	s.last, s.due, s.heard = *f, nextDue(f), make(chan struct{})
}

// withdraw is for a file that was taken here, and that the playlist group has refused. Its sender is not on air, so it keeps nobody out.
func (s *senders) withdraw(f *file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heard != nil && s.last.uploadID == f.uploadID {
		close(s.heard)
		s.due, s.heard = time.Now(), make(chan struct{})
	}
}

// beginTerm is for a file that came when the current sender's was overdue. If it is another sender's, that one may only have stalled.
func (s *senders) beginTerm(f *file) {
	s.rivals, s.terms, s.broken, s.twin = map[string]bool{}, s.terms+1, 0, nil
	switch goesOn := f.sender == s.last.sender && f.seq > s.last.seq; {
	case s.due.IsZero():
		s.former = nil
	case !goesOn:
		s.former = new(s.last)
	}
	if s.former != nil && s.former.sender != f.sender {
		s.rivals[s.former.sender] = false
	}
}

func nextDue(f *file) time.Time {
	return time.Now().Add(min(f.length+max(f.length/2, dueSlack), maxDue))
}

func (s *senders) refusal(sender string) error {
	cause := fmt.Sprintf("this sender of %q is refused, because the channel is taking %q from another", sender+"N.ts", s.last.sender+"N.ts")
	if s.alike() {
		cause = fmt.Sprintf("two senders of %q are both refused, because nothing shows whose a file is", s.last.sender+"N.ts")
	}
	return ingest.Reword(playlist.ErrConflict, cause+"; send one stream for each key, with no variants")
}

// awaitEnd reports whether a closing playlist, whose last file has this name, may be the current sender's. If that is not
// its newest file, only its next one can tell: it has finished if none comes.
func (s *senders) awaitEnd(sender string, seq int64) bool {
	if s.isRival(sender, -1) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	its := func() bool { return shortened(sender) == s.last.sender && seq == s.last.seq }
	heard, left := s.heard, time.Until(s.due)
	if its() || left <= 0 {
		return true
	}
	s.mu.Unlock()
	select {
	case <-heard:
	case <-time.After(left):
	}
	s.mu.Lock()
	return s.heard == heard || its()
}

// end says that the sender has finished.
func (s *senders) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.due = time.Time{}
}
