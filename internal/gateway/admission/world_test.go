package admission_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

const (
	segmentTime = 2 * time.Second
	sourceBytes = 1_500_000
	// keep makes a channel cost 30 MB of memory.
	keep = 40 * time.Second
	// These are about as on real processes.
	refusedCost, retryCost, givesUpAfter = 0.2, 1.2, 700 * time.Millisecond
)

var ladder = admission.Segment{Duration: segmentTime, Work: 1, LeastWork: 0.15, LeastShare: 0.1}

// These are a channel's work and its renditions' bytes at each level.
var workAt, bytesAt = [3]float64{1, 0.55, 0.15}, [3]float64{1, 0.45, 0.1}

// A world is a gateway that is short of one resource. Work queues for it, and a trim or a refusal takes effect at its channel's next segment.
type world struct {
	*admission.Controller
	now   time.Time
	short admission.Resource
	// capacity is in whole channels, and stated is what the estimate says. backlog is in channel-seconds.
	capacity, stated, backlog float64
	// hiccup is a delay that has nothing to do with the load.
	hiccup     time.Duration
	worstDelay time.Duration
	// lags says that the backlog shows in how late the gateway reads its messages.
	lags bool
	// retries says that a refused channel's sender and viewers still cost refusedCost, and that all cost retryCost times as much while callers give up.
	retries  bool
	noise    *rand.Rand
	channels []*channel
	// busy has a value for each reading.
	busy []float64
	// share is what the controller last said that it can afford.
	share float64
}

type channel struct {
	admission.Channel
	bytes int
	level admission.Level
	// trim is the level that the scheduler would give it, and listed counts the segments that its playlist shows.
	trim     admission.Level
	listed   int
	newcomer bool
	// elsewhere says that it uses other workers than those that are short.
	elsewhere bool
	// heard is when its playlist group last had a segment of it.
	admitted, heard, due time.Time
	// lacking counts the segments that were not whole, refused those that had nothing, and changes the changes of level.
	lacking, refused, changes int
}

// unit is what a whole channel costs.
var unit = admission.Load{1, 0.5e-3 + 2.5e-9*sourceBytes/2, 4 * sourceBytes / 2, sourceBytes / 2 * keep.Seconds()}

// newWorld has an exact estimate of the fleet and of memory, and low ones of CPU and the link.
func newWorld(short admission.Resource, capacity float64) *world {
	w := &world{Controller: admission.New(keep), now: time.Unix(1e9, 0), short: short, noise: rand.New(rand.NewPCG(1, uint64(capacity)))}
	w.resize(capacity)
	w.run(admission.ObserveEvery)
	return w
}

func (w *world) resize(capacity float64) {
	w.capacity, w.stated = capacity, capacity*[...]float64{0.95, 0.5, 0.85, 1}[w.short]
}

// add starts channels evenly over a span.
func (w *world) add(count int, over time.Duration, priority int32) []*channel {
	first := len(w.channels)
	for i := range count {
		name := admission.Channel{Name: fmt.Sprint(len(w.channels)), Priority: priority}
		w.channels = append(w.channels, &channel{Channel: name, bytes: sourceBytes, level: admission.Refused, due: w.now.Add(over * time.Duration(i) / time.Duration(count))})
	}
	return w.channels[first:len(w.channels):len(w.channels)]
}

// settled returns channels that have been on air for long.
func (w *world) settled(count int, priority int32) []*channel {
	channels := w.add(count, 10*time.Second, priority)
	w.run(30 * time.Second)
	return channels
}

func (w *world) leave(channels []*channel) {
	for _, c := range channels {
		w.End(c.Name)
		c.level, c.due = admission.Refused, w.now.Add(time.Hour)
	}
}

func (w *world) run(span time.Duration) {
	for range span / admission.ObserveEvery {
		w.now = w.now.Add(admission.ObserveEvery)
		load := 0.0
		w.trim()
		for _, c := range w.channels {
			if !c.due.After(w.now) {
				w.send(c)
			}
			if c.level != admission.Refused && !c.elsewhere {
				load += [...]float64{workAt[c.level], 1, (1 + 3*bytesAt[c.level]) / 4, 0}[w.short]
			} else if w.retries && c.SinceMs > 0 {
				load += refusedCost
			}
		}
		if w.retries && w.backlog > givesUpAfter.Seconds()*w.capacity {
			load *= retryCost
		}
		w.backlog = max(w.backlog+(load-w.capacity)*admission.ObserveEvery.Seconds(), 0)
		w.observe(load)
	}
}

// trim stands in for the scheduler. It cuts new channels first, and then by priority, until the workers and the share allow the rest.
func (w *world) trim() {
	var onAir []*channel
	for _, c := range w.channels {
		if c.trim = admission.Whole; c.level != admission.Refused && !c.elsewhere {
			onAir = append(onAir, c)
		}
	}
	rank := func(c *channel) int { return int(c.Priority) - map[bool]int{true: 100}[c.newcomer] }
	slices.SortStableFunc(onAir, func(a, b *channel) int { return cmp.Or(rank(a)-rank(b), b.admitted.Compare(a.admitted)) })
	work, bytes := float64(len(onAir)), float64(len(onAir))
	for from := 0; from < len(onAir); {
		group := onAir[from:]
		if end := slices.IndexFunc(group, func(c *channel) bool { return rank(c) != rank(group[0]) }); end > 0 {
			group = group[:end]
		}
		for l := admission.NoTop; l < admission.Refused; l++ {
			for _, c := range group {
				if bytes > w.share*float64(len(onAir)) || w.short == admission.Fleet && work > w.capacity*0.98 {
					c.trim, work, bytes = l, work-workAt[l-1]+workAt[l], bytes-bytesAt[l-1]+bytesAt[l]
				}
			}
		}
		from += len(group)
	}
}

func (w *world) send(c *channel) {
	level := admission.Refused
	known, refusal := w.Check(w.now, c.Channel)
	if !known {
		refusal = w.Enter(w.now, c.Channel, c.listed >= 4)
	}
	if refusal == nil {
		if c.level == admission.Refused {
			if c.admitted = w.now; c.SinceMs == 0 || !c.heard.IsZero() && w.now.Sub(c.heard) > playview.OffAir {
				c.SinceMs = uint64(w.now.UnixMilli())
			}
		}
		c.heard = w.now
		w.Date(c.Name, c.SinceMs)
		c.newcomer, level, c.listed = w.Segment(w.now, c.Name, ladder), c.trim, min(c.listed+1, 16)
		w.Size(w.now, c.Name, segmentTime, c.bytes, 2*c.bytes)
		w.Listed(c.Name, level, c.bytes, c.bytes)
	} else {
		c.listed = max(c.listed-1, 0)
	}
	if level != admission.Whole {
		c.lacking++
	}
	if level == admission.Refused {
		c.refused++
	}
	if level != c.level {
		c.changes++
	}
	c.level, c.due = level, c.due.Add(segmentTime)
}

func (w *world) observe(load float64) {
	var readings [admission.Resources]admission.Reading
	readings[admission.Fleet].Estimate, readings[admission.Memory].Estimate = math.Inf(1), math.Inf(1)
	delay := time.Duration(w.backlog / w.capacity * float64(time.Second))
	w.worstDelay = max(w.worstDelay, delay)
	// CPU is measured over the last second, and the link by copies, which begin at a segment's end.
	w.busy = append(w.busy, min((load+w.backlog)/w.capacity, 1))
	busy := w.busy[max(len(w.busy)-1-[...]int{0, 3, 8, 0}[w.short], 0)]
	if w.short == admission.Link {
		busy = 0 // It shows nothing until it is full.
	}
	if w.retries {
		busy = min(busy+0.08*w.noise.NormFloat64(), 1)
	}
	stated := w.stated
	if w.short == admission.CPU {
		stated *= 1 - busy
	}
	readings[w.short] = admission.Reading{Estimate: stated * unit[w.short], Busy: busy, Delay: delay + w.hiccup, Lagging: w.lags && delay >= 300*time.Millisecond}
	if w.short == admission.CPU {
		readings[w.short].Served = min(w.capacity/max(float64(w.Status().Channels[admission.Whole]), 1), 0.85)
	}
	w.share = w.Observe(w.now, readings)
}

// levels counts the channels by the level of their last segments.
func levels(channels []*channel) (counts [admission.Levels]int) {
	for _, c := range channels {
		counts[c.level]++
	}
	return counts
}

func total(channels []*channel) (sum channel) {
	for _, c := range channels {
		sum.lacking, sum.refused, sum.changes = sum.lacking+c.lacking, sum.refused+c.refused, max(sum.changes, c.changes)
	}
	return sum
}

func worst(channels []*channel) (level admission.Level) {
	for _, c := range channels {
		level = max(level, c.level)
	}
	return level
}
