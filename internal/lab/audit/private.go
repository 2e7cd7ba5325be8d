package audit

import (
	"cmp"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func (c *channel) checkIntrusion(e *record.Intrusion) {
	rule := tokenJudged
	if e.Token == "" {
		rule = tokenNeeded
	}
	if c.breaks(rule, e.Shown) {
		c.report(rule, "%s/%s was shown by %s, whose token was %s", c.Name, e.File, c.describe(e.Request), cmp.Or(e.Token, "missing"))
	}
}
