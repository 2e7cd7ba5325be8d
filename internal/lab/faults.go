package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// recoveryTimeout is how long a ledger node that lost its disk may take to catch up.
const recoveryTimeout = 2 * time.Minute

// ErrFault marks a run that was played and recorded to its end, though a fault could not be made or undone as planned.
var ErrFault = errors.New("a fault went wrong")

// injectFaults makes the plan's faults on this host's nodes, and returns once all are undone. One that fails stops no other.
func (h *Host) injectFaults(ctx context.Context) error {
	var faults errgroup.Group
	// The promises hold while one ledger disk is lost at a time.
	var ledgerDisk sync.Mutex
	for _, f := range h.Plan.Faults {
		if !h.clock.Sleep(ctx, f.At) {
			break
		}
		if f.Do == scenario.Cut {
			faults.Go(func() error { return h.cut(ctx, f) })
			continue
		}
		if f.Do == scenario.LoseCell {
			faults.Go(func() error { return h.loseCell(ctx, f) })
			continue
		}
		if f.Do == scenario.Finalize {
			faults.Go(func() error { return h.finalize(ctx) })
			continue
		}
		for _, name := range f.Nodes {
			faults.Go(func() error {
				if name == scenario.Store {
					return h.breakStore(ctx, f)
				}
				if name == scenario.MoneyLeader {
					name = h.moneyLeader(ctx)
				}
				n := h.nodes[name]
				if n == nil {
					return nil
				}
				losesDisk := (n.Role == cluster.Ledger || n.Role == cluster.Cell) && (f.Do == scenario.Wipe || f.Do == scenario.OldDisk)
				if losesDisk {
					ledgerDisk.Lock()
					defer ledgerDisk.Unlock()
				}
				if err := h.fault(ctx, n, f); err != nil {
					return fmt.Errorf("%s %s at %s: %w", f.Do, name, f.At, err)
				}
				if losesDisk && h.simulated != nil {
					return h.simulated.awaitReady(ctx, n.Name)
				} else if losesDisk {
					return awaitRecovery(ctx, n)
				}
				return nil
			})
		}
	}
	return faults.Wait()
}

// awaitRecovery outlasts other faults on the node.
func awaitRecovery(ctx context.Context, n *node) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for n.Ready(ctx) != nil {
		if !pace.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%s did not recover from its lost disk: %w; see %s", n.Name, ctx.Err(), n.LogFile())
		}
	}
	return nil
}

func (h *Host) fault(ctx context.Context, n *node, f scenario.Fault) (err error) {
	n.faulted.Lock()
	defer n.faulted.Unlock()
	if h.simulated == nil && h.noteCrash(n) {
		return nil
	}
	if f.Do == scenario.Upgrade || f.Do == scenario.Downgrade {
		n.Binary, f.Do = h.programFor(n, f.Do), scenario.Stop
	}
	e := &record.Fault{Node: n.Name, Do: string(f.Do), Began: h.clock.Now()}
	if n.Role == cluster.Ledger || n.Role == cluster.Cell || n.Role == cluster.Gateway || n.Role == cluster.Recorder {
		slog.Info("fault", "do", f.Do, "node", n.Name, "at", e.Began.Round(time.Millisecond), "for", f.For.Round(time.Millisecond))
	}
	wait := func() { h.clock.Sleep(ctx, e.Began+f.For) }
	defer func() {
		e.Ended = h.clock.Now()
		h.record.Write(e)
	}()
	if h.simulated != nil && f.Do != scenario.CutOff {
		return h.simulated.fault(n.Node, f, wait)
	}
	switch f.Do {
	case scenario.Pause:
		n.Pause()
		defer n.Resume()
		if h.Plan.RunsFFmpeg() {
			defer freezeChildren(n.Process().PID())()
		}
		wait()
		return nil
	case scenario.MuteGroup:
		return h.mute(n.Node, strconv.Itoa(f.RaftGroup), wait)
	case scenario.HideMoney:
		return h.mute(n.Node, moneyCalls, wait)
	case scenario.CutOff:
		return h.drop(ctx, record.Cut{Nodes: []string{n.Name}}, wait)
	case scenario.OldDisk:
		return rollBack(n.Node, wait)
	case scenario.Stop:
		if err = n.Stop(ctx); err != nil && terminated(n.Process()) {
			err = nil
		}
	case scenario.Wipe:
		n.Kill()
		err = errors.Join(os.RemoveAll(n.DataDir()), os.Mkdir(n.DataDir(), 0o700))
	case scenario.WrongClock:
		n.Kill()
		n.Env = append(n.Env, fmt.Sprint(skewVariable, "=", int64(f.Skew.Seconds())))
		if n.Binary = filepath.Join(h.Dir, faultBuildDir, "tombola"); n.Args != nil {
			n.Binary += "-lab"
		}
	case scenario.Kill:
		n.Kill()
	}
	wait()
	return errors.Join(err, n.Start())
}

// terminated reports whether SIGTERM itself ended a process, as it does one that another fault has only just started.
func terminated(p *cluster.Process) bool {
	status, ok := p.State().Sys().(syscall.WaitStatus)
	return ok && status.Signaled() && status.Signal() == syscall.SIGTERM
}

// rollBack copies a node's disk as a crash would leave it, lets the node run on, and then restarts it from the copy.
func rollBack(n *cluster.Node, wait func()) error {
	old := n.DataDir() + ".old"
	if err := os.MkdirAll(n.DataDir(), 0o700); err != nil {
		return err
	}
	n.Pause()
	time.Sleep(20 * time.Millisecond) // Its threads stop as they leave the kernel.
	err := os.CopyFS(old, os.DirFS(n.DataDir()))
	n.Resume()
	if err != nil {
		return err
	}
	wait()
	n.Kill()
	return errors.Join(os.RemoveAll(n.DataDir()), os.Rename(old, n.DataDir()), n.Start())
}

// moneyLeader returns the ledger node that serves a linearizable read, or "" if none does.
// With several hosts each asks only once, or a late one would hit the next leader too.
func (h *Host) moneyLeader(ctx context.Context) string {
	for tries := 0; tries == 0 || tries < 20 && len(h.Hosts) == 0; tries++ {
		if name := h.askForLeader(ctx); name != "" {
			return name
		}
	}
	slog.Info("no node of this host leads the money group")
	return ""
}

func (h *Host) askForLeader(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	leaders := make(chan string, len(h.Cluster.Ledgers))
	for _, n := range h.local(h.Cluster.Ledgers) {
		go func() {
			if _, err := h.Cluster.Admin.Node(n.Link()).GetAccount(ctx, &tombolav1.GetAccountRequest{Account: h.Plan.Accounts[0].Name}); err == nil {
				leaders <- n.Name
			}
		}()
	}
	select {
	case name := <-leaders:
		return name
	case <-ctx.Done():
		return ""
	}
}

// noteCrashes records the nodes that have ended without a fault.
func (h *Host) noteCrashes() {
	for _, n := range h.nodes {
		if n.faulted.TryLock() {
			h.noteCrash(n)
			n.faulted.Unlock()
		}
	}
}

func (h *Host) noteCrash(n *node) bool {
	if !n.crashed && !n.Running() && !n.handedOver() {
		n.crashed = true
		h.record.Write(&record.Fault{Node: n.Name, Do: record.Crash, Began: h.clock.Now(), Ended: record.Never})
		slog.Error("a node ended by itself", "node", n.Name, "state", n.Process().State(), "log", n.LogFile(), "tail", n.LogTail(3))
	}
	return n.crashed
}

// handedOver reports whether a node that has ended is an ingest process that left its ports to a successor.
func (n *node) handedOver() bool {
	return n.Role == cluster.Ingest && n.Process().State().Success() && n.Ready(context.Background()) == nil
}
