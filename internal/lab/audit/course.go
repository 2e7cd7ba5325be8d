package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// course tells which gateways worked on a slot and why its publisher left them, which is the mechanism of most breaches of P10.
func (c *channel) course(s *slot) string {
	if len(s.segments) == 0 {
		return ""
	}
	type step struct {
		at   record.Time
		text string
	}
	var steps []step
	due := s.lastDue()
	note := func(t record.Time, gateway uint16, format string, args ...any) {
		steps = append(steps, step{t, fmt.Sprintf("%+d %s ", (t-due).Milliseconds(), c.run.Gateways[gateway]) + fmt.Sprintf(format, args...)})
	}
	for i, r := range s.attempts {
		if slices.ContainsFunc(s.attempts[:i], func(o *attempt) bool { return c.sameIncarnation(o, r) }) {
			continue
		}
		note(r.At, r.Gateway, "began to buy")
		results, last := 0, r.At
		for _, o := range s.attempts {
			if c.sameIncarnation(o, r) && o.delivered() {
				results, last = results+1, max(last, o.reply.At)
			}
		}
		if results > 0 {
			note(last, r.Gateway, "had been sent %d results", results)
		}
	}
	const mostPushes = 6
	pushes := slices.SortedFunc(slices.Values(slices.Concat(s.failed, s.silences)), func(x, y *record.PushAttempt) int { return cmp.Compare(x.Received, y.Received) })
	for _, try := range pushes[:min(mostPushes, len(pushes))] {
		if took := (try.Received - try.Sent).Milliseconds(); try.Silent {
			note(try.Received, try.Gateway, "was left after %d ms of silence", took)
		} else {
			note(try.Received, try.Gateway, "failed a push of %d ms (%s)", took, try.Error)
		}
	}
	slices.SortStableFunc(steps, func(x, y step) int { return cmp.Compare(x.at, y.at) })
	texts := make([]string, len(steps))
	for i, step := range steps {
		texts[i] = step.text
	}
	return fmt.Sprintf(". In ms from its last byte at %s: %s", at(due), strings.Join(texts, "; "))
}
