package webhook

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

const collectEvery, announceEvery = 500 * time.Millisecond, 2 * time.Second

// A Group is a playlist group, which keeps its notices until they are delivered, and decides when each is tried.
type Group interface {
	Collect(context.Context, outbox.Round) (playlist.Result, error)
	Announce(context.Context) error
	Clock(subject string) playview.Time
}

// Relay takes a group's notices to the webhook until ctx ends. unrestored reports whether the ledger is
// known not to have been restored since the gateway started, as its notices' numbers and ids would then mean others.
func (e *Events) Relay(ctx context.Context, group Group, unrestored func(context.Context) bool) {
	var answers []outbox.Answer
	var announced time.Time
	var outage, refused bool
	defer func() { e.setRefused(&refused, false) }()
	for pause := collectEvery; pace.Sleep(ctx, pause); {
		// An outage may have ended in a restore, after which the answers would name other notices.
		if pause = collectEvery; outage && len(answers) > 0 && !unrestored(ctx) {
			continue
		}
		round, err := group.Collect(ctx, outbox.Round{Answers: answers})
		if outage = err != nil; outage {
			continue
		}
		dropped.Add(float64(round.Dropped))
		e.setRefused(&refused, refused && round.Refused)
		if time.Since(announced) >= announceEvery && group.Announce(ctx) == nil {
			announced = time.Now()
		}
		notices := round.Notices
		if answers = nil; len(notices) == 0 || !unrestored(ctx) {
			continue
		}
		answers = e.deliver(ctx, group, notices)
		e.setRefused(&refused, refused || slices.ContainsFunc(answers, func(a outbox.Answer) bool { return !a.Taken }))
		// Retries that fail are no reason to hurry, and nor is a service that asks for time.
		for i, a := range answers {
			if a.Taken || notices[i].Refusals == 0 && a.WaitMs == 0 {
				pause = 0
			}
		}
	}
}

// setRefused keeps count of the groups of which this gateway has had a notice refused, and in which a refused one still waits.
func (e *Events) setRefused(was *bool, is bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if is && !*was {
		e.refusedGroups++
	} else if *was && !is {
		e.refusedGroups--
	}
	*was = is
	failing.Set(float64(min(e.refusedGroups, 1)))
}

// deliver makes one attempt at each notice.
func (e *Events) deliver(ctx context.Context, group Group, notices []outbox.Notice) (answers []outbox.Answer) {
	replies := e.postEach(ctx, len(notices), func(i int) Event {
		n := notices[i]
		return e.label(ctx, e.describe(n, group.Clock(n.Subject)), n.Creation)
	})
	for i, a := range replies {
		// The wait holds this event alone, since it may be one channel's that the service does not want.
		answers = append(answers, outbox.Answer{Number: notices[i].Number, Taken: a.err == nil, WaitMs: uint32(a.wait.Milliseconds())})
	}
	return answers
}

// postEach gives each event a request of its own, so that its Webhook-Id does not depend on the others.
func (e *Events) postEach(ctx context.Context, count int, describe func(int) Event) []answer {
	replies := make([]answer, count)
	var posting sync.WaitGroup
	for i := range replies {
		posting.Go(func() {
			event := describe(i)
			replies[i] = e.endpoint.post(ctx, event.ID, []Event{event})
		})
	}
	posting.Wait()
	var worst answer
	for _, a := range replies {
		if a.err != nil && a.wait >= worst.wait {
			worst = a
		}
	}
	if worst.err != nil && ctx.Err() == nil && e.logLimit.Allow() {
		slog.Warn("the event webhook did not take events, which are kept", "error", worst.err, "retry_after", worst.wait)
	}
	return replies
}

var kinds = map[outbox.Turn]struct{ name, reason string }{
	outbox.Started: {name: "broadcast.started"}, outbox.Resumed: {name: "broadcast.resumed"},
	outbox.Finished: {"broadcast.ended", "finished"}, outbox.Stopped: {"broadcast.ended", "stopped"},
	outbox.Replaced: {"broadcast.ended", "replaced"}, outbox.Lost: {"broadcast.ended", "lost"},
	outbox.Interrupted: {"broadcast.ended", "interrupted"},
	outbox.Gapped:      {name: "segment.gap"}, outbox.Convicted: {name: "worker.convicted"},
	outbox.FundsLow: {name: "funds.low"}, outbox.FundsEmpty: {name: "funds.empty"},
	outbox.WithdrawalUnlocked: {name: "withdrawal.unlocked"},
	outbox.RecordingReady:     {name: "recording.ready"}, outbox.RecordingGapped: {name: "recording.gap"},
	outbox.RestreamLive: {name: "restream.live"}, outbox.RestreamFailed: {name: "restream.failed"}, outbox.RestreamIdle: {name: "restream.idle"},
}

func (e *Events) describe(n outbox.Notice, groupClock playview.Time) Event {
	kind := kinds[n.Turn]
	event := Event{Type: kind.name, Reason: kind.reason, Time: time.UnixMilli(int64(n.Date)).UTC(), Gateway: e.gateway}
	if n.Date == 0 {
		event.Time = time.Now().Add(-time.Duration(max(groupClock, n.At)-n.At) * time.Millisecond).UTC()
	}
	subject, instance := n.Subject, any(n.Broadcast)
	switch n.Turn {
	case outbox.Gapped:
		event.Channel, event.Position, instance = n.Subject, &n.Position, n.Position
	case outbox.FundsLow, outbox.FundsEmpty:
		event.Account, instance = n.Subject, cmp.Or(n.ID, n.Number)
	case outbox.RecordingReady, outbox.RecordingGapped:
		event.Channel, _, _ = recording.ParseID(n.Subject)
		if event.Recording = n.Subject; n.Lost > 0 {
			event.Segment, event.Lost = &n.Times, n.Lost
		}
		if recording.IsClip(n.Subject) {
			event.Type, event.Recording, event.Clip = "clip.ready", "", n.Subject
		}
		event.ID = fmt.Sprintf("%s/%s/%d", event.Type, n.Subject, n.Times) // No restore uses a recording's ID again.
		return event
	case outbox.RestreamLive, outbox.RestreamFailed, outbox.RestreamIdle:
		event.Channel, event.Restream, event.Cause, instance, n.Times = n.Subject, n.Restream, n.Cause, cmp.Or(n.ID, n.Number), 0
	case outbox.WithdrawalUnlocked:
		return describePayout(event, n)
	case outbox.Convicted:
		_ = event.Worker.UnmarshalText([]byte(n.Subject)) // Convicted wrote it.
		event.Operator, subject, instance = n.Operator, n.Operator, n.Subject
	case outbox.Started, outbox.Resumed:
		event.Channel, event.Broadcast, event.Encoder = n.Subject, n.Broadcast, playlist.EncoderRole(n.Backup)
	default:
		event.Channel, event.Broadcast = n.Subject, n.Broadcast
	}
	if event.ID = fmt.Sprintf("%s/%s/%v", kind.name, subject, instance); n.Times > 0 {
		event.ID += fmt.Sprint("/", n.Times+1)
	}
	if restored := e.restored.Load(); restored != 0 {
		event.ID += fmt.Sprint("@", restored)
	}
	return event
}
