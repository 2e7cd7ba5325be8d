package playlist

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps notices until a gateway has delivered them, since only the group outlives gateways.
// Notices wait in lanes. Only the first of a lane is handed out, so each lane keeps its order, and holds up no other.

const (
	// maxNotices bounds each of a group's queues. The oldest are dropped.
	maxNotices = 1 << 14
	// MaxCollected is how many notices a gateway is given at once. No two are of one lane.
	MaxCollected = 32
	// collectorTerm is how long a gateway has to deliver a notice before another is given it.
	collectorTerm = 5 * time.Second
	// The pause after a refusal doubles from firstPause, up to lastPause.
	firstPause, lastPause = 500 * time.Millisecond, 7 * time.Second
	// patience is how long a gap or a word on funds is tried, so that one which is never taken does not stop its lane for good.
	patience = time.Hour
	// fundsEvery is how often an account's funds may be mentioned.
	fundsEvery = 10 * time.Minute
)

// The queues, in the order in which they are served. A flood in one drops nothing from another.
const (
	broadcastQueue = iota
	convictionQueue
	fundsQueue
	gapQueue
	recordingQueue
	queues
)

func (t Turn) queue() int {
	switch t {
	case Convicted:
		return convictionQueue
	case FundsLow, FundsEmpty:
		return fundsQueue
	case Gapped:
		return gapQueue
	case RecordingReady, RecordingGapped:
		return recordingQueue
	default:
		return broadcastQueue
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

// refuse lets other gateways try first, since this one may be alone in not reaching the service.
func (l *letter) refuse(now playview.Time, wait time.Duration) {
	pause := min(firstPause<<min(l.Refusals, 8), lastPause)
	l.Refusals, l.again, l.free = min(l.Refusals, 254)+1, now.Add(max(pause, wait)), now.Add(max(pause/2, wait))
}

// A mention is a report that has been made, and is no news until the given time.
type mention struct {
	subject string
	turn    Turn
	times   uint32
	until   playview.Time
}

type outbox struct {
	// Each is in order of number.
	letters [queues][]letter
	next    uint64
	// dropped counts those that no gateway has yet been told of.
	dropped  uint64
	mentions []mention
	old      oldOutbox
}

// post numbers and dates a notice, and queues it.
func (m *Machine) post(n Notice) {
	o := &m.outbox
	queue := &o.letters[n.Turn.queue()]
	if len(*queue) == maxNotices {
		o.dropped += (*queue)[0].events()
		*queue = (*queue)[1:]
	}
	n.Number, n.At, n.Date = o.next, m.now, m.date
	*queue, o.next = append(*queue, letter{Notice: n}), o.next+n.events()
}

// lengthenRun adds a gap to the newest letter of all, if that has just been posted for the position before.
func (o *outbox) lengthenRun(now playview.Time, channel string, position proof.Position) bool {
	queue := o.letters[gapQueue]
	if len(queue) == 0 {
		return false
	}
	last := &queue[len(queue)-1]
	follows := last.Subject == channel && last.Position+proof.Position(last.events()) == position
	if !follows || last.At != now || last.Number+last.events() != o.next {
		return false
	}
	last.Times++
	o.next++
	return true
}

// report posts what a gateway has seen, unless one has said so already.
func (m *Machine) report(subject string, r *Report) {
	if m.outbox.isNews(m.now, subject, r) {
		m.post(Notice{Subject: subject, Turn: r.Turn, Times: r.Times, Operator: r.Operator, Lost: r.Lost})
	}
}

// Reported says whether the group has lately taken this report.
func (m *Machine) Reported(subject string, r Report) bool { return m.outbox.hasMention(subject, &r) }

func (o *outbox) hasMention(subject string, r *Report) bool {
	return slices.ContainsFunc(o.mentions, func(old mention) bool { return old.subject == subject && old.turn == r.Turn && old.times == r.Times })
}

// isNews notes a report, and says whether it is the first of its kind.
func (o *outbox) isNews(now playview.Time, subject string, r *Report) bool {
	o.mentions = slices.DeleteFunc(o.mentions, func(old mention) bool { return old.until <= now })
	if o.hasMention(subject, r) {
		return false
	}
	until := never
	if r.Turn != Convicted {
		until = now.Add(fundsEvery)
	}
	o.mentions = append(o.mentions[max(0, len(o.mentions)+1-maxNotices):], mention{subject, r.Turn, r.Times, until})
	return true
}

func (o *outbox) collect(now playview.Time, gateway uint64, answers []Answer, out *Outcome) (r Result) {
	for _, answer := range answers {
		o.settle(now, gateway, answer, out)
	}
	r.Dropped, o.dropped = o.dropped, 0
	for _, queue := range o.letters {
		r.Refused = r.Refused || slices.ContainsFunc(queue, func(l letter) bool { return l.Refusals > 0 })
	}
	for _, l := range o.choose(now, gateway) {
		l.carrier, l.free = gateway, now.Add(collectorTerm)
		l.again = now // The answer may be lost, and the command repeated.
		n := l.Notice
		if n.Turn == Gapped {
			n.Times = 0
		}
		r.Notices = append(r.Notices, n)
	}
	return r
}

func (o *outbox) settle(now playview.Time, gateway uint64, answer Answer, out *Outcome) {
	for q, queue := range o.letters {
		i, found := slices.BinarySearchFunc(queue, answer.Number, func(l letter, number uint64) int { return cmp.Compare(l.Number, number) })
		switch {
		case !found:
		case answer.Taken:
			if q == broadcastQueue || q == convictionQueue {
				out.Delivered = append(out.Delivered, queue[i].delivered())
			}
			o.letters[q] = withoutEvent(now, queue, i)
		case (q == fundsQueue || q == gapQueue || queue[i].Turn == RecordingGapped) && queue[i].At.Add(patience) <= now:
			o.letters[q], o.dropped = withoutEvent(now, queue, i), o.dropped+1
		case queue[i].carrier == gateway:
			queue[i].refuse(now, time.Duration(answer.WaitMs)*time.Millisecond)
		}
	}
}

// withoutEvent removes a letter, or the first gap of its run.
func withoutEvent(now playview.Time, queue []letter, i int) []letter {
	n := queue[i].Notice
	if n.events() == 1 {
		return slices.Delete(queue, i, i+1)
	}
	n.Number, n.Position, n.Times, n.Refusals = n.Number+1, n.Position+1, n.Times-1, 0
	queue[i] = letter{Notice: n, free: now}
	return queue
}

// choose returns the first letters of lanes that a gateway may try now. Single events that were never refused come first,
// and then those that have waited longest, so that any number which are never taken, or are long runs, starve no other.
func (o *outbox) choose(now playview.Time, gateway uint64) (chosen []*letter) {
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
			case l.Refusals == 0 && l.events() == 1:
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
