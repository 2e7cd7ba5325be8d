package gapreports

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// A segment that has no position yet is looked at every lookEvery.
	lookEvery = 200 * time.Millisecond
	// It is reported once it is heldUpAt old. Any sooner, a ledger that is only slow would get a gap report for every segment.
	heldUpAt = deadlines.Gap - time.Second
)

// Watch calls reportGap whenever a segment has waited too long for its position, whatever it waits for. Call stop once it has that, or is refused.
// A pinned one is noted as soon as its group is silent, so that another gateway can pass it on before its sender starts again elsewhere.
// Until then, viewers' reads wait for it.
func (t *Table) Watch(request func() *ingest.Segment, reportGap func(context.Context, *ingest.Segment)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	owe := func(in *ingest.Segment) (end time.Time, told func()) {
		end = ExpectedEnd(in, in.Stream.Snapshot())
		return end, t.groups.Owe(in.Header.Channel, end.Add(deadlines.Gap))
	}
	_, told := owe(request())
	first := time.AfterFunc(lookEvery, func() {
		defer func() { told() }()
		for waiting := true; waiting; waiting = pace.Sleep(ctx, lookEvery) {
			in := request()
			end, toldNow := owe(in) // Its end may have come early.
			told()
			if told = toldNow; time.Since(end) >= heldUpAt || in.Pinned && !t.groups.Hears(in.Header.Channel) {
				reportGap(ctx, in)
				told()
			}
		}
	})
	return func() {
		if cancel(); first.Stop() {
			told()
		}
	}
}
