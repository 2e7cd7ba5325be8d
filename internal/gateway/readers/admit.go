package readers

import (
	"sync/atomic"
	"time"
)

// This file tells the accept queue how many viewers the queue can answer in time.

const (
	// While answers are late, one viewer is let in for every answersEach. So few of those who are answered can have given up, and yet nobody is shut out.
	answersEach = 8
	// mostSaved is enough answers for the time between two of the accept queue's looks.
	mostSaved = 32 * answersEach
)

// noteAnswer needs q.mu. A crowd is held back by its own line, so its lateness keeps no other viewer out.
// Nor does that of an answer which the first round gives: it has waited for broadcasts, and admission sheds those.
func (q *Queue) noteAnswer(now time.Time, l *lane, t *turn) {
	q.answers = min(q.answers+1, mostSaved)
	if now.Sub(t.since) > closedAfter && q.rounds > t.round+1 && (l.channel == "" || !l.crowded(now, 0)) {
		q.onTime = 0
	} else {
		q.onTime++
	}
}

// late reports whether answers wait long.
func (q *Queue) late() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.onTime < answersEach && len(q.rotation) > 0
}

// admitAfter reports whether so many answers have been given for which no viewer has been let in, and uses them up.
func (q *Queue) admitAfter(answers int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.answers < answers {
		return false
	}
	q.answers -= answers
	return true
}

// A lastSeen is when something last happened.
type lastSeen struct{ at atomic.Pointer[time.Time] }

func (s *lastSeen) note() { s.at.Store(new(time.Now())) }

func (s *lastSeen) lately() bool {
	at := s.at.Load()
	return at != nil && time.Since(*at) < hangsUpAfter
}

// noteGivingUp counts a caller that left, or was turned away, while it waited for CPU. afterAccept says that the accept queue had let it in, or would have for its patience.
func (q *Queue) noteGivingUp(afterAccept bool) {
	shed.Inc()
	if q.gaveUp.note(); afterAccept {
		q.gaveUpAfterAccept.note()
	}
}

// hasCrowd reports whether a crowd has waited a while for a channel's answers, of any size.
func (q *Queue) hasCrowd(channel string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lanes[channel]
	return l != nil && l.crowdWaited(l.byArrival, time.Now(), closedAfter)
}

// crowded reports whether a channel's newcomers should be held aside, for a crowd that has waited so long.
func (q *Queue) crowded(channel string, waited time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lanes[channel]
	return channel != "" && l != nil && l.crowded(time.Now(), waited)
}
