package devnet

import (
	"context"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// winsShown keeps a network that is left running from filling the terminal.
const winsShown = 5

// watch tells of wins and of nodes that end, until ctx ends. A node is not
// restarted: killing one is how a user sees the others carry on.
func watch(ctx context.Context, c *cluster.Cluster, tell func(Event)) {
	exitLogged, wins := map[*cluster.Node]bool{}, 0
	var before map[proof.Key]*tombolav1.Worker
	for {
		for _, n := range c.Nodes() {
			if !n.Running() && !exitLogged[n] && ctx.Err() == nil {
				exitLogged[n] = true
				tell(notice("%s ended (%s). To start it again: %s %s --config %s", n.Name, n.Process().State(), shellWord(c.Binary), n.Role.Command(), shellWord(n.ConfigFile())))
			}
		}
		if wins < winsShown {
			if now := workerRecords(ctx, c); now != nil {
				for _, n := range c.Workers {
					if old, w := before[n.Key], now[n.Key]; old != nil && w.GetWon() > old.Won {
						wins++
						tell(Win{Event: "win", Worker: n.Name, Operator: w.Operator, Amount: w.Won - old.Won})
					}
				}
				before = now
			}
			if wins >= winsShown {
				tell(notice("Later wins show in the status command."))
			}
		}
		if !pace.Sleep(ctx, time.Second) {
			return
		}
	}
}

// workerRecords returns nil while the ledger does not answer.
func workerRecords(ctx context.Context, c *cluster.Cluster) map[proof.Key]*tombolav1.Worker {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	state, err := c.Admin.Inspect(ctx, &tombolav1.InspectRequest{})
	if err != nil {
		return nil
	}
	byKey := map[proof.Key]*tombolav1.Worker{}
	for _, w := range state.Workers {
		byKey[proof.Key(w.Key)] = w
	}
	return byKey
}
