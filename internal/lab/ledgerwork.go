package lab

import (
	"context"
	"regexp"
	"strconv"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

var ledgerCountLines = regexp.MustCompile(`(?m)^tombola_ledger_(?:calls_total\{.*method="(\w+)"\}|(evidence_bytes)_total) (\S+)$`)

// meterLedger records what a ledger node counts from the start of the warm-up to the end of the load. One that is killed loses at most a window's counts.
func (h *Host) meterLedger(ctx context.Context, node *cluster.Node) {
	var process *cluster.Process
	var last map[string]uint64
	for at := -h.Plan.Warmup; h.clock.Sleep(ctx, min(at, h.Plan.Duration)); at += scenario.Seconds(h.Plan.WindowS) {
		running := node.Process()
		if metrics, err := get(ctx, node.OpsURL()+"/metrics"); err == nil && running == node.Process() {
			counts := parseLedgerCounts(metrics)
			if process == nil {
				last = counts
			} else if running != process {
				last = nil
			}
			h.recordGrowth(last, counts)
			process, last = running, counts
		}
		if at >= h.Plan.Duration {
			return
		}
	}
}

func (h *Host) recordGrowth(before, after map[string]uint64) {
	for name, count := range after {
		if count > before[name] {
			h.record.Write(&record.LedgerCount{Name: name, Count: count - before[name]})
		}
	}
}

// parseLedgerCounts adds up each method's calls, whatever their answers were.
func parseLedgerCounts(metrics []byte) map[string]uint64 {
	counts := map[string]uint64{}
	for _, match := range ledgerCountLines.FindAllStringSubmatch(string(metrics), -1) {
		count, _ := strconv.ParseFloat(match[3], 64)
		counts[match[1]+match[2]] += uint64(count)
	}
	return counts
}
