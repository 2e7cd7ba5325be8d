package worker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// usableShare of the cores is offered. The rest is for this process, which the meter does not see. The fleet's slack is kept by its gateways.
	usableShare = 0.95
	// meterWindow is how many of the latest attempts set the capacity, if they are alike. Light ones make it longer, up to mostSamples.
	meterWindow, mostSamples = 24, 512
	// heaviestSample is about the default ladder from 1080p60, so that no one attempt outweighs the rest.
	heaviestSample = 2.5
	// An attempt counts once it has made this much. Less would be mostly the engine's start.
	leastMeasured = 500 * time.Millisecond
	// An attempt counts as at most outlierFactor more expensive or cheaper than the median one.
	outlierFactor = 3.0
	// The ratio of used to stated CPU stays within this factor of 1, so even an engine that costs nothing has a capacity.
	ratioLimit = 32.0
	// A trimmed attempt is mostly its start and its decoding, and says little of what a whole ladder takes. So attempts may raise
	// the capacity only as far as the widest would fill every core. That bound doubles in each ladderHalfLife with none so wide.
	ladderHalfLife = 5 * time.Minute
)

// A meter turns cores into capacity, by what attempts have really used for each unit of their stated cost.
type meter struct {
	cores int
	all   series
	// ladders has the latest attempts of three renditions or more, and then those of two. The last of each ended at that time.
	ladders [2]struct {
		series
		at time.Time
	}
	// leastRatio is the bound that they set.
	leastRatio float64
}

// A series has the latest samples, oldest first.
type series []sample

// A sample has how many times its stated CPU an attempt used. Its weight is that stated time, in seconds.
type sample struct{ weight, ratio float64 }

// observe takes an attempt that made that much of each of its renditions. The capacity must hold for whole ladders
// even while gateways trim them, since they stop trimming on its word.
func (m *meter) observe(now time.Time, renditions int, cost work.CPU, media, used time.Duration) {
	if media < leastMeasured {
		return
	}
	stated := float64(cost) / float64(work.Core) * media.Seconds()
	s := sample{min(stated, heaviestSample), used.Seconds() / stated}
	if m.all = m.all.with(s); renditions > 1 {
		l := &m.ladders[max(3-renditions, 0)]
		l.series, l.at = l.with(s), now
	}
	// Two renditions are a whole ladder only as far as wider ones have faded.
	unexplained := 1.0
	m.leastRatio = 0
	for _, l := range m.ladders {
		fresh := math.Exp2(-now.Sub(l.at).Seconds() / ladderHalfLife.Seconds())
		m.leastRatio, unexplained = max(m.leastRatio, unexplained*fresh*usableShare*l.ratio()), 1-fresh
	}
}

func (ss series) with(s sample) series {
	ss = append(ss, s)
	for len(ss) > mostSamples || worth(ss[1:]) > meterWindow-0.5 {
		ss = slices.Delete(ss, 0, 1)
	}
	return ss
}

// worth is how many samples of one weight would say as much as these. Light ones add little, so they push few out.
func worth(samples []sample) float64 {
	var sum, squares float64
	for _, s := range samples {
		sum, squares = sum+s.weight, squares+s.weight*s.weight
	}
	return sum * sum / max(squares, math.SmallestNonzeroFloat64)
}

func (m *meter) capacity() work.CPU {
	return work.CPU(float64(m.cores) * usableShare * float64(work.Core) / max(m.all.ratio(), m.leastRatio))
}

func (ss series) ratio() float64 {
	if len(ss) == 0 {
		return 1
	}
	var total, used float64
	for _, s := range ss {
		total += s.weight
	}
	median := within(ss.median(total), 1, ratioLimit)
	for _, s := range ss {
		used += s.weight * within(s.ratio, median, outlierFactor)
	}
	return within(used/total, 1, ratioLimit)
}

// median goes by weight. Until there are three samples, the nominal ratio stands in for the rest, so the first cannot set it.
func (ss series) median(total float64) float64 {
	count := len(ss)
	nominal := sample{total / float64(count) * float64(max(3-count, 0)), 1}
	sorted := append(slices.Clone(ss), nominal)
	slices.SortFunc(sorted, func(a, b sample) int { return cmp.Compare(a.ratio, b.ratio) })
	half := (total + nominal.weight) / 2
	for half -= sorted[0].weight; half >= 0; half -= sorted[0].weight {
		sorted = sorted[1:]
	}
	return sorted[0].ratio
}

// within keeps x within a factor of the centre.
func within(x, centre, factor float64) float64 { return min(max(x, centre/factor), centre*factor) }
