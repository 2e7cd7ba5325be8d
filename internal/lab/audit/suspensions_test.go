package audit

import (
	"testing"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestASuspensionHoldsOnceItHasReturned(t *testing.T) {
	judge(t, []line{
		{"a segment is listed after it, unless it was sent before", []rule{suspensionHolds}, func(w *world) mend {
			e := add(w, &record.Suspension{Sent: -sec, Received: -ms})
			return func() { e.Received = ms }
		}},
		{"a segment is listed after it, unless the call failed", []rule{suspensionHolds}, func(w *world) mend {
			e := add(w, &record.Suspension{Sent: -sec, Received: -ms})
			return func() { e.Error = "no answer" }
		}},
		{"a position stays open, unless staff ended its broadcast", []rule{gapOnTime}, func(w *world) mend {
			lost := w.lose(t, 2*sec)
			w.read(1, 9*sec, 9*sec+ms, *w.entry)
			e := add(w, &record.Suspension{Sent: lost.Answered + ms, Received: lost.Answered + 2*ms})
			return func() { e.Sent = lost.Answered }
		}},
	})
}
