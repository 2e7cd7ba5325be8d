// Package devnet runs a whole network on one machine, to try Tombola or to work on it.
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/admin/api"
	"github.com/tombola-live/tombola/internal/admin/console"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

const (
	startTimeout = 2 * time.Minute
	// consolePort counts from the first. The API's follows it.
	consolePort = 26
)

// Each cell has so many of each kind of node.
const gateways, recorders, referees, workers = 3, 2, 1, 4

// Options say where and how a dev network runs.
type Options struct {
	Dir string
	// Engine, unless set, is the folder's; for a new one it is ffmpeg if that is installed.
	Engine string
	// FirstPort, unless set, is found.
	FirstPort int
	// Cells is how many have nodes of their own. Unless set, it is the folder's.
	Cells int
	Demo  bool
	// Tell is given each thing that the user should know, one at a time.
	Tell func(Event)
}

// Run starts or resumes the network in the folder, and stops all of it when ctx ends.
func Run(ctx context.Context, o Options) error {
	unlock, err := lock(o.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	// The file says that the network is up, so it must not outlast a run, even one that was killed.
	manifest := filepath.Join(o.Dir, "cluster.json")
	_ = os.Remove(manifest)
	defer os.Remove(manifest)

	c, err := open(o)
	if err != nil {
		return err
	}
	defer c.Close()
	err = serve(ctx, c, o, manifest)
	if ctx.Err() != nil {
		err = nil
	}
	if trouble := c.Stop(context.WithoutCancel(ctx)); trouble != nil && err == nil {
		o.Tell(notice("While stopping: %v", trouble))
	}
	return err
}

func serve(ctx context.Context, c *cluster.Cluster, o Options, manifest string) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()

	passOnSettings(c, os.Environ(), o.Tell)
	o.Tell(notice("Starting %d nodes in %s", len(c.Nodes()), o.Dir))
	if err := cluster.Start(starting, c.Ledgers...); err != nil {
		return err
	}
	if err := leaveOutGone(starting, c); err != nil {
		return err
	}
	if err := cluster.Start(starting, c.Cells...); err != nil {
		return err
	}
	// At each start, because ffmpeg may have been upgraded since the last.
	if err := c.ApproveEngine(starting); err != nil {
		return err
	}
	account, err := register(starting, c)
	if err != nil {
		return err
	}
	lastRun, err := describeDemo(starting, c)
	if err != nil {
		return err
	}
	if err := cluster.Start(starting, c.Gateways...); err != nil {
		return err
	}
	if err := cluster.Start(starting, slices.Concat(c.Ingests, c.Recorders, c.Referees, c.Workers)...); err != nil {
		return err
	}
	if o.Demo {
		background.Go(func() { broadcast(ctx, c, account) })
		background.Go(func() { boundDemoRecordings(ctx, c) })
		if err := onAir(starting, c, lastRun.Next); err != nil {
			return err
		}
	}
	consoleAddress, apiAddress := ownAddresses(o)
	server, access, err := openAPI(c, apiAddress)
	if err != nil {
		return err
	}
	background.Go(func() { server.Run(ctx) })
	if err := writeManifest(manifest, c, access); err != nil {
		return err
	}
	view, err := openConsole(c, consoleAddress)
	if err != nil {
		return err
	}
	background.Go(func() { view.Run(ctx) })
	o.Tell(ready(c, account, o, view.Link(), access.URL))
	watch(ctx, c, o.Tell)
	return nil
}

// ownAddresses returns where the console and the API listen. Without --port, any free port will do.
func ownAddresses(o Options) (console, api string) {
	const host = "127.0.0.1:"
	if o.FirstPort == 0 {
		return host + "0", host + "0"
	}
	return host + strconv.Itoa(o.FirstPort+consolePort), host + strconv.Itoa(o.FirstPort+consolePort+1)
}

func openConsole(c *cluster.Cluster, address string) (*console.Console, error) {
	admin, err := identity.Load(c.AdminKey())
	if err != nil {
		return nil, err
	}
	return console.Open(console.Config{Network: c.Network, Admin: admin, Listen: address, Moderator: api.Tokens(c.Tokens()).Moderator})
}

func lock(dir string) (unlock func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		folder.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("a network is already running in %s; stop it, or name another folder with --dir", dir)
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return func() { folder.Close() }, nil
}

func open(o Options) (*cluster.Cluster, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if !cluster.Exists(o.Dir) {
		return cluster.Create(o.Dir, binary, spec(o))
	}
	c, err := cluster.Open(o.Dir, binary)
	switch {
	case err != nil:
		return nil, err
	case o.Engine != "" && o.Engine != c.Network.Engine:
		return nil, fmt.Errorf("the network in %s was created for the %s engine; leave out --engine, or name another folder", o.Dir, c.Network.Engine)
	case o.FirstPort != 0 && o.FirstPort != c.Ledgers[0].Port:
		return nil, fmt.Errorf("the network in %s was created with ports from %d; leave out --port, or name another folder", o.Dir, c.Ledgers[0].Port)
	case o.Cells != 0 && o.Cells != len(c.CellNumbers()):
		return nil, fmt.Errorf("the network in %s was created with %d cells on nodes of their own; leave out --cells, or name another folder", o.Dir, len(c.CellNumbers()))
	}
	return c, nil
}

func spec(o Options) cluster.Spec {
	installed := engine.Builtin
	if _, err := exec.LookPath("ffmpeg"); err == nil {
		installed = engine.FFmpeg
	}
	// Books are drawn within half a minute, and so small that the demo uses each up: an unused end would be void.
	rules := money.DefaultRules()
	rules.RoundMs, rules.BookJobs, rules.BookRounds, rules.UnlockRounds = 1000, 12, 30, 60
	// Probation runs every job twice, which two cores can afford only briefly.
	rules.ProbationJobs = 4
	// The workers share this machine's cores.
	cells := max(o.Cells, 1)
	cores := (runtime.GOMAXPROCS(0) + cells*workers - 1) / (cells * workers)
	// With --port, only these nodes come before the console and the API.
	first := map[cluster.Role]int{cluster.Ledger: 3, cluster.Gateway: gateways, cluster.Referee: referees, cluster.Worker: workers}
	next := o.FirstPort + consolePort + 2
	placeLast := func(n *cluster.Node) {
		if o.FirstPort != 0 && n.Index >= first[n.Role] {
			n.Port, next = next, next+n.Role.Ports()
		}
		n.WHIP = n.Role == cluster.Ingest
	}
	return cluster.Spec{
		Ledgers: 3, Cells: o.Cells, Gateways: cells * gateways, Ingests: 2, Recorders: cells * recorders, Referees: cells * referees, Workers: cells * workers,
		Engine: cmp.Or(o.Engine, installed), Rules: rules,
		Host: "127.0.0.1", FirstPort: o.FirstPort, Customize: placeLast,
		Settings: map[cluster.Role]cluster.Settings{cluster.Worker: {"slots": cores}, cluster.Gateway: {"restream_networks": []string{"127.0.0.0/8", "::1"}}},
	}
}
