package scheduler

import (
	"slices"
	"sort"
	"time"
)

// The queues, in the order in which they get room. So overload drops the top rendition, and never a check.
// Until then top renditions queue with the rest, which clears a burst soonest.
const (
	queueStarted = iota
	queueLower
	queueTop
	queues
)

// A burst clears before the next segments come, so only a backlog that outlasts that is overload.
// Then new broadcasts are refused. If it goes on, top renditions wait no longer than topWait, so
// that segments are listed promptly without them, and no backlog is left when the overload ends.
const (
	refuseAfter = 2 * time.Second
	shedAfter   = 3 * time.Second
	topWait     = 200 * time.Millisecond
	// Overload that comes in bursts also shrinks between them, so shrinking is an excuse for only this long.
	drainFor = 6 * time.Second
	// Overload is over when nothing has been dropped for this long.
	calmAfter = time.Second
)

// Overloaded reports whether new broadcasts should be refused.
func (d *Dispatcher) Overloaded(now time.Time) bool { return d.backlogged(now, refuseAfter) }

func (d *Dispatcher) backlogged(now time.Time, longerThan time.Duration) bool {
	return d.now.Sub(d.clearAt) > longerThan || now.Sub(d.shedAt) < calmAfter
}

// saturated reports whether there are workers, but none with room.
func (d *Dispatcher) saturated() bool { return len(d.ready) == 0 && len(d.linked) > len(d.referees) }

// noteBacklog follows each tick's pump. Jobs that wait though workers have room lack something else.
func (d *Dispatcher) noteBacklog() {
	backlog := len(d.waiting[queueLower]) + len(d.waiting[queueTop])
	if backlog == 0 || !d.saturated() {
		d.emptyAt = d.now
	}
	// One that is shrinking was left by an outage, and will clear with nothing dropped.
	d.peakBacklog = max(d.peakBacklog, backlog)
	if d.emptyAt.Equal(d.now) || (backlog <= d.peakBacklog*7/8 && d.now.Sub(d.emptyAt) < drainFor) {
		d.clearAt, d.peakBacklog = d.now, backlog
	}
}

func (d *Dispatcher) enqueue(j *job) {
	if j.queued {
		return
	}
	q := queueLower
	if len(j.runs) > 0 || len(j.avoid) > 0 {
		q = queueStarted
	} else if j.top && d.Overloaded(d.now) {
		q = queueTop
	}
	j.queued = true
	// Oldest first, or a resent segment or a declined job would wait behind those with time to spare.
	i := sort.Search(len(d.waiting[q]), func(i int) bool { return d.waiting[q][i].seg.Ingested.After(j.seg.Ingested) })
	d.waiting[q] = slices.Insert(d.waiting[q], i, j)
}

// pump gives room to the jobs that wait for it, in the queues before the one given.
func (d *Dispatcher) pump(before int) {
	for q := range before {
		pending := d.waiting[q]
		d.waiting[q] = nil
		kept := pending[:0]
		for i, j := range pending {
			if d.expired(j) || d.fill(j) {
				j.queued = false
				d.settle(j.seg)
				continue
			}
			if q != queueStarted && len(d.ready) == 0 {
				kept = append(kept, pending[i:]...)
				break
			}
			kept = append(kept, j)
		}
		clear(pending[len(kept):])
		d.waiting[q] = append(kept, d.waiting[q]...)
	}
}

// expired gives up on a job that has waited too long to be of use.
func (d *Dispatcher) expired(j *job) bool {
	age := d.now.Sub(j.seg.Ingested)
	if j.closed() {
		if age > disputeFor || d.disputes > maxDisputes {
			for _, r := range j.runs {
				d.acquit(r)
			}
		}
		return !slices.ContainsFunc(j.runs, (*run).accused)
	}
	// Starting it now would only waste a slot: the segment will have been listed without it.
	late := age+d.speeds.typical(j)*5/4 > deadline(j)
	shedding := d.backlogged(d.now, shedAfter)
	shed := shedding && j.top && d.now.Sub(j.seg.submitted) > topWait
	if len(j.runs) == 0 && (late || shed) {
		j.hopeless = true
		d.Counts.Shed++
		if shedding && d.saturated() {
			d.shedAt = d.now
		}
	}
	return j.hopeless
}

func deadline(j *job) time.Duration {
	for i := range j.seg.jobs {
		if len(j.seg.jobs[i].runs) > 0 {
			return settleAfter
		}
	}
	return gapAfter
}
