package audit

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

const (
	// timedOut is the least that a request took whose viewer gave up on it.
	timedOut = time.Second
	// maxRounds is how often one thing may fail, with a playlist served after each, and still be blamed on a slow machine.
	maxRounds = 2
	// recopy is how long a holder may take to notice that the other has died, and to make a new copy.
	recopy = 2 * time.Second
)

// A wish is an entry's bytes, or its proof.
type wish struct {
	position  proof.Position
	rendition uint8
	proof     bool
}

// A failure is a request for an entry's bytes or proof that did not get them.
type failure struct {
	record.Request
	wish
}

func (c *channel) noteFetch(e *record.Fetch) {
	if e.Status == http.StatusGone {
		c.goneSegments = append(c.goneSegments, e)
		return
	}
	if c.breaks(fetchable, e.Status != http.StatusOK) {
		c.failures = append(c.failures, failure{e.Request, wish{e.Position, e.Rendition, false}})
		return
	}
	if c.breaks(rightBytes, e.Got != e.Listed) {
		c.report(rightBytes, "%s is listed as %.8s, but %s got %.8s", c.job(e.Position, e.Rendition), e.Listed, c.describe(e.Request), e.Got)
	}
	if seen := c.slot(e.Position).shown[e.Rendition]; seen != nil {
		seen.fetched, seen.askedFor = max(seen.fetched, e.Received), max(seen.askedFor, e.Sent)
	}
}

func (c *channel) noteProof(e *record.Proof) {
	if c.breaks(fetchable, e.Status != http.StatusOK) {
		c.failures = append(c.failures, failure{e.Request, wish{e.Position, e.Rendition, true}})
		return
	}
	c.proofs = append(c.proofs, e)
	if seen := c.slot(e.Position).shown[e.Rendition]; seen != nil {
		seen.proved = max(seen.proved, e.Received)
	}
}

// checkFailures lets a fault cost time: a gateway may fail to answer, if some request succeeds later.
// It may not deny that a listed segment exists.
func (c *channel) checkFailures() {
	type round struct {
		number int
		ended  record.Time
	}
	rounds := map[wish]round{}
	slices.SortFunc(c.failures, func(x, y failure) int { return cmp.Compare(x.Sent, y.Sent) })
	for _, f := range c.failures {
		s := c.slot(f.position)
		seen, later := s.shown[f.Rendition], c.readAfter(f.Received)
		if c.excuse(c.whyFailed(s, f, later)) {
			continue
		}
		if last := rounds[f.wish]; last.number == 0 || c.before(last.ended, f.Sent) {
			rounds[f.wish] = round{last.number + 1, later.Received}
		}
		timeout := f.Status == 0 && f.Received-f.Sent >= timedOut
		if timeout && rounds[f.wish].number <= maxRounds && (c.sluggish(f.Gateway, f.Sent, f.Received) || c.takerSluggish(s, f.Sent, f.Received)) {
			c.excuse(fetchSlow)
			continue
		}
		c.report(fetchable, "%s: %s (proof: %t) had status %d, though %s still listed it",
			c.job(f.position, seen.read.Rendition), c.describe(f.Request), f.proof, f.Status, c.describe(later.Request))
	}
}

// whyFailed returns the allowance that a failure has however often it is repeated. later is the next playlist.
func (c *channel) whyFailed(s *slot, f failure, later *read) allowance {
	seen, asked := s.shown[f.Rendition], c.run.Gateways[f.Gateway]
	if seen == nil {
		return fetchUnlisted
	}
	succeeded := seen.fetched
	if f.proof {
		succeeded = seen.proved
	}
	switch passing := f.Status != http.StatusNotFound; {
	case passing && c.faulted(asked, f.Sent-recovery, f.Received):
		return fetchGatewayDown
	case later == nil || later.first > f.position:
		return fetchUnlisted
	case passing && succeeded > f.Received:
		return fetchRetried
	case c.holdersDied(s, seen, f.Received):
		return fetchHoldersDied
	case passing && c.cutFromPeers(asked, c.Cell, f.Sent-recovery, f.Received):
		return fetchCut
	case passing && c.holdersAway(s, seen, f):
		return fetchHoldersAway
	}
	return none
}

// cutFromPeers reports whether a cut lay between a gateway and viewers, the ledger or another gateway of a cell.
func (a *audit) cutFromPeers(gateway string, cell uint32, from, to record.Time) bool {
	return a.parted(gateway, from, to, slices.Concat(a.gatewaysOf(cell), a.ledgersOf(gateway), []string{record.Audience})...)
}

// listerFaulted reports whether a gateway that may have listed an entry had a fault between its making and a time.
// That gateway is one of the holders for as long as it lives.
func (c *channel) listerFaulted(s *slot, seen *sighting, by record.Time, kinds ...string) bool {
	added := !c.run.Ladder[seen.read.Rendition].Transcoded() // Any gateway that had the source may have listed it.
	return slices.ContainsFunc(s.attempts, func(r *attempt) bool {
		return (r.gave(seen.Hash) || added && r.reply != nil) && c.faulted(c.run.Gateways[r.Gateway], r.reply.At, by, kinds...)
	})
}

// holdersDied reports whether two gateways that may have been the holders died by a time, the second before it could make a new copy.
func (c *channel) holdersDied(s *slot, seen *sighting, by record.Time) bool {
	for _, x := range c.gatewaysOf(c.Cell) {
		for _, first := range c.spans(x, deaths...) {
			if c.before(first.began, s.madeAt()) {
				continue
			}
			for _, y := range c.gatewaysOf(c.Cell) {
				if x != y && slices.ContainsFunc(c.spans(y, deaths...), func(second span) bool {
					return second.began >= first.began && !c.before(by, second.began) &&
						c.listerFaulted(s, seen, second.began, deaths...) && !c.couldCopy(y, first.began, second.began)
				}) {
					return true
				}
			}
		}
	}
	return false
}

// holdersAway reports whether both holders may have been out at a request: one was, and another went before it could make a new copy.
func (c *channel) holdersAway(s *slot, seen *sighting, f failure) bool {
	if !c.listerFaulted(s, seen, f.Received) {
		return false
	}
	for _, y := range c.gatewaysOf(c.Cell) {
		for _, second := range c.spans(y) {
			if c.during([]span{second}, f.Sent-recovery, f.Received) && slices.ContainsFunc(c.gatewaysOf(c.Cell), func(x string) bool {
				return x != y && slices.ContainsFunc(c.spans(x), func(first span) bool {
					return !c.before(first.began, s.madeAt()) && !c.before(f.Received, first.began) && !c.couldCopy(y, first.began, second.began)
				})
			}) {
				return true
			}
		}
	}
	return false
}

// couldCopy reports whether a gateway had long enough, between two times, to copy what it held to a healthy one.
func (a *audit) couldCopy(holder string, from, to record.Time) bool {
	return slices.ContainsFunc(a.respites(from), func(t record.Time) bool {
		return a.before(t+recopy, to) && slices.ContainsFunc(a.gatewaysOf(a.run.CellOf[holder]), func(taker string) bool {
			return taker != holder && a.reaches(holder, taker, t-recovery, t+recopy)
		})
	})
}

// readAfter returns the first playlist that was asked for after a time, or nil.
func (c *channel) readAfter(t record.Time) *read {
	i, _ := slices.BinarySearchFunc(c.reads, t, func(r read, t record.Time) int {
		if c.before(t, r.Sent) {
			return 1
		}
		return -1
	})
	for ; i < len(c.reads); i++ {
		if c.reads[i].ok() {
			return &c.reads[i]
		}
	}
	return nil
}
