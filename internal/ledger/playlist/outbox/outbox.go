// Package outbox keeps a playlist group's notices until a gateway has delivered them to the webhook, since only the group outlives gateways.
// It is part of the group's replicated state, so it does no I/O and reads no clock. Package playlist decides when a notice is due.
//
// Notices wait in lanes. Only the first of a lane is handed out, so each lane keeps its order, and holds up no other.
package outbox

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	// MaxNotices bounds each of a group's queues. The oldest are dropped.
	MaxNotices = 1 << 14
	// MaxCollected is how many notices a gateway is given at once. No two are of one lane.
	MaxCollected = 32
	// CollectorTerm is how long a gateway has to deliver a notice before another is given it.
	CollectorTerm = 5 * time.Second
	// FirstPause follows a refusal. It doubles with each, up to lastPause.
	FirstPause, lastPause = 500 * time.Millisecond, 7 * time.Second
	// patience is how long a gap, or a word on funds or on a restream, is tried, so that one which is never taken does not stop its lane for good.
	patience = time.Hour
	// fundsEvery is how often an account's funds may be mentioned.
	fundsEvery = 10 * time.Minute
	// payoutMemory outlasts the day for which gateways report a payout.
	payoutMemory = 25 * time.Hour
)

// The queues, in the order in which they are served. A flood in one drops nothing from another.
const (
	BroadcastQueue = iota
	ConvictionQueue
	fundsQueue
	GapQueue
	recordingQueue
	restreamQueue
	payoutQueue
	queues
)

// Queue returns the one in which such notices wait.
func (t Turn) Queue() int {
	switch t {
	case Convicted:
		return ConvictionQueue
	case FundsLow, FundsEmpty:
		return fundsQueue
	case WithdrawalUnlocked:
		return payoutQueue
	case Gapped:
		return GapQueue
	case RecordingReady, RecordingGapped:
		return recordingQueue
	case RestreamLive, RestreamFailed, RestreamIdle:
		return restreamQueue
	default:
		return BroadcastQueue
	}
}

// An Answer says whether the service took the notice with this number.
type Answer struct {
	Number uint64
	Taken  bool
	// WaitMs is how long the service asked not to be sent it again.
	WaitMs uint32
}

// A Round is a gateway's word on the notices that it was last given.
type Round struct {
	Answers []Answer
}

// A letter is a notice, and where its delivery stands.
type letter struct {
	Notice
	// carrier is the clock of the gateway that had it last. That may have it again at again, and any other at free.
	carrier     uint64
	again, free playview.Time
}

func (l *letter) ready(now playview.Time, gateway uint64) bool {
	if gateway == l.carrier {
		return l.again <= now
	}
	return l.free <= now
}

// Pauses returns how long the gateway that was refused an event must wait, and how long any other. wait is what the service asked for.
// The others may try first, since that one may be alone in not reaching the service.
func Pauses(earlierRefusals uint8, wait time.Duration) (same, other time.Duration) {
	pause := min(FirstPause<<min(earlierRefusals, 8), lastPause)
	return max(pause, wait), max(pause/2, wait)
}

func (l *letter) refuse(now playview.Time, wait time.Duration) {
	same, other := Pauses(l.Refusals, wait)
	l.Refusals, l.again, l.free = min(l.Refusals, 254)+1, now.Add(same), now.Add(other)
}

// A mention is a report that has been made, and is no news until the given time.
type mention struct {
	subject string
	turn    Turn
	times   uint32
	until   playview.Time
}

// An Outbox has the notices that wait. Its zero value is empty.
type Outbox struct {
	// Each is in order of number.
	letters [queues][]letter
	next    uint64
	// dropped counts those that no gateway has yet been told of.
	dropped  uint64
	mentions []mention
	old      oldOutbox
}

// Post numbers and dates a notice, and queues it. date is in Unix ms.
func (o *Outbox) Post(now playview.Time, date uint64, n Notice) {
	queue := &o.letters[n.Turn.Queue()]
	if len(*queue) == MaxNotices {
		o.dropped += (*queue)[0].Events()
		*queue = (*queue)[1:]
	}
	n.Number, n.At, n.Date = o.next, now, date
	*queue, o.next = append(*queue, letter{Notice: n}), o.next+n.Events()
}

// LengthenRun adds a gap to the newest letter of all, if that has just been posted for the position before.
func (o *Outbox) LengthenRun(now playview.Time, channel string, position proof.Position) bool {
	queue := o.letters[GapQueue]
	if len(queue) == 0 {
		return false
	}
	last := &queue[len(queue)-1]
	follows := last.Subject == channel && last.Position+proof.Position(last.Events()) == position
	if !follows || last.At != now || last.Number+last.Events() != o.next {
		return false
	}
	last.Times++
	o.next++
	return true
}

// HasMention says whether this report has lately been made.
func (o *Outbox) HasMention(subject string, r *Report) bool {
	return slices.ContainsFunc(o.mentions, func(old mention) bool { return old.subject == subject && old.turn == r.Turn && old.times == r.Times })
}

// IsNews notes a report, and says whether it is the first of its kind.
func (o *Outbox) IsNews(now playview.Time, subject string, r *Report) bool {
	o.mentions = slices.DeleteFunc(o.mentions, func(old mention) bool { return old.until <= now })
	if o.HasMention(subject, r) {
		return false
	}
	until := playview.Time(math.MaxUint64)
	if r.Turn == WithdrawalUnlocked {
		until = now.Add(payoutMemory)
	} else if r.Turn != Convicted {
		until = now.Add(fundsEvery)
	}
	o.mentions = append(o.mentions[max(0, len(o.mentions)+1-MaxNotices):], mention{subject, r.Turn, r.Times, until})
	return true
}

// WaitingGaps counts a channel's gaps that have yet to be delivered.
func (o *Outbox) WaitingGaps(channel string) (gaps uint64) {
	for i := range o.letters[GapQueue] {
		if l := &o.letters[GapQueue][i]; l.Subject == channel {
			gaps += l.Events()
		}
	}
	return gaps
}

// CountDropped adds events that were never posted to those that the next gateway is told of as dropped.
func (o *Outbox) CountDropped(events uint64) { o.dropped += events }

// A Collection is the outcome of a gateway's round.
type Collection struct {
	// Notices are those for it to deliver next.
	Notices []Notice
	// Dropped counts the events that were given up since the last round. Refused says that some notice has been refused.
	Dropped uint64
	Refused bool
	// Delivered has the starts, ends and convictions that the service took in this round.
	Delivered []DeliveredEvent
}

// Collect takes a gateway's answers to its last notices, and gives it the next.
func (o *Outbox) Collect(now playview.Time, gateway uint64, answers []Answer) (r Collection) {
	for _, answer := range answers {
		o.settle(now, gateway, answer, &r)
	}
	r.Dropped, o.dropped = o.dropped, 0
	for _, queue := range o.letters {
		r.Refused = r.Refused || slices.ContainsFunc(queue, func(l letter) bool { return l.Refusals > 0 })
	}
	for _, l := range o.choose(now, gateway) {
		l.carrier, l.free = gateway, now.Add(CollectorTerm)
		l.again = now // The answer may be lost, and the command repeated.
		n := l.Notice
		if n.Turn == Gapped {
			n.Times = 0
		}
		r.Notices = append(r.Notices, n)
	}
	return r
}

func (o *Outbox) settle(now playview.Time, gateway uint64, answer Answer, out *Collection) {
	for q, queue := range o.letters {
		i, found := slices.BinarySearchFunc(queue, answer.Number, func(l letter, number uint64) int { return cmp.Compare(l.Number, number) })
		switch {
		case !found:
		case answer.Taken:
			if q == BroadcastQueue || q == ConvictionQueue {
				out.Delivered = append(out.Delivered, queue[i].Delivered())
			}
			o.letters[q] = withoutEvent(now, queue, i)
		case (q == fundsQueue || q == GapQueue || q == restreamQueue || queue[i].Turn == RecordingGapped) && queue[i].At.Add(patience) <= now:
			o.letters[q], o.dropped = withoutEvent(now, queue, i), o.dropped+1
		case queue[i].carrier == gateway:
			queue[i].refuse(now, time.Duration(answer.WaitMs)*time.Millisecond)
		}
	}
}

// withoutEvent removes a letter, or the first gap of its run.
func withoutEvent(now playview.Time, queue []letter, i int) []letter {
	n := queue[i].Notice
	if n.Events() == 1 {
		return slices.Delete(queue, i, i+1)
	}
	n.Number, n.Position, n.Times, n.Refusals = n.Number+1, n.Position+1, n.Times-1, 0
	queue[i] = letter{Notice: n, free: now}
	return queue
}

// choose returns the first letters of lanes that a gateway may try now. Single events that were never refused come first,
// and then those that have waited longest, so that any number which are never taken, or are long runs, starve no other.
func (o *Outbox) choose(now playview.Time, gateway uint64) (chosen []*letter) {
	type lane struct {
		subject string
		turn    Turn
	}
	var retries []*letter
	for q, queue := range o.letters {
		seen := map[lane]bool{}
		for i := 0; i < len(queue) && len(chosen) < MaxCollected; i++ {
			l := &queue[i]
			in := lane{subject: l.Subject}
			if q == fundsQueue {
				in.turn = l.Turn
			}
			switch {
			case seen[in], !l.ready(now, gateway):
			case l.Refusals == 0 && l.Events() == 1:
				chosen = append(chosen, l)
			default:
				retries = append(retries, l)
			}
			seen[in] = true
		}
	}
	slices.SortStableFunc(retries, func(a, b *letter) int { return cmp.Compare(a.free, b.free) })
	return append(chosen, retries[:min(len(retries), MaxCollected-len(chosen))]...)
}
