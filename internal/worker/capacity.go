package worker

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// usableShare of the cores is offered. The rest is for links, hashes and the unevenness of video.
	usableShare = 0.9
	// meterWindow is how many of the latest attempts set the capacity.
	meterWindow = 24
	// An attempt that is cancelled counts once it has made this much. Less would be mostly the engine's start.
	leastMeasuredMs = 500
	// An attempt counts as at most outlierFactor dearer or cheaper than the median one.
	outlierFactor = 3.0
	// The ratio of used to stated CPU stays within this factor of 1, so even an engine that costs nothing has a capacity.
	ratioLimit = 32.0
)

// A meter turns cores into capacity, by what attempts have really used for each unit of their stated cost.
type meter struct {
	cores   int
	samples []sample
}

// A sample has the stated CPU time of an attempt, in seconds, and how many times that it used.
type sample struct{ stated, ratio float64 }

// observe takes an attempt that made that much of all of its outputs.
func (m *meter) observe(cost work.CPU, media, used time.Duration) {
	stated := float64(cost) / float64(work.Core) * media.Seconds()
	if len(m.samples) == meterWindow {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
	m.samples = append(m.samples, sample{stated, used.Seconds() / stated})
}

func (m *meter) capacity() work.CPU {
	return work.CPU(float64(m.cores) * usableShare * float64(work.Core) / m.ratio())
}

func (m *meter) ratio() float64 {
	if len(m.samples) == 0 {
		return 1
	}
	// Until there are three samples, the nominal ratio stands in for the rest, so the first cannot set the median.
	ratios := append(make([]float64, 0, meterWindow), 1, 1, 1)[:max(3-len(m.samples), 0)]
	for _, s := range m.samples {
		ratios = append(ratios, s.ratio)
	}
	slices.Sort(ratios)
	median := within(ratios[len(ratios)/2], 1, ratioLimit)
	var stated, used float64
	for _, s := range m.samples {
		stated, used = stated+s.stated, used+s.stated*within(s.ratio, median, outlierFactor)
	}
	return within(used/stated, 1, ratioLimit)
}

// within keeps x within a factor of the centre.
func within(x, centre, factor float64) float64 { return min(max(x, centre/factor), centre*factor) }
