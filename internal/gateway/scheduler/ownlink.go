package scheduler

import "time"

// While the gateway's own link is full, every worker seems slow or silent. A hedge or a replay would send the source over
// that link again, and make the others later still. So only an attempt that is stuck is hedged, and nobody is blamed for lateness.

const (
	// The packets that a full link dropped have been sent again after fullLinkLingers.
	fullLinkLingers = time.Second
	// silenceOnFullLink covers two losses in a row.
	silenceOnFullLink = time.Second
)

// OwnLinkFull says that the gateway's own link is full just now. Call it for as long as that lasts.
func (s *Scheduler) OwnLinkFull() { s.linkFullUntil, s.laggedAt = s.now.Add(fullLinkLingers), s.now }

func (s *Scheduler) ownLinkIsFull() bool { return s.now.Before(s.linkFullUntil) }
