package status

import (
	"cmp"
	"slices"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
)

// This file says who is at fault for a channel's trouble. Each recorded cause gives a condition, whatever the others are.
// A symptom, which is a silence or a gap that no gateway made, is put down to the streamer only if no record explains it.
// See journal/decisions/staff/blame-by-recorded-cause.md.

// A channel's conditions.
const (
	noFunds      = "no funds"
	pricedOut    = "rate cap too low"
	ingestLost   = "ingest lost"
	ingestPaused = "ingest paused"
	paused       = "gateway paused"
	overloaded   = "overloaded"
	notServed    = "not served"
	stranded     = "gateway lost"
	hasGaps      = "gaps"
	refused      = "refused"
	noVideo      = "no video"
	brokeOff     = "encoder broke off"
	hadGaps      = "had gaps"
	stalls       = "uplink stalls"
	inputGaps    = "input has gaps"
	damaged      = "damaged input"
)

// These say whose fault each condition is. A channel's row shows the first that it has, so the streamer's never hide the network's.
var (
	accountsFaults = []string{noFunds, pricedOut}
	networksFaults = []string{ingestLost, ingestPaused, paused, overloaded, notServed, stranded, hasGaps}
	// All but hadGaps are the streamer's. That one is over, so it follows those that keep video from viewers now.
	otherConditions = []string{refused, noVideo, brokeOff, hadGaps, stalls, inputGaps, damaged}
	allConditions   = slices.Concat(accountsFaults, networksFaults, otherConditions)
)

// conditionByKind gives the condition of each kind of trouble. Any other kind is a refusal of what was sent.
var conditionByKind = map[string]string{
	"no-funds": noFunds, "overloaded": overloaded, "unavailable": notServed, "no-workers": notServed, "gap": hasGaps,
	"paused": paused, "ingest-paused": ingestPaused, "ingest-lost": ingestLost,
	"broke-off": brokeOff, "late-input": inputGaps, "damage": damaged,
}

func conditionOf(t vitals.Trouble) string { return cmp.Or(conditionByKind[t.Kind], refused) }

const (
	// A trouble is taken to go on for currentMs after it was last seen. A gateway repeats a lasting one sooner.
	currentMs = 15_000
	// A live channel is silent once its next segment is silentMs overdue.
	silentMs = 4000
)

func (c *Channel) has(condition string) bool { return slices.Contains(c.Conditions, condition) }

// losingVideo reports whether the network is at fault. It is not if the account cannot pay for the work, or if staff have stopped the channel.
func (c *Channel) losingVideo() bool {
	return !c.Suspended && slices.Contains(networksFaults, c.Condition)
}

// newestOf returns nil if it has had no trouble of this kind.
func (c *Channel) newestOf(kind string) *vitals.Trouble {
	if i := slices.IndexFunc(c.troubles, func(t vitals.Trouble) bool { return t.Kind == kind }); i >= 0 {
		return &c.troubles[i]
	}
	return nil
}

func (c *Channel) setConditions(a *Account) {
	c.Condition, c.Conditions = "", []string{}
	if c.Unknown || !c.Live && len(c.troubles) == 0 && c.lostIngest == "" && !c.stranded {
		return // Nearly all channels are like this, in a network of many.
	}
	found := c.causes(a)
	if c.Live {
		c.addSymptoms(found)
	}
	for _, condition := range allConditions {
		if found[condition] {
			c.Condition, c.Conditions = cmp.Or(c.Condition, condition), append(c.Conditions, condition)
		}
	}
}

// causes returns the conditions for which there is a record.
func (c *Channel) causes(a *Account) map[string]bool {
	found := map[string]bool{}
	for _, t := range c.currentTroubles() {
		found[conditionOf(t)] = true
	}
	// A gateway sees what an account lacks as gaps, or as a lack of workers. A refusal for lack of funds is over once there are some.
	found[noFunds] = a.cannotPay() && (found[noFunds] || a.refused && (c.Silent || found[hasGaps]))
	found[pricedOut] = a.PricedOut && (c.Live || found[hasGaps] || c.goesOn(c.newestOf("no-workers")))

	feed := c.feedSummary
	if feed.PausedMs > 0 && !feed.Resumed && (c.Silent || c.Gaps > 0) {
		found[either(feed.PausedIngest == "", paused, ingestPaused)] = true
	}
	// These two last until the video comes again, however old their troubles are.
	found[ingestLost], found[stranded] = c.lostIngest != "", c.stranded && (!c.Live || c.Silent || c.Gaps > 0)
	if !c.Live {
		for _, condition := range []string{paused, ingestPaused, hasGaps, brokeOff, inputGaps, damaged} {
			delete(found, condition)
		}
	}
	return found
}

// addSymptoms explains a live channel's silence and gaps, where no cause that goes on does.
func (c *Channel) addSymptoms(found map[string]bool) {
	anyOf := func(conditions ...string) bool {
		return slices.ContainsFunc(conditions, func(condition string) bool { return found[condition] })
	}
	explained := anyOf(accountsFaults...) || anyOf(networksFaults...) || found[refused]
	found[stalls], found[noVideo] = c.StallMs > 0, c.Silent && !explained
	switch {
	case explained:
		delete(found, inputGaps) // What failed may have held its segments up.
	case c.Gaps == 0:
	case c.gatewayFailed:
		found[hasGaps], found[inputGaps] = true, false
	case c.feedSummary.PausedMs > 0 || c.causeOfGaps() != nil:
		found[hadGaps], found[inputGaps] = true, false
	case !found[brokeOff]:
		found[inputGaps] = true
	}
}

// currentTroubles returns those that go on, newest first.
func (c *Channel) currentTroubles() []vitals.Trouble {
	return slices.DeleteFunc(slices.Clone(c.troubles), func(t vitals.Trouble) bool { return !c.goesOn(&t) })
}

// goesOn takes nil too. A gateway cannot repeat a trouble for an encoder that it has turned away,
// so a refusal that came with the last segment, or later, stands for as long as the silence.
func (c *Channel) goesOn(t *vitals.Trouble) bool {
	switch flowing := c.Gaps == 0 && c.feedSummary.Next > 0 && c.feedSummary.AgeMs < silentMs; {
	case t == nil, t.Kind == "unavailable" && flowing: // Another gateway took the segment.
		return false
	case t.AgeMs < currentMs:
		return true
	}
	isRefusal := slices.Contains([]string{overloaded, notServed, paused, ingestPaused, refused}, conditionOf(*t))
	return c.Silent && isRefusal && t.AgeMs < c.feedSummary.AgeMs+silentMs
}

// causeOfGaps returns the newest trouble that can have made gaps which are still in the playlist, if it was not the encoder's or its uplink's.
func (c *Channel) causeOfGaps() *vitals.Trouble {
	for _, t := range c.troubles {
		// Time alone does not tell, since the playlist stands still while an encoder is away.
		inPlaylist := t.AgeMs < c.coveredMs() || t.Before > c.first()
		if inPlaylist && !slices.Contains([]string{brokeOff, inputGaps, damaged}, conditionOf(t)) {
			return &t
		}
	}
	return nil
}

// coveredMs is how far back its playlist reaches, if its video has kept coming.
func (c *Channel) coveredMs() int64 {
	return int64(c.Listed)*deadlines.SegmentLength.Milliseconds() + deadlines.Gap.Milliseconds()
}
