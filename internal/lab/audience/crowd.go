package audience

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// joinCrowd plays the first channel to the end of the run. Like a browser, it has connections of its own, which are new when it comes.
func (a *audience) joinCrowd(ctx context.Context, index int) {
	c, random := &a.Plan.Channels[0], a.Plan.Rand("crowd", index)
	if !a.Clock.Sleep(ctx, scenario.Seconds(a.Plan.Scenario.Viewers.CrowdFromS)+time.Duration(random.Int64N(int64(4*c.Period)))) {
		return
	}
	own := &audience{Config: a.Config, ladder: a.ladder, tokens: a.tokens, inCrowd: true}
	for _, shared := range a.gateways {
		own.gateways = append(own.gateways, &origin{address: shared.address, dialer: shared.dialer})
	}
	visit, cancel := context.WithDeadline(ctx, a.Clock.At(a.Plan.Duration))
	defer cancel()
	newPlayer(own.newReader(record.Player, c, 0), random).play(visit)
}

// write records what a reader asked or saw. A crowd may be more than the gateways can serve, so its failures are no evidence.
func (a *audience) write(e record.Event) {
	if !a.inCrowd {
		a.Record.Write(e)
	}
}
