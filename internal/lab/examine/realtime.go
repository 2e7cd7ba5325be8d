package examine

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// InRealTime runs so many continuous ladders of each clip side by side, each fed at the pace of a live stream.
// It returns the cores that one ladder of each clip takes.
func InRealTime(
	ctx context.Context, cores Cores, clips map[scenario.Clip]*footage.Clip, counts map[scenario.Clip]int, length time.Duration,
) (map[scenario.Clip]float64, error) {
	var ladders []scenario.Clip
	inputs := map[scenario.Clip][]byte{}
	for name, count := range counts {
		for range count {
			ladders = append(ladders, name)
		}
		for i := range uint64(length / scenario.VideoPeriod) {
			inputs[name] = append(inputs[name], footage.Whole(footage.Stream{Clip: clips[name]}.Segment(i))...)
		}
	}
	used := make([]time.Duration, len(ladders))
	group, ctx := errgroup.WithContext(ctx)
	for i, name := range ladders {
		group.Go(func() (err error) {
			// Real channels do not have their keyframes at the same moment.
			pace.Sleep(ctx, scenario.VideoPeriod*time.Duration(i)/time.Duration(len(ladders)))
			args := append([]string{"-re"}, plainArgs(name, proof.DefaultLadder())...)
			_, used[i], err = cores.time(ctx, footage.Command(ctx, inputs[name], args...))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("run ffmpeg in real time: %w", err)
	}
	costs := map[scenario.Clip]float64{}
	for i, name := range ladders {
		costs[name] += used[i].Seconds() / length.Seconds() / float64(counts[name])
	}
	return costs, nil
}
