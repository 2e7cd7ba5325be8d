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
	// searchDepth is how far down a channel's order a request goes, beyond the named holders.
	searchDepth = 4
	// slowAfter brings in the next peer when one shows life but does not finish, unless that one is slow too: then it is this gateway's link.
	slowAfter = 1500 * time.Millisecond
	// giveUpAfter is how long the last peer asked has to answer, unless it shows life and the request has a deadline.
	giveUpAfter = 3 * time.Second
	// A link is missing for a moment after either end starts.
	linkWait, linkPoll = 300 * time.Millisecond, 25 * time.Millisecond
)

// ask puts r to one link after another, and returns the first yes. It moves on when a peer refuses or
// goes silent, but still takes a late answer, so a wrong suspicion costs only a second request.
// The error is errRefused only if all refused.
func ask(ctx context.Context, links []*link, r request) (answer, error) {
	if len(links) == 0 || ctx.Err() != nil {
		return answer{}, cmp.Or(ctx.Err(), errNoLink)
	}
	deadline, hasDeadline := ctx.Deadline()
	answers := make(chan answer, len(links))
	timer := time.NewTimer(silenceTimeout)
	defer timer.Stop()
	var (
		// last was asked last, and owes its answer. It is current until it seems silent or slow.
		current, last *link
		asked         time.Time
		owed          int
		failure       = errRefused
	)
	for {
		for current == nil && len(links) > 0 {
			switch {
			case hasDeadline && links[0].answering() && links[0].queued() > time.Until(deadline):
				failure = errSilent // It would come too late, and hold up those behind it.
			case links[0].send(r, answers):
				current, last, asked, owed = links[0], links[0], time.Now(), owed+1
			default:
				failure = errNoLink
			}
			links = links[1:]
		}
		if owed == 0 {
			return answer{}, failure
		}
		if current != nil {
			timer.Reset(min(-current.overdue(), slowAfter-time.Since(asked)))
		} else {
			timer.Reset(giveUpAfter - time.Since(asked))
		}
		select {
		case a := <-answers:
			if a.err == nil {
				return a, nil
			}
			if owed--; !errors.Is(a.err, errRefused) {
				failure = a.err
			}
			if a.link == last {
				current, last = nil, nil
			}
		case <-timer.C:
			if current == nil {
				if !hasDeadline || last == nil || !last.answering() {
					return answer{}, errSilent
				}
				current, asked = last, time.Now()
			}
			slow := time.Since(asked) >= slowAfter
			if slow && current.answering() && hasDeadline && (len(links) == 0 || links[0].queued() > silenceTimeout) {
				asked = time.Now()
			} else if slow || !current.answering() {
				slowPeers.Inc()
				current = nil
			}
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

// preferring returns up to n links in their order, except that those that are not good come last.
func preferring(links []*link, n int, good func(*link) bool) []*link {
	best, rest := make([]*link, 0, n), []*link(nil)
	for _, l := range links {
		if len(best) == n {
			break
		}
		if good(l) {
			best = append(best, l)
		} else {
			rest = append(rest, l)
		}
	}
	return append(best, rest[:min(len(rest), n-len(best))]...)
}

// copyTo gives seg to one of links, and tells it who has the other copy and whether it is now the first holder.
func (s *Store) copyTo(ctx context.Context, links []*link, seg *segment, partner incarnation, first bool) (answer, error) {
	head := &copyRequest{
		id: seg.id, channel: seg.channel, until: seg.until, lingerUntil: seg.lingerUntil,
		partner: partner, first: first, blobs: make([]blobHead, len(seg.blobs)),
	}
	payload := make([][]byte, len(seg.blobs))
	for i, b := range seg.blobs {
		head.blobs[i], payload[i] = blobHead{b.Hash, uint32(len(b.Data))}, b.Data
	}
	return ask(ctx, links, request{kindCopy, head, payload})
}

// fetch asks the named holders, and then the gateways to which they would have handed their copies.
func (s *Store) fetch(ctx context.Context, channel string, hash proof.Hash, holders [2]string) (answer, error) {
	others := s.ranked(channel)
	links, unlinked := make([]*link, 0, len(holders)+searchDepth), false
	for _, name := range holders {
		if i := slices.IndexFunc(others, func(l *link) bool { return l.name == name }); i >= 0 {
			links = append(links, others[i])
			others = slices.Delete(others, i, i+1)
		} else if name != "" && name != s.cfg.Self {
			unlinked = true
		}
	}
	links = append(links, preferring(others, searchDepth, (*link).answering)...)
	if len(links) == 0 && !unlinked {
		return answer{}, errRefused
	}
	a, err := ask(ctx, preferring(links, len(links), (*link).answering), request{kind: kindFetch, head: &fetchRequest{channel, hash}})
	if unlinked && errors.Is(err, errRefused) {
		err = errNoLink
	}
	return a, err
}
