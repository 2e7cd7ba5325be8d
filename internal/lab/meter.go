package lab

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// meter records what the operating system says of each process, at the edge of each window.
func (h *Host) meter(ctx context.Context, audiences []*cluster.Process) {
	type name struct{ role, node string }
	processes := map[name][]*cluster.Process{{"audience", fmt.Sprint("host-", h.Index)}: audiences}
	window := scenario.Seconds(h.Plan.WindowS)
	for at := -h.Plan.Warmup / window * window; h.clock.Sleep(ctx, min(at, h.Plan.Duration)); at += window {
		for _, n := range h.nodes {
			key := name{string(n.Role), n.Name}
			if n.Args != nil {
				key = name{"worker", fmt.Sprint("host-", h.Index)}
			}
			if p := n.Process(); !slices.Contains(processes[key], p) {
				processes[key] = append(processes[key], p)
			}
		}
		for key, list := range processes {
			e := &record.Usage{Role: key.role, Node: key.node, At: h.clock.Now()}
			for _, p := range list {
				addUsage(e, p)
			}
			h.record.Write(e)
		}
		if h.noteCrashes(); at >= h.Plan.Duration {
			return
		}
	}
}

func addUsage(e *record.Usage, p *cluster.Process) {
	if p.State() == nil {
		if proc, err := procfs.NewProc(p.PID()); err == nil {
			stat, statErr := proc.Stat()
			status, statusErr := proc.NewStatus()
			if statErr == nil && statusErr == nil {
				stat.UTime, stat.STime = stat.UTime+uint(stat.CUTime), stat.STime+uint(stat.CSTime) // A worker's ffmpeg.
				e.CPU += scenario.Seconds(stat.CPUTime())
				e.RSSBytes += status.VmRSS
				e.PeakRSS = max(e.PeakRSS, status.VmHWM)
				return
			}
		}
		<-p.Done() // Only a process that has ended has no entry.
	}
	e.CPU += p.State().UserTime() + p.State().SystemTime()
}

// profile samples this host's first gateway and its ledger nodes, over the middle of the load.
func (h *Host) profile(ctx context.Context) error {
	length := max(time.Second, min(30*time.Second, h.Plan.Duration/2))
	if h.Profiles == "" || !h.clock.Sleep(ctx, (h.Plan.Duration-length)/2) {
		return nil
	}
	if err := os.MkdirAll(h.Profiles, 0o755); err != nil {
		return err
	}
	first := func(nodes []*cluster.Node) []*cluster.Node { return nodes[:min(1, len(nodes))] }
	var downloads sync.WaitGroup
	for _, n := range slices.Concat(first(h.local(h.Cluster.Gateways)), first(h.Cluster.Ingests), h.local(h.Cluster.Ledgers), first(h.Cluster.Recorders), first(h.local(h.Cluster.Workers))) {
		downloads.Go(func() {
			for _, file := range [][2]string{
				{fmt.Sprint("/debug/pprof/profile?seconds=", int(length.Seconds())), ".cpu.pprof"},
				{"/debug/pprof/heap", ".heap.pprof"},
				{"/metrics", ".metrics"},
			} {
				if err := download(ctx, n.OpsURL()+file[0], filepath.Join(h.Profiles, n.Name+file[1])); err != nil {
					slog.Warn("no profile", "node", n.Name, "error", err)
				}
			}
		})
	}
	downloads.Wait()
	return nil
}

func download(ctx context.Context, url, path string) error {
	body, err := get(ctx, url)
	if err != nil {
		return err
	}
	return os.WriteFile(path, body, 0o644)
}

func get(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
