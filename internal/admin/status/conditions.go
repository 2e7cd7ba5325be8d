package status

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
)

// A channel's conditions.
const (
	noFunds      = "no funds"
	pricedOut    = "rate cap too low"
	overloaded   = "overloaded"
	notServed    = "not served"
	refused      = "refused"
	noVideo      = "no video"
	stranded     = "gateway lost"
	paused       = "gateway paused"
	ingestLost   = "ingest lost"
	ingestPaused = "ingest paused"
	brokeOff     = "encoder broke off"
	hadGaps      = "had gaps"
	inputGaps    = "input has gaps"
	hasGaps      = "gaps"
	damaged      = "damaged input"
	stalls       = "uplink stalls"
)

const (
	// A trouble is taken to go on for currentMs after it was last seen. A gateway repeats a lasting one sooner.
	currentMs = 15_000
	// A live channel is silent once its next segment is silentMs overdue.
	silentMs = 4000
	// A wait of slowMs is about what a player has in hand.
	slowMs = 1500
)

// assess works out what is wrong with each account and channel, and puts those first.
func (s *Summary) assess() {
	accounts, lowest := make(map[string]*Account, len(s.Accounts)), s.lowestRate()
	for i := range s.Accounts {
		accounts[s.Accounts[i].Name] = &s.Accounts[i]
	}
	s.addSpending(accounts)
	for _, a := range accounts {
		a.PricedOut, a.Dry = a.RateCap < lowest, !a.Unfunded && a.funds() < 2*a.needs
	}
	for _, c := range s.Channels {
		if a, t := accounts[c.Account], c.Trouble; a != nil && t != nil && t.Kind == "no-funds" {
			// Books that lose come back to a deposit, so one that has run dry is seldom at 0. An old refusal may have been put right.
			a.refused, a.Dry = true, a.Dry || !a.Unfunded && t.AgeMs < currentMs && float64(a.Deposit) < 60*a.needs
		}
	}
	failed := slices.ContainsFunc(s.Gateways, func(g Gateway) bool { return !g.Answered && !g.Absent })
	for i := range s.Channels {
		c := &s.Channels[i]
		c.Condition = c.condition(cmp.Or(accounts[c.Account], &Account{}), failed)
	}
	slices.SortFunc(s.Channels, func(a, b Channel) int {
		return cmp.Or(trueFirst(a.Condition != "", b.Condition != ""), trueFirst(a.Live, b.Live), cmp.Compare(b.Gaps, a.Gaps), cmp.Compare(a.Name, b.Name))
	})
	lasts := func(a Account) uint64 { return *cmp.Or(a.LastsSeconds, new(uint64(math.MaxUint64))) }
	slices.SortFunc(s.Accounts, func(a, b Account) int {
		return cmp.Or(trueFirst(a.cannotPay() && a.refused, b.cannotPay() && b.refused), trueFirst(a.Dry, b.Dry), cmp.Compare(lasts(a), lasts(b)), cmp.Compare(a.Name, b.Name))
	})
}

// lowestRate is that of the connected workers, or of all that are bonded if none is known to be.
func (s *Summary) lowestRate() (lowest uint32) {
	found := false
	for _, w := range s.Workers {
		if w.Standing == "active" && (w.Gateways > 0 || s.Totals.Connected == 0) && (!found || w.Rate < lowest) {
			lowest, found = w.Rate, true
		}
	}
	return lowest
}

// troubled reports whether its trouble goes on. A gateway cannot repeat one for an encoder that it has turned away,
// so a refusal that came with the last segment, or later, stands for as long as the silence.
func (c *Channel) troubled() bool {
	t := c.Trouble
	switch flowing := c.Gaps == 0 && c.feedSummary.Next > 0 && c.feedSummary.AgeMs < silentMs; {
	case t == nil, t.Kind == "unavailable" && flowing: // Another gateway took the segment.
		return false
	case t.AgeMs < currentMs:
		return true
	}
	return c.Silent && t.AgeMs < c.feedSummary.AgeMs+silentMs && !slices.Contains([]string{"gap", "damage", "broke-off", "no-funds"}, t.Kind)
}

// condition names the cause where it is known, and otherwise the symptom.
func (c *Channel) condition(a *Account, gatewayFailed bool) string {
	kind := ""
	// A refusal for lack of funds is over as soon as the account has some.
	if c.troubled() && (c.Trouble.Kind != "no-funds" || a.cannotPay()) {
		kind = c.Trouble.Kind
	}
	refusedForFunds := (c.Silent || kind == "gap") && a.cannotPay() && a.refused
	notRecovered := !c.feedSummary.Resumed && (c.Silent || c.Gaps > 0)
	hurtByPause := c.feedSummary.PausedMs > 0 && (kind == "gap" || notRecovered)
	switch {
	case kind == "no-funds" || refusedForFunds:
		return noFunds
	case a.PricedOut && (c.Live || kind == "gap" || kind == "no-workers"):
		return pricedOut
	case c.Live && (kind == "ingest-paused" || hurtByPause && c.feedSummary.PausedIngest != ""):
		return either(c.lostIngest == "", ingestPaused, ingestLost)
	case c.Live && (kind == "paused" || hurtByPause):
		return paused
	case c.lostIngest != "":
		return ingestLost
	case kind == "overloaded":
		return overloaded
	case kind == "unavailable" || kind == "no-workers":
		return notServed
	case !slices.Contains([]string{"", "gap", "damage", "broke-off", "paused", "ingest-paused"}, kind):
		return refused
	case c.stranded && (!c.Live || c.Silent || c.Gaps > 0):
		return stranded
	case !c.Live:
		return ""
	case c.Silent:
		return noVideo
	case c.StallMs > 0:
		return stalls
	case kind == "gap", c.Gaps > 0 && kind == "" && gatewayFailed: // A gap in some renditions is none in the playlist.
		return hasGaps
	case kind == "broke-off":
		return brokeOff
	case c.Gaps > 0 && c.explainedGaps():
		return hadGaps
	case c.Gaps > 0: // A gateway that makes a gap says why.
		return inputGaps
	case kind == "damage":
		return damaged
	}
	return ""
}

// explainedGaps reports whether a gateway had a cause for gaps within the time that the playlist covers.
func (c *Channel) explainedGaps() bool {
	t, coveredMs := c.Trouble, int64(c.Listed)*2000+deadlines.Gap.Milliseconds()
	return c.feedSummary.PausedMs > 0 || t != nil && t.Kind != "broke-off" && t.Kind != "damage" && t.AgeMs < coveredMs
}

// Explain says why a channel's viewers may not be seeing it whole. The feed is nil if no gateway has had a segment in the last minute.
func (s *Summary) Explain(c Channel, feed *vitals.Feed) []Alert {
	alerts := slices.DeleteFunc(slices.Clone(s.Alerts), func(a Alert) bool { return a.State != Down })
	down := len(alerts) > 0
	add := func(what, effect, action string) { alerts = append(alerts, Alert{Degraded, what, effect, action, ""}) }
	var account Account
	if i := slices.IndexFunc(s.Accounts, func(a Account) bool { return a.Name == c.Account }); i >= 0 {
		account = s.Accounts[i]
	}
	if c.Suspended {
		add("It is suspended, or its account is.", "No encoder is let in.", "Resume it if that is a mistake.")
	}
	if account.cannotPay() {
		add(fmt.Sprintf("Its account, %s, has %s.", c.Account, either(account.Dry, "run dry", "never been funded")), "Segments are refused, so viewers get nothing new.", "Add to the deposit with `tombola account fund`.")
	}
	if account.PricedOut {
		add(fmt.Sprintf("Its account's rate cap is %d, and the cheapest worker asks %d.", account.RateCap, s.lowestRate()),
			"No worker takes its jobs, so segments become gaps.", "Raise the cap with `tombola account cap`.")
	}
	quiet := c.Live && (feed == nil || feed.AgeMs > 2000+silentMs)
	if len(alerts) == 0 {
		s.blameNode(c, quiet, add)
	}
	if len(alerts) == 0 && c.troubled() && c.Trouble.Kind != "broke-off" && c.Trouble.Kind != "no-funds" {
		add(sentence(c.Trouble.Cause), "Viewers see a stutter, a lower quality or nothing.", "")
	}
	if len(alerts) == 0 && quiet && (feed != nil || c.Silent || c.Condition == brokeOff) {
		add("Its encoder has stopped sending.", "Viewers are waiting.", "Check the encoder and its uplink.")
	}
	if feed != nil && feed.StallMs > 0 && !down && !account.cannotPay() {
		add(fmt.Sprintf("Its uplink stalls: in the last 30 s, video reached the gateway up to %.1f s late.", float64(feed.StallMs)/1000),
			"Players stop until it comes.", fmt.Sprintf("Lower the encoder's bitrate from %d kbit/s, or use a steadier link.", feed.Kbps))
	}
	if feed != nil && feed.LongestWaitMs != nil && *feed.LongestWaitMs > slowMs {
		add(fmt.Sprintf("A segment took %.1f s to be transcoded and listed.", float64(*feed.LongestWaitMs)/1000),
			"Players close to live may have stopped for it.", "The list of slow segments has the cause.")
	}
	if len(alerts) == 0 && c.Condition == hadGaps {
		add("Its playlist still has the gaps of an earlier trouble.", "Players skip them.", "The lists below have the cause.")
	}
	if len(alerts) == 0 && c.Live && c.Gaps > 0 {
		add(either(c.Condition == hasGaps, "Its playlist has gaps from a gateway that failed.", "Some of its segments never reached a gateway."),
			"Players skip them.", either(c.Condition == hasGaps, "", "Check the encoder and its uplink."))
	}
	return alerts
}

// blameNode adds an alert if the process that had the channel's encoder was paused, or has failed.
func (s *Summary) blameNode(c Channel, quiet bool, add func(what, effect, action string)) {
	switch {
	case c.feedSummary.PausedMs > 0 && (c.Condition == paused || c.Condition == ingestPaused || quiet && !c.feedSummary.Resumed && c.Condition != ingestLost):
		role := either(c.feedSummary.PausedIngest == "", "gateway", "ingest process")
		add(fmt.Sprintf("Its %s, %s, was paused or had no CPU for %.0f s.", role, cmp.Or(c.feedSummary.PausedIngest, c.pausedAt), float64(c.feedSummary.PausedMs)/1000),
			"Viewers have lost video.", "Check that "+role+"'s machine. If the encoder gave up meanwhile, connect it again.")
	case c.lostIngest != "":
		add(fmt.Sprintf("The ingest process that had its encoder, %s, has stopped, hangs or is cut off.", c.lostIngest),
			"Viewers are waiting.", "The encoder must connect again, to an ingest process that serves.")
	case c.stranded && (quiet || !c.Live):
		add(fmt.Sprintf("The gateway that had its encoder has failed: %s not answering, or just restarted.", are(s.failedGateways(), "is", "are")),
			"Viewers are waiting.", "The encoder must connect again, to a gateway that serves.")
	}
}

func sentence(text string) string {
	if text == "" {
		return ""
	}
	return strings.ToUpper(text[:1]) + text[1:] + "."
}
