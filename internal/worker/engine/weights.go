package engine

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// The kernel gives each thread the same share of a full machine, but a segment ends with its heaviest. So a lighter thread
// has its priority lowered until its share is as much smaller as its work. That needs no privilege, since none is raised again.

// loads has about the thousandths of a core that a process's threads take, by the names that ffmpeg gives them from version 7.
type loads map[string]float64

func (l loads) heaviest() float64 { return slices.Max(slices.Collect(maps.Values(l))) }

// loads estimates those of a process. Before version 7, one thread does it all.
func (r *recipe) loads(decodes bool, profiles []proof.Profile, renditions []int) loads {
	load := func(each float64, s size, frameRate int) float64 {
		return 40 + each*float64(s.pixelRate(frameRate))/1e6
	}
	l, source := loads{}, size{r.picture.Width, r.picture.Height}
	if decodes {
		l["dec0"], l["fc0"] = load(4.4, source, r.frameRate), load(3, source, r.frameRate)
	}
	for output, i := range renditions {
		l[fmt.Sprint("enc", output)] = load(9.2, r.size(profiles[i].Height), r.rate(profiles[i]))
	}
	if r.layout == oneProcess {
		return l
	}
	var all float64
	for _, part := range l {
		all += part
	}
	return loads{"": all}
}

// A balance remembers the heaviest thread of late. That one keeps the worker's own priority, so other programs gain nothing on it.
type balance struct {
	mu       sync.Mutex
	heaviest float64
	at       time.Time
}

// weigh sets the niceness of a job's stages. A rerun is late already, so it is held only against its own heaviest thread.
func (b *balance) weigh(stages []stage, rerun bool) {
	const halfLife = 30 * time.Second
	var heaviest float64
	for _, s := range stages {
		heaviest = max(heaviest, s.loads.heaviest())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heaviest, b.at = max(heaviest, b.heaviest*math.Exp2(-time.Since(b.at).Seconds()/halfLife.Seconds())), time.Now()
	if !rerun {
		heaviest = b.heaviest
	}
	for i := range stages {
		s := &stages[i]
		s.niceness = map[string]int{"": niceness(s.loads.heaviest(), heaviest)}
		for name, load := range s.loads {
			s.niceness[name] = niceness(load, heaviest)
		}
	}
}

// niceness returns the steps of nice(2) for a load. Each takes a fifth off a thread's share.
func niceness(load, heaviest float64) int {
	const most = 10
	return min(int(math.Round(math.Log(heaviest/load)/math.Log(1.25))), most)
}
