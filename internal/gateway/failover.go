package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// A gateway that is not ready asks up to comparedPeers others whether they are.
	compareEvery, compareTimeout, comparedPeers = 250 * time.Millisecond, 500 * time.Millisecond, 3
	// sendAwayAfter is how long others must be able to serve while this gateway is not.
	sendAwayAfter = 2 * time.Second
	// A publisher loses nothing by moving, and its segment has little time. passOnAfter outlasts another gateway's roll call.
	passOnAfter = time.Second
	// Gateways come back from a shared outage at different times. The time that it lasted is added to the wait, up to this.
	recoveryGrace = 4 * time.Second
	// The network is split if a gateway has been silent for splitSilence, since within splitWithin of when the ledger was lost.
	splitSilence, splitWithin = 1700 * time.Millisecond, 3 * time.Second
)

// A failover decides, for each playlist group, when its channels' encoders would do better at another gateway.
// An encoder that is dropped may never return, so it is kept through trouble that every gateway has.
type failover struct {
	// behind is how long others have been better off, less the time for which they were not.
	behind []time.Duration
	// causes has the reason to send each group's encoders away, or "".
	causes []string
}

// undecided reports whether some group is in trouble, and its encoders are still here.
func (f *failover) undecided(own *vitals.Readiness) bool {
	for group, cause := range f.causes {
		if cause == "" && own.Lacks(group) != "" {
			return true
		}
	}
	return false
}

// compare takes in a stretch of time, and the answers of some of the network's other gateways.
// split says that some fell silent when the trouble began.
func (f *failover) compare(elapsed time.Duration, own *vitals.Readiness, others int, split bool, answers []*vitals.Readiness) {
	// With no peer to ask, it is likelier that this gateway is cut off than that all the others are. But if its
	// only peer is silent while the ledger answers, that peer has nobody to take its copies either.
	isolated := !own.Copy && (others > 1 || others == 1 && !own.Money)
	for group := range f.causes {
		lack := own.Lacks(group)
		switch {
		case lack == "":
			f.behind[group], f.causes[group] = 0, ""
			continue
		case split && (!own.Money || !own.Groups[group]): // Those that still answer are on the same side of the cut.
			f.behind[group] += elapsed
		case isolated || slices.ContainsFunc(answers, func(r *vitals.Readiness) bool { return r.Lacks(group) == "" }):
			f.behind[group] += elapsed
		default:
			f.behind[group] = max(f.behind[group]-elapsed, -recoveryGrace)
		}
		if f.behind[group] >= sendAwayAfter || f.causes[group] != "" {
			f.causes[group] = lack
		}
	}
}

// failOver sends encoders away for as long as this gateway cannot serve them and another can.
func (g *gateway) failOver(ctx context.Context, intake *ingest.Server) {
	client := vitals.NewClient(g.network.Key, g.id)
	defer client.Close()
	groups := len(g.playlists.InTouch())
	f := failover{behind: make([]time.Duration, groups), causes: make([]string, groups)}
	last, hasWorkers, was := time.Now(), false, slices.Clone(f.causes)
	hadLedger, split := last, false
	pace.Repeat(ctx, compareEvery, func() {
		own, others := g.readiness(), g.otherGateways()
		if own.Money && !slices.Contains(own.Groups, false) {
			hadLedger, split = time.Now(), false
		}
		// Workers take a moment to find a gateway that has just started.
		hasWorkers = hasWorkers || own.Workers || time.Since(g.startedAt) >= startupGrace
		own.Workers = own.Workers || !hasWorkers
		var answers []*vitals.Readiness
		if f.undecided(&own) {
			answers = askSome(ctx, client, others)
			split = slices.ContainsFunc(others, func(peer *v1.Gateway) bool {
				heard := g.segmentStore.Heard(peer.GetName())
				return time.Since(heard) > splitSilence && heard.Sub(hadLedger).Abs() < splitWithin
			})
		}
		// A pause of this process counts as one round.
		f.compare(min(time.Since(last), compareEvery+compareTimeout), &own, len(others), split, answers)
		last = time.Now()
		g.passingOn.Store(!own.Workers && slices.Max(f.behind) >= passOnAfter)

		if !slices.Equal(f.causes, was) {
			logFailover(was, f.causes)
			was = slices.Clone(f.causes)
			g.sendingAway.Store(new(was))
		}
		if slices.Max(f.causes) != "" {
			intake.SendAway(g.sentAway)
		}
	})
}

func logFailover(was, causes []string) {
	for group, cause := range causes {
		switch cause {
		case was[group]:
		case "":
			slog.Info("taking encoders again", "group", group+1)
		default:
			slog.Warn("sending encoders to other gateways", "group", group+1, "cause", cause)
		}
	}
}

func (g *gateway) otherGateways() (others []*v1.Gateway) {
	for _, peer := range g.registry.Gateways() {
		if peer.GetName() != g.id.Certificate.Name {
			others = append(others, peer)
		}
	}
	return others
}

// askSome returns the answers that a few gateways, picked at random, give in time.
func askSome(ctx context.Context, client *vitals.Client, others []*v1.Gateway) (answers []*vitals.Readiness) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	picked, replies := rand.Perm(len(others))[:min(len(others), comparedPeers)], make(chan *vitals.Readiness)
	for _, i := range picked {
		go func() {
			answer, _ := client.AskReadiness(ctx, others[i].GetLinkAddress()) // No encoder is sent to a gateway that does not answer.
			replies <- answer
		}()
	}
	for range picked {
		if answer := <-replies; answer != nil {
			answers = append(answers, answer)
		}
	}
	return answers
}

// sentAway returns what a channel's encoder is told, while it should use another gateway.
func (g *gateway) sentAway(channel string) error {
	causes := g.sendingAway.Load()
	if causes == nil {
		return nil
	}
	cause := (*causes)[g.playlists.Group(channel)]
	if cause == "" {
		return nil
	}
	if cause == vitals.NoWorkers {
		return fmt.Errorf("%w; %w", ingest.ErrNoWorkers, ingest.ErrSentAway)
	}
	return fmt.Errorf("%w: %s; %w", ingest.ErrUnavailable, cause, ingest.ErrSentAway)
}

// cutOff says why the gateway is sending encoders away, unless it only lacks workers and can still serve viewers.
func (g *gateway) cutOff() error {
	if causes := g.sendingAway.Load(); causes != nil {
		for _, cause := range *causes {
			if cause != "" && cause != vitals.NoWorkers {
				return fmt.Errorf("sending encoders to other gateways: %s", cause)
			}
		}
	}
	return nil
}
