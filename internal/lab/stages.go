package lab

import (
	"context"
	"regexp"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

var stageLines = regexp.MustCompile(`tombola_gateway_stage_seconds_sum\{stage="(\w+)"\} (\S+)\ntombola_gateway_stage_seconds_count\S+ (\S+)`)

// meterStages records what a gateway's own stages grew by during the load. Of one that restarted, it has only the last life.
func (h *Host) meterStages(ctx context.Context, gateway *cluster.Node) {
	read := func(at record.Time) map[string]record.Stage {
		if !h.clock.Sleep(ctx, at) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		metrics, _ := get(ctx, gateway.OpsURL()+"/metrics") // A gateway with a fault is left out.
		return parseStages(metrics)
	}
	first := read(0)
	for name, stage := range read(h.Plan.Duration) {
		if before := first[name]; before.Segments <= stage.Segments && before.Took <= stage.Took {
			stage.Segments, stage.Took = stage.Segments-before.Segments, stage.Took-before.Took
		}
		if stage.Segments > 0 {
			h.record.Write(&stage)
		}
	}
}

func parseStages(metrics []byte) map[string]record.Stage {
	stages := map[string]record.Stage{}
	for _, match := range stageLines.FindAllStringSubmatch(string(metrics), -1) {
		seconds, _ := strconv.ParseFloat(match[2], 64)
		count, _ := strconv.ParseFloat(match[3], 64)
		stages[match[1]] = record.Stage{Name: match[1], Segments: uint64(count), Took: scenario.Seconds(seconds)}
	}
	return stages
}
