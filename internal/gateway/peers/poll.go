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

// A gateway asks one other every askEvery, or askedPeers while it cannot tell whose a trouble is, or is stopping.
const askEvery, askTimeout, askedPeers = 250 * time.Millisecond, 500 * time.Millisecond, 4

// Run polls the other gateways until ctx ends. It calls whileRefusing for as long as this gateway admits the senders of some channels no more.
func (w *Watch) Run(ctx context.Context, whileRefusing func()) {
	client := vitals.NewClient(w.Network, w.Identity)
	defer client.Close()
	go w.askWitnesses(ctx)
	o := &observer{Watch: w, last: w.Awake(), hadLedger: time.Now(), refusing: map[string]bool{}}
	pace.Repeat(ctx, askEvery, func() {
		defer w.wakeReaders()
		own, others := o.own(), w.others()
		asked := 1
		if w.undecided(own) || w.Draining() {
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

// ask returns the replies of a few gateways, picked at random.
func (w *Watch) ask(ctx context.Context, client *vitals.Client, own *vitals.Readiness, others []*v1.Gateway, asked int) []reply {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	replies := make([]reply, min(len(others), asked))
	var asks sync.WaitGroup
	var relaying sync.Mutex
	for i, picked := range rand.Perm(len(others))[:len(replies)] {
		asks.Go(func() {
			address := others[picked].GetLinkAddress()
			answer, err := client.AskReadiness(ctx, address)
			replies[i] = reply{answer, address, errors.Is(err, syscall.ECONNREFUSED)}
			if w.survey.note(time.Now(), others[picked].GetUrl(), answer); answer == nil {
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
