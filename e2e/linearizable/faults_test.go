package linearizable

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// outage is long enough for the other nodes to elect a leader and go on.
const outage = 1200 * time.Millisecond

// A fault gets the nodes with the leader first and the rest in random order. It leaves all of them running.
type fault struct {
	name string
	do   func(nodes []*cluster.Node) error
}

var faults = []fault{
	{"kill the leader", func(n []*cluster.Node) error { return restart(outage, nil, n[0]) }},
	{"kill all", func(n []*cluster.Node) error { return restart(0, nil, n...) }},
	{"pause the leader", func(n []*cluster.Node) error {
		n[0].Pause()
		time.Sleep(outage)
		n[0].Resume()
		return nil
	}},
	{"wipe the leader", func(n []*cluster.Node) error { return restart(0, wipe, n[0]) }},
	{"give the leader an old disk", func(n []*cluster.Node) error {
		err := copyDisk(n[0])
		time.Sleep(outage)
		return errors.Join(err, restart(0, rollBack, n[0]))
	}},
	{"wipe the only follower that is up to date", func(n []*cluster.Node) error { return loseWitness(n, wipe) }},
	{"give the only follower that is up to date an old disk", func(n []*cluster.Node) error {
		return errors.Join(copyDisk(n[1]), loseWitness(n, rollBack))
	}},
}

// loseWitness lets a bare majority commit, and then takes away its leader and one of its disks.
// Plain Raft would now elect a node that lacks those commits.
func loseWitness(nodes []*cluster.Node, lose func(*cluster.Node) error) error {
	majority := len(nodes)/2 + 1
	away, behind := append([]*cluster.Node{nodes[0]}, nodes[2:majority]...), nodes[majority:]
	kill(behind...)
	time.Sleep(outage)
	kill(away...)
	return errors.Join(restart(0, lose, nodes[1]), restart(0, nil, behind...), restart(2*outage, nil, away...))
}

func kill(nodes ...*cluster.Node) {
	for _, n := range nodes {
		n.Pause() // So that all stop at once.
	}
	for _, n := range nodes {
		n.Kill()
	}
}

func restart(after time.Duration, change func(*cluster.Node) error, nodes ...*cluster.Node) (err error) {
	kill(nodes...)
	time.Sleep(after)
	for _, n := range nodes {
		if change != nil {
			err = errors.Join(err, change(n))
		}
		err = errors.Join(err, n.Start())
	}
	return err
}

func wipe(n *cluster.Node) error {
	return errors.Join(os.RemoveAll(n.DataDir()), os.Mkdir(n.DataDir(), 0o700))
}

func copyDisk(n *cluster.Node) error {
	n.Pause()
	defer n.Resume()
	time.Sleep(50 * time.Millisecond) // Its threads stop as they leave the kernel.
	return os.CopyFS(n.DataDir()+".old", os.DirFS(n.DataDir()))
}

func rollBack(n *cluster.Node) error {
	return errors.Join(os.RemoveAll(n.DataDir()), os.Rename(n.DataDir()+".old", n.DataDir()))
}

// injectFaults makes every fault, so many times. All nodes recover from one before the next, so one disk is lost at a time.
func injectFaults(ctx context.Context, c *cluster.Cluster, times int, logf func(string, ...any)) error {
	for range times {
		for _, i := range rand.Perm(len(faults)) {
			time.Sleep(outage / 2)
			nodes, err := leaderFirst(ctx, c)
			if err != nil {
				return err
			}
			logf("%.1f s: %s (%s leads)", time.Since(start).Seconds(), faults[i].name, nodes[0].Name)
			err = faults[i].do(nodes)
			for _, n := range nodes {
				err = errors.Join(err, n.WaitReady(ctx))
			}
			if err != nil {
				return fmt.Errorf("%s: %w", faults[i].name, err)
			}
		}
	}
	return nil
}

func leaderFirst(ctx context.Context, c *cluster.Cluster) ([]*cluster.Node, error) {
	nodes := slices.Clone(c.Ledgers)
	for ctx.Err() == nil {
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		if status, err := c.Admin.Node(nodes[0].Link()).GetNode(ctx, &pb.GetNodeRequest{}); err == nil && status.Groups[0].Leading {
			return nodes, nil
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil, fmt.Errorf("no node leads: %w", ctx.Err())
}
