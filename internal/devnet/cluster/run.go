package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const stopGrace = 30 * time.Second

// Start starts the node's process, and does not wait for it to be ready.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil && n.process.State() == nil {
		return fmt.Errorf("%s is already running", n.Name)
	}
	args := n.Args
	if args == nil {
		args = []string{n.Role.Command(), "--config", n.ConfigFile()}
	}
	args = slices.Concat(n.Launcher, []string{cmp.Or(n.Binary, n.cluster.Binary)}, args)
	cmd := exec.Command(args[0], args[1:]...)
	// Overrides that were meant for one node would send all of them to one port or disk.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "TOMBOLA_") && !strings.HasPrefix(v, "TOMBOLA_LOG_")
	})
	cmd.Env = append(cmd.Env, n.Env...)
	cmd.SysProcAttr = n.SysProcAttr
	process, err := Spawn(cmd, n.LogFile())
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process = process
	return nil
}

// Process returns the node's latest process, or nil if it was never started.
func (n *Node) Process() *Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool {
	p := n.Process()
	return p != nil && p.State() == nil
}

// Kill ends the node as a crash would.
func (n *Node) Kill() {
	if p := n.Process(); p != nil {
		p.Kill()
	}
}

// Resume wakes a paused node.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

func (n *Node) signal(signal syscall.Signal) {
	if p := n.Process(); p != nil {
		p.Signal(signal)
	}
}

// Stop lets the node drain, and kills it if ctx ends first.
func (n *Node) Stop(ctx context.Context) error {
	if p := n.Process(); p != nil {
		if err := p.Stop(ctx, stopGrace); err != nil {
			return fmt.Errorf("%s: %w; see %s", n.Name, err, n.LogFile())
		}
	}
	return nil
}

// Restart stops the node, starts it and waits until it is ready.
func (n *Node) Restart(ctx context.Context) error {
	if err := n.Stop(ctx); err != nil {
		return err
	}
	return Start(ctx, n)
}

// WaitReady returns once the node answers /readyz, which it may do from another host.
// It fails at once if the node's process ends.
func (n *Node) WaitReady(ctx context.Context) error {
	var ended <-chan struct{}
	p := n.Process()
	if p != nil {
		ended = p.Done()
	}
	var cause error
	for wait := 10 * time.Millisecond; ; wait = min(2*wait, 200*time.Millisecond) {
		err := n.Ready(ctx)
		if err == nil {
			return nil
		}
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		select {
		case <-ended:
			return fmt.Errorf("%s ended (%s). The end of %s:\n%s", n.Name, p.State(), n.LogFile(), n.LogTail(5))
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w. The end of %s:\n%s", n.Name, cause, n.LogFile(), n.LogTail(5))
		case <-time.After(wait):
		}
	}
}

var probes = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Ready asks the node once whether it can serve.
func (n *Node) Ready(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.OpsURL()+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := probes.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		cause, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return errors.New(string(bytes.TrimSpace(cause)))
	}
	return nil
}

// LogTail returns the last lines of the node's log.
func (n *Node) LogTail(lines int) string {
	text, _ := os.ReadFile(n.LogFile())
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

// Start starts the nodes and waits until all are ready.
func Start(ctx context.Context, nodes ...*Node) error {
	for _, n := range nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	return each(ctx, nodes, func(ctx context.Context, n *Node) error { return n.WaitReady(ctx) })
}

// Stop drains the nodes, all at once.
func Stop(ctx context.Context, nodes ...*Node) error {
	errs := make([]error, len(nodes))
	var stopping sync.WaitGroup
	for i, n := range nodes {
		stopping.Go(func() { errs[i] = n.Stop(ctx) })
	}
	stopping.Wait()
	return errors.Join(errs...)
}

// Stop drains every node, each before those that it relies on.
func (c *Cluster) Stop(ctx context.Context) error {
	return errors.Join(
		Stop(ctx, c.Ingests...),
		Stop(ctx, c.Gateways...),
		Stop(ctx, slices.Concat(c.Workers, c.Referees, c.Recorders)...),
		Stop(ctx, c.Cells...),
		Stop(ctx, c.Ledgers...),
	)
}

// Close kills what still runs. The files stay.
func (c *Cluster) Close() {
	for _, n := range c.Nodes() {
		n.signal(syscall.SIGKILL)
	}
	for _, n := range c.Nodes() {
		n.Kill()
	}
	c.Admin.Close()
}
