package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// This file has the sentences of a channel's page.

const (
	// A wait of slowMs is about what a player has in hand.
	slowMs = 1500
	// A channel is quiet once its last segment is overdueMs old.
	overdueMs = 2000 + silentMs
)

// Explain says why a channel's viewers may not be seeing it whole. The feed is nil if no gateway has had a segment in the last minute.
func (s *Summary) Explain(c Channel, feed *vitals.Feed) []Alert {
	e := explanation{Summary: s, channel: c, feed: feed, quiet: c.Live && (feed == nil || feed.AgeMs > overdueMs)}
	e.alerts = slices.DeleteFunc(slices.Clone(s.Alerts), func(a Alert) bool { return a.State != Down && (!c.Unknown || a != s.alertOfCell(c.Cell)) })
	var account Account
	if i := slices.IndexFunc(s.Accounts, func(a Account) bool { return a.Name == c.Account }); i >= 0 {
		account = s.Accounts[i]
	}
	// An encoder that is refused falls behind.
	heldUp := len(e.alerts) > 0 || account.cannotPay()
	if e.addAccount(account); len(e.alerts) == 0 {
		e.addCauses()
	}
	if len(e.alerts) == 0 && e.quiet && (feed != nil || c.Silent || c.has(brokeOff)) {
		e.addSilence()
	}
	e.addGaps()
	if feed != nil && feed.StallMs > 0 && !heldUp {
		e.add(fmt.Sprintf("Its uplink stalls: in the last 30 s, video reached the gateway up to %.1f s late.", float64(feed.StallMs)/1000),
			"Players stop until it comes.", fmt.Sprintf("Lower the encoder's bitrate from %d kbit/s, or use a steadier link.", feed.Kbps))
	}
	if feed != nil && feed.LongestWaitMs != nil && *feed.LongestWaitMs > slowMs {
		e.add(fmt.Sprintf("A segment took %.1f s to be transcoded and listed.", float64(*feed.LongestWaitMs)/1000),
			"Players close to live may have stopped for it.", "The list of slow segments has the cause.")
	}
	return e.alerts
}

type explanation struct {
	*Summary
	channel Channel
	feed    *vitals.Feed
	// quiet says that the channel is live, and that its next segment is overdue.
	quiet  bool
	alerts []Alert
}

func (e *explanation) add(what, effect, action string) {
	e.alerts = append(e.alerts, Alert{Degraded, what, effect, action, ""})
}

func (e *explanation) addAccount(account Account) {
	if account.Suspended {
		e.add(fmt.Sprintf("Its account, %s, is suspended.", account.Name), "No encoder is let in.", "If that is a mistake, run `tombola account resume`.")
	} else if e.channel.Suspended {
		e.add("It is suspended.", "No encoder is let in.", "If that is a mistake, run `tombola channel resume`.")
	}
	if account.cannotPay() {
		e.add(fmt.Sprintf("Its account, %s, has %s.", account.Name, either(account.Dry, "run dry", "never been funded")),
			"Segments are refused, so viewers get nothing new.", "Add to the deposit with `tombola account fund`.")
	}
	if account.PricedOut {
		e.add(fmt.Sprintf("Its account's rate cap is %d, and the cheapest worker asks %d.", account.RateCap, e.lowestRate()),
			"No worker takes its jobs, so segments become gaps.", "Raise the cap with `tombola account cap`.")
	}
}

// addCauses has the network's first. A node that failed stands for all the troubles that came of it.
func (e *explanation) addCauses() {
	if e.addFailedNode(); len(e.alerts) > 0 {
		return
	}
	troubles := e.channel.currentTroubles()
	for _, condition := range allConditions {
		i := slices.IndexFunc(troubles, func(t vitals.Trouble) bool { return conditionOf(t) == condition })
		if i >= 0 && !slices.Contains([]string{noFunds, ingestLost, brokeOff, inputGaps}, condition) {
			e.add(sentence(troubles[i].Cause), "Viewers see a stutter, a lower quality or nothing.", "")
		}
	}
}

// addFailedNode adds an alert if the process that had the channel's encoder was paused, or has failed.
func (e *explanation) addFailedNode() {
	switch c, pause := &e.channel, e.channel.feedSummary; {
	case c.lostIngest != "":
		e.add(fmt.Sprintf("The ingest process that had its encoder, %s, has stopped, hangs or is cut off.", c.lostIngest),
			"Viewers are waiting.", "The encoder must connect again, to an ingest process that serves.")
	case pause.PausedMs > 0 && (c.has(paused) || c.has(ingestPaused) || e.quiet && !pause.Resumed):
		role := either(pause.PausedIngest == "", "gateway", "ingest process")
		e.add(fmt.Sprintf("Its %s, %s, was paused or had no CPU for %.0f s.", role, cmp.Or(pause.PausedIngest, c.pausedAt), float64(pause.PausedMs)/1000),
			"Viewers have lost video.", "Check that "+role+"'s machine. If the encoder gave up meanwhile, connect it again.")
	case c.stranded && (e.quiet || !c.Live):
		e.add(fmt.Sprintf("The gateway that had its encoder has failed: %s not answering, or just restarted.", are(e.failedGateways(), "is", "are")),
			"Viewers are waiting.", "The encoder must connect again, to a gateway that serves.")
	}
}

// addSilence blames the encoder only if the summary has seen the silence too. That is older than the feed, and alone shows a node's failure.
func (e *explanation) addSilence() {
	if c := &e.channel; c.Silent || c.has(brokeOff) || c.feedSummary.AgeMs > overdueMs {
		e.add("Its encoder has stopped sending.", "Viewers are waiting.", "Check the encoder and its uplink.")
	} else {
		e.add("Its next segment is overdue.", "Viewers are waiting.", "The cause will show in a few seconds.")
	}
}

// addGaps explains the gaps for which no trouble that goes on accounts.
func (e *explanation) addGaps() {
	const skipped = "Players skip them."
	switch c, cause := &e.channel, e.channel.causeOfGaps(); {
	case c.has(hadGaps) && cause != nil:
		e.add("Its playlist still has the gaps of an earlier trouble: "+cause.Cause+".", skipped, "")
	case c.has(hadGaps):
		e.add("Its playlist still has the gaps of an earlier trouble.", skipped, "The lists below have the cause.")
	case len(e.alerts) > 0:
	case c.has(hasGaps), c.has(stranded):
		e.add("Its playlist has gaps from a gateway that failed.", skipped, "")
	case c.has(inputGaps), c.has(brokeOff) && c.Gaps > 0:
		e.add("Some of its segments never reached a gateway.", skipped, "Check the encoder and its uplink.")
	}
}

func sentence(text string) string {
	if text == "" {
		return ""
	}
	return strings.ToUpper(text[:1]) + text[1:] + "."
}
