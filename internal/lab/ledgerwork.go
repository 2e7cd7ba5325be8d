package lab

import (
	"context"
	"regexp"
	"strconv"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/record"
)

var ledgerCountLines = regexp.MustCompile(`(?m)^tombola_ledger_(?:calls_total\{.*method="(\w+)"\}|(evidence_bytes)_total) (\S+)$`)

// meterLedger records what a ledger node has counted from the start of the warm-up to the end of the load. Of one that restarted, it has only the last life.
func (h *Host) meterLedger(ctx context.Context, node *cluster.Node) {
	read := func(at record.Time) map[string]uint64 {
		if !h.clock.Sleep(ctx, at) {
			return nil
		}
		metrics, _ := get(ctx, node.OpsURL()+"/metrics") // A node with a fault is left out.
		return parseLedgerCounts(metrics)
	}
	process, first := node.Process(), read(-h.Plan.Warmup)
	for name, count := range read(h.Plan.Duration) {
		if node.Process() == process {
			count -= first[name]
		}
		if count > 0 {
			h.record.Write(&record.LedgerCount{Name: name, Count: count})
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
