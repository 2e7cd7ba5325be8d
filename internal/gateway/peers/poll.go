package peers

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// A gateway asks one other every askEvery, or askedPeers while it cannot tell whose a trouble is, is avoided, or is stopping.
const askEvery, askTimeout, askedPeers = 250 * time.Millisecond, 500 * time.Millisecond, 4

// Run polls the other gateways until ctx ends. It calls whileRefusing for as long as this gateway admits the senders of some channels no more.
func (w *Watch) Run(ctx context.Context, whileRefusing func()) {
	client := vitals.NewClient(w.Network, w.Identity)
	defer client.Close()
	go w.askWitnesses(ctx)
	go w.watchSlowness(ctx, client)
	o := &observer{Watch: w, last: w.Awake(), hadLedger: time.Now(), refusing: map[string]bool{}}
	pace.Repeat(ctx, askEvery, func() {
		defer w.wakeReaders()
		own, others := o.own(), w.others()
		asked := 1
		if w.undecided(own) || w.Draining() || w.Avoided() != "" {
			asked = askedPeers
		}
		replies := w.ask(ctx, client, own, others, asked)
		w.survey.expire(time.Now())
		w.ShareWith(w.survey.reports())
		if w.Draining() {
			return // Its encoders are given successors instead.
		}
		o.observe(own, others, replies)
		if slices.ContainsFunc(*w.snapshots.Load(), func(s health.Snapshot) bool { return s.Decide(health.Admit).Verdict == health.Refuse }) {
			whileRefusing()
		}
	})
}

func (w *Watch) undecided(own *vitals.Readiness) bool {
	for group, s := range *w.snapshots.Load() {
		if state := s.With(silencesOf(own, group)).State(health.Listing); state != health.Up && state != health.DownHere {
			return true
		}
	}
	return false
}

// A reply has no Readiness if none came in time.
type reply struct {
	*vitals.Readiness
	address string
	// refused says that nothing listens there.
	refused bool
}

// someOf picks up to so many gateways at random.
func someOf(gateways []*v1.Gateway, count int) []*v1.Gateway {
	picked := slices.Clone(gateways)
	rand.Shuffle(len(picked), func(i, j int) { picked[i], picked[j] = picked[j], picked[i] })
	return picked[:min(len(picked), count)]
}

// askOne notes a gateway's answer.
func (w *Watch) askOne(ctx context.Context, client *vitals.Client, peer *v1.Gateway) reply {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	asked, address := time.Now(), peer.GetLinkAddress()
	answer, err := client.AskReadiness(ctx, address)
	if answer != nil {
		w.survey.noteDistance(peer.GetUrl(), w.Store.IsFar(peer.GetName()))
		w.survey.note(time.Now(), peer.GetUrl(), answer) // A segment that waits for the verdict must find this gateway's room.
	}
	if w.slow.note(peer.GetName(), asked, answer) && answer == nil {
		w.survey.note(time.Now(), peer.GetUrl(), nil)
	}
	return reply{answer, address, errors.Is(err, syscall.ECONNREFUSED)}
}

// ask returns the replies of a few gateways, picked at random.
func (w *Watch) ask(ctx context.Context, client *vitals.Client, own *vitals.Readiness, others []*v1.Gateway, asked int) []reply {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	picked := someOf(others, asked)
	replies := make([]reply, len(picked))
	var asks sync.WaitGroup
	var relaying pace.LongMutex
	for i, peer := range picked {
		asks.Go(func() {
			replies[i] = w.askOne(ctx, client, peer)
			answer, address := replies[i].Readiness, replies[i].address
			if answer == nil {
				return
			}
			// The first to reach a group that this gateway lacks is given its positions. They go before verdicts, since they have less time.
			if slices.Contains(own.Groups, false) {
				relaying.Lock()
				w.relay(ctx, client, address, own, answer)
				relaying.Unlock()
			}
			if !own.Money {
				w.passVerdicts(ctx, client, address)
			}
		})
	}
	asks.Wait()
	return replies
}
