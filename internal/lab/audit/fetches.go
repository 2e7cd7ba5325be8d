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
	// maxRounds is how often one thing may fail, with a playlist served after each, and still be blamed on an election or a slow machine.
	maxRounds = 2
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
	if c.breaks(fetchable, e.Status != http.StatusOK) {
		c.failures = append(c.failures, failure{e.Request, wish{e.Position, e.Rendition, false}})
		return
	}
	if c.breaks(rightBytes, e.Got != e.Listed) {
		c.report(rightBytes, "%s is listed as %.8s, but %s got %.8s", c.job(e.Position, e.Rendition), e.Listed, c.describe(e.Request), e.Got)
	}
	if seen := c.slot(e.Position).shown[e.Rendition]; seen != nil {
		seen.fetched = max(seen.fetched, e.Received)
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
		if seen == nil || later == nil || later.first > f.position {
			continue // It may have left the playlist.
		}
		what, succeeded := "bytes", seen.fetched
		if f.proof {
			what, succeeded = "proof", seen.proved
		}
		denied := f.Status == http.StatusNotFound
		if !denied && (succeeded > f.Received || c.struck(c.run.Gateways[f.Gateway], f.Sent-recovery, f.Received)) {
			continue
		}
		if c.beyondLimits(s, f) {
			c.excuse(fetchable)
			continue
		}
		if last := rounds[f.wish]; last.number == 0 || c.before(last.ended, f.Sent) {
			rounds[f.wish] = round{last.number + 1, later.Received}
		}
		slow := f.Status == 0 && f.Received-f.Sent >= timedOut && c.sluggish(f.Sent, f.Received)
		if !denied && rounds[f.wish].number <= maxRounds && (slow || c.ledgerShaky(f.Sent, f.Received)) {
			c.excuse(fetchable)
			continue
		}
		c.report(fetchable, "%s: %s for its %s had status %d, though %s still listed it",
			c.job(f.position, f.Rendition), c.describe(f.Request), what, f.Status, c.describe(later.Request))
	}
}

// beyondLimits reports whether both holders may have been out. Only two deaths lose the bytes; other faults hide them while they last.
func (c *channel) beyondLimits(s *slot, f failure) bool {
	since, denied := min(s.firstSent(), f.Sent), f.Status == http.StatusNotFound
	if !denied && c.split(f.Sent, f.Received) {
		return true
	}
	return c.twoGatewaysOut(since, f.Received) && (c.countStruck(c.run.Gateways, since-recovery, f.Received, deaths...) >= 2 ||
		!denied && c.countStruck(c.run.Gateways, f.Sent-recovery, f.Received) > 0)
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
