// Package payouts hands gateways the events of unlocked withdrawals. The money group keeps each until the webhook has taken it.
// Who has which, and when a refused one is tried again, is only in the leader's memory: to lose that only repeats an event.
package payouts

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
)

// A Queue is one node's view of the events that wait.
type Queue struct {
	machine *money.Machine

	mu sync.Mutex
	// attempts is by serial.
	attempts map[uint64]attempt
}

// An attempt is the last at one event. Its gateway may have the event again at again, and any other at free.
type attempt struct {
	gateway     string
	again, free time.Time
	refusals    uint8
}

func (a attempt) ready(now time.Time, gateway string) bool {
	if gateway == a.gateway {
		return !now.Before(a.again)
	}
	return !now.Before(a.free)
}

// New returns the queue of a machine's events.
func New(machine *money.Machine) *Queue {
	return &Queue{machine: machine, attempts: map[uint64]attempt{}}
}

// Collect commits a gateway's answers, and gives it the next events. The machine must be current.
func (q *Queue) Collect(ctx context.Context, gateway string, r *pb.CollectPayoutsRequest, commit func(context.Context, *moneyv1.Command) error) (*pb.CollectPayoutsResponse, error) {
	announced := new(moneyv1.AnnouncePayouts)
	for _, answer := range r.Answers {
		if answer.Taken && answer.Payout != nil {
			announced.Taken = append(announced.Taken, answer.Payout)
		}
	}
	if len(r.Answers) > 0 {
		if err := commit(ctx, &moneyv1.Command{Change: &moneyv1.Command_AnnouncePayouts{AnnouncePayouts: announced}}); err != nil {
			return nil, err
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	for _, answer := range r.Answers {
		q.settle(now, gateway, answer)
	}
	reply := q.choose(now, gateway)
	for _, p := range reply.Payouts {
		// The reply may be lost, and the call repeated.
		q.attempts[p.Serial] = attempt{gateway, now, now.Add(outbox.CollectorTerm), q.attempts[p.Serial].refusals}
	}
	return reply, nil
}

func (q *Queue) settle(now time.Time, gateway string, answer *pb.CollectPayoutsRequest_Answer) {
	serial := answer.Payout.GetSerial()
	if answer.Taken {
		delete(q.attempts, serial)
		return
	}
	refusals := q.attempts[serial].refusals
	again, free := outbox.Pauses(refusals, time.Duration(answer.WaitMs)*time.Millisecond)
	q.attempts[serial] = attempt{gateway, now.Add(again), now.Add(free), min(refusals, 254) + 1}
}

// choose puts those that were never refused first, and then those that have waited longest. So none holds up another.
func (q *Queue) choose(now time.Time, gateway string) *pb.CollectPayoutsResponse {
	reply, oldest := new(pb.CollectPayoutsResponse), uint64(0)
	var retries []*pb.Payout
	for p := range q.machine.UnannouncedPayouts {
		if oldest == 0 {
			oldest = p.Serial
		}
		last := q.attempts[p.Serial]
		switch reply.Refused = reply.Refused || last.refusals > 0; {
		case !last.ready(now, gateway):
		case last.refusals == 0:
			reply.Payouts = append(reply.Payouts, p)
		default:
			retries = append(retries, p)
		}
		if len(reply.Payouts) == outbox.MaxCollected {
			return reply
		}
	}
	// Another leader may have seen them taken.
	maps.DeleteFunc(q.attempts, func(serial uint64, _ attempt) bool { return oldest == 0 || serial < oldest })
	slices.SortStableFunc(retries, func(a, b *pb.Payout) int { return q.attempts[a.Serial].free.Compare(q.attempts[b.Serial].free) })
	reply.Payouts = append(reply.Payouts, retries[:min(len(retries), outbox.MaxCollected-len(reply.Payouts))]...)
	return reply
}
