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
	// current sent the upload numbered seq, and its next is due by due. heard is closed when that comes.
	current string
	seq     int64
	due     time.Time
	heard   chan struct{}
	// terms counts the senders.
	terms int
	// rivals have uploaded beside it. For those that are true, it has gone on all the same.
	rivals map[string]bool
}

func shortened(sender string) string { return sender[max(0, len(sender)-maxSenderBytes):] }

func (s *senders) isRival(sender string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, rival := s.rivals[shortened(sender)]
	return rival && time.Now().Before(s.due)
}

// follows reports whether an upload has the next name of the current sender.
func (s *senders) follows(sender string, seq int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return shortened(sender) == s.current && seq == s.seq+1
}

// contest takes an upload of that length. If another sender may be on air, it returns a function that waits to know, and refuses if one is.
func (s *senders) contest(sender string, seq int64, length time.Duration, how arrival) (wait func() error) {
	sender = shortened(sender)
	s.mu.Lock()
	defer s.mu.Unlock()
	refused, rival := s.rivals[sender]
	switch same := sender == s.current; {
	case same && (how == repeated || how == late):
		return nil
	// Some encoders put the time or a random word in each name, so the next number is proof enough.
	case same && how == inOrder, !time.Now().Before(s.due), seq == s.seq+1 && !rival && how == inOrder:
		s.take(sender, seq, length)
		return nil
	case refused:
		refusal := s.refusal(sender)
		return func() error { return refusal }
	}
	if len(s.rivals) < maxRivals && sender != s.current {
		s.rivals[sender] = false
	}
	heard, due, term := s.heard, s.due, s.terms
	return func() error {
		select {
		case <-heard:
		case <-time.After(time.Until(due)):
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if sender == s.current && s.terms != term || !time.Now().Before(s.due) {
			s.take(sender, seq, length)
			return nil
		}
		if _, known := s.rivals[sender]; known {
			s.rivals[sender] = true
		}
		return s.refusal(sender)
	}
}

func (s *senders) take(sender string, seq int64, length time.Duration) {
	if s.heard != nil {
		close(s.heard)
	}
	if !time.Now().Before(s.due) {
		s.rivals, s.terms = map[string]bool{}, s.terms+1
	}
	s.current, s.seq, s.heard = sender, seq, make(chan struct{})
	s.due = time.Now().Add(min(length+max(length/2, dueSlack), maxDue))
}

func (s *senders) refusal(sender string) error {
	return ingest.Reword(playlist.ErrConflict, fmt.Sprintf("this sender of %q is refused, because the channel is taking %q from another; send one stream for each key, with no variants",
		sender+"N.ts", s.current+"N.ts"))
}

// end says that the sender has finished.
func (s *senders) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.due = time.Time{}
}
