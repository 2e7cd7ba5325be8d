package peers

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/rendezvous"
)

// A gateway asks one other every askEvery, or askedPeers while it cannot tell whose a trouble is, is avoided, or is stopping.
const askEvery, askTimeout, askedPeers = 250 * time.Millisecond, 500 * time.Millisecond, 4

// lateAnswer is how long after its question an answer still says how slow its gateway is, and what room it has.
const lateAnswer = 2 * time.Second

// Run polls the other gateways until ctx ends. It calls whileRefusing for as long as this gateway admits the senders of some channels no more.
func (w *Watch) Run(ctx context.Context, whileRefusing func()) {
	client := vitals.NewClient(w.Network, w.Identity)
	defer client.Close()
	go w.askWitnesses(ctx, client)
	go w.watchSlowness(ctx, client)
	o := &observer{Watch: w, last: w.Awake(), hadLedger: time.Now(), refusing: map[string]bool{}}
	turns := turns{seed: strconv.Itoa(rand.Int())}
	pace.Repeat(ctx, askEvery, func() {
		defer w.wakeReaders()
		own, others := o.own(), w.others()
		asked := 1
		if w.undecided(own) || w.Draining() || w.Avoided() != "" {
			asked = askedPeers
		}
		replies := w.ask(ctx, client, own, turns.take(others, asked))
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

// turns goes round the other gateways, in an order of its own. That keeps a connection open to each of up to 200.
// When the ledger falls silent, every gateway asks all the others at once to be its witnesses, and could not afford as many handshakes.
type turns struct {
	seed string
	next int
}

func (t *turns) take(gateways []*v1.Gateway, count int) (picked []*v1.Gateway) {
	gateways = slices.Clone(gateways)
	rendezvous.Sort(gateways, t.seed, func(g *v1.Gateway) rendezvous.Node { return rendezvous.NodeOf(g.GetName()) })
	for range min(count, len(gateways)) {
		t.next = (t.next + 1) % len(gateways)
		picked = append(picked, gateways[t.next])
	}
	return picked
}

// someOf picks up to so many gateways at random.
func someOf(gateways []*v1.Gateway, count int) []*v1.Gateway {
	picked := slices.Clone(gateways)
	rand.Shuffle(len(picked), func(i, j int) { picked[i], picked[j] = picked[j], picked[i] })
	return picked[:min(len(picked), count)]
}

// askOne returns a gateway's answer if it comes within askTimeout. It also notes a later one: a gateway that is short of CPU reads all of them late.
func (w *Watch) askOne(ctx context.Context, client *vitals.Client, peer *v1.Gateway) reply {
	asked, address, replied := time.Now(), peer.GetLinkAddress(), make(chan reply, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, lateAnswer)
		defer cancel()
		answer, err := client.AskReadiness(ctx, address)
		if answer != nil {
			w.survey.noteDistance(peer.GetUrl(), w.Store.IsFar(peer.GetName()))
			w.survey.note(time.Now(), peer.GetUrl(), answer) // A segment that waits for the verdict must find this gateway's room.
			w.slow.note(peer.GetName(), asked, answer)
		}
		replied <- reply{answer, address, errors.Is(err, syscall.ECONNREFUSED)}
	}()
	r := reply{address: address}
	select {
	case r = <-replied:
	case <-time.After(askTimeout):
	}
	if r.Readiness == nil && w.slow.note(peer.GetName(), asked, nil) {
		w.survey.note(time.Now(), peer.GetUrl(), nil)
	}
	return r
}

// ask returns the replies of some gateways.
func (w *Watch) ask(ctx context.Context, client *vitals.Client, own *vitals.Readiness, picked []*v1.Gateway) []reply {
	round, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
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
				w.relay(round, client, address, own, answer)
				relaying.Unlock()
			}
			if !own.Money {
				w.passVerdicts(round, client, address)
			}
		})
	}
	asks.Wait()
	return replies
}
