package audience

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A broadcaster is an encoder that never waits, behind the real publisher.
type broadcaster struct {
	*audience
	mishaps
	channel      *scenario.Channel
	sender       *pushclient.Sender
	senderConfig pushclient.SenderConfig
	sending      scenario.Sending
	schedule     *schedule
	random       *rand.Rand
	seed         uint64
	index        uint64

	// broadcast is nil while off air. Its Next counts up, under placing.
	broadcast *playview.Broadcast
	placing   pace.LongMutex
	// lost is the number of a broadcast that the network would not continue.
	lost atomic.Uint64
	// refused is the latest segment that was refused before its position was opened.
	refused  atomic.Pointer[proof.Source]
	inFlight sync.WaitGroup
}

func (a *audience) newBroadcaster(c *scenario.Channel, owner *identity.Identity) (b *broadcaster, err error) {
	b = &broadcaster{audience: a, channel: c, schedule: newSchedule(), random: a.Plan.Rand("segments", c.Index)}
	b.seed = b.random.Uint64()
	b.Mishaps, b.stalls, b.chance = a.Plan.Scenario.Channels[c.Group].Mishaps, a.Plan.Stalls(c), a.Plan.Rand("mishaps", c.Index)
	b.sending = a.Plan.Scenario.Channels[c.Group].Send
	b.senderConfig = pushclient.SenderConfig{
		Client:    &http.Client{Transport: a.push.Transport},
		Gateways:  a.urlsFrom(c.Gateway),
		Network:   a.Cluster.Network.Key,
		Signer:    owner.Signer,
		StreamKey: (&cluster.Account{Owner: owner}).StreamKey(c.Name),
		OnAttempt: a.noteAttempts(c, false),
		OnSilence: a.noteAttempts(c, true),
	}
	b.sender, err = pushclient.NewSender(b.senderConfig)
	return b, err
}

func (b *broadcaster) run(ctx context.Context) {
	defer b.resends.Wait()
	defer b.schedule.close()
	for _, planned := range b.channel.Broadcasts {
		var refusal error
		var refusedAt record.Time
		for i := range planned.Segments {
			due := planned.FirstDue + time.Duration(i)*b.channel.Period
			if !b.Clock.Sleep(ctx, due-b.channel.Period) {
				break
			}
			if b.broadcast != nil && b.lost.Load() == b.broadcast.Number {
				b.broadcast = nil
			}
			// A segment that fell due during a slow refusal shares it.
			if b.broadcast == nil && (refusal == nil || refusedAt < due) {
				started, err := b.sender.Start(ctx)
				if refusal, refusedAt = err, b.Clock.Now(); err == nil {
					b.broadcast = &started
				}
			}
			b.offer(ctx, due, refusal)
		}
		if b.Vanish && b.broadcast != nil {
			b.vanish(ctx, planned.FirstDue+time.Duration(planned.Segments)*b.channel.Period)
			b.broadcast = nil
		}
		b.inFlight.Wait()
		if b.broadcast != nil {
			_ = b.sender.End(ctx, b.broadcast.Number, b.broadcast.Next) // A failure is in the record as an Attempt.
			b.broadcast = nil
		}
	}
}

// offer makes a segment ahead of time, and gives it a position when its first chunk is due.
func (b *broadcaster) offer(ctx context.Context, due record.Time, refusal error) {
	e := b.next(due)
	if b.broadcast == nil {
		if e.Began, e.Sent = due, due; b.Clock.Sleep(ctx, due) {
			b.finish(e, "", refusal)
		}
		return
	}
	b.placing.Lock()
	b.schedule.add(b.broadcast.Next, due)
	b.placing.Unlock()
	t := b.capture(e)
	if !b.Clock.Sleep(ctx, t.captured(1)) {
		return
	}
	b.place(e)
	resend := b.drawResend(ctx)
	t.fault = b.drawFault()
	broadcast := b.broadcast
	b.inFlight.Go(func() {
		outcome, err := t.play(ctx)
		reused, taken := e.Source.Discontinuity, errors.Is(err, playview.ErrConflict) || errors.Is(err, playview.ErrTooLate)
		if reused && taken && t.fault == 0 && b.moveOn(broadcast, e) {
			t.sender.Sign(&e.Source, t.data)
			outcome, err = t.sendWhole(ctx, t.sender)
		}
		if errors.Is(err, playview.ErrTooFarAhead) || errors.Is(err, playview.ErrFenced) {
			b.lost.Store(e.Source.Broadcast)
		}
		if b.finish(e, outcome, err); !t.opened && !ingest.MayBeGapReported(err) && (e.Outcome == record.NoFunds || e.Outcome == record.Overloaded) {
			b.refused.Store(&e.Source)
		}
		resend(t)
		if b.Plan.Scenario.Channels[b.channel.Group].KeepSources && e.Outcome != record.Listed && t.fault == 0 {
			b.resends.Go(func() { t.keep(ctx) })
		}
	})
}

// place gives a segment its position. As in the real publisher, it takes that of a refused one, so that none waits behind it.
func (b *broadcaster) place(e *record.Segment) {
	b.placing.Lock()
	defer b.placing.Unlock()
	if r := b.refused.Swap(nil); r != nil && r.Broadcast == b.broadcast.Number && r.Position == b.broadcast.Next-1 {
		b.broadcast.Next, e.Source.Discontinuity = r.Position, true
	}
	b.takeNext(b.broadcast, e)
}

// moveOn gives a segment whose position was not free the next one, as the real publisher does, unless a later segment has it.
func (b *broadcaster) moveOn(broadcast *playview.Broadcast, e *record.Segment) bool {
	b.placing.Lock()
	defer b.placing.Unlock()
	free := broadcast.Next == e.Source.Position+1
	if free {
		b.takeNext(broadcast, e)
	}
	return free
}

func (b *broadcaster) takeNext(broadcast *playview.Broadcast, e *record.Segment) {
	e.Placed, e.Source.Broadcast, e.Source.Position = true, broadcast.Number, broadcast.Next
	b.schedule.add(broadcast.Next, e.Due)
	broadcast.Next++
}

func (b *broadcaster) finish(e *record.Segment, outcome push.Outcome, err error) {
	e.Answered, e.Outcome = b.Clock.Now(), outcomeOf(outcome, err)
	if err != nil {
		e.Error = err.Error()
	}
	b.Record.Write(e)
}

// noteAttempts records the requests of a channel's publisher that fail, or else its gateways' silences.
func (a *audience) noteAttempts(c *scenario.Channel, silent bool) func(pushclient.Attempt) {
	return func(attempt pushclient.Attempt) {
		if attempt.Err == nil {
			return
		}
		zero := a.Clock.At(0)
		e := &record.PushAttempt{
			Channel: uint32(c.Index), Gateway: uint16(slices.Index(a.urls, attempt.Gateway)), Path: attempt.Path, Position: attempt.Position,
			Sent: attempt.Sent.Sub(zero), Received: attempt.Ended.Sub(zero), Error: attempt.Err.Error(), Silent: silent,
		}
		a.Record.Write(e)
	}
}
