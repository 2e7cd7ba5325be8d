package report

import (
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// maxErrors bounds the different texts that are counted.
const maxErrors = 50

const (
	// lateWait is the wait above which a segment is late.
	lateWait = 450 * time.Millisecond
	// reactionTime is how long the network has to react to a run's first fault, which no design can hide.
	reactionTime = 4 * time.Second
)

// A tally sums up the segments that were due after the warm-up. Those of several hosts add up.
type tally struct {
	Wait, Floor, Late histogram
	Windows           []window
	Seconds           []second
	Errors            map[string]int
	Asked, Failed     int
	Audience          *audienceTally
	// Gateways is by the index of a channel's first choice.
	Gateways map[int]*window
	// Scopes is by the target's key.
	Scopes map[string]*scopeTally
}

type window struct {
	Counts
	Wait histogram
}

func (w *window) merge(other *window) {
	w.add(other.Counts)
	w.Wait.merge(other.Wait)
}

func (t *tally) gateway(index int) *window {
	if t.Gateways[index] == nil {
		t.Gateways[index] = &window{Wait: histogram{}}
	}
	return t.Gateways[index]
}

// Counts are numbers of segments.
type Counts struct {
	Segments int `json:"segments"`
	// Incomplete segments lacked any rendition. Among them, Lost were taken and the observer saw none, and Refused were not taken.
	Incomplete int `json:"incomplete"`
	Lost       int `json:"lost"`
	Refused    int `json:"refused"`
	// Of the lost, Unseen were listed, as their senders were told, but the observer never got to read their entries. The rest are Gaps.
	Gaps   int `json:"gaps"`
	Unseen int `json:"unseen"`
	// Late segments waited over 450 ms, or were incomplete. LateAfterReaction counts those due from 4 s after the first fault.
	Late              int `json:"late"`
	LateAfterReaction int `json:"late_after_reaction"`
}

func (c *Counts) add(other Counts) {
	c.Segments += other.Segments
	c.Incomplete += other.Incomplete
	c.Lost += other.Lost
	c.Gaps += other.Gaps
	c.Unseen += other.Unseen
	c.Refused += other.Refused
	c.Late += other.Late
	c.LateAfterReaction += other.LateAfterReaction
}

// A second counts the segments that were due in it, and the renditions that were first seen in it.
type second struct {
	Segments int
	// Slow segments waited more than twice their floor.
	Slow int
	// Listed is the renditions of its segments, whenever they were seen.
	Listed, Seen int
	// Demand is the median service times of what was due, and Served of what was seen.
	Demand, Served time.Duration
}

func (s *second) add(o second) {
	*s = second{s.Segments + o.Segments, s.Slow + o.Slow, s.Listed + o.Listed, s.Seen + o.Seen, s.Demand + o.Demand, s.Served + o.Served}
}

func newTally(plan *scenario.Plan) *tally {
	t := &tally{Wait: histogram{}, Floor: histogram{}, Late: histogram{}, Errors: map[string]int{}, Scopes: newScopeTallies(plan.Scenario)}
	t.Audience, t.Gateways = newAudienceTally(), map[int]*window{}
	t.Seconds = make([]second, (plan.Duration+time.Second-1)/time.Second)
	for from := time.Duration(0); from < plan.Duration; from += scenario.Seconds(plan.WindowS) {
		t.Windows = append(t.Windows, window{Wait: histogram{}})
	}
	return t
}

func refused(e *record.Segment) bool {
	return !e.Placed || e.Outcome == record.NoFunds || e.Outcome == record.Overloaded
}

// waitOf returns the time until the observer had seen every wanted rendition listed, and which it saw.
func (f *facts) waitOf(e *record.Segment) (wait time.Duration, listed []int) {
	s := f.slots[place{e.Channel, e.Source.Position}]
	if refused(e) || s.segment != e || e.Outcome == record.Short {
		return record.Never, nil
	}
	for i, seen := range s.seen {
		switch {
		case !f.wants(e, i):
		case seen.listed() && !f.standsIn(e, s, i):
			wait, listed = max(wait, seen.at-e.Due), append(listed, i)
		default:
			wait = record.Never
		}
	}
	return wait, listed
}

// isUnseen reports whether a segment's sender was told that it was listed, and the observer read nothing of its position.
func (f *facts) isUnseen(e *record.Segment) bool {
	s := f.slots[place{e.Channel, e.Source.Position}]
	return e.Outcome == record.Listed && s.segment == e && s.seen == [renditions]sighting{}
}

func (f *facts) countOf(e *record.Segment, wait time.Duration, listed []int) Counts {
	c := Counts{Segments: 1}
	switch {
	case refused(e):
		c.Refused++
	case len(listed) > 0:
	case f.isUnseen(e):
		c.Lost, c.Unseen = 1, 1
	default:
		c.Lost, c.Gaps = 1, 1
	}
	if wait == record.Never {
		c.Incomplete++
	}
	if wait > lateWait {
		c.Late++
		if len(f.plan.Faults) == 0 || e.Due >= f.plan.Faults[0].At+reactionTime {
			c.LateAfterReaction++
		}
	}
	return c
}

func (f *facts) tally() *tally {
	t, random := newTally(f.plan), f.plan.Rand("floor", 0)
	t.Asked, t.Failed, t.Audience = f.asked, f.failed, f.audience(scenario.Scope{})
	for _, scope := range t.Scopes {
		scope.Audience = f.audience(scope.scope)
	}
	held := f.held()
	for _, e := range f.segments {
		if e.Due < 0 {
			continue
		}
		c, w, sec := &f.plan.Channels[e.Channel], &t.Windows[e.Due/scenario.Seconds(f.plan.WindowS)], &t.Seconds[e.Due/time.Second]
		var floor time.Duration
		for i := range renditions {
			floor = max(floor, f.plan.Service.Time(random, i, c.Cost, c.Period))
			sec.Demand += f.plan.Service.Median(i, c.Cost, c.Period)
		}
		if c.Format != "" {
			floor = f.videoFloor(c)
		}
		wait, listed := f.waitOf(e)
		t.Wait.add(wait)
		t.Floor.add(floor)
		if !held[segmentID{e.Channel, e.Index}] {
			t.Late.add(e.Sent - e.Due)
		}
		counts := f.countOf(e, wait, listed)
		for _, part := range []*window{w, t.gateway(c.Gateway)} {
			part.Wait.add(min(record.Never, wait.Truncate(time.Millisecond)+time.Millisecond))
			part.add(counts)
		}
		for _, scope := range t.Scopes {
			if scope.scope.Covers(c.Group, e.Due) {
				scope.count(e.Channel, counts, wait, floor)
			}
		}
		if sec.Segments++; wait/2 > floor {
			sec.Slow++
		}
		sec.Listed += len(listed)
		for _, i := range listed {
			if at := f.slots[place{e.Channel, e.Source.Position}].seen[i].at; at >= 0 && at < f.plan.Duration {
				t.Seconds[at/time.Second].add(second{Seen: 1, Served: f.plan.Service.Median(i, c.Cost, c.Period)})
			}
		}
		t.countError(e.Error, 1)
	}
	return t
}

func (t *tally) countError(text string, n int) {
	if text == "" {
		return
	}
	if t.Errors[text] == 0 && len(t.Errors) >= maxErrors {
		text = "others"
	}
	t.Errors[text] += n
}

func (t *tally) merge(other *tally) {
	t.Wait.merge(other.Wait)
	t.Floor.merge(other.Floor)
	t.Late.merge(other.Late)
	t.Audience.merge(other.Audience)
	t.Asked += other.Asked
	t.Failed += other.Failed
	for i, w := range other.Windows {
		t.Windows[i].merge(&w)
	}
	for i, w := range other.Gateways {
		t.gateway(i).merge(w)
	}
	for i, s := range other.Seconds {
		t.Seconds[i].add(s)
	}
	for key, scope := range t.Scopes {
		scope.merge(other.Scopes[key])
	}
	for text, n := range other.Errors {
		t.countError(text, n)
	}
}
