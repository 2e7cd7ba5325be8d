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
func ask(ctx context.Context, links []*link, patience time.Duration, requestFor func(*link) request) (answer, error) {
	if len(links) == 0 || ctx.Err() != nil {
		return answer{}, cmp.Or(ctx.Err(), errNoLink)
	}
	deadline, hasDeadline := ctx.Deadline()
	answers, poll := make(chan answer, len(links)), time.NewTicker(2*linkPoll)
	defer poll.Stop()
	var owing []*link
	for asked, failure := time.Now(), errRefused; ; {
		hopeful := slices.ContainsFunc(owing, (*link).answering)
		// If the next one is slow too, the trouble is this gateway's link, and a second request would add to it.
		for len(links) > 0 && (!hopeful || time.Since(asked) > patience && links[0].prompt()) {
			switch l := links[0]; {
			case hasDeadline && l.answering() && l.queued() > time.Until(deadline):
				failure = errSilent // It would come too late, and hold up those behind it.
			case l.send(requestFor(l), answers):
				slowPeers.Add(float64(min(len(owing), 1)))
				owing, asked, hopeful = append(owing, l), time.Now(), true
			default:
				failure = errNoLink
			}
			links = links[1:]
		}
		if len(owing) == 0 {
			return answer{}, failure
		} else if !hopeful && time.Since(asked) > giveUpAfter {
			return answer{}, errSilent
		}
		select {
		case a := <-answers:
			if a.err == nil {
				return a, nil
			} else if !errors.Is(a.err, errRefused) {
				failure = a.err
			}
			owing = slices.DeleteFunc(owing, func(l *link) bool { return l.greeting == a.from })
		case <-poll.C:
		case <-ctx.Done():
			return answer{}, ctx.Err()
		}
	}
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

// copyTo gives seg to one of links, and tells it who has the other copy. It sends no blob to the gateway at which that is held already.
func copyTo(ctx context.Context, links []*link, seg *segment, partner incarnation, heldAt map[proof.Hash]incarnation) (answer, error) {
	return ask(ctx, links, copyPatience, func(l *link) request {
		head := &copyRequest{
			id: seg.id, channel: seg.channel, position: seg.position, until: seg.until, lingerUntil: seg.lingerUntil,
			partner: partner, part: seg.part, blobs: make([]blobHead, len(seg.blobs)),
		}
		var payload [][]byte
		for i, b := range seg.blobs {
			if heldAt[b.Hash] == l.incarnation {
				head.blobs[i] = blobHead{hash: b.Hash, held: true, slices: b.Slices}
				continue
			}
			head.blobs[i] = blobHead{hash: b.Hash, slices: b.Slices, dataBytes: uint32(len(b.Data)), suffixBytes: uint32(len(b.Suffix))}
			payload = append(payload, b.Data, b.Suffix)
		}
		return request{kindCopy, head, payload}
	})
}

// fetch asks the named holders, and then the others in the order in which copies are handed on.
// That passes over those that were full at the time, so any that answers may have it.
func (s *Store) fetch(ctx context.Context, channel string, hash proof.Hash, holders [2]string) (answer, error) {
	links, named, unlinked := s.ranked(channel), 0, false
	for _, name := range slices.Backward(holders[:]) {
		if slices.ContainsFunc(links, func(l *link) bool { return l.name == name }) {
			preferring(links, 1, func(l *link) bool { return l.name == name })
			named++
		} else if name != "" && name != s.cfg.Self {
			unlinked = true
		}
	}
	if len(links) == 0 && !unlinked {
		return answer{}, errRefused
	}
	preferring(links[:named], 1, (*link).prompt) // A request waits behind this gateway's copies on its link.
	depth := max(searchDepth, len(slices.DeleteFunc(slices.Clone(links[named:]), func(l *link) bool { return !l.answering() })))
	links = preferring(links[:named+len(preferring(links[named:], depth, (*link).answering))], len(links), (*link).answering)
	a, err := ask(ctx, links, fetchPatience, func(*link) request { return request{kind: kindFetch, head: &fetchRequest{channel, hash}} })
	if unlinked && errors.Is(err, errRefused) {
		err = errNoLink
	}
	return a, err
}
