package segmentstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// searchDepth is how many gateways are offered a copy, and the fewest that a fetch asks beyond the named holders.
	searchDepth = 4
	// These bring in the next peer when one shows life but does not finish. A player gives up on a fetch after about 2 s.
	copyPatience, fetchPatience = 1500 * time.Millisecond, 600 * time.Millisecond
	// giveUpAfter is how long the last peer asked has to answer, unless it shows life.
	giveUpAfter = 3 * time.Second
	// A link is missing for a moment after either end starts.
	linkWait, linkPoll = 300 * time.Millisecond, 25 * time.Millisecond
)

// ask puts a request to one link after another, and returns the first yes. It moves on when a peer refuses or
// goes silent, but still takes a late answer, so a wrong suspicion costs only a second request.
// The error is errRefused only if all refused.
func ask(ctx context.Context, q *inquiry) (answer, error) {
	if len(q.unasked) == 0 || ctx.Err() != nil {
		return answer{}, cmp.Or(ctx.Err(), errNoLink)
	}
	q.answers, q.failure = make(chan answer, len(q.unasked)), errRefused
	poll := time.NewTicker(linkPoll)
	defer poll.Stop()
	for {
		if q.placesCopy && q.leavesFullZones() || q.needsAnotherPeer() {
			q.askNextPeer(ctx)
		}
		if len(q.awaited) == 0 {
			return answer{}, q.failure
		}
		if !q.awaitsLivePeer() && time.Since(q.lastAskedAt) > giveUpAfter {
			return answer{}, errSilent
		}
		select {
		case a := <-q.answers:
			if a.err == nil {
				return a, nil
			}
			q.noteFailure(a)
		case <-poll.C:
		case <-ctx.Done():
			return answer{}, ctx.Err()
		}
	}
}

// An inquiry is the state of one call of ask.
type inquiry struct {
	requestFor func(*link) request
	patience   time.Duration
	// placesCopy says that any peer will do, though not as well.
	placesCopy bool
	answers    chan answer
	// awaited holds the peers that have been asked, and have not answered.
	unasked, awaited []*link
	lastAskedAt      time.Time
	// failure is the error to return if nobody says yes: the latest that was no refusal, or else errRefused.
	failure error
}

// awaitsLivePeer reports whether any awaited peer still shows life.
func (q *inquiry) awaitsLivePeer() bool { return slices.ContainsFunc(q.awaited, (*link).answering) }

func (q *inquiry) needsAnotherPeer() bool {
	if len(q.unasked) == 0 || len(q.awaited) == 0 {
		return len(q.unasked) > 0
	}
	return (!q.awaitsLivePeer() || q.hasWaitedLong()) && q.awaited[len(q.awaited)-1].suspect()
}

// leavesFullZones puts next a peer that has bandwidth, and reports that, if all that are in better zones have asked to be spared and the one asked is late.
// That is their own word and no suspicion, so it needs no budget. Where most links are full, no peer has bandwidth.
func (q *inquiry) leavesFullZones() bool {
	if len(q.awaited) == 0 || time.Since(q.lastAskedAt) < silenceTimeout || slices.ContainsFunc(q.awaited, (*link).hasBandwidth) {
		return false
	}
	isFree := func(l *link) bool { return l.hasBandwidth() && l.answering() }
	at, late := slices.IndexFunc(q.unasked, isFree), q.awaited[len(q.awaited)-1]
	if at < 0 || q.unasked[at].placement <= late.placement || late.ownLink.full() {
		return false
	}
	preferring(q.unasked, 1, isFree)
	return true
}

func (q *inquiry) hasWaitedLong() bool {
	// If the next one is slow too, the trouble is this gateway's link, and a second request would add to it.
	return time.Since(q.lastAskedAt) > q.patience && q.unasked[0].prompt() && !q.unasked[0].ownLink.full()
}

// askNextPeer sends the request to the first unasked peer that can take it, if there is one.
func (q *inquiry) askNextPeer(ctx context.Context) {
	deadline, hasDeadline := ctx.Deadline()
	for len(q.unasked) > 0 {
		l := q.unasked[0]
		q.unasked = q.unasked[1:]
		if hasDeadline && l.answering() && l.queued() > time.Until(deadline) {
			q.failure = errSilent // The answer would come too late, and hold up those behind it.
			continue
		}
		if !l.send(q.requestFor(l), q.answers) {
			q.failure = errNoLink
			continue
		}
		if len(q.awaited) > 0 {
			slowPeers.Inc()
			q.awaited[len(q.awaited)-1].noteSlow()
		}
		q.awaited, q.lastAskedAt = append(q.awaited, l), time.Now()
		return
	}
}

func (q *inquiry) noteFailure(a answer) {
	if !errors.Is(a.err, errRefused) {
		q.failure = a.err
	}
	q.awaited = slices.DeleteFunc(q.awaited, func(l *link) bool { return l.greeting == a.from })
}

// awaitingLinks tries again for a short while if an attempt failed for want of a link.
func awaitingLinks(ctx context.Context, attempt func() (answer, error)) (answer, error) {
	for start := time.Now(); ; {
		a, err := attempt()
		if !errors.Is(err, errNoLink) || time.Since(start) > linkWait || !pace.Sleep(ctx, linkPoll) {
			return a, err
		}
	}
}

// preferring moves the links that are good to the front, keeping their order, and returns the first n.
func preferring(links []*link, n int, good func(*link) bool) []*link {
	for i, front := 0, 0; i < len(links) && front < n; i++ {
		if l := links[i]; good(l) {
			copy(links[front+1:], links[front:i])
			links[front], front = l, front+1
		}
	}
	return links[:min(n, len(links))]
}

// alreadySent is what peers have of a segment before its copy.
type alreadySent struct {
	// blobsAt has the gateway that holds each blob of its parts.
	blobsAt map[proof.Hash]incarnation
	early   *headStart
}

// copyTo gives seg to one of links, and tells it who has the other copy. It sends a gateway nothing that it has already.
func copyTo(ctx context.Context, links []*link, seg *segment, partner incarnation, sent alreadySent) (answer, error) {
	return ask(ctx, &inquiry{unasked: links, patience: copyPatience, placesCopy: true, requestFor: func(l *link) request {
		r := copyRequestFor(l, seg, partner, sent)
		sent.early.usedAt(l)
		return r
	}})
}

func copyRequestFor(l *link, seg *segment, partner incarnation, sent alreadySent) request {
	head := &restRequest{copyRequest: copyRequest{
		id: seg.id, channel: seg.channel, position: seg.position, until: seg.until, lingerUntil: seg.lingerUntil,
		partner: partner, part: seg.part, blobs: make([]blobHead, len(seg.blobs)),
	}}
	r := request{kind: kindCopy, head: &head.copyRequest}
	if sent.early.isAt(l) {
		head.earlyID, head.starts = sent.early.to.id, sent.early.starts
		r = request{kind: kindCopyRest, head: head, answered: sent.early.recycle}
	}
	for i, b := range seg.blobs {
		data := b.Data
		if k := slices.IndexFunc(head.starts, func(s earlyStart) bool { return int(s.blob) == i }); k >= 0 {
			data = data[head.starts[k].bytes:]
		} else if sent.blobsAt[b.Hash] == l.incarnation {
			head.blobs[i] = blobHead{hash: b.Hash, held: true, slices: b.Slices}
			continue
		}
		head.blobs[i] = blobHead{hash: b.Hash, slices: b.Slices, dataBytes: uint32(len(data)), suffixBytes: uint32(len(b.Suffix))}
		r.payload = append(r.payload, data, b.Suffix)
	}
	return r
}

// fetch gets a blob from another gateway. The error is errRefused only if both named holders are known to lack it.
func (s *Store) fetch(ctx context.Context, channel string, hash proof.Hash, holders [2]string) (answer, error) {
	others, allLinked := s.ranked(channel), true
	var named []*link
	for _, name := range holders {
		if i := slices.IndexFunc(others, func(l *link) bool { return l.name == name }); i >= 0 {
			named = append(named, others[i])
			others = slices.Delete(others, i, i+1)
		} else if name != "" && name != s.cfg.Self {
			allLinked = false
		}
	}
	links := fetchOrder(named, others)
	if len(links) == 0 && allLinked {
		return answer{}, errRefused // This gateway is the only holder.
	}
	requestFor := func(*link) request { return request{kind: kindFetch, head: &fetchRequest{channel, hash}} }
	a, err := ask(ctx, &inquiry{unasked: links, patience: fetchPatience, requestFor: requestFor})
	if errors.Is(err, errRefused) && !allLinked {
		return a, errNoLink
	}
	return a, err
}

// fetchOrder returns the peers to ask: the named holders, and then the others in the order in which copies are handed on.
// A holder that is silent still comes before the others. Its late answer counts, and in a large network to ask them all takes seconds.
func fetchOrder(named, others []*link) []*link {
	preferring(named, 1, (*link).quick) // A request waits behind this gateway's copies on its link.
	preferring(named, 1, (*link).hasBandwidth)
	// A copy passes over gateways that are full, so any that answers may have it. Silent ones only make up searchDepth.
	answering := 0
	for _, l := range others {
		if l.answering() {
			answering++
		}
	}
	others = preferring(others, max(answering, searchDepth), (*link).answering)
	return slices.Concat(preferring(named, len(named), (*link).answering), others)
}
